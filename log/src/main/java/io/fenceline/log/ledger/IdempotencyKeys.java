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
import java.util.List;
import java.util.Optional;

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

  /** What came of the request before, if it has been made. */
  Optional<KeyRow> earlier(RevokeRequest request) throws Rejected {
    if (request.getIdempotencyKey().isEmpty()) {
      return Optional.empty();
    }
    for (int age = 0; age < 2; age++) {
      byte[] stored = rows.get(key(generation() - age, request));
      if (stored != null) {
        KeyRow row = Rows.parse(KeyRow.parser(), stored);
        if (!isOf(request, row)) {
          throw new Rejected(
              Rejection.Kind.KIND_KEY_REUSED,
              "this idempotency key was used for a different revoke, receipt "
                  + row.getFirstPosition());
        }
        return Optional.of(row);
      }
    }
    return Optional.empty();
  }

  void remember(RevokeRequest request, KeyRow.Builder outcome) {
    if (request.getIdempotencyKey().isEmpty()) {
      return;
    }
    outcome.setFingerprint(fingerprint(request.getTargetsList()));
    rows.put(key(generation(), request), outcome.build());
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

  private static boolean isOf(RevokeRequest request, KeyRow row) {
    return row.getFingerprint() == fingerprint(request.getTargetsList())
        || (request.hasFingerprintAsSpelled()
            && row.getFingerprint() == request.getFingerprintAsSpelled());
  }

  static long fingerprint(List<Target> targets) {
    StringBuilder text = new StringBuilder();
    for (Target target : targets) {
      text.append(target.getPatient()).append('\0').append(target.getApp()).append('\0');
      text.append(target.getScope()).append('\0');
    }
    return Hashing.murmur3_128().hashBytes(text.toString().getBytes(UTF_16LE)).asLong();
  }
}
