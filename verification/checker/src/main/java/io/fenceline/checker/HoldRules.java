package io.fenceline.checker;

import static io.fenceline.checker.Findings.Violation.EFFECTS_AFTER_COMPLETE;
import static io.fenceline.checker.Findings.Violation.FALSE_RECEIPTS;
import static io.fenceline.checker.Findings.Violation.INCOMPLETE_RECEIPTS;
import static io.fenceline.checker.Findings.Violation.LATE_EFFECTS;
import static io.fenceline.checker.Findings.Violation.RESURRECTED_READS;
import static io.fenceline.checker.Findings.Violation.WRONG_REFUSALS;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fenceline.checker.Findings.Violation;
import io.fenceline.checker.History.Timed;
import io.fenceline.checker.Holds.Hold;
import io.fenceline.checker.Line.Effect;
import io.fenceline.checker.Line.ProbeServed;
import io.fenceline.checker.Line.Refused;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;

/** A hold stops work as a revoke does, until its lift is sent. The lift gives the work back. */
final class HoldRules {
  private final History history;
  private final Holds holds;
  private final Findings findings;
  private final BitSet heldJobs = new BitSet();

  /** Refusals more than the bound after the last lift, which only a host out of touch may give. */
  private final List<Timed<Refused>> afterTheirLifts = new ArrayList<>();

  HoldRules(History history, Findings findings) {
    this.history = history;
    this.holds = new Holds(history);
    this.findings = findings;
  }

  void judge(Effect effect, Stamp at) {
    List<Hold> over = holds.over(effect.grant(), effect.patient(), effect.app());
    report(LATE_EFFECTS, effect, at, over, hold -> pastDeadline(at, hold));
    report(EFFECTS_AFTER_COMPLETE, effect, at, over, hold -> at.surelyAfter(hold.completed));
  }

  void judge(ProbeServed read, Stamp at) {
    Stamp began = at.plus(-read.tookMicros());
    report(
        RESURRECTED_READS,
        read,
        at,
        holds.over(read.grant(), read.patient(), read.app()),
        hold -> pastDeadline(began, hold) || began.surelyAfter(hold.completed));
  }

  void judgeHeld(Refused refusal, Stamp at) {
    heldJobs.set(refusal.job());
    List<Hold> sent =
        holds.over(refusal.grant(), refusal.patient(), refusal.app()).stream()
            .filter(hold -> !hold.sent.surelyAfter(at))
            .toList();
    Stamp boundAgo = at.plus(-history.boundMicros() - refusal.openMicros());
    if (sent.isEmpty()) {
      findings.add(
          WRONG_REFUSALS, () -> "%s at %s, with no hold".formatted(refusal, history.when(at)));
    } else if (sent.stream().allMatch(hold -> boundAgo.surelyAfter(hold.lifted))) {
      afterTheirLifts.add(new Timed<>(refusal, at));
    }
  }

  /** Call it once all work has been judged. */
  void judgeTheRest(Fleet fleet, Presence presence) {
    for (Timed<Refused> late : afterTheirLifts) {
      int component = late.line().component();
      long from = late.at().micros() - history.boundMicros();
      long to = late.at().micros() + history.boundMicros();
      if (fleet.get(component).next(false, from) > to
          && !presence.unwell.touches(component, from, late.at().micros())) {
        findings.add(
            WRONG_REFUSALS,
            () -> "%s at %s, long after the lift".formatted(late.line(), history.when(late.at())));
      }
    }
    for (Hold hold : holds.all()) {
      if (!hold.problem.isEmpty()) {
        findings.add(FALSE_RECEIPTS, () -> hold + " does not verify offline: " + hold.problem);
      } else if (history.finish.happened()
          && !(hold.liftSent.happened() ? hold.lifted : hold.completed).happened()) {
        findings.add(INCOMPLETE_RECEIPTS, () -> hold + " or its lift got no complete receipt");
      }
    }
  }

  /** The settled jobs are those that ran or were refused as revoked. */
  void summarise(ObjectNode json, BitSet settledJobs) {
    json.put("sent", holds.all().size());
    json.put("lifted", holds.all().stream().filter(hold -> hold.lifted.happened()).count());
    Sample complete = new Sample(holds.all().stream().mapToDouble(Hold::millisToComplete));
    json.putObject("complete_ms").put("p50", complete.percentile(50)).put("max", complete.max());
    json.put("jobs_set_aside", heldJobs.cardinality());
    json.put("jobs_still_aside", heldJobs.stream().filter(job -> !settledJobs.get(job)).count());
  }

  private boolean pastDeadline(Stamp at, Hold hold) {
    return at.surelyAfter(hold.accepted.plus(history.boundMicros()))
        || at.surelyAfter(hold.lastStale);
  }

  private void report(
      Violation violation, Line line, Stamp at, List<Hold> over, Predicate<Hold> hadStopped) {
    for (Hold hold : over) {
      if (hadStopped.test(hold) && hold.liftSent.surelyAfter(at)) {
        findings.add(violation, () -> "%s at %s, under %s".formatted(line, history.when(at), hold));
        return;
      }
    }
  }
}
