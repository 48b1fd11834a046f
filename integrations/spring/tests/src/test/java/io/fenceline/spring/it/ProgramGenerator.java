package io.fenceline.spring.it;

import io.fenceline.spring.programs.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Makes small programs about Ann, some of which meet work about Bob. That sets off their stage,
 * shares a future with them, or has started their worker.
 */
final class ProgramGenerator {
  /**
   * One work's program.
   *
   * @param root "request", "listener" or "scheduled"
   */
  record Program(String root, List<Step> steps) {
    @Override
    public String toString() {
      return root + ": " + Step.format(steps);
    }
  }

  /** The host has no steps if the other does not meet it. */
  record Case(Program anns, Program host) {}

  private static final String HAND_OFFS =
      "async spring plain invoke timer spring-future plain-future delayed chained sibling stream"
          + " thread scheduler fork";
  private static final String STAGES =
      "stage-sync stage-spring stage-plain stage-handle stage-compose";
  private static final String OFFERS =
      "offer-async offer-submitted offer-composed offer-watched offer-done offer-late";
  private static final String TAKES =
      "take-join take-get take-stage take-identity take-any take-copy take-combined take-composed"
          + " take-recovered";
  private static final String READS = "read read query cached";
  static final String OUTPUTS = "insert stated change update send put write";

  private final Random random;
  private final String prefix;
  private int ids;

  /** The name under which the two programs meet. It begins with the kind of their meeting. */
  private String meeting = "";

  ProgramGenerator(long seed) {
    random = new Random(seed);
    prefix = seed + "x";
  }

  Case next() {
    meeting = "";
    String root = pick("request request request listener scheduled");
    List<Step> steps = steps(1 + random.nextInt(3));
    if (random.nextInt(10) < 7) {
      steps.add(Step.of(pick(OUTPUTS), id("ann")));
    }
    if (root.equals("request") && random.nextInt(10) < 8) {
      steps.add(0, Step.of("adds-nothing", "-"));
    }
    return new Case(new Program(root, steps), host());
  }

  private List<Step> steps(int depth) {
    List<Step> steps = new ArrayList<>();
    for (int left = 1 + random.nextInt(5) / 2; left > 0; left--) {
      int kind = random.nextInt(100);
      if (depth > 0 && kind < 55) {
        steps.add(nested(depth - 1));
      } else if (kind < (depth > 0 ? 75 : 45)) {
        steps.add(source());
      } else {
        steps.add(Step.of(pick(OUTPUTS), id("ann")));
      }
    }
    return steps;
  }

  private Step source() {
    Step read = Step.of(pick(READS), pick("lab lab lab pharmacy"));
    int kind = random.nextInt(100);
    if (kind < 15 && meeting.isEmpty()) {
      meeting = id("future");
      return Step.of(pick(TAKES), meeting);
    } else if (kind < 20 && meeting.isEmpty()) {
      meeting = id("worker");
      return Step.of("worker", meeting, read);
    }
    return kind < 35 ? Step.of("effect", "insurer") : read;
  }

  private Step nested(int depth) {
    int kind = random.nextInt(100);
    if (kind < 20) {
      return new Step("effect", "partner", random.nextInt(3) == 0 ? List.of() : steps(depth));
    } else if (kind < 35) {
      return new Step(pick("part transaction"), "-", steps(depth));
    } else if (kind < 60 && meeting.isEmpty()) {
      meeting = id("stage");
      return new Step(pick(STAGES), meeting, steps(depth));
    }
    return new Step(pick(HAND_OFFS), "-", steps(depth));
  }

  private Program host() {
    String root = pick("request scheduled");
    List<Step> steps = new ArrayList<>();
    if (meeting.isEmpty()) {
      return new Program(root, steps);
    }
    if (root.equals("request")) {
      steps.add(Step.of("adds-nothing", "-"));
    }
    if (random.nextBoolean()) {
      steps.add(Step.of("read", "bob"));
    }
    if (meeting.startsWith("future")) {
      steps.add(Step.of(pick(OFFERS), meeting, Step.of(pick(READS), "bob")));
    } else if (meeting.startsWith("worker")) {
      steps.add(Step.of(pick("serve-thread serve-callable serve-supplier"), meeting));
    } else {
      steps.add(completion());
    }
    steps.add(Step.of("read", "bob"));
    steps.add(Step.of(pick("change update send"), id("bob")));
    return new Program(root, steps);
  }

  private Step completion() {
    Step completes =
        Step.of(pick("complete-null complete-null complete-value complete-failure"), meeting);
    while (random.nextInt(4) == 0) {
      String around = pick("transaction effect spring plain async");
      completes = Step.of(around, around.equals("effect") ? "bob" : "-", completes);
    }
    return completes;
  }

  private String id(String kind) {
    return kind + prefix + ++ids;
  }

  private String pick(String words) {
    String[] all = words.split(" ", -1);
    return all[random.nextInt(all.length)];
  }
}
