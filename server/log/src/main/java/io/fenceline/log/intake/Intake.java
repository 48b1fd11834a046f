package io.fenceline.log.intake;

import static com.google.common.base.Preconditions.checkState;

import io.fenceline.log.Limits;
import io.fenceline.log.ledger.RequestCosts;
import io.fenceline.log.ledger.Requests;
import io.fenceline.log.share.Shares;
import io.fenceline.protocol.pb.Rejection;
import io.fenceline.protocol.pb.Reply;
import io.fenceline.protocol.pb.Request;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The leader's admission control. Entries are applied in order, so whatever is admitted delays
 * every later revoke and renewal. Work is weighed in items: see {@link RequestWeigher}.
 *
 * <p>A small request is admitted or refused at once. A large one queues, since sending it again
 * would cost more than applying it. Callers take turns there, by the weight that each has had.
 * While a revoke queues for the log, small grants and lookups pass only within a reserve, of which
 * each caller has its {@link Shares share}.
 */
public final class Intake {
  public static final Rejection AT_CAPACITY =
      Requests.rejection(Rejection.Kind.KIND_OVERLOADED, "the log is at its capacity");

  private static final Rejection HOSTS_LAG =
      Requests.rejection(
          Rejection.Kind.KIND_OVERLOADED,
          "the hosts are behind with earlier revokes, so batches wait; single revokes do not");

  private static final int LARGE_ABOVE = 500;

  // Each budget is the most work in flight with which a request of its kind is still admitted.

  /** Small revokes and administration, which a flood of batches must not shut out. */
  private static final int URGENT_BUDGET = 80_000;

  private static final int LARGE_REVOKE_BUDGET = 60_000;

  /** For large revokes while small ones are coming too, and wait behind them: two batches. */
  private static final int SHARED_REVOKE_BUDGET = 25_000;

  /**
   * While small requests come, which wait behind all that is in flight, only so many large revokes
   * are, however light: one that commits while the other is applied.
   */
  private static final int SHARED_REVOKE_BATCHES = 2;

  private static final int GRANT_BUDGET = 30_000;

  /**
   * A caller always has this much for its small grants and lookups, and as much for its other small
   * requests, whatever else is in flight: 3,000 a second, behind the longest backlog.
   */
  private static final int RESERVE = 8_250;

  /**
   * The budgets are counts, which take longer on a starved machine. So batches are also limited by
   * the time that recent ones took to apply. One is always let in.
   */
  private static final long BACKLOG_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Small requests are limited by that time too, but never to less than one client's window. */
  private static final int LEAST_SMALL_BUDGET = 16_000;

  /** Large grants and lookups count apart. This keeps the network, disks and ledger all busy. */
  private static final int BULK_BUDGET = 45_000;

  /**
   * For work on large rows, as {@link RequestCosts#effortOf} counts it. The heaviest request can
   * take the core's thread for half a second, and a renewal waits behind what is in flight twice:
   * to be heard, and to be applied. So two of those do not fit.
   */
  private static final int EFFORT_BUDGET = 3 * Limits.REQUEST_LOAD;

  private static final int SMALL_EFFORT_BUDGET = 4 * Limits.REQUEST_LOAD;

  /** How long after a request more are expected, so that batches leave them capacity. */
  private static final long QUIET_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Asking whether the hosts keep up reads the state of each. */
  private static final long HOSTS_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /**
   * Whether the hosts can take more, with that many items on their way into the log already. A
   * large fleet applies revokes more slowly than the log, and could lag until it lost its leases.
   */
  public interface Hosts {
    boolean keepUp(int itemsInFlight, long nowNanos);
  }

  /**
   * A request, and where its one reply goes.
   *
   * @param reserve the account that holds its weight, if it was admitted from a reserve
   */
  public record PendingRequest(
      Request request,
      String caller,
      int weight,
      int effort,
      Consumer<Reply> reply,
      long sinceNanos,
      Shares.@Nullable Account reserve) {

    PendingRequest from(Shares.Account account) {
      return new PendingRequest(request, caller, weight, effort, reply, sinceNanos, account);
    }

    boolean isLarge() {
      return weight > LARGE_ABOVE;
    }

    boolean isBulk() {
      return !Requests.isFed(request) && isLarge();
    }

    /** Small lookups count as such too. */
    boolean isSmallGrant() {
      return yieldsToRevokes() && !isLarge();
    }

    /** Receipts wait for a sync, and bulk revokes for records. The API has few of those open. */
    boolean yieldsToRevokes() {
      return request.hasGrant()
          || (Requests.isRead(request) && !request.hasSync() && !request.hasReadConsents());
    }
  }

  private final Consumer<PendingRequest> admit;
  private final BiConsumer<PendingRequest, Rejection> refuse;
  private final Hosts hosts;
  private final BatchQueue largeRevokes = new BatchQueue();
  private final BatchQueue bulk = new BatchQueue();
  private final Shares grantsReserve = Shares.givingOne(RESERVE);
  private final Shares urgentReserve = Shares.givingOne(RESERVE);
  private final SmallRequestCost smallCost = new SmallRequestCost();
  private int inFlight;
  private int smallInFlight;
  private int bulkInFlight;
  private int effortInFlight;
  private int largeInFlight;
  private int revokeBatchesInFlight;
  private long nanosPerItem;
  private boolean batchTimed;
  private boolean hostsLag;
  private long noSmallGrantsFromNanos;
  private long askHostsNanos;
  private long noRevokesFromNanos;
  private long noSmallRevokesFromNanos;

  /** Whatever is admitted must later be {@link #settled}. */
  public Intake(
      Consumer<PendingRequest> admit,
      BiConsumer<PendingRequest, Rejection> refuse,
      Hosts hosts,
      long nowNanos) {
    this.admit = admit;
    this.refuse = refuse;
    this.hosts = hosts;
    askHostsNanos = nowNanos;
    noSmallGrantsFromNanos = nowNanos;
    noRevokesFromNanos = nowNanos;
    noSmallRevokesFromNanos = nowNanos;
  }

  void offer(PendingRequest pending) {
    long nowNanos = pending.sinceNanos();
    if (Requests.isFed(pending.request())) {
      noRevokesFromNanos = nowNanos + QUIET_NANOS;
      noSmallRevokesFromNanos = pending.isLarge() ? noSmallRevokesFromNanos : noRevokesFromNanos;
    } else if (pending.isSmallGrant()) {
      noSmallGrantsFromNanos = nowNanos + QUIET_NANOS;
    }
    if (!pending.isLarge()) {
      offerSmall(pending);
    } else if ((pending.isBulk() ? bulk : largeRevokes).offer(pending)) {
      admitLargeRevokes(nowNanos);
    } else {
      refuse(pending);
    }
  }

  private void offerSmall(PendingRequest pending) {
    Shares.Account reserve =
        (pending.isSmallGrant() ? grantsReserve : urgentReserve).of(pending.caller());
    if (effortFits(pending) && reserve.tryTake(pending.weight())) {
      admit(pending.from(reserve));
    } else if (fits(pending, pending.sinceNanos())) {
      admit(pending);
    } else {
      refuse(pending);
    }
  }

  /**
   * Takes how long the core's thread took to apply it, or 0 if it was no entry or that was counted
   * already.
   */
  public void settled(PendingRequest pending, long applyNanos) {
    if (!batchTimed && applyNanos > 0) {
      // A small request errs on the slow side, which suits the first batches: they run cold code.
      nanosPerItem = applyNanos / pending.weight();
      batchTimed = pending.isLarge();
    } else if (pending.isLarge() && applyNanos > 0) {
      nanosPerItem += (applyNanos / pending.weight() - nanosPerItem) / 4;
    }
    if (!pending.isLarge() && !Requests.isRead(pending.request())) {
      smallCost.applied(pending.weight(), applyNanos);
    }
    count(pending, -1);
    if (pending.reserve() != null) {
      pending.reserve().giveBack(pending.weight());
    }
    checkState(inFlight >= 0 && bulkInFlight >= 0, "a request was settled twice");
  }

  /** Whether a small revoke has come in the last twentieth of a second. */
  public boolean isServingRevokes(long nowNanos) {
    return noSmallRevokesFromNanos - nowNanos > QUIET_NANOS - QUIET_NANOS / 20;
  }

  public void step(long nowNanos) {
    admitLargeRevokes(nowNanos);
    while (firstFits(bulk, nowNanos) && bulkFits(bulk.first(), nowNanos)) {
      admit(bulk.take());
    }
  }

  private void admit(PendingRequest pending) {
    count(pending, 1);
    admit.accept(pending);
  }

  private void count(PendingRequest pending, int sign) {
    effortInFlight += sign * pending.effort();
    smallInFlight += pending.isLarge() ? 0 : sign * pending.weight();
    largeInFlight += pending.isLarge() ? sign * pending.weight() : 0;
    if (pending.isBulk()) {
      bulkInFlight += sign * pending.weight();
    } else {
      inFlight += sign * pending.weight();
      revokeBatchesInFlight += pending.isLarge() ? sign : 0;
    }
  }

  private void admitLargeRevokes(long nowNanos) {
    boolean quiet =
        nowNanos - noSmallRevokesFromNanos >= 0 && nowNanos - noSmallGrantsFromNanos >= 0;
    while (firstFits(largeRevokes, nowNanos)
        && (quiet || revokeBatchesInFlight < SHARED_REVOKE_BATCHES)
        && nowNanos - askHostsNanos >= 0) {
      hostsLag = !hosts.keepUp(inFlight, nowNanos);
      if (hostsLag) {
        askHostsNanos = nowNanos + HOSTS_RETRY_NANOS;
      } else {
        admit(largeRevokes.take());
      }
    }
    hostsLag &= !largeRevokes.isEmpty();
  }

  private void refuse(PendingRequest pending) {
    boolean waitedForHosts = hostsLag && pending.isLarge() && !pending.isBulk();
    refuse.accept(pending, waitedForHosts ? HOSTS_LAG : AT_CAPACITY);
  }

  /** First refuses those that have waited too long. */
  private boolean firstFits(BatchQueue queue, long nowNanos) {
    if (queue.isEmpty()) {
      return false;
    }
    queue.dropStale(nowNanos).forEach(this::refuse);
    return !queue.isEmpty() && fits(queue.first(), nowNanos);
  }

  private boolean effortFits(PendingRequest pending) {
    int budget = pending.isLarge() ? EFFORT_BUDGET : SMALL_EFFORT_BUDGET;
    return pending.effort() == 0 || effortInFlight + pending.effort() <= budget;
  }

  private boolean fits(PendingRequest pending, long nowNanos) {
    if (!effortFits(pending)) {
      return false;
    }
    if (pending.isLarge()
        && largeInFlight > 0
        && (largeInFlight + pending.weight()) * nanosPerItem > BACKLOG_NANOS) {
      return false;
    }
    boolean mayFlood =
        pending.isSmallGrant() || (!pending.isLarge() && Requests.isFed(pending.request()));
    if (mayFlood
        && smallInFlight > LEAST_SMALL_BUDGET
        && smallCost.nanosFor(smallInFlight + pending.weight()) > BACKLOG_NANOS) {
      return false;
    }
    int after = inFlight + pending.weight();
    if (pending.yieldsToRevokes()) {
      // A revoke that waits only for the hosts would gain nothing by their refusal.
      return after <= GRANT_BUDGET
          && (largeRevokes.isEmpty() || fits(largeRevokes.first(), nowNanos));
    }
    if (!pending.isLarge()) {
      return after <= URGENT_BUDGET;
    }
    boolean shared = nowNanos - noSmallRevokesFromNanos < 0;
    return after <= (shared ? SHARED_REVOKE_BUDGET : LARGE_REVOKE_BUDGET);
  }

  /** While revokes or small grants are coming, one goes in at a time. */
  private boolean bulkFits(PendingRequest batch, long nowNanos) {
    boolean quiet = nowNanos - noRevokesFromNanos >= 0 && nowNanos - noSmallGrantsFromNanos >= 0;
    return bulkInFlight == 0 || (quiet && bulkInFlight + batch.weight() <= BULK_BUDGET);
  }
}
