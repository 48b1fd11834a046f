package io.fenceline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.fenceline.harness.Child;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeployFilesIT {
  @Test
  void systemdFindsNothingWrongWithTheUnits(@TempDir Path directory) throws Exception {
    assumeTrue(Files.exists(Path.of("/usr/bin/systemd-analyze")), "needs systemd-analyze");
    List<String> command = new ArrayList<>(List.of("systemd-analyze", "verify", "--man=no"));
    for (String unit : List.of("log", "feeder", "agent@", "host", "component@")) {
      String name = "fenceline-" + unit + ".service";
      // It checks that each program exists.
      String text =
          Files.readString(Site.HOME.resolve("deploy/systemd").resolve(name))
              .replace("/opt/fenceline", Site.HOME.toString())
              .replace("/opt/components/%i/run", "/bin/true");
      command.add(Files.writeString(directory.resolve(name), text).toString());
    }
    try (Child verify = Child.start(directory.resolve("output"), command)) {
      verify.finish();
      assertThat(verify.output()).doesNotContain("fenceline-");
    }
  }

  @Test
  void theRunbookCoversEveryAlert() throws Exception {
    Path rules = Site.HOME.resolve("deploy/prometheus/alerts.yml");
    List<String> alerts = new YAMLMapper().readTree(rules.toFile()).findValuesAsText("alert");
    assertThat(Files.readAllLines(Site.HOME.resolve("docs/operations.md")))
        .filteredOn(line -> line.startsWith("### Fenceline"))
        .map(line -> line.substring("### ".length()))
        .containsExactlyInAnyOrderElementsOf(alerts);
  }
}
