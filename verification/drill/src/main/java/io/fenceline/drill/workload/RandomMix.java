package io.fenceline.drill.workload;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fenceline.drill.workload.Fault.Action;
import io.fenceline.drill.workload.Fault.Target;
import io.fenceline.drill.workload.Workload.Kind;
import io.fenceline.drill.workload.Workload.Pick;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Makes a small workload with every pick and every kind of fault, at random times and on random
 * victims. It stays within the assumptions of docs/safety.md: clock rates from 0.9 to 1.1, and no
 * more lost disks than a minority. Every fault is lifted in the end.
 */
public final class RandomMix {
  private static final int DURATION_S = 40;
  private static final int LAST_FAULT_S = 28;
  private static final int LAST_REVOKE_S = 35;
  private static final int EXTRA_FAULTS = 5;

  private final SplittableRandom random;
  private final int logNodes;
  private final int feeders;
  private int disksToLose;

  private RandomMix(long seed, int feeders) {
    this.feeders = feeders;
    random = new SplittableRandom(seed);
    logNodes = oneOf(List.of(3, 5, 5));
    disksToLose = logNodes / 2;
  }

  public static String json(long seed, int feeders) {
    return new RandomMix(seed, feeders).workload(seed).toPrettyString();
  }

  private ObjectNode workload(long seed) {
    ObjectNode root = JsonNodeFactory.instance.objectNode();
    root.put("name", "mix-" + seed).put("about", "A random mix of all faults.").put("seed", seed);
    root.put("duration_s", DURATION_S).put("log_nodes", logNodes);
    root.putObject("network").put("round_trip_ms", oneOf(List.of(0, 0, 2, 20)));
    ObjectNode fleet = root.putObject("fleet").put("hosts", 3).put("idle_share", 0.1);
    List.of(Kind.values()).forEach(kind -> fleet.put(Names.of(kind), 6));
    root.putObject("grants")
        .put("count", 20_000)
        .put("patients", 6_000)
        .put("apps", 20)
        .put("app_zipf", 1.0)
        .put("new_per_s", 20);
    int effectMillis = oneOf(List.of(5, 20, 100));
    root.putObject("jobs")
        .put("backlog", 10_000)
        .put("per_s", 500)
        .put("grant_zipf", 0.9)
        .put("delayed_share", 0.1)
        .put("delay_s", random.nextInt(5, 20))
        .putObject("effect_ms")
        .put("p50", effectMillis)
        .put("p99", 5 * effectMillis);
    root.put("compact_every_s", random.nextInt(3, 10));
    ArrayNode revokes = root.putArray("revokes");
    List.of(Pick.values()).forEach(pick -> phase(revokes.addObject(), pick));
    root.putArray("bulk_revokes")
        .addObject()
        .put("at_s", between(5, LAST_REVOKE_S))
        .put("app_rank", random.nextInt(1, 6));
    List<Action> actions = new ArrayList<>(List.of(Action.values()));
    for (int i = 0; i < EXTRA_FAULTS; i++) {
      actions.add(
          oneOf(List.of(Action.KILL, Action.PAUSE, Action.SPLIT, Action.SPLIT, Action.CLOCK_RATE)));
    }
    Collections.shuffle(actions, random);
    ArrayNode faults = root.putArray("faults");
    actions.forEach(action -> fault(faults.addObject(), action, target(action)));
    if (feeders > 0) {
      fleet.put("feeders", feeders);
      Stream.of(Action.values())
          .filter(action -> WorkloadReader.targets(action).contains(Target.FEEDER))
          .forEach(action -> fault(faults.addObject(), action, Target.FEEDER));
    }
    return root;
  }

  private void phase(ObjectNode phase, Pick pick) {
    phase.put("from_s", 0).put("to_s", LAST_REVOKE_S).put("per_s", random.nextInt(10, 40));
    phase.put("pick", Names.of(pick));
    phase.put("regrant_share", pick == Pick.HOT ? 1 : oneOf(List.of(0.0, 0.5)));
    phase.put("regrant_after_s", between(0, 5));
    if (random.nextInt(5) == 0) {
      phase.put("burst_every_s", between(1, 4));
    }
  }

  private void fault(ObjectNode fault, Action action, Target target) {
    fault.put("at_s", between(1, LAST_FAULT_S)).put("kind", Names.of(action));
    fault.put("target", Names.of(target));
    if (action != Action.JOIN && action != Action.RETIRE) {
      fault.put("for_s", between(0.5, action.hitsClock() ? 11 : 7));
    }
    if (target == Target.COMPONENT) {
      fault.put("count", random.nextInt(1, 4));
    } else if (target == Target.FEEDER) {
      fault.put("count", 1 + random.nextInt(feeders));
    }
    switch (action) {
      case SPLIT -> {
        if (random.nextBoolean()) {
          fault.put("one_way", oneOf(List.of("in", "out")));
        }
      }
      case DELAY -> fault.put("ms", oneOf(List.of(50, 500, 5_000)));
      case SLOW_DISK -> fault.put("ms", oneOf(List.of(10, 100, 1_000)));
      case CLOCK_STEP -> fault.put("by_s", oneOf(List.of(-86_400, -3_600, -2, 2, 3_600)));
      case CLOCK_RATE -> fault.put("rate", oneOf(List.of(0.9, 1.1)));
      case OLD_DISK -> fault.put("age_s", between(1, 15));
      default -> {}
    }
  }

  private Target target(Action action) {
    return switch (action) {
      case JOIN, RETIRE, PAUSE_IN_EFFECT -> Target.COMPONENT;
      case SLOW_DISK -> oneOf(List.of(Target.LEADER, Target.FOLLOWER, Target.LOG));
      case EMPTY_DISK, OLD_DISK ->
          random.nextInt(4) > 0 && disksToLose-- > 0
              ? oneOf(List.of(Target.LEADER, Target.FOLLOWER))
              : oneOf(List.of(Target.HOST, Target.HOST_SERVICE));
      default ->
          oneOf(
              WorkloadReader.targets(action).stream()
                  .filter(t -> t != Target.FEEDER && t != Target.SITE)
                  .toList());
    };
  }

  private double between(double from, double to) {
    return Math.round(random.nextDouble(from, to) * 10) / 10.0;
  }

  private <T> T oneOf(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}
