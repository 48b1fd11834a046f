package io.fenceline.log;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.history.ArchivedFile;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchiveListTest {
  /** Opening a named pipe that has no writer waits for good, as on a hung mount. */
  @Test
  void aDirectoryThatNeverAnswersHasNoFiles(@TempDir Path hung) throws Exception {
    var file = new ArchivedFile("era.seg", 1, 20, true);
    assertThat(new ProcessBuilder("mkfifo", hung.resolve(file.name()).toString()).start().waitFor())
        .isZero();
    var needed = new ArchiveList(List.of(), List.of(file));

    var missing = CompletableFuture.supplyAsync(() -> needed.missingFrom(List.of(hung)));

    assertThat(missing.get(30, SECONDS)).containsExactly(file);
  }
}
