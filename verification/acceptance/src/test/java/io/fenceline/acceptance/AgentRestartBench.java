package io.fenceline.acceptance;

import io.fenceline.client.Targets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;

/** Prints the longest wait for a receipt during each of several restarts of a busy host's agent. */
class AgentRestartBench extends OnSite {
  private static final int GUARDS = 250;
  private static final int ROUNDS = 7;
  private static final int SETTLE_MILLIS = 1_500;

  void main() throws Exception {
    runOutsideJunit(this::measure);
  }

  private void measure() throws Exception {
    site.addHost("h1");
    for (int i = 0; i < GUARDS; i++) {
      site.guard("h1");
    }
    grant("ada");
    List<Long> idle = new ArrayList<>();
    List<Long> plain = new ArrayList<>();
    List<Long> standby = new ArrayList<>();
    for (int round = 0; round < ROUNDS; round++) {
      idle.add(longestMillis(() -> {}));
      plain.add(longestMillis(this::stopAndStart));
      standby.add(longestMillis(() -> site.handOver("h1")));
    }
    IO.println("ms: no restart %s; stop and start %s; standby %s".formatted(idle, plain, standby));
  }

  private void stopAndStart() throws Exception {
    site.stop(List.of("h1"));
    site.startAgent("h1");
    site.process("h1").awaitOutput("serves the guards");
  }

  private long longestMillis(Traffic.Step restart) throws Exception {
    Callable<Boolean> settled =
        () -> {
          restart.run();
          Thread.sleep(SETTLE_MILLIS);
          return true;
        };
    FutureTask<Boolean> task = new FutureTask<>(settled);
    Thread.startVirtualThread(task);
    long longestNanos = 0;
    while (!task.isDone()) {
      long startNanos = System.nanoTime();
      client.revoke(Targets.patient("ada")).await();
      longestNanos = Math.max(longestNanos, System.nanoTime() - startNanos);
    }
    task.get();
    return longestNanos / 1_000_000;
  }
}
