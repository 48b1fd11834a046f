package io.fenceline.drill.part;

import io.fenceline.client.FencelineClient;
import io.fenceline.drill.workload.Names;
import io.fenceline.drill.workload.Strike;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Asks the log who leads it, past the drill's own proxies. */
@SuppressWarnings("BadInstanceof") // It names a value that may be null.
final class Leaders implements AutoCloseable {
  private static final double AGAIN_S = 0.05;
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  private final Stage stage;
  private final @Nullable FencelineClient client;

  /** Connects to nothing unless one of the strikes depends on who leads. */
  Leaders(Stage stage, List<Strike> strikes) throws IOException {
    this.stage = stage;
    boolean needed = strikes.stream().anyMatch(strike -> strike.logVictims().dependOnLeader());
    this.client = needed ? stage.site().directClient(PATIENCE) : null;
    // Loads the classes now, so that the first real question is answered quickly.
    askUntil(new CompletableFuture<>());
  }

  void askUntil(CompletableFuture<Integer> leader) {
    if (client != null) {
      var unused =
          client
              .status()
              .whenComplete((status, failure) -> {
                if (status != null && status.leader() instanceof String name) {
                  leader.complete(Names.logNodeIndex(name));
                } else {
                  stage.after(AGAIN_S, () -> askUntil(leader));
                }
              });
    }
  }

  @Override
  public void close() {
    if (client != null) {
      client.close();
    }
  }
}
