package io.fenceline.bench;

import io.fenceline.api.ClusterFiles;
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
  private static final double POPULAR_SHARE = 0.2;

  @Mixin final Schedule schedule = new Schedule();

  @Option(names = "--cluster", required = true, description = "A copy of what init made.")
  Path cluster = Path.of("");

  @Option(names = "--start", required = true, description = Schedule.START_HELP)
  long startEpochSeconds;

  @Option(names = "--grants", description = "Grants that the revoker loads before the start.")
  int grants = 10_000_000;

  Population population() {
    if (grants <= KEPT + ticks()) {
      throw new IllegalArgumentException("this run needs over " + (KEPT + ticks()) + " grants");
    }
    return new Population(Long.toString(startEpochSeconds, Character.MAX_RADIX), grants, APPS);
  }

  /** The log nodes' agent ports. */
  List<InetSocketAddress> logs() throws IOException {
    return ClusterFiles.open(cluster).configs().stream()
        .map(node -> Addresses.resolve(node.agentListen()))
        .toList();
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
    return System.currentTimeMillis() - startEpochSeconds * 1_000;
  }

  void sleepUntil(long millisAfterStart) throws InterruptedException {
    Schedule.sleepUntil(Instant.ofEpochSecond(startEpochSeconds).plusMillis(millisAfterStart));
  }

  static Target marked(Population population, int tick) {
    return population.grant(population.shuffle(KEPT + tick));
  }

  Target draw(Population population, RandomGenerator random) {
    long place =
        random.nextDouble() < POPULAR_SHARE
            ? population.popularPlace(random)
            : random.nextLong(grants);
    return place < KEPT + ticks()
        ? draw(population, random)
        : population.grant(population.shuffle(place));
  }
}
