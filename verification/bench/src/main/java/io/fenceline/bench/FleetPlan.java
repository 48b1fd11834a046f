package io.fenceline.bench;

import io.fenceline.api.ClusterFiles;
import io.fenceline.api.ServerConfig;
import io.fenceline.base.Addresses;
import io.fenceline.protocol.Authority;
import io.fenceline.receipt.Target;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.random.RandomGenerator;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * What the parts of a fleet run agree on by being given the same options. The population's shuffled
 * order begins with grants that are never revoked. Then comes one marked grant for each tick, which
 * is revoked in that tick. Every other revoke is drawn from the rest.
 */
final class FleetPlan {
  static final int TICK_MILLIS = 100;
  static final int KEPT = 1_000;
  private static final int APPS = 1_000;

  @Mixin final Schedule schedule = new Schedule();

  @Option(names = "--cluster", required = true, description = "A copy of what init made.")
  Path cluster = Path.of("");

  @Mixin final FleetStart start = new FleetStart();

  @Option(names = "--grants", description = "Grants that the revoker loads before the start.")
  int grants = 10_000_000;

  @Option(names = "--skew", description = "The share of revokes that follow Zipf's law.")
  double skew = 0.2;

  @Option(names = "--guards", description = "Guards for each agent.")
  int guardsPerAgent = 10;

  @Option(
      names = "--leave-every-s",
      description = "One more host of the fleet leaves with notice this often. With 0, none does.")
  double leaveEverySeconds;

  @Option(names = "--site", description = "Where this part stands, as the log's nodes name it.")
  String site = "";

  @Option(
      names = "--logs",
      split = ",",
      description = "Where this part dials the log nodes, if not where they listen.")
  List<String> logAddresses = List.of();

  Population population() {
    if (grants <= KEPT + ticks()) {
      throw new IllegalArgumentException("this run needs over " + (KEPT + ticks()) + " grants");
    }
    return new Population(
        Long.toString(start.plannedEpochSeconds, Character.MAX_RADIX), grants, APPS);
  }

  /** The log nodes' agent ports. */
  List<InetSocketAddress> logs() throws IOException {
    List<String> addresses =
        logAddresses.isEmpty()
            ? ClusterFiles.open(cluster).configs().stream().map(ServerConfig::agentListen).toList()
            : logAddresses;
    return addresses.stream().map(Addresses::resolve).toList();
  }

  /** How many hosts have been told to leave by then. They go in the order of their numbers. */
  int hostsGoneBy(long millisAfterStart) {
    long millis = Math.clamp(millisAfterStart, 0, millis());
    return leaveEverySeconds > 0 ? (int) (millis / 1e3 / leaveEverySeconds) : 0;
  }

  int warmupMillis() {
    return schedule.warmupSeconds * 1_000;
  }

  Authority authority() throws IOException {
    return Authority.load(cluster.resolve("secrets"));
  }

  int millis() {
    return (schedule.warmupSeconds + schedule.seconds) * 1_000;
  }

  int ticks() {
    return millis() / TICK_MILLIS;
  }

  long nowMillis() {
    return System.currentTimeMillis() - start.epochSeconds() * 1_000;
  }

  void sleepUntil(long millisAfterStart) throws InterruptedException {
    Schedule.sleepUntil(
        Instant.ofEpochSecond(start.awaitEpochSeconds()).plusMillis(millisAfterStart));
  }

  static Target marked(Population population, int tick) {
    return population.grant(population.shuffle(KEPT + tick));
  }

  Target draw(Population population, RandomGenerator random) {
    long place =
        random.nextDouble() < skew ? population.popularPlace(random) : random.nextLong(grants);
    return place < KEPT + ticks()
        ? draw(population, random)
        : population.grant(population.shuffle(place));
  }
}
