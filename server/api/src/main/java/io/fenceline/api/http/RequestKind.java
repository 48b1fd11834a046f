package io.fenceline.api.http;

import static io.fenceline.client.Problem.Kind.TOO_LARGE;

import io.fenceline.client.ApiProtocol;
import io.fenceline.client.FencelineException;
import java.util.Locale;

/** The kinds of request. Each has its own limits, so that no kind can crowd out another. */
public enum RequestKind {
  /** Eight revokes of a group count as one, which makes the log's 100,000 a second for 0.3 s. */
  REVOKE(4_096, RequestKind.SMALL, 20),
  REVOKE_BATCH(16, RequestKind.LARGE, 50),
  /** Following a revoke: reading its compact receipt. */
  RECEIPT(4_096, 0, 100),
  /** A request that only waits for completion has left its first kind for this one. */
  WAIT(65_536, 0, 250),
  /** Each call on a stream takes a permit of its own kind as well. */
  STREAM(16_384, 0, 100),
  /** The national peak's 3,000 a second, for over a second. */
  GRANT(4_096, RequestKind.SMALL, 100),
  GRANT_BATCH(16, RequestKind.LARGE, 50),
  /** Bulk revokes and Consents' withdrawals need these before they can revoke. */
  RECORDS(16, RequestKind.LARGE, 50),
  QUERY(64, RequestKind.SMALL, 200),
  /** A reader of the stream of changes, which mostly waits. */
  WATCH(4_096, RequestKind.SMALL, 200),
  /** Each takes seconds, and much memory. */
  BUNDLE(1, RequestKind.SMALL, 1_000),
  /** A page of the affected takes up to a second of a thread, here and then at the other nodes. */
  LIST(2, RequestKind.SMALL, 500),
  /** Status and metrics matter most when the node is busy. */
  MONITOR(64, 0, 200),
  ADMIN(8, RequestKind.SMALL, 500),
  /** It comes with no token of the cluster's, so each address counts as a caller. */
  SIGN_IN(1_024, 32 << 10, 500),
  /** A person's sign-in waits for the issuer, and must leave room for hosts if that hangs. */
  APPROVAL(64, RequestKind.SMALL, 500),
  /**
   * Answered from memory at once, with no token. A probe is never refused for being one too many.
   */
  PUBLIC(Integer.MAX_VALUE, 0, 0);

  private static final int SMALL = ApiProtocol.MAX_SMALL_BODY_BYTES;
  private static final int LARGE = 8 << 20;

  /** For a token that is alone. */
  public final int maxOpen;

  final int maxBodyBytes;
  final int retryMillis;

  RequestKind(int maxOpen, int maxBodyBytes, int retryMillis) {
    this.maxOpen = maxOpen;
    this.maxBodyBytes = maxBodyBytes;
    this.retryMillis = retryMillis;
  }

  FencelineException tooLarge() {
    return TOO_LARGE.because("the body is over this path's limit of " + maxBodyBytes + " bytes");
  }

  /**
   * Whether its replies may tell of patients. A stream's calls are judged one by one, and
   * administration and sign-ins ask the majority before they act.
   */
  boolean needsMajority() {
    return this != PUBLIC
        && this != SIGN_IN
        && this != APPROVAL
        && this != MONITOR
        && this != STREAM
        && this != ADMIN;
  }

  boolean isBatch() {
    return maxBodyBytes == LARGE;
  }

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
