package io.fenceline.cli.local;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fenceline.api.ClusterFiles;
import io.fenceline.base.Addresses;
import io.fenceline.client.ConfigFile;
import io.fenceline.harness.NetworkPath;
import io.fenceline.harness.TcpProxy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The relays that stand for the distances between a local cluster's sites. */
record Delays(List<Relay> relays) {
  private static final String RELAYS = "relays";
  private static final String PORT = "port";
  private static final String TARGET = "target";
  private static final String ROUND_TRIP = "round_trip_millis";

  record Relay(int port, String target, int roundTripMillis) implements NetworkPath {
    String address() {
      return "127.0.0.1:" + port;
    }

    @Override
    public boolean isCut() {
      return false;
    }

    @Override
    public long delayNanos() {
      return MILLISECONDS.toNanos(roundTripMillis) / 2;
    }

    private Map<String, Object> values() {
      return new TreeMap<>(Map.of(PORT, port, TARGET, target, ROUND_TRIP, roundTripMillis));
    }

    private static Relay of(ConfigFile keys) {
      return new Relay(keys.number(PORT), keys.text(TARGET), keys.number(ROUND_TRIP));
    }
  }

  /** Only a cluster with sites has this file. */
  static Path fileOf(ClusterFiles files) {
    return files.directory().resolve("delays/delays.json");
  }

  static Delays read(Path file) throws IOException {
    return ConfigFile.read(
        file,
        List.of(RELAYS),
        keys -> new Delays(keys.objects(RELAYS, List.of(PORT, TARGET, ROUND_TRIP), Relay::of)));
  }

  void write(Path file) throws IOException {
    Files.createDirectories(file.getParent());
    ConfigFile.write(file, Map.of(RELAYS, relays.stream().map(Relay::values).toList()));
  }

  /** They run until the process ends. */
  void start() {
    var threads = TcpProxy.threads("fenceline-delays", 2);
    for (Relay relay : relays) {
      var unused =
          new TcpProxy(threads, relay.port(), relay, relay, Addresses.resolve(relay.target()));
    }
  }
}
