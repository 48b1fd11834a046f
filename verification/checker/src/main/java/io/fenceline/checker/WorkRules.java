package io.fenceline.checker;

import static io.fenceline.checker.Findings.Violation.EFFECTS_AFTER_COMPLETE;
import static io.fenceline.checker.Findings.Violation.LATE_EFFECTS;
import static io.fenceline.checker.Findings.Violation.LOST_JOBS;
import static io.fenceline.checker.Findings.Violation.RESURRECTED_READS;
import static io.fenceline.checker.Findings.Violation.WRONG_REFUSALS;

import io.fenceline.checker.Findings.Violation;
import io.fenceline.checker.Line.Effect;
import io.fenceline.checker.Line.JobQueued;
import io.fenceline.checker.Line.JobsLeft;
import io.fenceline.checker.Line.ProbeRead;
import io.fenceline.checker.Line.Reason;
import io.fenceline.checker.Line.Refused;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;

/** No stale effect or read comes late, no refusal is untrue, and no job is lost. */
final class WorkRules {
  /** Counts for the summary. A job that is tried several times counts each time. */
  static final class Tally {
    long queued;
    long left;
    long ran;
    long ranAgain;
    long refusedRevoked;
    long refusedLeaseExpired;
    long refusedHeld;
    long overBudget;
    long aborted;
    long validRefused;
    long staleWithinBound;
    long tooCloseToCall;
    long probeReads;
    long probeReadsOfRevoked;
  }

  final Tally tally = new Tally();
  private final BitSet queued = new BitSet();
  final BitSet settled = new BitSet();
  final HoldRules holds;
  private final History history;
  private final Revokes revokes;
  private final Fleet fleet;
  private final Series series;
  private final Findings findings;

  WorkRules(History history, Revokes revokes, Fleet fleet, Series series, Findings findings) {
    this.history = history;
    this.revokes = revokes;
    this.fleet = fleet;
    this.series = series;
    this.findings = findings;
    this.holds = new HoldRules(history, findings);
  }

  void judge() {
    history.eachWork((line, at) -> {
      switch (line) {
        case JobQueued job -> queued.set(job.job());
        case Effect effect -> judge(effect, at);
        case Refused refusal -> judge(refusal, at);
        case ProbeRead read -> judge(read, at);
        case Line.ProbeServed read -> holds.judge(read, at);
        default -> throw new IllegalArgumentException("not work: " + line);
      }
    });
    judgeJobs();
  }

  private void judge(Effect effect, Stamp at) {
    tally.ran++;
    tally.ranAgain += settled.get(effect.job()) ? 1 : 0;
    settled.set(effect.job());
    series.count(Series.Column.EFFECTS, at);
    fleet.sawWorking(effect.component(), at.micros() - effect.openMicros());
    holds.judge(effect, at);
    List<Revoke> later =
        revokes.epochsOf(effect.grant(), effect.patient(), effect.app()).above(effect.epoch());
    if (later.isEmpty()) {
      return;
    }
    noteOpen(later, at, effect.openMicros());
    boolean late = report(LATE_EFFECTS, effect, at, later, revoke -> pastDeadline(at, revoke));
    late |= report(EFFECTS_AFTER_COMPLETE, effect, at, later, r -> at.surelyAfter(r.completed));
    if (!late && later.stream().anyMatch(revoke -> at.micros() > revoke.accepted.micros())) {
      tally.staleWithinBound++;
    }
    if (!late && later.stream().anyMatch(revoke -> at.micros() > firstLimitMicros(revoke))) {
      tally.tooCloseToCall++;
    }
  }

  private void judge(Refused refusal, Stamp at) {
    Epochs epochs = revokes.epochsOf(refusal.grant(), refusal.patient(), refusal.app());
    boolean valid = !epochs.possiblyEnded(refusal.epoch(), at);
    tally.validRefused += valid && refusal.reason() != Reason.HELD ? 1 : 0;
    if (refusal.openMicros() > 0) {
      tally.aborted++;
      noteOpen(epochs.above(refusal.epoch()), at, refusal.openMicros());
    }
    switch (refusal.reason()) {
      case REVOKED -> {
        tally.refusedRevoked++;
        settled.set(refusal.job());
        series.count(Series.Column.REFUSED_REVOKED, at);
      }
      case LEASE_EXPIRED -> {
        tally.refusedLeaseExpired++;
        series.count(Series.Column.REFUSED_LEASE_EXPIRED, at);
      }
      case HELD -> {
        tally.refusedHeld++;
        holds.judgeHeld(refusal, at);
      }
      case OVER_BUDGET -> tally.overBudget++;
    }
    if (valid && refusal.reason() == Reason.REVOKED) {
      findings.add(
          WRONG_REFUSALS,
          () -> "%s at %s, before anyone asked for that".formatted(refusal, history.when(at)));
    }
  }

  private void judge(ProbeRead read, Stamp at) {
    tally.probeReads++;
    Epochs epochs = revokes.epochsOf(read.grant(), read.patient(), read.app());
    tally.probeReadsOfRevoked += epochs.surelyEnded(0, at) ? 1 : 0;
    if (read.epoch() >= 0) {
      Predicate<Revoke> gone = r -> pastDeadline(at, r) || at.surelyAfter(r.completed);
      report(RESURRECTED_READS, read, at, epochs.above(read.epoch()), gone);
    }
  }

  private void judgeJobs() {
    tally.queued = queued.cardinality();
    BitSet open = (BitSet) queued.clone();
    open.andNot(settled);
    tally.left = open.cardinality();
    history.all(JobsLeft.class).forEach(left -> left.line().jobs().stream().forEach(open::clear));
    if (history.finish.happened()) {
      tally.left -= open.cardinality();
      open.stream()
          .forEach(job -> findings.add(LOST_JOBS, () -> "job " + job + " is nowhere to be found"));
    }
  }

  private boolean pastDeadline(Stamp at, Revoke revoke) {
    return at.surelyAfter(revoke.accepted.plus(history.boundMicros()))
        || at.surelyAfter(revoke.lastStale);
  }

  private long firstLimitMicros(Revoke revoke) {
    return Math.min(
        revoke.accepted.micros() + history.boundMicros(),
        Math.min(revoke.completed.micros(), revoke.lastStale.micros()));
  }

  private boolean report(
      Violation violation, Line line, Stamp at, List<Revoke> later, Predicate<Revoke> broken) {
    for (Revoke revoke : later) {
      if (broken.test(revoke)) {
        findings.add(violation, () -> describe(line, at, revoke));
        return true;
      }
    }
    return false;
  }

  private String describe(Line line, Stamp at, Revoke revoke) {
    String receipt =
        revoke.completed.happened()
            ? "complete by %s with last stale moment %s"
                .formatted(history.when(revoke.completed), history.when(revoke.lastStale))
            : "never complete";
    return "%s at %s; %s was accepted by %s, and %s"
        .formatted(line, history.when(at), revoke, history.when(revoke.accepted), receipt);
  }

  private static void noteOpen(List<Revoke> later, Stamp ended, long openMicros) {
    for (Revoke revoke : later) {
      if (ended.micros() > revoke.due.micros()
          && ended.micros() - openMicros < revoke.accepted.micros()) {
        revoke.openUntilMicros = Math.max(revoke.openUntilMicros, ended.micros());
      }
    }
  }
}
