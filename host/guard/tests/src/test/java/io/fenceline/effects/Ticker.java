package io.fenceline.effects;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.harness.Wait;
import java.nio.file.Files;
import java.nio.file.Path;

/** Something that adds to a file every few milliseconds until it is stopped. */
final class Ticker {
  private Ticker() {}

  /**
   * A shell that exits at once, and leaves the writing to a grandchild in another process group.
   */
  static ProcessBuilder orphan(Path file) {
    String loop = "for i in $(seq 3000); do echo secret >>\"$0\"; sleep 0.01; done";
    return new ProcessBuilder("bash", "-c", "set -m; (" + loop + ") &", file.toString());
  }

  static void awaitTicking(Path file) throws Exception {
    Wait.until("a write", OnCluster.PATIENCE, () -> Files.exists(file) && Files.size(file) > 20);
  }

  static void assertStopped(Path file) throws Exception {
    long size = Files.size(file);
    Thread.sleep(300);
    assertThat(Files.size(file)).as("the size after the receipt").isEqualTo(size);
  }
}
