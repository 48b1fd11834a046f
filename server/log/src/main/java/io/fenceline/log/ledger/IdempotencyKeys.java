package io.fenceline.log.ledger;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.fenceline.protocol.pb.HeadRow;
import io.fenceline.protocol.pb.HoldRequest;
import io.fenceline.protocol.pb.KeyRow;
import io.fenceline.protocol.pb.Rejection;
import io.fenceline.protocol.pb.RevokeRequest;
import io.fenceline.protocol.pb.Target;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps a retried revoke from acting twice. */
final class IdempotencyKeys {

  /** Many more than keys are in flight. A key that shares one with another is only read again. */
  private static final int BUCKETS = 1 << 18;

  /** For each bucket of hashes, the count of keyed requests when it last got a key. */
  private final long[] lastUsed = new long[BUCKETS];

  private final KeyGenerations generations;
  private final HeadRow.Builder head;

  IdempotencyKeys(Rows rows, HeadRow.Builder head, long keysPerGeneration) {
    this.generations = new KeyGenerations(rows, Rows.KEY, keysPerGeneration);
    this.head = head;

    Arrays.fill(lastUsed, head.getKeyedRequests());
  }

  /** A request's key, hashed with its owner, and the fingerprint of its targets and case. */
  record HashedKey(HashCode hash, int bucket, long fingerprint, long fingerprintAsSpelled) {
    /** Null if the request has no key. */
    static @Nullable HashedKey of(String requester, RevokeRequest request) {
      if (request.getIdempotencyKey().isEmpty()) {
        return null;
      }
      String owner = request.getKeyOwner().isEmpty() ? requester : request.getKeyOwner();
      String name = owner + '\0' + request.getIdempotencyKey();
      long targets = IdempotencyKeys.fingerprint(request.getTargetsList());
      String reference = request.getCaseReference() + (request.hasBar() ? "\0bar" : "");
      long ofCase =
          reference.isEmpty() ? 0 : Hashing.murmur3_128().hashString(reference, UTF_8).asLong();
      HashCode hash = Hashing.sha256().hashString(name, UTF_8);
      return new HashedKey(
          hash,
          hash.asInt() & (BUCKETS - 1),
          targets ^ ofCase,
          (request.hasFingerprintAsSpelled() ? request.getFingerprintAsSpelled() : targets)
              ^ ofCase);
    }

    /** The same for a hold. No case has a NUL, so a hold never passes for a revoke's repeat. */
    static @Nullable HashedKey of(HoldRequest hold) {
      return of(
          hold.getRequester(),
          RevokeRequest.newBuilder()
              .addAllTargets(hold.getTargetsList())
              .setIdempotencyKey(hold.getIdempotencyKey())
              .setKeyOwner(hold.getKeyOwner())
              .setCaseReference(hold.getCaseReference() + "\0hold")
              .build());
    }

    /** Refuses the key if the row shows that it was used for other targets. */
    KeyRow requireOwn(KeyRow row) throws Rejected {
      if (row.getFingerprint() != fingerprint && row.getFingerprint() != fingerprintAsSpelled) {
        throw new Rejected(
            Rejection.Kind.KIND_KEY_REUSED,
            "this idempotency key was used for a different revoke, receipt "
                + row.getFirstPosition());
      }
      return row;
    }
  }

  /** What came of the key's use in an earlier entry, if there was one. */
  @Nullable KeyRow earlier(HashedKey key) {
    return stored(key, head.getKeyedRequests());
  }

  /** Whether a key that was unused after so many keyed requests is certainly unused still. */
  boolean isStillUnused(HashedKey key, long keyedRequests) {
    return lastUsed[key.bucket()] <= keyedRequests;
  }

  /** The key's row, if it was among the first so many. Any thread may call. */
  @Nullable KeyRow stored(HashedKey key, long keyedRequests) {
    byte[] stored = generations.get(key.hash().asBytes(), keyedRequests);
    return stored == null ? null : Rows.parse(KeyRow.parser(), stored);
  }

  KeyRow remember(HashedKey key, KeyRow.Builder outcome) {
    KeyRow row = outcome.setFingerprint(key.fingerprint()).build();
    head.setKeyedRequests(generations.put(key.hash().asBytes(), row, head.getKeyedRequests()));
    lastUsed[key.bucket()] = head.getKeyedRequests();
    return row;
  }

  static long fingerprint(List<Target> targets) {
    StringBuilder text = new StringBuilder();
    for (Target target : targets) {
      text.append(target.getPatient()).append('\0').append(target.getApp()).append('\0');
      text.append(target.getScope()).append('\0');
    }
    ByteBuffer utf16 = ByteBuffer.allocate(Character.BYTES * text.length()).order(LITTLE_ENDIAN);
    for (int i = 0; i < text.length(); i++) {
      utf16.putChar(text.charAt(i));
    }
    return Hashing.murmur3_128().hashBytes(utf16.array()).asLong();
  }
}
