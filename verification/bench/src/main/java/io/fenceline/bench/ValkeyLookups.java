package io.fenceline.bench;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.primitives.Ints;
import io.fenceline.drill.load.ClosedLoop;
import io.fenceline.harness.FreePorts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.exceptions.JedisConnectionException;

@Command(
    name = "valkey",
    description = "The cost of checking jobs on one Valkey node without persistence or TLS.")
final class ValkeyLookups implements Callable<Integer> {
  private static final byte[] EPOCH = {'0'};

  @Option(names = "--valkey", description = "The valkey-server program: a name or a full path.")
  String program = "valkey-server";

  @Option(
      names = "--endpoint",
      description = "The HOST:PORT of a scratch server to fill. Without it, one is started here.")
  @Nullable String endpoint;

  @Option(names = "--io-threads", description = "The server's I/O threads.")
  int ioThreads = 1;

  @Option(names = "--grants", description = "Keys loaded before the lookups.")
  int grants = 1_000_000;

  @Option(names = "--jobs", description = "Queued jobs to screen.")
  int jobs = 2_000_000;

  @Option(names = "--batch", description = "Keys in one MGET when screening.")
  int batch = 1000;

  @Option(names = "--callers", description = "Connections when screening.")
  int callers = 4;

  @Override
  public Integer call() throws Exception {
    if (endpoint != null) {
      return measure(HostAndPort.from(endpoint));
    }
    int port = FreePorts.one();
    List<String> command = new ArrayList<>(List.of(program, "--bind", "127.0.0.1", "--save", ""));
    command.addAll(List.of("--port", "" + port, "--io-threads", "" + ioThreads));
    try (Program _ = new Program(command, Map.of(), Path.of("/var/tmp"))) {
      return measure(new HostAndPort("127.0.0.1", port));
    }
  }

  private int measure(HostAndPort server) throws Exception {
    List<Jedis> connections = new ArrayList<>();
    try {
      for (int i = 0; i < callers; i++) {
        connections.add(connect(server));
      }
      load(connections.getFirst());
      ClosedLoop.Call one = (_, _) -> expectEpoch(connections.getFirst().get(anyGrant()));
      ClosedLoop.Call many = (caller, _) -> screen(connections.get(caller));
      ClosedLoop.forSeconds(2, 1, one);
      ClosedLoop.Result single = ClosedLoop.forSeconds(5, 1, one);
      ClosedLoop.forSeconds(2, callers, many);
      ClosedLoop.Result queue = ClosedLoop.forCalls(Math.ceilDiv(jobs, batch), callers, many);

      ObjectNode report = Report.of("valkey").put("grants", grants).put("io_threads", ioThreads);
      Report.putLatency(report, "check_us", single.callNanos(), MICROSECONDS);
      report.put("jobs", jobs).put("batch", batch).put("callers", callers);
      System.out.println(report.put("screen_ms", Report.rounded(queue.elapsedNanos() / 1e6)));
      return 0;
    } finally {
      connections.forEach(Jedis::close);
    }
  }

  private static Jedis connect(HostAndPort server) throws IOException, InterruptedException {
    for (int attempt = 0; attempt < 100; attempt++) {
      try {
        Jedis connection = new Jedis(server);
        connection.ping();
        return connection;
      } catch (JedisConnectionException notUpYet) {
        Thread.sleep(100);
      }
    }
    throw new IOException("Valkey does not answer at " + server);
  }

  private void load(Jedis connection) {
    for (int first = 0; first < grants; first += batch) {
      byte[][] pairs = new byte[2 * Math.min(batch, grants - first)][];
      int base = first;
      Arrays.setAll(pairs, i -> i % 2 == 0 ? Ints.toByteArray(base + i / 2) : EPOCH);
      connection.mset(pairs);
    }
  }

  private void screen(Jedis connection) {
    byte[][] keys = new byte[batch][];
    Arrays.setAll(keys, _ -> anyGrant());
    connection.mget(keys).forEach(ValkeyLookups::expectEpoch);
  }

  private byte[] anyGrant() {
    return Ints.toByteArray(ThreadLocalRandom.current().nextInt(grants));
  }

  private static void expectEpoch(byte[] value) {
    if (!Arrays.equals(value, EPOCH)) {
      throw new IllegalStateException("Valkey lost a key that was loaded");
    }
  }
}
