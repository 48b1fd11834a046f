package io.fenceline.sim;

import static io.fenceline.sim.Timeline.MILLIS;
import static io.fenceline.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.math.Quantiles;
import io.fenceline.base.LeaseTerms;
import io.fenceline.protocol.pb.Call;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.RevokeRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a node's failure adds to the simulated time from a revoke's commit to its seal. */
class FailuresInAStormTest {
  private static final int ELECTION_MILLIS = 280;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void thePausedLeadersOwnHostsDelayNoReceiptOfTheNextTerm(int seed) {
    Storm storm = new Storm(seed, 12, 0, 0);
    storm.world.consensus.slownessNanos = 10 * MILLIS;
    storm.run(1_000);
    double calm = storm.percentile(100, storm.run(1_000));

    storm.world.consensus.leadingNode().run().program.pause(3 * SECONDS);
    storm.run(ELECTION_MILLIS);
    storm.world.consensus.elect();

    assertThat(storm.percentile(100, storm.run(200))).isLessThan(calm * 1.25);
  }

  @Test
  void aFollowerThatIsStoppedHalfOfTheTimeSoonMakesTheP99AtMostATenthWorse() {
    Storm storm = new Storm(1, 60, 0, 0);
    storm.run(1_000);
    double calm = storm.percentile(99, storm.run(2_000));

    List<Node> nodes = storm.world.consensus.nodes;
    Node follower = nodes.get((nodes.indexOf(storm.world.consensus.leadingNode()) + 1) % 5);
    for (long nanos = 0; nanos < 6 * SECONDS; nanos += 40 * MILLIS) {
      storm.time.after(nanos, () -> follower.run().program.pause(20 * MILLIS));
    }
    storm.run(3_000);

    assertThat(storm.percentile(99, storm.run(2_000))).isLessThanOrEqualTo(calm * 1.1);
  }

  /** Its nodes replay at 1.3 times the live rate, and so are nearly up to date for seconds. */
  @ParameterizedTest
  @ValueSource(ints = {0, 6})
  void aSiteThatReturnsFromAPowerCutDelaysNoReceiptByASecond(int feeders) {
    Storm storm = new Storm(2, 18, feeders, 3);
    World world = storm.world;
    storm.spacingMillis = 20;
    storm.run(2_000);
    String lost = world.siteOf(world.consensus.leadingNode().machine);
    long downNanos = 6 * SECONDS;
    long backNanos = storm.time.now() + downNanos;
    for (Node node : world.consensus.nodes) {
      if (world.siteOf(node.machine).equals(lost)) {
        node.restartAfter(downNanos);
        node.lagNanos = () -> Math.max(0, 2 * SECONDS - (storm.time.now() - backNanos) * 3 / 10);
      }
    }
    world.feeders.stream()
        .filter(feeder -> world.siteOf(feeder.machine).equals(lost))
        .forEach(feeder -> feeder.restartAfter(downNanos));
    List<Worker> elsewhere = new ArrayList<>();
    for (Host host : world.hosts) {
      if (world.siteOf(host.machine).equals(lost)) {
        host.reboot(downNanos);
      } else {
        elsewhere.addAll(host.living());
      }
    }
    storm.check = () -> assertThat(elsewhere).allMatch(Worker::leased);
    storm.run(6_000);

    assertThat(storm.percentile(100, storm.run(9_000))).isLessThan(1_000);
    assertThat(world.workers()).hasSize(18).allMatch(Worker::leased);
    world.judge.safety();
  }

  /** Revokes that go to the leader, as the Java client's do. */
  private static final class Storm {
    final Timeline time;
    final World world;
    int spacingMillis = 4;
    Runnable check = () -> {};
    private final List<Long> committedNanos = new ArrayList<>();
    private final List<Long> sealedNanos = new ArrayList<>();
    private int sent;

    Storm(long seed, int hosts, int feeders, int sites) {
      time = new Timeline(seed, null);
      world =
          new World(
              time,
              new World.Shape(
                  5, hosts, 1, LeaseTerms.DEFAULT, 1 << 16, 1_500 * MILLIS, feeders, sites));
      world.network.slowestNanos = MILLIS;
      if (sites > 0) {
        separate("s0", "s1", 25);
        separate("s1", "s2", 45);
        separate("s0", "s2", 70);
      }
      time.pass(6 * SECONDS);
    }

    private void separate(String one, String other, int roundTripMillis) {
      Set<String> sites = Set.of(one, other);
      world.network.disturb(
          (from, to) ->
              sites.contains(world.siteOf(from))
                  && sites.contains(world.siteOf(to))
                  && !world.siteOf(from).equals(world.siteOf(to)),
          roundTripMillis * MILLIS / 2,
          1_000 * SECONDS);
    }

    /** Returns the places of the revokes that were committed meanwhile. */
    int[] run(int millis) {
      int first = committedNanos.size();
      for (int i = 0; i < millis; i++) {
        if (i % spacingMillis == 0) {
          revoke();
          check.run();
        }
        time.pass(MILLIS);
        while (committedNanos.size() < world.receipts.count()) {
          committedNanos.add(time.now());
        }
        while (sealedNanos.size() < committedNanos.size()
            && world.receipts.get(sealedNanos.size() + 1).complete()) {
          sealedNanos.add(time.now());
        }
      }
      return IntStream.range(first, committedNanos.size()).toArray();
    }

    /** In milliseconds. The storm goes on until all of them are sealed. */
    double percentile(int rank, int[] revokes) {
      for (int waited = 0; sealedNanos.size() <= revokes[revokes.length - 1]; waited += 20) {
        assertThat(waited).as("the wait for seals").isLessThan(10_000);
        run(20);
      }
      double millis =
          Quantiles.percentiles()
              .index(rank)
              .compute(
                  IntStream.of(revokes)
                      .mapToLong(i -> (sealedNanos.get(i) - committedNanos.get(i)) / MILLIS)
                      .toArray());
      System.out.printf("Percentile %d: %.0f ms.%n", rank, millis);
      return millis;
    }

    private void revoke() {
      RevokeRequest.Builder revoke =
          RevokeRequest.newBuilder()
              .setRequester("sim")
              .setIdempotencyKey("key" + sent)
              .addTargets(Client.target("patient" + sent++, "app", "read"));
      Call call = Call.newBuilder().setRequest(Request.newBuilder().setRevoke(revoke)).build();
      NodeRun leader = world.consensus.leadingNode().run();
      if (leader.program.awake()) {
        leader.input(core -> core.call(call, _ -> {}));
      }
    }
  }
}
