package io.fenceline.receipt;

import java.time.Instant;

/** What the log recorded when it accepted a revoke. {@link Receipt} explains each part. */
public record Revoke(
    String cluster,
    long id,
    Target target,
    int epoch,
    boolean known,
    String requester,
    Moment requested,
    Moment accepted,
    int boundMillis,
    long registryVersion) {
  /** The moment by which every lease that lacks this revoke has run out. */
  public Instant deadline() {
    return accepted.latest().plusMillis(boundMillis);
  }
}
