package io.fenceline.checker;

import static io.fenceline.checker.Findings.Violation.INCOMPLETE_RECEIPTS;

import io.fenceline.checker.Line.Completed;
import io.fenceline.checker.Line.RollCall;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/** A receipt that shows components as blocked gets a roll call, and nothing in that is untrue. */
final class RollCallRules {
  private final History history;
  private final Fleet fleet;
  private final Presence presence;
  private final Answers answers;
  final LongAdder healthySilent = new LongAdder();
  final LongAdder confirmed = new LongAdder();

  RollCallRules(History history, Fleet fleet, Presence presence, Answers answers) {
    this.history = history;
    this.fleet = fleet;
    this.presence = presence;
    this.answers = answers;
  }

  void judgeAbsence(Revoke revoke, Findings findings) {
    boolean owed = revoke.receipt != null && revoke.receipt.blocked() > 0;
    if (owed && revoke.rollCall == null && history.finish.happened()) {
      findings.add(INCOMPLETE_RECEIPTS, () -> revoke + " never got its roll call");
    }
  }

  /**
   * What is untrue in a revoke's roll call.
   *
   * @param members the receipt's components; empty if they are not known by name
   * @param listed those that the receipt itself shows as fenced for another cause than blocked
   */
  Optional<String> untruth(Revoke revoke, Completed receipt, IdSet members, IdSet listed) {
    RollCall call = revoke.rollCall;
    if (call == null) {
      return Optional.empty();
    }
    long from = revoke.due.micros();
    long to = revoke.called.micros();
    confirmed.add(call.confirmed());
    healthySilent.add(
        call.silent().stream()
            .filter(c -> !listed.contains(c) && !presence.unwell.touches(c, from, to))
            .count());
    if (!call.problem().isEmpty()) {
      return Optional.of("has a roll call that " + call.problem());
    }
    int entries = call.confirmed() + call.silent().size() + call.repeats();
    if (entries != receipt.registered()) {
      return Optional.of("has a roll call of %d of %d".formatted(entries, receipt.registered()));
    }
    long after = to + presence.doubtMicros;
    IntStream strangers = call.silent().stream().filter(c -> !fleet.has(c));
    return Answers.first(strangers, "has a roll call that names %d, which never started")
        .or(() ->
            Answers.first(
                call.gone().stream().filter(c -> fleet.get(c).lastWorking > after),
                "has a roll call that shows component %d as gone, yet it worked afterwards"))
        .or(() ->
            answers.impossible(
                Answers.Kind.CONFIRMED,
                revoke.due,
                revoke.called,
                call.confirmed(),
                c -> members.contains(c) && !call.silent().contains(c)));
  }
}
