package io.fenceline.drill;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.base.LeaseTerms;
import io.fenceline.drill.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FootprintTest {
  private static final Path HOSTS = Path.of("../../workloads/box-hosts.json");

  @Test
  void twoHundredHostsAreAdmittedOnAMachineOf128Gigabytes() throws IOException {
    Workload workload = Workload.read(HOSTS);
    assertThat(workload.fleet().hosts()).isEqualTo(200);
    assertThat(Footprint.ofAll(workload)).isLessThan(100_000_000_000L);
  }

  @Test
  void aWorkloadThatCannotFitIsRefusedBeforeAnythingStarts(@TempDir Path directory)
      throws IOException {
    String huge =
        Files.readString(HOSTS)
            .replace("\"hosts\": 200", "\"hosts\": 400")
            .replace("\"count\": 1000000", "\"count\": 1000000000")
            .replace("\"patients\": 300000", "\"patients\": 300000000");
    Path file = Files.writeString(directory.resolve("huge.json"), huge);
    Path out = directory.resolve("out");
    assertThatThrownBy(new OneMachine(file, out, LeaseTerms.DEFAULT, new TuningOptions())::run)
        .hasMessageMatching(
            "this workload needs about .* MB of memory here, and .* is available.*");
    assertThat(out).doesNotExist();
  }
}
