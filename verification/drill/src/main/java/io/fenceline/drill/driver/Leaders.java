package io.fenceline.drill.driver;

import io.fenceline.client.FencelineClient;
import io.fenceline.drill.part.PartContext;
import io.fenceline.drill.pb.FromDriver;
import io.fenceline.drill.pb.Leader;
import io.fenceline.drill.workload.Names;
import io.fenceline.drill.workload.ScheduledFault;
import io.fenceline.drill.workload.ScheduledFault.LogVictims;
import java.io.IOException;
import java.time.Duration;

/**
 * Asks the log who leads it, past the drill's own proxies, and tells every part. Parts that asked
 * for themselves would get different answers during an election, and hit two nodes or none.
 */
@SuppressWarnings("BadInstanceof") // It names a value that may be null.
final class Leaders implements AutoCloseable {
  /** Time for the answer to reach every part before the strike is due. */
  private static final double LOOK_AHEAD_S = 0.3;

  private static final double AGAIN_S = 0.05;
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  private final PartContext stage;
  private final Parts parts;
  private final FencelineClient client;
  private volatile int lastSeen;

  Leaders(PartContext stage, Parts parts) throws IOException {
    this.stage = stage;
    this.parts = parts;
    this.client = stage.site().directClient(PATIENCE);
  }

  /** On the stage's thread, once it knows second 0. */
  void schedule() {
    // Connects now, so that the first real question is answered quickly.
    ask(() -> {});
    stage.plan().strikes().stream()
        .map(ScheduledFault::logVictims)
        .filter(LogVictims::dependOnLeader)
        .map(LogVictims::atS)
        .distinct()
        .forEach(atS -> {
          stage.at(atS - LOOK_AHEAD_S, () -> ask(() -> announce(atS)));
          stage.at(stage.lastCallS(atS), () -> announce(atS));
        });
  }

  @Override
  public void close() {
    client.close();
  }

  private void ask(PartContext.Task answered) {
    var unused =
        client
            .status()
            .whenComplete((status, _) -> {
              if (status != null && status.leader() instanceof String name) {
                lastSeen = Names.logNodeIndex(name);
                stage.run(answered);
              } else if (stage.nowS() < stage.workload().durationS()) {
                stage.after(AGAIN_S, () -> ask(answered));
              }
            });
  }

  private void announce(double atS) {
    int node = lastSeen;
    if (stage.leaderAt(atS).complete(node)) {
      parts.announce(
          FromDriver.newBuilder().setLeader(Leader.newBuilder().setAtS(atS).setNode(node)));
    }
  }
}
