package io.fenceline.bench;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "etcd-revoker",
    description = "Revokes on members and watchers that run elsewhere, and times the receipts.")
final class EtcdRevokerCommand implements Callable<Integer> {
  @Mixin final EtcdRevoker.Settings load = new EtcdRevoker.Settings();
  @Mixin final Schedule schedule = new Schedule();

  @Option(names = "--endpoints", required = true, split = ",", description = "Members' HOST:PORT.")
  List<String> endpoints = List.of();

  @Option(names = "--start", required = true, description = Schedule.START_HELP)
  long startEpochSeconds;

  @Override
  public Integer call() throws Exception {
    try (EtcdRevoker revoker = new EtcdRevoker(endpoints, load)) {
      Schedule.sleepUntil(Instant.ofEpochSecond(startEpochSeconds));
      revoker.awaitWatchers(Duration.ofSeconds(1));
      System.out.println(revoker.run(schedule));
      return 0;
    }
  }
}
