package io.fenceline.log.intake;

import io.fenceline.log.ledger.Requests;
import io.fenceline.protocol.pb.Reply;
import io.fenceline.protocol.pb.Request;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Decides when a request goes into the log. Entries are applied in order, so what is let in is what
 * a later revoke or renewal waits behind. Work is weighed in items: see {@link Scale}.
 *
 * <p>A large batch of grants or lookups waits here for its turn, since sending it again would cost
 * more than applying it. So does a large batch of revokes while the hosts are still being fed the
 * last ones: a large fleet takes them in more slowly than the log does, and would fall so far
 * behind as to lose its leases. Every other request goes in at once or is refused.
 */
public final class Intake {
  /** Work in flight above which revokes are refused. */
  private static final int REVOKE_ROOM = 60_000;

  /** Further room for small ones, so that a flood of batches shuts no patient out. */
  private static final int SMALL_REVOKE_ROOM = 20_000;

  /** What large revokes get while small ones are about, which wait behind them: two batches. */
  private static final int SHARED_REVOKE_ROOM = 25_000;

  /** Grants and queries are refused earlier, which leaves revokes the rest. */
  private static final int OTHER_ROOM = 30_000;

  private static final int BULK_ABOVE = 500;

  /** Enough batches in flight to keep the network, the disks and the ledger busy together. */
  private static final int BULK_ROOM = 45_000;

  /** Until this long after a revoke, batches go in one at a time. */
  private static final long QUIET_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int WAITING_BATCHES = 32;

  /** Well within the time that its caller waits for an answer. */
  private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long FLEET_LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** Whether the hosts can take more, with that many items on their way into the log already. */
  public interface Hosts {
    boolean keepUp(int itemsInFlight, long nowNanos);
  }

  /** A request, and where its one reply goes. */
  public record Asking(Request request, int weight, Consumer<Reply> reply, long sinceNanos) {

    boolean isLarge() {
      return weight() > BULK_ABOVE;
    }

    boolean isBulk() {
      return !Requests.revokes(request) && isLarge();
    }
  }

  private final Consumer<Asking> admit;
  private final Consumer<Asking> refuse;
  private final Deque<Asking> waiting = new ArrayDeque<>();
  private final Deque<Asking> waitingForHosts = new ArrayDeque<>();
  private final Hosts hosts;
  private long lookedNanos;
  private int bulkInFlight;
  private int otherInFlight;
  private long quietFromNanos;
  private long noSmallRevokesFromNanos;

  /** Whatever is admitted must later be {@link #settled}. */
  public Intake(Consumer<Asking> admit, Consumer<Asking> refuse, Hosts hosts, long nowNanos) {
    this.hosts = hosts;
    this.lookedNanos = nowNanos;
    this.admit = admit;
    this.refuse = refuse;
    this.quietFromNanos = nowNanos;
    this.noSmallRevokesFromNanos = nowNanos;
  }

  public void offer(Asking asking) {
    boolean revoke = Requests.revokes(asking.request());
    if (revoke) {
      quietFromNanos = asking.sinceNanos() + QUIET_NANOS;
    }
    if (revoke && !asking.isLarge()) {
      noSmallRevokesFromNanos = quietFromNanos;
    }
    if (asking.isBulk()) {
      enqueue(asking, waiting);
    } else if (asking.isLarge()
        && !(waitingForHosts.isEmpty() && hosts.keepUp(otherInFlight, asking.sinceNanos()))) {
      enqueue(asking, waitingForHosts);
    } else {
      admitOrRefuse(asking);
    }
  }

  private void enqueue(Asking asking, Deque<Asking> queue) {
    if (queue.size() < WAITING_BATCHES) {
      queue.add(asking);
    } else {
      refuse.accept(asking);
    }
  }

  private void admitOrRefuse(Asking asking) {
    if (otherInFlight + asking.weight() > roomFor(asking)) {
      refuse.accept(asking);
    } else {
      otherInFlight += asking.weight();
      admit.accept(asking);
    }
  }

  public void settled(Asking asking) {
    if (asking.isBulk()) {
      bulkInFlight -= asking.weight();
    } else {
      otherInFlight -= asking.weight();
    }
  }

  public void step(long nowNanos) {
    if (nowNanos - lookedNanos >= FLEET_LOOK_NANOS) {
      lookedNanos = nowNanos;
      while (hasWaiting(waitingForHosts, nowNanos) && hosts.keepUp(otherInFlight, nowNanos)) {
        admitOrRefuse(waitingForHosts.removeFirst());
      }
    }
    while (hasWaiting(waiting, nowNanos) && hasRoomFor(waiting.getFirst(), nowNanos)) {
      bulkInFlight += waiting.getFirst().weight();
      admit.accept(waiting.removeFirst());
    }
  }

  /** First refuses those that have waited too long. */
  private boolean hasWaiting(Deque<Asking> queue, long nowNanos) {
    while (!queue.isEmpty() && nowNanos - queue.getFirst().sinceNanos() > MAX_WAIT_NANOS) {
      refuse.accept(queue.removeFirst());
    }
    return !queue.isEmpty();
  }

  private int roomFor(Asking asking) {
    // Receipts wait for these, and the API has few of them open.
    if (asking.request().hasSync()) {
      return REVOKE_ROOM + SMALL_REVOKE_ROOM;
    }
    if (!Requests.revokes(asking.request())) {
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
