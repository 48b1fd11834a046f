package io.fenceline.log.ledger;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.fenceline.protocol.pb.HeadRow;
import io.fenceline.protocol.pb.KeyRow;
import io.fenceline.protocol.pb.Rejection;
import io.fenceline.protocol.pb.RevokeRequest;
import io.fenceline.protocol.pb.Target;
import java.nio.ByteBuffer;
import java.util.OptionalLong;

/**
 * Keeps a retried revoke from acting twice. Keys are kept in two generations, and age by the count
 * of later requests: a wall clock that jumped ahead would forget them all at once.
 */
final class IdempotencyKeys {
  private static final int HASH_BYTES = 16;

  private final Rows rows;
  private final HeadRow.Builder head;
  private final long keysPerGeneration;

  IdempotencyKeys(Rows rows, HeadRow.Builder head, long keysPerGeneration) {
    this.rows = rows;
    this.head = head;
    this.keysPerGeneration = keysPerGeneration;
  }

  /** The first position that the request was given before, if it was. */
  OptionalLong earlier(RevokeRequest request) throws Rejected {
    if (request.getIdempotencyKey().isEmpty()) {
      return OptionalLong.empty();
    }
    for (int age = 0; age < 2; age++) {
      byte[] stored = rows.get(key(generation() - age, request));
      if (stored != null) {
        KeyRow row = Rows.parse(KeyRow.parser(), stored);
        if (row.getFingerprint() != fingerprint(request)) {
          throw new Rejected(
              Rejection.Kind.KIND_KEY_REUSED,
              "this idempotency key was used for a different revoke, receipt "
                  + row.getFirstPosition());
        }
        return OptionalLong.of(row.getFirstPosition());
      }
    }
    return OptionalLong.empty();
  }

  void remember(RevokeRequest request, long firstPosition) {
    if (request.getIdempotencyKey().isEmpty()) {
      return;
    }
    KeyRow.Builder row = KeyRow.newBuilder().setFingerprint(fingerprint(request));
    rows.put(key(generation(), request), row.setFirstPosition(firstPosition).build());
    head.setKeyedRequests(head.getKeyedRequests() + 1);
    if (head.getKeyedRequests() % keysPerGeneration == 0 && generation() >= 2) {
      rows.deleteRange(Rows.key(Rows.KEY, generation() - 2), Rows.key(Rows.KEY, generation() - 1));
    }
  }

  private int generation() {
    return (int) (head.getKeyedRequests() / keysPerGeneration);
  }

  private static byte[] key(int generation, RevokeRequest request) {
    String name = request.getRequester() + '\0' + request.getIdempotencyKey();
    byte[] prefix = Rows.key(Rows.KEY, generation);
    return ByteBuffer.allocate(prefix.length + HASH_BYTES)
        .put(prefix)
        .put(Hashing.sha256().hashString(name, UTF_8).asBytes(), 0, HASH_BYTES)
        .array();
  }

  private static long fingerprint(RevokeRequest request) {
    StringBuilder text = new StringBuilder();
    for (Target target : request.getTargetsList()) {
      text.append(target.getPatient()).append('\0').append(target.getApp()).append('\0');
      text.append(target.getScope()).append('\0');
    }
    return Hashing.murmur3_128().hashBytes(text.toString().getBytes(UTF_16LE)).asLong();
  }
}
