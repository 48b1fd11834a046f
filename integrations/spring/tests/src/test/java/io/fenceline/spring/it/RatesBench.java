package io.fenceline.spring.it;

import io.fenceline.base.Ticket;
import io.fenceline.data.Tickets;
import io.fenceline.harness.Child;
import io.fenceline.harness.Directories;
import io.fenceline.harness.FreePorts;
import io.fenceline.spring.FencelineAutoConfiguration;
import io.fenceline.spring.bench.Lab;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Measures what the starter costs a service: reads from four clients, and a listener that saves and
 * sends. It runs the same service with the starter and without, in turns, and prints each turn's
 * rate and the service's processor time. Arguments go to both services.
 */
final class RatesBench {
  private static final int CLIENTS = 4;
  private static final int READS_EACH = 2_500;
  private static final int JOBS = 3_000;
  private static final int WARM_UPS = 2;
  private static final int TURNS = 3;

  private RatesBench() {}

  public static void main(String[] args) throws Exception {
    Path directory = Files.createTempDirectory("starter");
    try (Service plain = new Service(directory, false, args);
        Service guarded = new Service(directory, true, args)) {
      for (int turn = -WARM_UPS; turn < TURNS; turn++) {
        for (Service service : List.of(plain, guarded)) {
          service.measure(turn);
        }
      }
    } finally {
      Directories.delete(directory);
    }
    System.exit(0);
  }

  private static final class Service implements AutoCloseable {
    private final ExecutorService clients = Executors.newFixedThreadPool(CLIENTS);
    private final int port = FreePorts.one();
    private final String name;
    private final Site site;
    private final Broker broker;
    private final Ticket ticket;
    private final Child child;

    Service(Path parent, boolean guarded, String[] more) throws Exception {
      name = guarded ? "starter" : "plain";
      Path directory = Files.createDirectory(parent.resolve(name));
      site = new Site(directory, guarded);
      site.insertNotes("one", 1, 1);
      site.insertNotes("twenty", 20, 2);
      ticket = site.patient().ticket();
      broker = new Broker(directory);
      broker.create("jobs");
      broker.createGuarded("changes");
      List<String> arguments = new ArrayList<>(List.of(more));
      Collections.addAll(
          arguments,
          "-XX:TieredStopAtLevel=4",
          "--server.port=" + port,
          "--spring.datasource.url=" + site.databaseUrl(),
          "--fenceline.directory=" + site.cluster.addHost(name).directory(),
          "--spring.autoconfigure.exclude="
              + (guarded ? "" : FencelineAutoConfiguration.class.getName()),
          broker.setting());
      child = Boot.BOOT4.start(directory.resolve("service.log"), Lab.class, arguments.toArray());
      child.awaitOutput("Started Lab");
    }

    void measure(int turn) throws Exception {
      time(turn, "read 1 row", () -> read("one"));
      time(turn, "read 20 rows", () -> read("twenty"));
      time(turn, "save and send", () -> work(turn));
    }

    private int read(String patient) throws Exception {
      var url = URI.create("http://127.0.0.1:" + port + "/" + patient).toURL();
      Callable<Void> client =
          () -> {
            for (int i = 0; i < READS_EACH; i++) {
              var call = url.openConnection();
              call.setRequestProperty(Tickets.HEADER, ticket.toString());
              try (var body = call.getInputStream()) {
                body.readAllBytes();
              }
            }
            return null;
          };
      for (Future<Void> done : clients.invokeAll(Collections.nCopies(CLIENTS, client))) {
        done.get();
      }
      return CLIENTS * READS_EACH;
    }

    private int work(int turn) throws Exception {
      for (int i = 1; i <= JOBS; i++) {
        broker.send(
            "jobs", turn + "/" + (i < JOBS ? i : "last"), "x".repeat(100), ticket.toString());
      }
      child.awaitOutput("stored " + turn + "/last");
      return JOBS;
    }

    private void time(int turn, String what, Callable<Integer> load) throws Exception {
      long cpuNanos = cpuNanos();
      long startNanos = System.nanoTime();
      int count = load.call();
      double seconds = (System.nanoTime() - startNanos) / 1e9;
      if (turn >= 0) {
        System.out.printf(
            "%s, %s: %.0f a second, %d us of CPU each%n",
            what, name, count / seconds, (cpuNanos() - cpuNanos) / count / 1_000);
      }
    }

    private long cpuNanos() {
      return child.process().info().totalCpuDuration().orElseThrow().toNanos();
    }

    @Override
    public void close() throws IOException {
      child.close();
      broker.close();
      site.close();
    }
  }
}
