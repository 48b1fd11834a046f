package io.fenceline.cli.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.ApiProtocol;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProgressFileTest {
  @TempDir Path directory;
  private Path path;
  private BulkFile rows;
  private String firstKey;

  @BeforeEach
  void acceptOneBatch() throws IOException {
    path = directory.resolve("progress");
    rows = rowsOf("ada");
    try (ProgressFile progress = ProgressFile.open(path, rows, "c1", null, false)) {
      progress.accepted("0", 41);
      firstKey = progress.idempotencyKey(progress.run(), "0");
    }
  }

  @Test
  void dropsALineThatACrashCutShort() throws IOException {
    Files.writeString(path, "batch=1 first=50", APPEND);
    try (ProgressFile progress = ProgressFile.open(path, rows, "c1", null, false)) {
      assertThat(progress.firstReceipt("0")).hasValue(41);
      assertThat(progress.firstReceipt("1")).isEmpty();
      progress.accepted("1", 5041);
    }
    assertThat(path).content().endsWith("batch=0 first=41\nbatch=1 first=5041\n");
  }

  @Test
  void aNewRunHasNewKeysAndResumesWithThem() throws IOException {
    String key;
    try (ProgressFile progress = ProgressFile.open(path, rows, "c1", null, true)) {
      assertThat(progress.firstReceipt("0")).isEmpty();
      key = progress.idempotencyKey(progress.run(), "999999" + "ab".repeat(7));
      assertThat(ApiProtocol.isIdempotencyKey(key)).isTrue();
      assertThat(progress.idempotencyKey(progress.run(), "0")).isNotEqualTo(firstKey);
    }
    try (ProgressFile progress = ProgressFile.open(path, rows, "c1", null, false)) {
      assertThat(progress.idempotencyKey(progress.run(), "999999" + "ab".repeat(7))).isEqualTo(key);
    }
  }

  @Test
  void anUnfinishedRunThatRevokesAnewIsResumedByTheSameCommand() throws IOException {
    String run;
    try (ProgressFile progress = ProgressFile.open(path, rows, "c1", null, true)) {
      progress.accepted("0", 99);
      run = progress.run();
    }
    try (ProgressFile progress = ProgressFile.open(path, rows, "c1", null, true)) {
      assertThat(progress.firstReceipt("0")).hasValue(99);
      assertThat(progress.run()).isEqualTo(run);
    }
    try (ProgressFile progress = ProgressFile.open(path, rowsOf("bo"), "c1", null, true)) {
      assertThat(progress.firstReceipt("0")).isEmpty();
    }
  }

  @Test
  void resumesAFileOfTheFirstRelease() throws IOException {
    String digest = "a8e57407d756bc100a6611c6d0d26f736e0f22bccb9af43aae5e972e79ff608a";
    Files.writeString(
        path, "fenceline-progress 1 cluster=c1 rows=" + digest + " run=first\nbatch=0 first=7\n");
    try (ProgressFile progress = ProgressFile.open(path, rows, "c1", null, false)) {
      assertThat(progress.firstReceipt("0")).hasValue(7);
      assertThat(progress.idempotencyKey(progress.run(), "1"))
          .isEqualTo("file-" + digest + "-first-1");
      progress.split("1");
      progress.accepted("1a", 5007);
    }
    assertThat(path).content().startsWith("fenceline-progress 2 ");
    try (ProgressFile progress = ProgressFile.open(path, rows, "c1", null, false)) {
      assertThat(progress.firstReceipt("0")).hasValue(7);
      assertThat(progress.isSplit("1")).isTrue();
      assertThat(progress.firstReceipt("1a")).hasValue(5007);
      assertThat(progress.firstReceipt("1b")).isEmpty();
    }
  }

  @Test
  void aFinishedRunLeavesNoNotesAndItsRowsKeepTheirKeys() throws IOException {
    try (ProgressFile progress = ProgressFile.open(path, rows, "c1", null, false)) {
      assertThat(progress.firstReceipt("0")).hasValue(41);
      progress.finish();
    }
    try (ProgressFile progress = ProgressFile.open(path, rows, "c1", null, false)) {
      assertThat(progress.firstReceipt("0")).isEmpty();
      assertThat(progress.idempotencyKey(progress.run(), "0")).isEqualTo(firstKey);
      progress.finish();
    }
    try (ProgressFile progress = ProgressFile.open(path, rows, "restored", null, false)) {
      assertThat(progress.idempotencyKey(progress.run(), "0")).isNotEqualTo(firstKey);
    }
  }

  @Test
  void neverSkipsRowsOnTheWordOfAnotherRun() throws IOException {
    assertThatThrownBy(() -> ProgressFile.open(path, rows, "c2", null, false))
        .hasMessageContaining("another cluster");
    BulkFile others = rowsOf("ben");
    assertThatThrownBy(() -> ProgressFile.open(path, others, "c1", null, false))
        .hasMessageContaining("other rows");
    Files.writeString(path, Files.readString(path).replace("progress 2", "progress 3"));
    assertThatThrownBy(() -> ProgressFile.open(path, rows, "c1", null, false))
        .hasMessageContaining("format version 1");
  }

  @Test
  void leavesAnyOtherFileAlone() throws IOException {
    Files.writeString(path, "my notes");
    assertThatThrownBy(() -> ProgressFile.open(path, rows, "c1", null, true))
        .hasMessageContaining("not a progress file");
    assertThat(path).hasContent("my notes");
  }

  private BulkFile rowsOf(String patient) throws IOException {
    Path file = Files.writeString(directory.resolve(patient), "patient\n" + patient);
    return BulkFile.check(
        new BulkFile.Source(file, UTF_8, 0, BulkFileTest.whole("patients")), _ -> {});
  }
}
