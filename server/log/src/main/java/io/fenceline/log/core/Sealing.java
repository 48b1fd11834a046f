package io.fenceline.log.core;

import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.log.pacing.TokenBucket;
import io.fenceline.log.seal.HostStates;
import io.fenceline.log.seal.RollCaller;
import io.fenceline.log.seal.Sealer;
import io.fenceline.protocol.pb.LogEntry;
import io.fenceline.protocol.pb.Moment;
import io.fenceline.protocol.pb.RollCall;
import io.fenceline.protocol.pb.Seal;
import io.fenceline.protocol.pb.Sealed;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * When a leader looks for seals and roll calls, and which of them are on their way into the log.
 */
final class Sealing {
  private static final Logger LOG = LoggerFactory.getLogger(Sealing.class);

  /**
   * With a whole fleet cut off, each revoke could be sealed at once, and each seal would list every
   * table. So large seals are spaced, and cover many revokes.
   */
  private static final long SEAL_SPACING_PER_EXCEPTION_NANOS = 10_000;

  /**
   * Looking for seals reads each parent and exception, and should take a small part of the core's
   * thread.
   */
  private static final long SEAL_SPACING_PER_HOST_NANOS = 500;

  private static final long SEAL_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long MAX_SEAL_SPACING_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  private final Ledger ledger;
  private final Supplier<Moment> time;
  private final StageTimers stages;
  private final Fleet fleet;
  private final Proposer log;
  private final Sealer sealer;
  private final RollCaller rollCaller;
  private final RangeSet<Long> sealing = TreeRangeSet.create();
  private final TokenBucket sealRate;
  private final long electedNanos;
  private boolean sealWaits;
  private long proposedThrough;

  Sealing(
      Ledger ledger,
      HostStates hosts,
      Supplier<Moment> time,
      StageTimers stages,
      Fleet fleet,
      Proposer log,
      long nowNanos) {
    this.ledger = ledger;
    this.time = time;
    this.stages = stages;
    this.fleet = fleet;
    this.log = log;
    sealer = new Sealer(ledger, hosts);
    rollCaller = new RollCaller(ledger, hosts, nowNanos);
    sealRate = new TokenBucket(SEAL_BURST_NANOS, nowNanos);
    electedNanos = nowNanos;
  }

  Sealer sealer() {
    return sealer;
  }

  void step(long nowNanos) {
    seal(nowNanos);
    callRoll(nowNanos);
  }

  /** Whether the latest revoke waits for no host. An earlier one may, for an open effect. */
  boolean hasCaughtUp() {
    return Math.max(proposedThrough, ledger.firstOpen() - 1) >= ledger.position();
  }

  long nanosUntilDue(long nowNanos) {
    return sealWaits ? sealRate.nanosUntilReady(nowNanos) : Long.MAX_VALUE;
  }

  private void seal(long nowNanos) {
    sealWaits = !sealRate.isReady(nowNanos);
    if (ledger.firstOpen() > ledger.position() || sealWaits || awaitsLostLeases(nowNanos)) {
      return;
    }
    RangeSet<Long> candidates = ledger.open();
    candidates.removeAll(sealing);
    if (candidates.isEmpty()
        || sealer.stillAwaitsHost(candidates.span().lowerEndpoint(), nowNanos)) {
      return;
    }
    List<Seal> seals = sealer.seal(candidates, nowNanos);
    sealRate.spend(spacingAfter(seals), nowNanos);
    if (seals.isEmpty()) {
      return;
    }
    var ranges = seals.stream().map(s -> Ledger.positions(s.getFirst(), s.getLast())).toList();
    sealing.addAll(ranges);
    Runnable committed = stages.startSeal(seals);
    long through = seals.getLast().getLast();
    if (through > proposedThrough) {
      if (proposedThrough == 0) {
        LOG.info(
            "the term's first seal comes {} ms after it began",
            (nowNanos - electedNanos) / 1_000_000);
      }
      proposedThrough = through;
      fleet.gathered(through);
    }
    // The time is read after the facts, so they were all true by then.
    log.propose(
        LogEntry.newBuilder().setSeals(Sealed.newBuilder().addAllSeals(seals).setAt(time.get())),
        answer -> {
          sealing.removeAll(ranges);
          if (answer != null) {
            committed.run();
          }
        });
  }

  /**
   * A recovered registry lacks the hosts that joined in the gap. The lost log was off before this
   * node was elected, so one fence wait later their leases have run out.
   */
  private boolean awaitsLostLeases(long nowNanos) {
    return ledger.recoveries().isUnsealed(ledger.firstOpen())
        && nowNanos - electedNanos < ledger.terms().fenceWaitNanos();
  }

  private void callRoll(long nowNanos) {
    RollCall.Builder call = rollCaller.next(nowNanos);
    if (call != null) {
      log.propose(
          LogEntry.newBuilder().setRollCall(call.setAt(time.get())), _ -> rollCaller.settled());
    }
  }

  private long spacingAfter(List<Seal> seals) {
    Seal last = seals.isEmpty() ? Seal.getDefaultInstance() : seals.getLast();
    int exceptions = last.getFencedCount() + last.getExpiredTablesCount();
    long forExceptions = exceptions * SEAL_SPACING_PER_EXCEPTION_NANOS;
    long forHosts = sealer.hostsRead() * SEAL_SPACING_PER_HOST_NANOS;
    return Math.min(Math.max(forExceptions, forHosts), MAX_SEAL_SPACING_NANOS);
  }
}
