package io.fenceline.log.feed;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.log.feed.Placement.Role;
import java.util.List;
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

  private static String nodeOf(long generation, int hosts) {
    return nodeOf(generation, hosts, FOLLOWERS, Role.PRIMARY);
  }

  private static String nodeOf(long generation, int hosts, List<String> followers, Role role) {
    List<String> preferring =
        Stream.concat(Stream.of("n1"), followers.stream())
            .filter(node -> Placement.on(node, "n1", followers, hosts).apply(generation) == role)
            .toList();
    assertThat(preferring).hasSize(1);
    return preferring.getFirst();
  }
}
