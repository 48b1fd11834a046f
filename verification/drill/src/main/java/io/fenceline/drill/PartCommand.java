package io.fenceline.drill;

import io.fenceline.client.Address;
import io.fenceline.drill.driver.Dispatcher;
import io.fenceline.drill.driver.Driver;
import io.fenceline.drill.feeder.FeederPart;
import io.fenceline.drill.host.HostPart;
import io.fenceline.drill.log.LogPart;
import io.fenceline.drill.part.Part;
import io.fenceline.drill.part.Secrets;
import io.fenceline.drill.part.Site;
import io.fenceline.drill.workload.Names;
import io.fenceline.drill.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs one machine's part of a drill. */
@Command(
    name = "part",
    sortOptions = false,
    description = "Runs one machine's part of a drill. Start the parts in any order.")
@SuppressWarnings("NullAway.Init") // picocli fills the fields.
final class PartCommand implements Callable<Integer> {
  private static final int LOG_PORT = 7401;
  private static final int DRIVER_PORT = 7400;
  private static final int DISPATCHER_PORT = 7404;
  private static final int FEEDER_PORT = 7405;

  enum Role {
    LOG,
    FEEDER,
    HOST,
    DISPATCHER,
    DRIVER
  }

  @Parameters(paramLabel = "WORKLOAD", description = "The same file on every machine.")
  private Path file;

  @Option(
      names = "--role",
      required = true,
      description = "log, feeder, host, dispatcher or driver.")
  private Role role;

  @Option(names = "--index", paramLabel = "N", description = "Which of its role, from 0.")
  private int index;

  @Option(
      names = "--logs",
      required = true,
      split = ",",
      paramLabel = "HOST[:PORT]",
      description = "The log machines. Each uses three ports, by default from " + LOG_PORT + ".")
  private List<String> logs;

  @Option(
      names = "--feeders",
      split = ",",
      paramLabel = "HOST[:PORT]",
      description = "The workload's feeders, by default with port " + FEEDER_PORT + ".")
  private List<String> feeders = List.of();

  @Option(
      names = "--driver",
      required = true,
      paramLabel = "HOST[:PORT]",
      description = "The driver's machine, by default with port " + DRIVER_PORT + ".")
  private String driver;

  @Option(
      names = "--dispatcher",
      paramLabel = "HOST[:PORT]",
      description =
          "The machine that hands out the jobs, if not the driver's. Default port: "
              + DISPATCHER_PORT
              + ".")
  private @Nullable String dispatcher;

  @Option(
      names = "--listen",
      paramLabel = "ADDRESS",
      description = "Listen here, and not on the address that the others dial.")
  private String listen = "";

  @Option(
      names = "--secrets",
      required = true,
      paramLabel = "DIR",
      description = "A copy of what 'drill secrets' made.")
  private Path secrets;

  @Option(
      names = "--data",
      required = true,
      paramLabel = "DIR",
      description = "For the product's data. New for each run.")
  private Path data;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "DIR",
      description = "For this part's records; the driver's gets them all. New for each run.")
  private Path out;

  @Option(names = "--beside-driver", hidden = true)
  private boolean besideDriver;

  @Mixin private TuningOptions tuning;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Workload workload = Workload.read(file);
    Site site =
        new Site(
            workload,
            DrillCommand.sha256(file),
            logs.stream().map(log -> address(log, LOG_PORT)).toList(),
            feeders.stream().map(feeder -> address(feeder, FEEDER_PORT)).toList(),
            address(driver, DRIVER_PORT),
            dispatcher == null ? null : address(dispatcher, DISPATCHER_PORT),
            listen,
            Secrets.open(secrets),
            tuning.of(workload),
            data,
            out,
            besideDriver);
    switch (role) {
      case LOG -> {
        checkIndex(workload.logNodes(), "log nodes");
        Part.run(site, Names.logNode(index), (stage, link) -> new LogPart(stage, link, index));
      }
      case FEEDER -> {
        checkIndex(workload.fleet().feeders(), "feeders");
        Part.run(site, Names.feeder(index), (stage, link) -> new FeederPart(stage, link, index));
      }
      case HOST -> {
        checkIndex(workload.fleet().hosts(), "hosts");
        Footprint.requireRoom(Footprint.ofHost(workload, index));
        Part.run(site, Names.host(index), (stage, link) -> new HostPart(stage, link, index));
      }
      case DISPATCHER -> {
        Address address = site.dispatcher();
        if (address == null) {
          throw new IllegalArgumentException("give this machine's address with --dispatcher");
        }
        Part.run(site, Site.DISPATCHER, (stage, link) -> new Dispatcher(stage, link, address));
      }
      case DRIVER -> {
        DrillCommand.requireNoHistory(out);
        try (Driver leader = new Driver(site)) {
          leader.run(() -> {});
        }
        return DrillCommand.judge(out);
      }
    }
    return 0;
  }

  private void checkIndex(int count, String what) {
    if (index < 0 || index >= count) {
      throw new IllegalArgumentException(
          "--index is %d, but the workload's %s are 0 to %d".formatted(index, what, count - 1));
    }
  }

  private static Address address(String text, int defaultPort) {
    return Address.parse(text.matches(".*:\\d+") ? text : text + ":" + defaultPort);
  }
}
