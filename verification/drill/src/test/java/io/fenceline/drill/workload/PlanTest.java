package io.fenceline.drill.workload;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class PlanTest {
  @Test
  void spreadsEachKindEvenlyOverTheHosts() {
    List<Member> members = Workloads.faults("").members();

    assertThat(members.stream().collect(groupingBy(Member::host, counting())).values())
        .containsExactly(10L, 10L, 10L, 10L);
    assertThat(members.stream().collect(groupingBy(m -> m.host() + " " + m.kind(), counting())))
        .hasSize(16)
        .allSatisfy((_, count) -> assertThat(count).isBetween(2L, 3L));
    assertThat(members).filteredOn(Member::idle).hasSize(4);
  }

  @Test
  void repeatsWithNewVictimsAndAlikeOnEveryMachine() {
    String fault =
        "{'at_s': 5, 'kind': 'pause', 'target': 'component', 'share': 0.1, 'for_s': 15,"
            + " 'every_s': 10, 'until_s': 35}";
    List<ScheduledFault> strikes = Workloads.faults(fault).strikes();

    assertThat(strikes).extracting(ScheduledFault::atS).containsExactly(5.0, 15.0, 25.0, 35.0);
    for (int i = 1; i < strikes.size(); i++) {
      assertThat(strikes.get(i).members())
          .hasSize(4)
          .doesNotContainAnyElementsOf(strikes.get(i - 1).members());
    }
    assertThat(Workloads.faults(fault).strikes()).isEqualTo(strikes);
  }

  @Test
  void sameAsHitsTheSameHostsAndTheNodeThatLedThen() {
    List<ScheduledFault> strikes =
        Workloads.faults(
                """
                {'at_s': 1, 'kind': 'clock_rate', 'target': 'host', 'count': 2, 'rate': 0.9, 'name': 'slow'},
                {'at_s': 2, 'kind': 'split', 'target': 'host', 'same_as': 'slow'},
                {'at_s': 3, 'kind': 'pause', 'target': 'leader', 'for_s': 1, 'name': 'old'},
                {'at_s': 9, 'kind': 'kill', 'target': 'follower', 'same_as': 'old'}
                """)
            .strikes();

    assertThat(strikes.get(1).hosts()).hasSize(2).isEqualTo(strikes.get(0).hosts());
    assertThat(strikes.get(1).members()).hasSize(20);
    assertThat(strikes.get(3).logVictims().atS()).isEqualTo(3);
    assertThat(strikes.get(3).logVictims().under(4)).containsExactly(4);
  }

  @Test
  void followersNeverIncludeTheLeader() {
    ScheduledFault strike =
        Workloads.faults("{'at_s': 1, 'kind': 'kill', 'target': 'follower', 'count': 2}")
            .strikes()
            .getFirst();

    for (int leader = 0; leader < 5; leader++) {
      assertThat(strike.logVictims().under(leader)).hasSize(2).doesNotContain(leader);
    }
  }

  @Test
  void joinersCanBeHitAndTheRetiredAndIdleAreLeftAlone() {
    Plan plan =
        Workloads.faults(
            """
            {'at_s': 1, 'kind': 'retire', 'target': 'component', 'count': 6},
            {'at_s': 2, 'kind': 'join', 'target': 'component', 'count': 3},
            {'at_s': 3, 'kind': 'pause_in_effect', 'target': 'component', 'count': 33, 'for_s': 1},
            {'at_s': 5, 'kind': 'kill', 'target': 'component', 'count': 37}
            """);
    List<ScheduledFault> strikes = plan.strikes();

    assertThat(strikes.get(1).members()).containsExactly(40, 41, 42);
    assertThat(strikes.get(2).members()).noneMatch(index -> plan.members().get(index).idle());
    assertThat(strikes.get(3).members())
        .contains(40, 41, 42)
        .doesNotContainAnyElementsOf(strikes.get(0).members());
  }
}
