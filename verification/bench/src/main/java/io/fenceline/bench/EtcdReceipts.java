package io.fenceline.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "etcd-receipts",
    description = "Time from a revoke to its complete receipt on etcd, all on this machine.")
final class EtcdReceipts implements Callable<Integer> {
  @Mixin final EtcdProgram program = new EtcdProgram();
  @Mixin final EtcdFleet.Settings fleetSettings = new EtcdFleet.Settings();
  @Mixin final EtcdRevoker.Settings load = new EtcdRevoker.Settings();
  @Mixin final Schedule schedule = new Schedule();

  @Option(names = "--members", description = "Members of the cluster.")
  int members = 3;

  @Option(
      names = "--sweep",
      split = ",",
      paramLabel = "MS",
      description = "Run with each --pack-ms on a new cluster, and then print the best figures.")
  List<Double> sweep = new ArrayList<>();

  @Override
  public Integer call() throws Exception {
    List<ObjectNode> reports = new ArrayList<>();
    for (double packMillis : sweep.isEmpty() ? List.of(load.packMillis) : sweep) {
      load.packMillis = packMillis;
      reports.add(run());
      System.out.println(reports.getLast());
    }
    if (!sweep.isEmpty()) {
      System.out.println(best(reports));
    }
    return 0;
  }

  /** Each percentile by itself, so they may come from different runs, which favours etcd. */
  static ObjectNode best(List<ObjectNode> reports) {
    ObjectNode best = Report.of("etcd-best");
    for (String percentile : List.of("p50", "p99")) {
      reports.stream()
          .filter(report -> report.has("complete_ms"))
          .min(
              Comparator.comparingDouble(
                  report -> report.at("/complete_ms/" + percentile).asDouble()))
          .ifPresent(report -> {
            best.withObjectProperty("complete_ms")
                .set(percentile, report.at("/complete_ms/" + percentile));
            best.withObjectProperty("pack_ms").set(percentile, report.get("pack_ms"));
          });
    }
    return best;
  }

  private ObjectNode run() throws Exception {
    try (EtcdCluster cluster = new EtcdCluster(program, members);
        EtcdFleet fleet = new EtcdFleet(cluster.endpoints(), 0, load.watchers, fleetSettings);
        EtcdRevoker revoker = new EtcdRevoker(cluster.endpoints(), load)) {
      revoker.awaitWatchers(Duration.ofMinutes(1));
      long etcdCpu = cluster.cpuNanos();
      long ownCpu = Report.cpuNanos(ProcessHandle.current());
      long startNanos = System.nanoTime();
      long warmMillis = System.currentTimeMillis() + schedule.warmupSeconds * 1_000L;
      ObjectNode report = revoker.run(schedule);
      Report.putMeasured(report, warmMillis, warmMillis + schedule.seconds * 1_000L);
      double elapsedNanos = (double) (System.nanoTime() - startNanos);
      ownCpu = Report.cpuNanos(ProcessHandle.current()) - ownCpu;
      report
          .put("ack_ms", fleetSettings.ackMillis)
          .put("leases", !fleetSettings.noLease)
          .put("failed_watcher_calls", fleet.failures())
          .put("etcd_cores", Report.rounded((cluster.cpuNanos() - etcdCpu) / elapsedNanos))
          .put("client_cores", Report.rounded(ownCpu / elapsedNanos));
      return report;
    }
  }
}
