package io.fenceline.jdbc;

import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link StatementCheck} learns of its statement once it needs to: the plan, and the names
 * of the functions that have side effects. Neither changes from one run to the next.
 */
final class Study {
  /** What becomes of the last run meanwhile. */
  enum Manner {
    /** It stays, unless the statement has no plan, which fails the transaction. */
    BESIDE,
    /** It stays in any case, which costs two more round trips. */
    SHIELDED,
    /** It is taken back first, so another run or a refusal must follow. */
    INSTEAD
  }

  private enum State {
    IDLE,
    OPENING,
    EXPLAINING,
    CLOSING
  }

  private State state = State.IDLE;
  private Manner manner = Manner.BESIDE;
  private final Set<String> volatileNames = new HashSet<>();
  private @Nullable Plan plan;
  private boolean knowsPlan;
  private boolean knowsValues;
  private boolean knowsCalls;

  Study() {}

  /** Starts from a verdict's plan, in which no parameter has its value. */
  Study(Verdict verdict) {
    plan = verdict.ownPlan();
    knowsPlan = true;
    knowsCalls = !verdict.footing().draws();
  }

  /** Whether its plan has the parameters as constants. */
  boolean knowsValues() {
    return knowsValues;
  }

  boolean knowsPlan() {
    return knowsPlan;
  }

  /** Whether it has the names as well as the plan. */
  boolean knowsCalls() {
    return knowsCalls;
  }

  Step ofPlan(Manner chosen) {
    return open(chosen, "");
  }

  Step ofCalls(Manner chosen) {
    knowsCalls = true;
    return open(chosen, "; SELECT fenceline_guard.report_volatile()");
  }

  private Step open(Manner chosen, String more) {
    manner = chosen;
    knowsPlan = true;
    knowsValues = true;
    state = chosen == Manner.BESIDE ? State.EXPLAINING : State.OPENING;
    return switch (chosen) {
      case BESIDE -> new Step.Explain();
      case SHIELDED -> new Step.Send("SAVEPOINT fenceline" + more, List.of());
      case INSTEAD -> new Step.Send("ROLLBACK TO fenceline" + more, List.of());
    };
  }

  boolean isUnderWay() {
    return state != State.IDLE;
  }

  /** Null once it is over. */
  @Nullable Step next(Step.Reply reply) throws SQLException {
    List<String> reports = reply.answer().orThrow();
    if (state == State.OPENING) {
      volatileNames.addAll(Reports.of(reports).volatileNames);
      state = State.EXPLAINING;
      return new Step.Explain();
    } else if (state == State.EXPLAINING) {
      plan = Plan.parse(reply.plan());
      if (manner == Manner.SHIELDED) {
        state = State.CLOSING;
        return new Step.Send(StatementCheck.UNDO, List.of());
      }
    }
    state = State.IDLE;
    return null;
  }

  /** Null if it is not known, or there is none. */
  @Nullable Plan plan() {
    return plan;
  }

  @Nullable Plan planIfPure() {
    return knowsCalls && plan != null && plan.callsNoneOf(volatileNames) ? plan : null;
  }

  boolean hasPureScans() {
    return knowsCalls && plan != null && plan.scansCallNoneOf(volatileNames);
  }

  boolean isPureQuery() {
    Plan pure = planIfPure();
    return pure != null && !pure.writes() && !pure.hidesExpressions();
  }
}
