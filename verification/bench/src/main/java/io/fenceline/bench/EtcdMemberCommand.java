package io.fenceline.bench;

import com.google.common.net.HostAndPort;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "etcd-member",
    description = {
      "One member of a fresh etcd cluster across machines, until the run is over.",
      "It has no TLS or authentication: use a private network."
    })
final class EtcdMemberCommand implements Callable<Integer> {
  @Mixin final EtcdProgram program = new EtcdProgram();
  @Mixin final Schedule schedule = new Schedule();

  @Option(
      names = "--endpoints",
      required = true,
      split = ",",
      description = "Every member's HOST:PORT for clients. Peers use the next port up.")
  List<String> endpoints = List.of();

  @Option(names = "--index", required = true, description = "Which of them this is, from 0.")
  int index;

  @Option(names = "--start", required = true, description = Schedule.START_HELP)
  long startEpochSeconds;

  @Override
  public Integer call() throws Exception {
    List<HostAndPort> clients = endpoints.stream().map(HostAndPort::fromString).toList();
    List<HostAndPort> peers =
        clients.stream().map(c -> HostAndPort.fromParts(c.getHost(), c.getPort() + 1)).toList();
    try (Program member = program.start(index, peers, clients.get(index))) {
      schedule.sleepUntilOver(startEpochSeconds);
      System.out.println(
          Report.of("etcd-member").put("cpu_seconds", Report.rounded(member.cpuNanos() / 1e9)));
      return 0;
    }
  }
}
