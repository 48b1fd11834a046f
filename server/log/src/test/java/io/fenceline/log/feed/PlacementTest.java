package io.fenceline.log.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  private static String nodeOf(long generation, int hosts) {
    List<String> preferring =
        Stream.concat(Stream.of("n1"), FOLLOWERS.stream())
            .filter(node ->
                Placement.on(node, "n1", FOLLOWERS, hosts).apply(generation)
                    == Placement.Role.PRIMARY)
            .toList();
    assertThat(preferring).hasSize(1);
    return preferring.getFirst();
  }
}
