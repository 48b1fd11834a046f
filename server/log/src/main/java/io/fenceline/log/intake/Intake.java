package io.fenceline.log.intake;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.fenceline.log.intake.Backlog.Waiting;
import io.fenceline.log.intake.PendingRequest.Kind;
import io.fenceline.log.ledger.Requests;
import io.fenceline.protocol.pb.Rejection;
import java.util.function.LongConsumer;

/**
 * The leader's admission control. Entries are applied in order, so whatever is admitted delays
 * every later revoke and renewal. The rest waits in a {@link Backlog}, where callers and kinds take
 * turns, and is refused only if that is too long.
 *
 * <p>The <em>window</em> is as much work as the core could apply while one entry commits, and a
 * little more. So the core never waits for a round trip, however far the majority is, and little
 * waits for the core. Neither term grows with the load. Batches leave room for the small requests
 * in flight, but not the other way round, and some of each can always enter.
 */
public final class Intake {
  public static final Rejection AT_CAPACITY =
      Requests.rejection(Rejection.Kind.KIND_OVERLOADED, "the log is at its capacity");

  /** In place of the time of a request that the core has not served. */
  public static final long UNTIMED = -1;

  private static final Rejection HOSTS_LAG =
      Requests.rejection(
          Rejection.Kind.KIND_OVERLOADED,
          "the hosts are behind with earlier revokes, so batches wait; single revokes do not");

  /**
   * The window's part beyond a commit. It counts only applying, which is a third to a half of all
   * that a request costs, and a revoke waits behind it twice: for its own entry and for its seal's.
   */
  private static final long SHARED_SLACK_NANOS = MILLISECONDS.toNanos(15);

  /** The same while one line has had the log to itself for {@link #QUIET_NANOS}. */
  private static final long ALONE_SLACK_NANOS = MILLISECONDS.toNanos(60);

  private static final long QUIET_NANOS = SECONDS.toNanos(1);

  /** A renewal also waits behind the window twice, so a slow commit widens it no further. */
  private static final long WIDEST_NANOS = MILLISECONDS.toNanos(250);

  /** Bounds the memory of the small requests in flight, and that of the batches. */
  private static final int MOST_WEIGHT = 60_000;

  /** A line with less than this in flight does not wait for the window. */
  private static final int MODEST_WEIGHT = 64;

  /** A batch of grants or reads lets batches of revokes pass for so long, and then has its turn. */
  private static final long YIELDING_NANOS = MILLISECONDS.toNanos(500);

  /** Asking whether the hosts keep up reads the state of each. */
  private static final long HOSTS_RETRY_NANOS = MILLISECONDS.toNanos(10);

  /** What the intake stands in front of. */
  public interface Log {
    /**
     * Serves a request.
     *
     * @param settled to be called once, with how long the core took to serve it or {@link #UNTIMED}
     */
    void admit(PendingRequest pending, LongConsumer settled);

    void refuse(PendingRequest pending, Rejection why);

    /** How long an entry that waits behind no other takes to commit. */
    long commitNanos();

    /**
     * Whether the hosts can take more, with that many items on their way into the log already. A
     * large fleet applies revokes more slowly than the log, and could lag until it lost its leases.
     */
    boolean hostsKeepUp(int itemsInFlight, long nowNanos);
  }

  private final Log log;
  private final Backlog waitingSmall = new Backlog();
  private final Backlog waitingBatches = new Backlog();
  private final InFlight small = new InFlight();
  private final InFlight batches = new InFlight();
  private String lastLine = "";
  private long lastOfferNanos;
  private long aloneFromNanos;
  private long lastSmallRevokeNanos;
  private boolean hostsLag;
  private long askHostsNanos;

  public Intake(Log log, long nowNanos) {
    this.log = log;
    lastOfferNanos = nowNanos - QUIET_NANOS;
    aloneFromNanos = nowNanos;
    lastSmallRevokeNanos = nowNanos - QUIET_NANOS;
    askHostsNanos = nowNanos;
  }

  void offer(PendingRequest pending) {
    long nowNanos = pending.sinceNanos();
    String line = pending.line();
    if (!line.equals(lastLine)) {
      lastLine = line;
      aloneFromNanos = lastOfferNanos + QUIET_NANOS;
    }
    lastOfferNanos = nowNanos;
    if (pending.kind() == Kind.REVOKE && !pending.isLarge()) {
      lastSmallRevokeNanos = nowNanos;
    }
    if (!(pending.isLarge() ? waitingBatches : waitingSmall).offer(pending, line)) {
      refuse(pending);
    } else if (!pending.isLarge()) {
      admitSmall(nowNanos);
    } else if (waitsForHosts(pending)) {
      admitBatches(nowNanos, false);
    }
  }

  /** Whether a small revoke has come in the last twentieth of a second. */
  public boolean isServingRevokes(long nowNanos) {
    return nowNanos - lastSmallRevokeNanos < QUIET_NANOS / 20;
  }

  public void step(long nowNanos) {
    waitingSmall.dropStale(nowNanos).forEach(this::refuse);
    waitingBatches.dropStale(nowNanos).forEach(this::refuse);
    admitSmall(nowNanos);
    admitBatches(nowNanos, true);
  }

  private void admitSmall(long nowNanos) {
    long windowNanos = windowNanos(nowNanos);
    for (Waiting next; (next = waitingSmall.next(each -> smallFits(each, windowNanos))) != null; ) {
      waitingSmall.take(next);
      log.admit(next.pending(), small.add(next.pending(), next.line()));
    }
  }

  private boolean smallFits(Waiting each, long windowNanos) {
    // Modest lines can fill the window between them, and must not take the revokes' part of it.
    if (each.pending().kind() == Kind.REVOKE
        && 3 * small.revokesNanos() < 2 * windowNanos
        && 3 * small.revokesWeight() < 2 * MOST_WEIGHT) {
      return true;
    }
    return small.weightOf(each.line()) < MODEST_WEIGHT
        ? small.nanos() < 2 * WIDEST_NANOS && small.weight() < 2 * MOST_WEIGHT
        : small.nanos() < windowNanos && small.weight() < MOST_WEIGHT;
  }

  /** Other kinds wait for the step, so that the revokes which have come with them go first. */
  private void admitBatches(long nowNanos, boolean allKinds) {
    while (true) {
      boolean mayAskHosts = nowNanos - askHostsNanos >= 0;
      boolean revokesWait = mayAskHosts && waitingBatches.hasRevokes();
      Waiting next =
          waitingBatches.next(each ->
              waitsForHosts(each.pending())
                  ? mayAskHosts
                  : allKinds && !(revokesWait && yields(each.pending(), nowNanos)));
      if (next == null || !batchFits(next.pending(), nowNanos)) {
        hostsLag &= !mayAskHosts;
        return;
      }
      if (waitsForHosts(next.pending())) {
        hostsLag = !log.hostsKeepUp(small.revokesWeight() + batches.revokesWeight(), nowNanos);
        if (hostsLag) {
          askHostsNanos = nowNanos + HOSTS_RETRY_NANOS;
          continue;
        }
      }
      waitingBatches.take(next);
      log.admit(next.pending(), batches.add(next.pending(), next.line()));
    }
  }

  private static boolean yields(PendingRequest batch, long nowNanos) {
    return batch.kind() != Kind.OTHER && nowNanos - batch.sinceNanos() < YIELDING_NANOS;
  }

  /** A second one is worth more than the window, since it commits while the first is applied. */
  private boolean batchFits(PendingRequest batch, long nowNanos) {
    long nanos = batches.nanos() + batches.nanosFor(batch);
    boolean second = batches.count() == 1 && (batch.kind() == Kind.REVOKE || isAlone(nowNanos));
    boolean inTime =
        nanos + small.nanos() <= windowNanos(nowNanos)
            || (second && nanos <= 4 * slackNanos(nowNanos));
    return batches.count() == 0 || (inTime && batches.weight() + batch.weight() <= MOST_WEIGHT);
  }

  private long windowNanos(long nowNanos) {
    return Math.min(log.commitNanos() + slackNanos(nowNanos), WIDEST_NANOS);
  }

  private long slackNanos(long nowNanos) {
    return isAlone(nowNanos) ? ALONE_SLACK_NANOS : SHARED_SLACK_NANOS;
  }

  private boolean isAlone(long nowNanos) {
    return nowNanos - aloneFromNanos >= 0;
  }

  private static boolean waitsForHosts(PendingRequest pending) {
    return pending.isLarge() && pending.kind() == Kind.REVOKE;
  }

  private void refuse(PendingRequest pending) {
    log.refuse(pending, hostsLag && waitsForHosts(pending) ? HOSTS_LAG : AT_CAPACITY);
  }
}
