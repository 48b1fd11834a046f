package io.fenceline.log.feed;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.fenceline.log.feed.Placement.Role;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PlacementTest {
  private static final List<String> FOLLOWERS = List.of("n2", "n3", "n4", "n5");
  private final List<Long> generations = new SplittableRandom(1).longs(1_000).boxed().toList();

  @ParameterizedTest
  @CsvSource({"1, 1000, 1000", "16, 1000, 1000", "24, 450, 550", "32, 0, 0", "10000, 0, 0"})
  void theLeadersShareFallsAsTheFleetGrows(int hosts, long least, long most) {
    assertThat(generations.stream().filter(each -> nodeOf(each, hosts).equals("n1")).count())
        .isBetween(least, most);
  }

  @Test
  void oneMoreHostMovesFewOfTheOthers() {
    for (int size = 1; size < 50; size++) {
      int hosts = size;
      assertThat(generations)
          .filteredOn(each -> !nodeOf(each, hosts).equals(nodeOf(each, hosts + 1)))
          .hasSizeLessThan(100);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 24, 10_000})
  void theFollowersShareTheBackupsEvenly(int hosts) {
    assertThat(
            generations.stream()
                .collect(
                    groupingBy(each -> nodeOf(each, hosts, FOLLOWERS, Role.BACKUP), counting())))
        .containsOnlyKeys(FOLLOWERS)
        .allSatisfy((_, backups) -> assertThat(backups).isBetween(200L, 300L));
  }

  @Test
  void theBackupTakesTheHostsOfALostFollowerAndNoOthersMove() {
    List<String> left = List.of("n3", "n4", "n5");
    for (long each : generations) {
      String primary = nodeOf(each, 1_000);
      assertThat(nodeOf(each, 1_000, left, Role.PRIMARY))
          .isEqualTo(primary.equals("n2") ? nodeOf(each, 1_000, FOLLOWERS, Role.BACKUP) : primary);
    }
  }

  @Test
  void theLeaderIsTheBackupOfItsLastFollowerAndAloneIsThePrimary() {
    for (long each : generations) {
      assertThat(nodeOf(each, 1_000, List.of("n2"), Role.BACKUP)).isEqualTo("n1");
      assertThat(nodeOf(each, 1_000, List.of(), Role.PRIMARY)).isEqualTo("n1");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "east, 3, n1, n4",
    "east, 1000, n4, n1",
    "central, 3, n2|n5, n2|n5",
    "west, 3, n3, n1",
    "west, 1000, n3, n4",
    "south, 1000, n4, n1"
  })
  void aHostIsFedFromItsOwnSiteOrElseFromTheLeaders(
      String site, int hosts, String primary, String backup) {
    var sites = Map.of("n1", "east", "n2", "central", "n3", "west", "n4", "east", "n5", "central");
    Placement placement = new Placement("n1", sites, hosts, List.of());
    for (long each : generations) {
      assertThat(nodeOf(placement, each, site, Role.PRIMARY)).matches(primary);
      assertThat(nodeOf(placement, each, site, Role.BACKUP)).matches(backup);
    }
  }

  private static String nodeOf(long generation, int hosts) {
    return nodeOf(generation, hosts, FOLLOWERS, Role.PRIMARY);
  }

  private static String nodeOf(long generation, int hosts, List<String> followers, Role role) {
    List<String> nodes = Stream.concat(Stream.of("n1"), followers.stream()).toList();
    return nodeOf(
        new Placement("n1", Maps.toMap(nodes, _ -> ""), hosts, List.of()), generation, "", role);
  }

  private static String nodeOf(Placement placement, long generation, String site, Role role) {
    List<String> preferring =
        placement.sites().keySet().stream()
            .filter(node -> placement.roleOf(node, generation, site, false) == role)
            .toList();
    assertThat(preferring).hasSize(1);
    return preferring.getFirst();
  }
}
