package io.fenceline.log.seal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fenceline.log.ledger.Ledger;
import io.fenceline.protocol.DelayedPosition;
import io.fenceline.protocol.pb.RollCall;
import io.fenceline.protocol.pb.Summary;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Works out which components have themselves seen the latest revokes. It counts a component as
 * having done so only on its agent's report, so a roll call is right however late it commits.
 */
public final class RollCaller {
  private static final long SPACING_NANOS = MILLISECONDS.toNanos(400);
  private static final long POLL_NANOS = MILLISECONDS.toNanos(20);

  /** An agent that runs has every guard's answer, or has given up on it, within half a second. */
  private static final long TIMEOUT_NANOS = MILLISECONDS.toNanos(700);

  private final Ledger ledger;
  private final HostStates hosts;

  /** No host is waited for any longer up to here. A new leader counts from its own start. */
  private final DelayedPosition overdue = new DelayedPosition();

  private long nextPollNanos;
  private long nextCallNanos;
  private boolean proposed;

  public RollCaller(Ledger ledger, HostStates hosts, long nowNanos) {
    this.ledger = ledger;
    this.hosts = hosts;
    nextPollNanos = nowNanos;
    nextCallNanos = nowNanos;
  }

  /** The roll call to propose now, without its time. There is no other until {@link #settled}. */
  public RollCall.@Nullable Builder next(long nowNanos) {
    if (nowNanos - nextPollNanos < 0 || ledger.calledThrough() >= ledger.position()) {
      return null;
    }
    nextPollNanos = nowNanos + POLL_NANOS;
    overdue.advance(ledger.position(), TIMEOUT_NANOS, nowNanos);
    if (proposed || nowNanos - nextCallNanos < 0) {
      return null;
    }
    long first = ledger.calledThrough() + 1;
    List<HostState> deciding = hosts.cohorts().deciding(this::standsForAll);
    long ready = readyThrough(deciding);
    if (ready < first) {
      return null;
    }
    long last = firstCut(first, ready, deciding);
    nextCallNanos = last < ready ? nowNanos : nowNanos + SPACING_NANOS;
    proposed = true;
    RollCall.Builder call = RollCall.newBuilder().setFirst(first).setLast(last);
    deciding.forEach(host -> host.addToRollCall(call));
    return call.addAllSilent(Sealer.departures(ledger, first, last, Set.of()));
  }

  public void settled() {
    proposed = false;
  }

  private boolean standsForAll(HostState host, Summary summary) {
    return Math.min(ledger.position(), settledThrough(host)) <= summary.getAcknowledgedThrough();
  }

  private long settledThrough(HostState host) {
    return Math.max(Math.max(host.answeredThrough(), host.recalledThrough()), overdue.get());
  }

  private long readyThrough(List<HostState> deciding) {
    long ready = ledger.position();
    for (HostState host : deciding) {
      ready = Math.min(ready, settledThrough(host));
    }
    return ready;
  }

  /** A host is silent for a whole roll call or not at all, so one ends where a host fell silent. */
  private static long firstCut(long first, long ready, List<HostState> deciding) {
    long last = ready;
    for (HostState host : deciding) {
      last = host.answeredThrough() >= first ? Math.min(last, host.answeredThrough()) : last;
    }
    return last;
  }
}
