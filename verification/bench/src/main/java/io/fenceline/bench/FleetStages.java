package io.fenceline.bench;

import com.fasterxml.jackson.databind.node.ArrayNode;
import io.fenceline.agent.Agent;
import io.fenceline.agent.AgentStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;

/** Follows some agents, to show where the time goes between losing a lease and getting one. */
final class FleetStages {
  static final List<String> NAMES = List.of("connected", "first_fed", "caught_up", "leased");

  /** The feed never stands still, so an agent counts as caught up with this much of its gap. */
  private static final double CAUGHT_UP = 0.98;

  private static final int CALM_GAP_MILLIS = 200;

  private record Seen(long millis, AgentStatus status) {}

  private final FleetPlan plan;
  private final Queue<List<Seen>> returns = new ConcurrentLinkedQueue<>();

  FleetStages(FleetPlan plan) {
    this.plan = plan;
  }

  void follow(Agent agent) {
    Thread.startVirtualThread(() -> {
      try {
        watch(agent);
      } catch (InterruptedException e) {
        throw new IllegalStateException(e);
      }
    });
  }

  private void watch(Agent agent) throws InterruptedException {
    plan.sleepUntil(0);
    List<Seen> spell = new ArrayList<>();
    while (plan.nowMillis() < plan.millis()) {
      AgentStatus status = agent.status();
      if (!status.serving() && status.nodesInTouch() == 0) {
        spell.clear();
      }
      spell.add(new Seen(plan.nowMillis(), status));
      if (status.serving()) {
        if (spell.size() > 1) {
          returns.add(List.copyOf(spell));
        }
        spell.clear();
      }
      Thread.sleep(status.serving() ? CALM_GAP_MILLIS : FleetHostsCommand.SAMPLE_MILLIS);
    }
  }

  /** Adds the moments of each return, in milliseconds after the start. */
  void addTo(ArrayNode list) {
    for (List<Seen> spell : returns) {
      long from = spell.getFirst().status().position();
      long gap = spell.getLast().status().position() - from;
      list.addObject()
          .put("connected", first(spell, status -> status.nodesInTouch() > 0))
          .put("first_fed", first(spell, status -> status.position() > from))
          .put("caught_up", first(spell, status -> status.position() - from >= CAUGHT_UP * gap))
          .put("leased", spell.getLast().millis());
    }
  }

  private static long first(List<Seen> spell, Predicate<AgentStatus> stage) {
    return spell.stream()
        .filter(seen -> stage.test(seen.status()))
        .findFirst()
        .orElse(spell.getLast())
        .millis();
  }
}
