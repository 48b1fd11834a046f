package io.fenceline.guard.spi;

import io.fenceline.guard.Refused;
import io.fenceline.guard.internal.core.Rehearsing;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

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

  @SuppressWarnings("ImmutableEnumChecker")
  private final List<Consumer<Refused>> listeners = new CopyOnWriteArrayList<>();

  /**
   * Has the listener hear of each one from now on, before any code can catch it. It runs inside the
   * guard, on the thread that was refused, so it may only take note.
   */
  public void listen(Consumer<Refused> listener) {
    listeners.add(listener);
  }

  public void add(Refused why) {
    if (Rehearsing.isHere()) {
      return;
    }
    for (Consumer<Refused> listener : listeners) {
      listener.accept(why);
    }
    of(why.reason()).increment();
  }

  public long sum(Refused.Reason reason) {
    return of(reason).sum();
  }

  private LongAdder of(Refused.Reason reason) {
    return reason == Refused.Reason.REVOKED ? revoked : leaseExpired;
  }
}
