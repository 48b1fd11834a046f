package io.fenceline.example;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LateImportIT {
  private static final List<String> OLD_DATA = List.of("labs,old,1.0", "labs,mean,1.0");

  @Test
  void aLateImportOutlivesEveryMarkerAndLosesOnlyWithFenceline(@TempDir Path directory)
      throws Exception {
    var both = LateImport.runBoth(directory, Duration.ZERO);
    for (var outcome : List.of(both.guarded(), both.unguarded())) {
      assertThat(outcome.imported()).isEqualTo(OLD_DATA);
      assertThat(outcome.whileMarked()).isEmpty();
    }
    assertThat(both.unguarded().afterLateImport()).isEqualTo(OLD_DATA);
    assertThat(both.guarded().afterLateImport()).isEmpty();
    assertThat(both.guarded().afterNewImport()).containsExactly("labs,new,2.0", "labs,mean,2.0");
  }
}
