package io.fenceline.sim;

import static io.fenceline.sim.Timeline.MILLIS;
import static io.fenceline.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.base.LeaseTerms;
import io.fenceline.protocol.pb.ToAgent;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Five nodes and sixty hosts in sites that are 25, 45 and 70 ms apart, with feeders or without. */
@ParameterizedClass
@ValueSource(ints = {0, 6})
class ThreeSitesTest {
  private static final int HOSTS = 60;

  private final Timeline time = new Timeline(1, null);
  private final World world;
  private int patients;
  private long feedsWithin;
  private long feedsAcross;

  ThreeSitesTest(int feeders) {
    world =
        new World(
            time,
            new World.Shape(5, HOSTS, 1, LeaseTerms.DEFAULT, 1 << 16, 1_500 * MILLIS, feeders, 3));
    separate("s0", "s1", 25);
    separate("s1", "s2", 45);
    separate("s0", "s2", 70);
    world.onSent = this::count;
    time.pass(3 * SECONDS);
    storm(5, () -> {});
  }

  @AfterEach
  void judge() {
    world.judge.safety();
  }

  @Test
  void noFeedCrossesBetweenSitesBeforeTheLeadersSiteIsCutOffOrAfterItsReturn() {
    assertFedWithinSites();
    String lost = world.siteOf(world.consensus.leadingNode().machine);
    List<Worker> elsewhere =
        world.hosts.stream()
            .filter(host -> !world.siteOf(host.machine).equals(lost))
            .flatMap(host -> host.living().stream())
            .toList();
    Runnable othersWork = () -> assertThat(elsewhere).hasSize(40).allMatch(Worker::leased);

    world.network.isolate(machinesOf(lost), 6 * SECONDS);
    storm(6, othersWork);
    assertThat(world.workers()).filteredOn(Worker::leased).isEqualTo(elsewhere);
    storm(2, othersWork);
    storm(4, () -> assertThat(world.workers()).hasSize(HOSTS).allMatch(Worker::leased));

    assertFedWithinSites();
  }

  @Test
  void aSiteThatHasLostItsNodesIsFedFromAnother() {
    List<Machine> nodes = machinesOf("s1").stream().filter(world.logMachines()::contains).toList();
    world.network.isolate(nodes, 10 * SECONDS);
    feedsAcross = 0;

    storm(6, () -> assertThat(world.workers()).hasSize(HOSTS).allMatch(Worker::leased));

    assertThat(feedsAcross).isPositive();
  }

  private void assertFedWithinSites() {
    feedsWithin = 0;
    feedsAcross = 0;
    storm(2, () -> {});
    assertThat(feedsWithin).isGreaterThan(100 * HOSTS);
    assertThat(feedsAcross).isZero();
  }

  private void count(Connection link, ToAgent message) {
    if (message.hasFeed() || message.getChildren().getAnsweringCount() > 0) {
      feedsAcross += link.crossesSites() ? 1 : 0;
      feedsWithin += link.crossesSites() ? 0 : 1;
    }
  }

  private void storm(int seconds, Runnable check) {
    for (int i = 0; i < 100 * seconds; i++) {
      world.client.revoke(List.of(Client.target("patient" + patients++, "app", "read")));
      time.pass(10 * MILLIS);
      check.run();
    }
  }

  private void separate(String one, String other, int roundTripMillis) {
    Set<Machine> here = Set.copyOf(machinesOf(one));
    Set<Machine> there = Set.copyOf(machinesOf(other));
    world.network.disturb(
        (from, to) ->
            here.contains(from) ? there.contains(to) : there.contains(from) && here.contains(to),
        roundTripMillis * MILLIS / 2,
        1_000 * SECONDS);
  }

  private List<Machine> machinesOf(String site) {
    return world.machines().stream().filter(each -> world.siteOf(each).equals(site)).toList();
  }
}
