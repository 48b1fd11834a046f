package io.fenceline.log.intake;

import io.fenceline.log.ledger.Ledger;
import io.fenceline.log.ledger.Tidying;
import io.fenceline.protocol.pb.Tidy;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;

/** Takes a leader through the steps of {@link Tidying}, one entry at a time and slowly. */
public final class Tidier {
  private static final long SPACING_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** An upgrade's first leader runs cold code, and its last node has yet to come back. */
  private static final long AFTER_UPGRADE_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Its entries get at most one part in so many of the core's time. */
  private static final int SHARE = 5;

  /** A walk that found nothing to do is followed by a rest that is so many times as long. */
  private static final int REST_AFTER_NOTHING = 10;

  private sealed interface State {}

  private record Resting() implements State {}

  private record Reading(CompletableFuture<Tidying.Stretch> rows) implements State {}

  private record AwaitingSeals(Tidy entry) implements State {}

  private record Proposed() implements State {}

  private final Ledger ledger;
  private final BiConsumer<Tidy, LongConsumer> propose;
  private State state = new Resting();
  private long readyNanos;

  /** The entries of this walk so far, and the patients that they have named. */
  private long entries;

  private long patients;

  /** Takes what proposes an entry, and once that is settled, tells how long it took to apply. */
  public Tidier(Ledger ledger, BiConsumer<Tidy, LongConsumer> propose, long nowNanos) {
    this.ledger = ledger;
    this.propose = propose;
    boolean upgrades = ledger.founded() && ledger.entryVersion() < Ledger.FORMAT_VERSION;
    readyNanos = nowNanos + (upgrades ? AFTER_UPGRADE_NANOS : SPACING_NANOS);
  }

  public void step(long nowNanos) {
    switch (state) {
      case Resting() when nowNanos - readyNanos >= 0 && isWanted() -> {
        readyNanos = nowNanos + SPACING_NANOS;
        state = new Reading(ledger.tidying().read());
      }
      case Reading(var rows) when rows.isDone() ->
          state = new AwaitingSeals(ledger.tidying().plan(rows.join()));
      case AwaitingSeals(Tidy entry) when entry.getSeenPosition() < ledger.firstOpen() ->
          propose(entry);
      default -> {}
    }
  }

  /** A mass of ends has the log to itself. */
  private boolean isWanted() {
    return ledger.founded() && ledger.tidying().isDue() && !ledger.endDates().hasAnnounced();
  }

  private void propose(Tidy entry) {
    entries++;
    patients += entry.getPatientsCount();
    if (entry.getNextKey().isEmpty()) {
      readyNanos += patients == 0 ? REST_AFTER_NOTHING * entries * SPACING_NANOS : 0;
      entries = 0;
      patients = 0;
    }
    state = new Proposed();
    propose.accept(
        entry,
        applyNanos -> {
          readyNanos += Math.max(0, SHARE * applyNanos - SPACING_NANOS);
          state = new Resting();
        });
  }
}
