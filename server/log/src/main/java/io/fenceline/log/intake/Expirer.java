package io.fenceline.log.intake;

import io.fenceline.log.Limits;
import io.fenceline.log.ledger.EndDates;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.log.ledger.RequestCosts;
import io.fenceline.log.time.EndTime;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.Ending;
import io.fenceline.protocol.pb.Expiry;
import io.fenceline.protocol.pb.LogEntry;
import io.fenceline.protocol.pb.Moment;
import io.fenceline.protocol.pb.Request;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Revokes grants as their ends come, one entry at a time. An end has come once the cluster's time
 * is surely past it: a revoke cannot be taken back, so one wrong clock must not bring it early.
 */
public final class Expirer {
  /** A single revoke waits behind no more than this, unless the fleet is waiting for leases. */
  private static final int MOST_IN_AN_ENTRY = 1_000;

  /** Ends can come without a gap, so renewals wait only for those that are older than this. */
  private static final long OVERDUE_MICROS = TimeUnit.MILLISECONDS.toMicros(500);

  private final EndDates ends;
  private final RequestCosts loads;
  private final Supplier<Moment> time;
  private final Supplier<EndTime> endTime;
  private final BiConsumer<LogEntry.Builder, Consumer<@Nullable Answer>> propose;
  private @Nullable Ending firstProposed;

  public Expirer(
      Ledger ledger,
      Supplier<Moment> time,
      Supplier<EndTime> endTime,
      BiConsumer<LogEntry.Builder, Consumer<@Nullable Answer>> propose) {
    this.ends = ledger.endDates();
    this.loads = ledger.loads();
    this.time = time;
    this.endTime = endTime;
    this.propose = propose;
  }

  /** Proposes what is due, and returns whether leases may be renewed after it. */
  public boolean step() {
    if (firstProposed == null && ends.nextMicros() == Long.MAX_VALUE) {
      return true;
    }
    EndTime now = endTime.get();
    if (firstProposed == null && ends.nextMicros() <= now.passedMicros()) {
      proposeDue(now);
    }
    long proposed = firstProposed == null ? Long.MAX_VALUE : firstProposed.getEndsMicros();
    return Math.min(proposed, ends.nextMicros()) > now.likelyMicros() - OVERDUE_MICROS;
  }

  private void proposeDue(EndTime now) {
    boolean overdue = ends.nextMicros() <= now.likelyMicros() - OVERDUE_MICROS;
    List<Ending> due =
        ends.take(now.passedMicros(), overdue ? Limits.BATCH_ITEMS : MOST_IN_AN_ENTRY);
    if (due.isEmpty()) {
      return;
    }
    while (due.size() > 1 && isTooHeavy(due)) {
      ends.giveBack(due.get(due.size() / 2));
      due = due.subList(0, due.size() / 2);
    }
    Ending first = due.getFirst();
    firstProposed = first;
    propose.accept(
        LogEntry.newBuilder()
            .setExpiry(Expiry.newBuilder().addAllEndings(due).setOrdered(time.get())),
        answer -> {
          firstProposed = null;
          if (answer == null) {
            ends.giveBack(first);
          }
        });
  }

  private boolean isTooHeavy(List<Ending> due) {
    Request.Builder asRevoke = Request.newBuilder();
    due.forEach(ending -> asRevoke.getRevokeBuilder().addTargets(ending.getTarget()));
    Request request = asRevoke.build();
    return request.getSerializedSize() > Limits.REQUEST_BYTES
        || RequestCosts.excess(loads.of(request, Map.of())) != null;
  }
}
