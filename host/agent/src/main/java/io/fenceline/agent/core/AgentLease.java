package io.fenceline.agent.core;

import io.fenceline.base.LeaseTerms;
import io.fenceline.guard.internal.shm.LinkTimings;
import io.fenceline.protocol.ClockRateCheck;
import io.fenceline.protocol.pb.Lease;
import io.fenceline.protocol.pb.Renew;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Locale;

/**
 * The agent's lease from the log. It runs from the moment of asking, so a late answer is dead. A
 * host whose clock is slower than the log's counts from that much earlier, so that the bound holds
 * if either clock is within the allowance.
 */
final class AgentLease {
  private static final int MAX_OUTSTANDING = 32;

  /** Four renewals. An election is over by then, and there is time left to open another path. */
  private static final long LATE_NANOS = 1_000 * Times.MILLIS;

  /** A new link takes about six round trips, which from here on a lease has no room for. */
  private static final long FAR_NANOS = 300 * Times.MILLIS;

  /** So many slow leases in a row are no accident. */
  private static final int FAR_AFTER = 8;

  /** A request's name is the clock's reading when it was made. */
  private record Request(long askedNanos, long position) {}

  private final Deque<Request> requests = new ArrayDeque<>();
  private final Deque<Lease> notYetUsable = new ArrayDeque<>();
  private final ClockRateCheck clockCheck = new ClockRateCheck();
  private final Stagger stagger;

  private LeaseTerms terms = LeaseTerms.DEFAULT;
  private long askedNanos = Times.LONG_AGO;
  private long renewAtNanos = Times.LONG_AGO;
  private boolean needsHolds;
  private int unanswered;
  private int slowInARow;

  AgentLease(Stagger stagger) {
    this.stagger = stagger;
  }

  void setTerms(LeaseTerms value) {
    terms = value;
  }

  LeaseTerms terms() {
    return terms;
  }

  /** When the lease in use counts as asked for. */
  long askedNanos() {
    return askedNanos;
  }

  /** Whether only guards that know holds may share in it. That never ends. */
  boolean needsHolds() {
    return needsHolds;
  }

  long leftNanos(long nowNanos) {
    return clockFault().isEmpty() ? Math.max(0, askedNanos + terms.leaseNanos() - nowNanos) : 0;
  }

  /** Whether it still runs, but has gone unrenewed for longer than a healthy path needs. */
  boolean isLate(long excuseNanos, long nowNanos) {
    return nowNanos - askedNanos > LATE_NANOS + excuseNanos && leftNanos(nowNanos) > 0;
  }

  /** Whether a lease that took so long to come leaves enough of itself to work under. */
  boolean isTimely(long tookNanos) {
    return tookNanos < terms.leaseNanos() - LATE_NANOS;
  }

  /** Whether it has asked in vain for longer than a lease, while a parent was in touch. */
  boolean isDenied(long nowNanos) {
    return unanswered > LinkTimings.RENEWALS_PER_LEASE && leftNanos(nowNanos) == 0;
  }

  boolean comesFromAfar() {
    return slowInARow == FAR_AFTER;
  }

  String clockFault() {
    double ratio = clockCheck.faultyRatio();
    return ratio == 1
        ? ""
        : String.format(
            Locale.ROOT, "this host's clock runs at %.2f times the rate of the log's", ratio);
  }

  long renewAtNanos() {
    return renewAtNanos;
  }

  /** Asks now if that is due within this long, as long as that keeps to its beat. */
  void renewIfDueWithin(long nanos, long nowNanos) {
    long periodNanos = terms.leaseNanos() / LinkTimings.RENEWALS_PER_LEASE;
    if (renewAtNanos - nowNanos <= Math.min(nanos, periodNanos / 3)) {
      renewAtNanos = Math.min(renewAtNanos, nowNanos);
    }
  }

  void renewSoon() {
    renewAtNanos = Times.LONG_AGO;
  }

  Renew.Builder request(long nowNanos, long position, long digest) {
    append(requests, new Request(nowNanos, position));
    unanswered = Math.min(unanswered + 1, MAX_OUTSTANDING);
    renewAtNanos = stagger.nextBeat(nowNanos, terms.leaseNanos() / LinkTimings.RENEWALS_PER_LEASE);
    return Renew.newBuilder().setRequest(nowNanos).setPosition(position).setDigest(digest);
  }

  void granted(Lease lease, long nowNanos) throws BadMessage {
    for (Request request : requests) {
      if (request.askedNanos() == lease.getRequest()) {
        if (lease.getPosition() < request.position()) {
          throw BadMessage.rewound(lease.getPosition(), request.position());
        }
        if (lease.getClockAtFault()) {
          clockCheck.forget(lease.getClockId());
        } else {
          clockCheck.sample(
              lease.getClockId(), request.askedNanos(), lease.getClockNanos(), nowNanos);
        }
        unanswered = nowNanos - request.askedNanos() < terms.leaseNanos() ? 0 : unanswered;
        slowInARow =
            nowNanos - request.askedNanos() > FAR_NANOS ? Math.min(slowInARow + 1, FAR_AFTER) : 0;
        needsHolds |= lease.getNeedsHolds();
        append(notYetUsable, lease);
        return;
      }
    }
  }

  /** Takes the leases that the table and the roster have caught up with; true if it got longer. */
  boolean takeUsable(long position, long rosterVersion) {
    long before = askedNanos;
    long earlierNanos = (long) (terms.leaseNanos() * (1 - clockCheck.slowness()));
    for (var leases = notYetUsable.iterator(); leases.hasNext(); ) {
      Lease lease = leases.next();
      if (lease.getPosition() <= position && lease.getRosterVersion() <= rosterVersion) {
        askedNanos = Math.max(askedNanos, lease.getRequest() - earlierNanos);
        leases.remove();
      }
    }
    return askedNanos > before;
  }

  private static <T> void append(Deque<T> queue, T item) {
    if (queue.size() == MAX_OUTSTANDING) {
      queue.removeFirst();
    }
    queue.addLast(item);
  }
}
