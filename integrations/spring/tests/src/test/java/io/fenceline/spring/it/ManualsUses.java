package io.fenceline.spring.it;

import io.fenceline.spring.it.ProgramGenerator.Case;
import io.fenceline.spring.programs.Step;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Follows Ann's program up to the first step that docs/spring.md lets the starter refuse. Each rule
 * is one of that page's, and none may be added only to let a run pass.
 */
final class ManualsUses {
  private static final Set<String> PLAIN_THREADS =
      Set.of(
          "plain", "invoke", "timer", "plain-future", "sibling", "thread", "fork", "stage-plain");

  private static final Set<String> EFFECTS = Set.of("partner", "insurer");

  /** These may run their body on their caller's thread. */
  private static final Set<String> SAME_THREAD = Set.of("transaction", "stream", "chained");

  /**
   * Where a step runs.
   *
   * @param isPlain whether that is in a task on a thread that is not Spring's
   * @param effect the grant that the effect around it names, or ""
   * @param inTransaction whether its thread has one open, which flushes its changes later
   */
  private record Place(boolean isPlain, String effect, boolean inTransaction) {}

  private final Case played;
  private final String root;
  private final List<String> outputs = new ArrayList<>();

  /** The grants of the rows and values that the work has been given. */
  private Set<String> sources = new HashSet<>();

  private boolean hasGuess;
  private boolean hasUnflushed;
  private boolean addsNothing;
  private boolean inStream;
  private boolean mayFail;
  private boolean mayFailInStage;

  ManualsUses(Case played) {
    this.played = played;
    root = played.anns().root();
    follow(played.anns().steps(), new Place(false, "", false));
  }

  boolean mustFinish() {
    return !mayFail;
  }

  /** Those that come before any refusal, and that none can roll back. */
  boolean mustLetOut(String output) {
    return outputs.contains(output);
  }

  /** A stage that has joined its host's transaction rolls that back if it fails. */
  boolean mayRollHostBack() {
    return mayFailInStage && hostHas("transaction");
  }

  private void follow(List<Step> steps, Place place) {
    for (Step step : steps) {
      if (!mayFail) {
        follow(step, place);
      }
    }
  }

  private void follow(Step step, Place place) {
    String name = step.name();
    switch (name.startsWith("take-") ? "take" : name) {
      case "adds-nothing" -> addsNothing = true;
      case "read", "query", "cached" -> read(step.argument(), place);
      case "worker" -> mayFail = true;
      case "take" -> hasGuess = true;
      case "effect" -> {
        follow(step.body(), new Place(place.isPlain(), step.argument(), place.inTransaction()));
        sources.add(step.argument());
      }
      case "insert", "stated", "change", "update", "send", "put", "write" -> {
        mayFail = !isAllowed(name, place);
        if (name.equals("change")) {
          read("clinic", place);
          hasUnflushed |= place.inTransaction();
        }
        if (!mayFail) {
          outputs.add(step.argument());
        }
      }
      case "part" -> part(step, place);
      case "transaction" -> {
        int before = outputs.size();
        follow(step.body(), new Place(place.isPlain(), place.effect(), true));
        flush(place);
        forgetOutputsIfFailed(before);
      }
      default -> task(step, place);
    }
  }

  private void read(String grant, Place place) {
    mayFail |= place.isPlain();
    sources.add(grant);
  }

  /** What it reads stays its own, unless a transaction around it keeps the entities. */
  private void part(Step step, Place place) {
    Set<String> around = sources;
    boolean hadGuess = hasGuess;
    sources = new HashSet<>(around);
    follow(step.body(), new Place(false, place.effect(), place.inTransaction()));
    flush(place);
    hasGuess = hadGuess || (place.inTransaction() && !sources.equals(around));
    sources = around;
  }

  private void task(Step step, Place place) {
    boolean isStage = step.name().startsWith("stage-");
    boolean isPlain =
        SAME_THREAD.contains(step.name())
            ? place.isPlain()
            : PLAIN_THREADS.contains(step.name())
                && place.effect().isEmpty()
                && !root.equals("listener");
    int before = outputs.size();
    if (isStage) {
      hasGuess |= hostHas("complete-value") || hostHas("complete-failure");
      mayFail = hostHas("complete-failure") && !step.name().equals("stage-handle");
    }
    boolean inHosts = isStage && hostHas("transaction");
    boolean inCallers = SAME_THREAD.contains(step.name()) && place.inTransaction();
    var inside = new Place(isPlain, place.effect(), inHosts || inCallers);
    boolean wasInStream = inStream;
    inStream = step.name().equals("stream") || (inStream && SAME_THREAD.contains(step.name()));
    follow(step.body(), inside);
    inStream = wasInStream;
    if (inHosts) {
      flush(inside);
      forgetOutputsIfFailed(before);
    }
    mayFailInStage |= isStage && mayFail;
  }

  /** A changed entity counts as saved where it is flushed. */
  private void flush(Place place) {
    mayFail |= hasUnflushed && !isAllowed("change", place);
    hasUnflushed &= place.inTransaction();
  }

  private void forgetOutputsIfFailed(int from) {
    if (mayFail) {
      outputs.subList(from, outputs.size()).clear();
    }
  }

  private boolean isAllowed(String output, Place place) {
    boolean inEffect = !place.effect().isEmpty();
    boolean hasTicket = inEffect || !sources.isEmpty() || !root.equals("scheduled");
    Set<String> others = new HashSet<>(sources);
    others.remove(place.effect());
    // Inside an effect, the value of an earlier one is a guess, as is a plain task's other source.
    boolean isInDoubt =
        inEffect
            && ((place.isPlain() || inStream)
                ? !others.isEmpty()
                : !Collections.disjoint(others, EFFECTS));
    boolean isKnown = !hasGuess && !isInDoubt && others.size() <= 1;
    boolean mayChange = addsNothing || !root.equals("request");
    return switch (output) {
      case "stated", "put" -> true;
      case "write" -> hasTicket;
      case "send" -> hasTicket && isKnown;
      case "insert" -> hasTicket && isKnown && (sources.isEmpty() || !root.equals("request"));
      // The stored row is a source of its own.
      default -> mayChange && isKnown && Set.of("clinic").containsAll(others);
    };
  }

  private boolean hostHas(String name) {
    return Step.all(played.host().steps()).anyMatch(step -> step.name().equals(name));
  }
}
