package io.fenceline.drill.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.drill.workload.Plan;
import io.fenceline.drill.workload.ScheduledFault;
import io.fenceline.drill.workload.Workload;
import io.fenceline.drill.workload.Workloads;
import org.junit.jupiter.api.Test;

class SitesTest {
  private static final String FIELDS =
      """
      'sites': [{'name': 'east'}, {'name': 'mid', 'round_trip_ms': {'east': 24}},
                {'name': 'west', 'round_trip_ms': {'east': 70, 'mid': 46}}],
      'faults': [{'at_s': 1, 'kind': 'split', 'target': 'site', 'site': 'east'}]
      """;

  private final Workload workload = Workloads.with(FIELDS);
  private final Network network = new Network(0, workload.sites());

  @Test
  void eachLinkHasHalfOfItsSitesRoundTrip() {
    assertThat(millis(Place.logNode(0), Place.logNode(3))).isZero();
    assertThat(millis(Place.agent(2), Place.logNode(4))).isEqualTo(23);
    assertThat(millis(Place.logNode(2), Place.CLIENT)).isEqualTo(35);
    assertThat(millis(Place.member(2), Place.SINK)).isZero();
  }

  @Test
  void aSiteIsSplitOffWholeAndWithoutTheClient() {
    ScheduledFault split = new Plan(workload).strikes().getFirst();
    assertThat(split.logVictims().order()).containsExactly(0, 3);
    assertThat(split.hosts()).containsExactly(0, 3);

    var unused = network.impose(split, split.logVictims().order());

    assertThat(network.path(Place.agent(3), Place.logNode(0)).isCut()).isFalse();
    assertThat(network.path(Place.agent(3), Place.logNode(1)).isCut()).isTrue();
    assertThat(network.path(Place.CLIENT, Place.logNode(1)).isCut()).isFalse();
  }

  @Test
  void aMissingRoundTripAndAnUnknownSiteAreNamed() {
    assertThatThrownBy(() -> Workloads.with(FIELDS.replace(", 'mid': 46", "")))
        .hasMessageContaining("missing field sites[2].round_trip_ms.mid");
    assertThatThrownBy(() -> Workloads.with(FIELDS.replace("'site': 'east'", "'site': 'eats'")))
        .hasMessageContaining("faults[0].site must be one of");
  }

  private long millis(Place from, Place to) {
    return network.path(from, to).delayNanos() / 1_000_000;
  }
}
