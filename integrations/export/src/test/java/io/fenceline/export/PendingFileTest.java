package io.fenceline.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.fenceline.guard.sink.GuardedFile;
import io.fenceline.harness.Child;
import io.fenceline.harness.JavaCommand;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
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

  @Test
  void noSyncConfirmsAFileOnceOneHasFailed() throws Exception {
    // As Linux does after a failed writeback: the first sync of each descriptor tells, and no
    // other.
    Path source =
        Files.writeString(
            directory.resolve("once.c"),
            "#include <errno.h>\nint fsync(int fd) { static char told[4096]; errno = EIO; return told[fd]++ ? 0 : -1; }");
    Path library = directory.resolve("once.so");
    try (Child gcc =
        Child.start(
            directory.resolve("gcc"),
            List.of("gcc", "-shared", "-fPIC", "-o", "" + library, "" + source))) {
      gcc.finish();
    }
    List<String> command = new ArrayList<>(List.of("env", "LD_PRELOAD=" + library));
    command.addAll(JavaCommand.COMPONENT.forMain(Repeating.class.getName(), directory));
    try (Child repeating = Child.start(directory.resolve("log"), command)) {
      repeating.finish();
      assertThat(repeating.output()).contains("confirmed 0 of 4");
    }
  }

  /** Syncs an export and a guarded file twice each. */
  static final class Repeating {
    public static void main(String[] args) throws Exception {
      var draft = new PendingFile(Path.of(args[0], "export"));
      var shared = GuardedFile.append(Path.of(args[0], "shared"));
      int confirmed = 0;
      for (ThrowingCallable call :
          List.<ThrowingCallable>of(draft::sync, draft::sync, shared::force, shared::force)) {
        confirmed += catchThrowable(call) instanceof IOException ? 0 : 1;
      }
      System.out.println("confirmed " + confirmed + " of 4");
    }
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
