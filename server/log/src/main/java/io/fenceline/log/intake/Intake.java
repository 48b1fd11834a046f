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
 * a later revoke or renewal waits behind. Work is weighed in items: see {@link RequestWeigher}.
 *
 * <p>A large batch of grants or lookups waits here for its turn, since sending it again would cost
 * more than applying it. So does a large batch of revokes while the hosts are still being fed the
 * last ones: a large fleet takes them in more slowly than the log does, and would fall so far
 * behind as to lose its leases. Every other request goes in at once or is refused.
 */
public final class Intake {
  /** Work in flight above which revokes are refused. */
  private static final int REVOKE_BUDGET = 60_000;

  /** Further budget for small ones, so that a flood of batches shuts no patient out. */
  private static final int SMALL_REVOKE_BUDGET = 20_000;

  /** What large revokes get while small ones are about, which wait behind them: two batches. */
  private static final int SHARED_REVOKE_BUDGET = 25_000;

  /** Grants and queries are refused earlier, which leaves revokes the rest. */
  private static final int OTHER_BUDGET = 30_000;

  private static final int BULK_ABOVE = 500;

  /** Enough batches in flight to keep the network, the disks and the ledger busy together. */
  private static final int BULK_BUDGET = 45_000;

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
  public record PendingRequest(
      Request request, int weight, Consumer<Reply> reply, long sinceNanos) {

    boolean isLarge() {
      return weight() > BULK_ABOVE;
    }

    boolean isBulk() {
      return !Requests.revokes(request) && isLarge();
    }
  }

  private final Consumer<PendingRequest> admit;
  private final Consumer<PendingRequest> refuse;
  private final Deque<PendingRequest> waiting = new ArrayDeque<>();
  private final Deque<PendingRequest> waitingForHosts = new ArrayDeque<>();
  private final Hosts hosts;
  private long lookedNanos;
  private int bulkInFlight;
  private int otherInFlight;
  private long quietFromNanos;
  private long noSmallRevokesFromNanos;

  /** Whatever is admitted must later be {@link #settled}. */
  public Intake(
      Consumer<PendingRequest> admit, Consumer<PendingRequest> refuse, Hosts hosts, long nowNanos) {
    this.hosts = hosts;
    this.lookedNanos = nowNanos;
    this.admit = admit;
    this.refuse = refuse;
    this.quietFromNanos = nowNanos;
    this.noSmallRevokesFromNanos = nowNanos;
  }

  public void offer(PendingRequest pending) {
    boolean revoke = Requests.revokes(pending.request());
    if (revoke) {
      quietFromNanos = pending.sinceNanos() + QUIET_NANOS;
    }
    if (revoke && !pending.isLarge()) {
      noSmallRevokesFromNanos = quietFromNanos;
    }
    if (pending.isBulk()) {
      enqueue(pending, waiting);
    } else if (pending.isLarge()
        && !(waitingForHosts.isEmpty() && hosts.keepUp(otherInFlight, pending.sinceNanos()))) {
      enqueue(pending, waitingForHosts);
    } else {
      admitOrRefuse(pending);
    }
  }

  private void enqueue(PendingRequest pending, Deque<PendingRequest> queue) {
    if (queue.size() < WAITING_BATCHES) {
      queue.add(pending);
    } else {
      refuse.accept(pending);
    }
  }

  private void admitOrRefuse(PendingRequest pending) {
    if (otherInFlight + pending.weight() > budgetFor(pending)) {
      refuse.accept(pending);
    } else {
      otherInFlight += pending.weight();
      admit.accept(pending);
    }
  }

  public void settled(PendingRequest pending) {
    if (pending.isBulk()) {
      bulkInFlight -= pending.weight();
    } else {
      otherInFlight -= pending.weight();
    }
  }

  public void step(long nowNanos) {
    if (nowNanos - lookedNanos >= FLEET_LOOK_NANOS) {
      lookedNanos = nowNanos;
      while (hasWaiting(waitingForHosts, nowNanos) && hosts.keepUp(otherInFlight, nowNanos)) {
        admitOrRefuse(waitingForHosts.removeFirst());
      }
    }
    while (hasWaiting(waiting, nowNanos) && fitsBudget(waiting.getFirst(), nowNanos)) {
      bulkInFlight += waiting.getFirst().weight();
      admit.accept(waiting.removeFirst());
    }
  }

  /** First refuses those that have waited too long. */
  private boolean hasWaiting(Deque<PendingRequest> queue, long nowNanos) {
    while (!queue.isEmpty() && nowNanos - queue.getFirst().sinceNanos() > MAX_WAIT_NANOS) {
      refuse.accept(queue.removeFirst());
    }
    return !queue.isEmpty();
  }

  private int budgetFor(PendingRequest pending) {
    // Receipts wait for these, and the API has few of them open.
    if (pending.request().hasSync()) {
      return REVOKE_BUDGET + SMALL_REVOKE_BUDGET;
    }
    if (!Requests.revokes(pending.request())) {
      return OTHER_BUDGET;
    }
    if (!pending.isLarge()) {
      return REVOKE_BUDGET + SMALL_REVOKE_BUDGET;
    }
    return pending.sinceNanos() - noSmallRevokesFromNanos >= 0
        ? REVOKE_BUDGET
        : SHARED_REVOKE_BUDGET;
  }

  private boolean fitsBudget(PendingRequest batch, long nowNanos) {
    boolean quiet = nowNanos - quietFromNanos >= 0;
    return otherInFlight + batch.weight() <= OTHER_BUDGET
        && (bulkInFlight == 0 || (quiet && bulkInFlight + batch.weight() <= BULK_BUDGET));
  }
}
