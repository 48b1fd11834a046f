package io.fenceline.sim;

import static io.fenceline.sim.Timeline.MILLIS;
import static io.fenceline.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.base.LeaseTerms;
import io.fenceline.sim.Receipts.Receipt;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A parent's summary speaks for many hosts, and a roll call must still tell them apart. */
class RollCallTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void aHostThatFreezesBehindALaggingParentIsTheOnlyOneCalledSilent(int feeders) {
    Timeline time = new Timeline(1, null);
    World world =
        new World(
            time, new World.Shape(3, 40, 1, LeaseTerms.DEFAULT, 1_024, 60 * SECONDS, feeders));
    world.network.slowestNanos = MILLIS;
    time.pass(8 * SECONDS);
    Machine leader = world.consensus.leadingNode().machine;
    List<Machine> nodes = world.logMachines();
    world.network.disturb(
        (from, to) -> from.equals(leader) && nodes.contains(to), 250 * MILLIS, 9 * SECONDS);
    time.pass(SECONDS);

    // Its agent has scanned for the revoke by then, and its component has not answered.
    Host frozen = world.hosts.getFirst();
    frozen.holdBackNanos =
        message -> {
          if (message.getFeed().getThrough() > 0) {
            time.after(2 * MILLIS, () -> frozen.suspend(2 * SECONDS));
          }
          return 0;
        };
    world.client.revoke(List.of(Client.target("patient", "app", "read")));
    time.pass(3 * SECONDS);

    Receipt receipt = world.receipts.get(1);
    assertThat(receipt.members)
        .hasSize(40)
        .filteredOn(member -> !receipt.acknowledgedBy(member))
        .map(Receipts.Member::name)
        .containsExactly(frozen + "w0.0");
    world.judge.safety();
  }
}
