package io.fenceline.dist;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.harness.Child;
import io.fenceline.harness.Wait;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs bin/fenceline with a script for its JVM, so that making the cache takes as long as needed.
 */
class LauncherTest {
  private static final String JAVA =
      """
      #!/bin/sh
      case "$*" in *" prepare") touch "$CACHE_DIRECTORY/preparing" ;; esac
      exec sleep 200
      """;

  @Test
  void aStoppedNodeLeavesNothingThatGoesOnMakingItsCache(@TempDir Path home) throws Exception {
    Path java = Files.writeString(Files.createDirectory(home.resolve("bin")).resolve("java"), JAVA);
    assertThat(java.toFile().setExecutable(true)).isTrue();
    Files.writeString(home.resolve("release"), "JAVA_VERSION=\"25\"");
    Files.createFile(Files.createDirectory(home.resolve("lib")).resolve("modules"));
    Shell shell = Shell.in(home);
    String launcher = shell.launcher().toString();

    try (Child node =
        Child.start(
            home.resolve("log"),
            List.of("env", "JAVA_HOME=" + home, "CACHE_DIRECTORY=" + home, launcher, "log"))) {
      Wait.until("the cache", Duration.ofMinutes(2), () -> Files.exists(home.resolve("preparing")));
      // The node alone, as 'down' or an operator would.
      node.process().destroy();
      node.process().waitFor();

      // Every process that makes the cache holds this lock.
      shell.run(List.of("flock", "--timeout", "20", "log.aot.lock", "true")).expect(0);
    }
  }
}
