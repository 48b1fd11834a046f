package io.fenceline.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SizeTest {
  @TempDir Path temp;

  @Test
  void aRevokeWithASealOfItsOwnCostsAtMost200BytesWhateverIsFenced() throws IOException {
    for (Storm.Trouble trouble : Storm.Trouble.values()) {
      assertThat(HistoryBenchmark.bytesPerRevoke(temp, trouble, 10_000, 1, 1))
          .as("%s", trouble)
          .isBetween(64L, 200L);
    }
  }
}
