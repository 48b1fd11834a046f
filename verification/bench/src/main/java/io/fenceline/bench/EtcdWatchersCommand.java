package io.fenceline.bench;

import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "etcd-watchers",
    description = "One machine's share of the watchers, until the run is over.")
final class EtcdWatchersCommand implements Callable<Integer> {
  @Mixin final EtcdFleet.Settings settings = new EtcdFleet.Settings();
  @Mixin final Schedule schedule = new Schedule();

  @Option(names = "--endpoints", required = true, split = ",", description = "Members' HOST:PORT.")
  List<String> endpoints = List.of();

  @Option(names = "--index", required = true, description = "Which machine this is, from 0.")
  int index;

  @Option(names = "--count", required = true, description = "Watchers on each machine.")
  int count;

  @Option(names = "--start", required = true, description = Schedule.START_HELP)
  long startEpochSeconds;

  @Override
  public Integer call() throws Exception {
    try (EtcdFleet _ = new EtcdFleet(endpoints, index * count, count, settings)) {
      schedule.sleepUntilOver(startEpochSeconds);
      return 0;
    }
  }
}
