package io.fenceline.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.harness.Child;
import java.nio.ByteBuffer;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PendingFileTest {
  @TempDir Path directory;

  @Test
  void itAppearsWholeAndReplacesNoFile() throws Exception {
    Path target = directory.resolve("export");
    try (var draft = new PendingFile(target)) {
      draft.write(0, ByteBuffer.wrap("data".getBytes(UTF_8)));
      draft.sync();
      assertThat(directory).isEmptyDirectory();

      Files.writeString(target, "another's");
      assertThatThrownBy(draft::link).isInstanceOf(FileAlreadyExistsException.class);
      assertThat(target).hasContent("another's");

      Files.delete(target);
      draft.link();
    }
    assertThat(target).hasContent("data");
    assertThat(directory.toFile().list()).containsExactly("export");
  }

  @Test
  void aFileSystemOnWhichEveryFileNeedsANameIsRefused() {
    assertThatThrownBy(() -> new PendingFile(Path.of("/proc/self/fd/export")))
        .hasMessageContainingAll("/proc/self/fd", "O_TMPFILE", "volume");
    assertThatThrownBy(() -> new PendingFile(directory.resolve("absent/export")))
        .isInstanceOf(NoSuchFileException.class);
  }

  /** As when the exporter's whole container or machine goes. */
  @Test
  void aCrashLeavesNoCopy() throws Exception {
    Path exports = Files.createDirectory(directory.resolve("exports"));
    try (Child crashing =
        Child.java(directory.resolve("log"), Unnamed.class.getName(), exports.resolve("first"))) {
      crashing.awaitOutput("synced");
      crashing.process().children().forEach(ProcessHandle::destroyForcibly);
      crashing.kill();
    }
    assertThat(exports.toFile().list()).as("what the crash left").isEmpty();
  }

  /** An exporter that stops just before it names its file. */
  static final class Unnamed {
    public static void main(String[] args) throws Exception {
      var draft = new PendingFile(Path.of(args[0]));
      draft.write(0, ByteBuffer.wrap("data".getBytes(UTF_8)));
      draft.sync();
      System.out.println("synced");
      Thread.sleep(60_000);
    }
  }
}
