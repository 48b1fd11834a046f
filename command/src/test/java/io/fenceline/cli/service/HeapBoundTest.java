package io.fenceline.cli.service;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeapBoundTest {
  private static final long MIB = 1 << 20;

  private long live = 12 * MIB;
  private long garbage;
  private int collections;
  private final HeapBound bound = new HeapBound(() -> live + garbage, this::collect);

  @Test
  void garbageThatTricklesIntoTheOldGenerationIsCollectedRarely() {
    for (int second = 0; second < 1_700; second++) {
      garbage += MIB / 10;
      bound.look();
      assertThat(garbage).isLessThanOrEqualTo(16 * MIB);
    }
    assertThat(collections).isEqualTo(10);
  }

  @Test
  void liveDataThatGrowsIsNotCollectedAgainAndAgain() {
    for (int second = 0; second < 200; second++) {
      live += MIB;
      bound.look();
    }
    assertThat(collections).isEqualTo(3);
  }

  private void collect() {
    garbage = 0;
    collections++;
  }
}
