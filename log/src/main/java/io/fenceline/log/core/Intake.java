package io.fenceline.log.core;

import io.fenceline.protocol.pb.Reply;
import io.fenceline.protocol.pb.Request;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Decides when a request goes into the log. Entries are applied in order, so what is let in is what
 * a later revoke or renewal waits behind. Work is weighed in items.
 *
 * <p>A large batch of grants or lookups waits here for its turn, since sending it again would cost
 * more than applying it. Every other request goes in at once or is refused.
 */
final class Intake {
  /** Work in flight above which revokes are refused. */
  private static final int REVOKE_ROOM = 60_000;

  /** Further room for small ones, so that a flood of batches shuts no patient out. */
  private static final int SMALL_REVOKE_ROOM = 20_000;

  /** What large revokes get while small ones are about, which wait behind them: two batches. */
  private static final int SHARED_REVOKE_ROOM = 25_000;

  /** Grants and queries are refused earlier, which leaves revokes the rest. */
  private static final int OTHER_ROOM = 30_000;

  /** What an entry costs beside its items. */
  private static final int ENTRY_WEIGHT = 10;

  private static final int BULK_ABOVE = 500;

  /** Enough batches in flight to keep the network, the disks and the ledger busy together. */
  private static final int BULK_ROOM = 45_000;

  /** Until this long after a revoke, batches go in one at a time. */
  private static final long QUIET_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int WAITING_BATCHES = 32;

  /** Well within the time that its caller waits for an answer. */
  private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A request, and where its one reply goes. */
  record Asking(Request request, Consumer<Reply> reply, long sinceNanos) {
    int weight() {
      return ENTRY_WEIGHT
          + request.getGrant().getItemsCount()
          + request.getRevoke().getTargetsCount()
          + request.getLookup().getTargetsCount();
    }

    boolean isLarge() {
      return weight() > BULK_ABOVE;
    }

    boolean isBulk() {
      return !request.hasRevoke() && isLarge();
    }
  }

  private final Consumer<Asking> admit;
  private final Consumer<Asking> refuse;
  private final Deque<Asking> waiting = new ArrayDeque<>();
  private int bulkInFlight;
  private int otherInFlight;
  private long quietFromNanos;
  private long noSmallRevokesFromNanos;

  /** Whatever is admitted must later be {@link #settled}. */
  Intake(Consumer<Asking> admit, Consumer<Asking> refuse, long nowNanos) {
    this.admit = admit;
    this.refuse = refuse;
    this.quietFromNanos = nowNanos;
    this.noSmallRevokesFromNanos = nowNanos;
  }

  void offer(Asking asking) {
    boolean revoke = asking.request().hasRevoke();
    if (revoke) {
      quietFromNanos = asking.sinceNanos() + QUIET_NANOS;
    }
    if (revoke && !asking.isLarge()) {
      noSmallRevokesFromNanos = quietFromNanos;
    }
    if (asking.isBulk() && waiting.size() < WAITING_BATCHES) {
      waiting.add(asking);
    } else if (asking.isBulk() || otherInFlight + asking.weight() > roomFor(asking)) {
      refuse.accept(asking);
    } else {
      otherInFlight += asking.weight();
      admit.accept(asking);
    }
  }

  void settled(Asking asking) {
    if (asking.isBulk()) {
      bulkInFlight -= asking.weight();
    } else {
      otherInFlight -= asking.weight();
    }
  }

  void step(long nowNanos) {
    while (!waiting.isEmpty()) {
      if (nowNanos - waiting.getFirst().sinceNanos() > MAX_WAIT_NANOS) {
        refuse.accept(waiting.removeFirst());
      } else if (hasRoomFor(waiting.getFirst(), nowNanos)) {
        bulkInFlight += waiting.getFirst().weight();
        admit.accept(waiting.removeFirst());
      } else {
        return;
      }
    }
  }

  private int roomFor(Asking asking) {
    if (!asking.request().hasRevoke()) {
      return OTHER_ROOM;
    }
    if (!asking.isLarge()) {
      return REVOKE_ROOM + SMALL_REVOKE_ROOM;
    }
    return asking.sinceNanos() - noSmallRevokesFromNanos >= 0 ? REVOKE_ROOM : SHARED_REVOKE_ROOM;
  }

  private boolean hasRoomFor(Asking batch, long nowNanos) {
    boolean quiet = nowNanos - quietFromNanos >= 0;
    return otherInFlight + batch.weight() <= OTHER_ROOM
        && (bulkInFlight == 0 || (quiet && bulkInFlight + batch.weight() <= BULK_ROOM));
  }
}
