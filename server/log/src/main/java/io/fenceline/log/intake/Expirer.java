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
 * Revokes grants as their ends come. An end has come once the cluster's time is surely past it: a
 * revoke cannot be taken back, so one wrong clock must not bring it early.
 *
 * <p>A renewal follows every overdue end in the log, but does not wait for it to commit. The log
 * may drop one proposal and take the next, so a renewal names the count of such entries that it
 * follows, and is void if fewer have been applied. verification/models/ends.pml checks this.
 */
public final class Expirer {
  /** A single revoke waits behind no more than this, unless the fleet is waiting for leases. */
  private static final int WEIGHT_IN_FLIGHT = 1_000;

  /** Enough to keep the ledger busy though a commit takes half a second. */
  private static final int OVERDUE_WEIGHT_IN_FLIGHT = 100_000;

  /** Ends can come without a gap, so renewals follow only those that are older than this. */
  private static final long OVERDUE_MICROS = TimeUnit.MILLISECONDS.toMicros(500);

  private final Ledger ledger;
  private final EndDates ends;
  private final Supplier<Moment> time;
  private final Supplier<EndTime> endTime;
  private final BiConsumer<LogEntry.Builder, Consumer<@Nullable Answer>> propose;
  private int entriesInFlight;
  private int weightInFlight;

  /** For a leader that has applied every entry of earlier terms. */
  public Expirer(
      Ledger ledger,
      Supplier<Moment> time,
      Supplier<EndTime> endTime,
      BiConsumer<LogEntry.Builder, Consumer<@Nullable Answer>> propose) {
    this.ledger = ledger;
    this.ends = ledger.endDates();
    this.time = time;
    this.endTime = endTime;
    this.propose = propose;
    // This node may not have heard yet that a proposal from its last term was dropped.
    ends.rewind();
  }

  /** Proposes what is due, and returns whether leases may be renewed after it. */
  public boolean step() {
    if (ends.nextMicros() == Long.MAX_VALUE) {
      return true;
    }
    EndTime now = endTime.get();
    int room = (isOverdue(now) ? OVERDUE_WEIGHT_IN_FLIGHT : WEIGHT_IN_FLIGHT) - weightInFlight;
    if (room > 0 && ends.nextMicros() <= now.passedMicros()) {
      proposeFirstOf(ends.take(now.passedMicros(), Math.min(room, Limits.BATCH_ITEMS)));
    }
    return !isOverdue(now);
  }

  /** What {@link Ledger#expiries} will be once all that has been proposed is applied. */
  public long proposed() {
    return ledger.expiries() + entriesInFlight;
  }

  private boolean isOverdue(EndTime now) {
    return ends.nextMicros() <= now.likelyMicros() - OVERDUE_MICROS;
  }

  /** Proposes as many as one entry can bear, and gives the others back. */
  private void proposeFirstOf(List<Ending> due) {
    if (due.isEmpty()) {
      return;
    }
    Request request = EndDates.asRevoke(due);
    long load = ledger.loads().of(request, Map.of());
    boolean tooHeavy =
        request.getSerializedSize() > Limits.REQUEST_BYTES || RequestCosts.excess(load) != null;
    if (tooHeavy && due.size() > 1) {
      ends.giveBack(due.get(due.size() / 2));
      proposeFirstOf(due.subList(0, due.size() / 2));
      return;
    }
    Ending first = due.getFirst();
    int weight = RequestWeigher.weigh(request, load);
    entriesInFlight++;
    weightInFlight += weight;
    propose.accept(
        LogEntry.newBuilder()
            .setExpiry(Expiry.newBuilder().addAllEndings(due).setOrdered(time.get())),
        answer -> {
          entriesInFlight--;
          weightInFlight -= weight;
          if (answer == null) {
            ends.giveBack(first);
          }
        });
  }
}
