package io.fenceline.bench;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fenceline.agent.Feeder;
import io.fenceline.base.Addresses;
import io.fenceline.protocol.Authority;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Each feeder has its own credential, thread and connections; they share only the process. */
@Command(name = "fleet-feeders", description = "One machine's share of a large fleet's feeders.")
final class FleetFeedersCommand implements Callable<Integer> {
  @Mixin final FleetPlan plan = new FleetPlan();

  @Option(names = "--index", required = true, description = "Which machine this is, from 0.")
  int index;

  @Option(names = "--listen", required = true, split = ",", description = "Each feeder's address.")
  List<String> addresses = List.of();

  @Override
  public Integer call() throws Exception {
    List<InetSocketAddress> logs = plan.logs();
    Authority authority = plan.authority();
    List<Feeder> feeders = new ArrayList<>();
    for (String address : addresses) {
      String name =
          "feeder-%d-%d-%d".formatted(plan.start.plannedEpochSeconds, index, feeders.size());
      feeders.add(
          new Feeder(Addresses.resolve(address), logs, authority.issueFeeder(name), plan.site));
    }
    plan.sleepUntil(plan.warmupMillis());
    long cpuBefore = Report.cpuNanos(ProcessHandle.current());
    plan.sleepUntil(plan.millis());
    long cpuNanos = Report.cpuNanos(ProcessHandle.current()) - cpuBefore;
    ObjectNode report = Report.of("fleet-feeders");
    report.put("cores", Report.rounded(cpuNanos / 1e9 / plan.schedule.seconds));
    ArrayNode each = report.putArray("feeders");
    for (Feeder feeder : feeders) {
      Feeder.Counts counts = feeder.counts();
      each.addObject()
          .put("agents", counts.agents())
          .put("node", counts.node())
          .put("bytes_from_log", counts.bytesFromLog())
          .put("bytes_to_agents", counts.bytesToAgents());
    }
    System.out.println(report);
    plan.schedule.sleepUntilOver(plan.start.epochSeconds());
    return 0;
  }
}
