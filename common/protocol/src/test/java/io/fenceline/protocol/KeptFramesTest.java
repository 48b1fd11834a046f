package io.fenceline.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** These numbers are part of the link's format: both ends must count alike. */
class KeptFramesTest {
  private final KeptFrames kept = new KeptFrames();

  @Test
  void onlyFramesOfTwoKibibytesOrMoreAreKept() {
    assertThat(KeptFrames.isKept(2_047)).isFalse();
    assertThat(KeptFrames.isKept(2_048)).isTrue();
  }

  @Test
  void aFrameIsKeptWhileItAndTheLaterOnesFitIn64Mebibytes() {
    long first = kept.add(4_096);
    long second = kept.add((64 << 20) - 4_096);
    assertThat(new long[] {first, second}).containsExactly(0, 4_096);
    assertThat(kept.has(first)).isTrue();

    kept.add(2_048);
    assertThat(kept.has(first)).isFalse();
    assertThat(kept.has(second)).isTrue();
  }

  @Test
  void namesAreNeverUsedAgain() {
    for (long i = 0; i < 1_000; i++) {
      assertThat(kept.add(16 << 20)).isEqualTo(i << 24);
    }
    assertThat(kept.has(0)).isFalse();
  }
}
