package io.fenceline.guard.spi;

import io.fenceline.guard.Refused;
import java.util.concurrent.atomic.LongAdder;

/** Counts what this JVM's guards have stopped, by reason, for the Spring starter's metrics. */
public enum Counts {
  /** Effects and checks that were refused. */
  REFUSALS,
  /** Effects that were told to stop while they were open. */
  ABORTS;

  @SuppressWarnings("ImmutableEnumChecker")
  private final LongAdder revoked = new LongAdder();

  @SuppressWarnings("ImmutableEnumChecker")
  private final LongAdder leaseExpired = new LongAdder();

  public void add(Refused why) {
    of(why.reason()).increment();
  }

  public long sum(Refused.Reason reason) {
    return of(reason).sum();
  }

  private LongAdder of(Refused.Reason reason) {
    return reason == Refused.Reason.REVOKED ? revoked : leaseExpired;
  }
}
