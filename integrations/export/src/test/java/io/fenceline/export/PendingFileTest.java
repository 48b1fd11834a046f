package io.fenceline.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.harness.Child;
import io.fenceline.harness.KnownBug;
import io.fenceline.harness.Wait;
import java.nio.ByteBuffer;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PendingFileTest {
  @TempDir Path directory;

  @ParameterizedTest(name = "O_TMPFILE: {0}")
  @ValueSource(booleans = {true, false})
  void itAppearsWholeAndReplacesNoFile(boolean unnamed) throws Exception {
    Path target = directory.resolve("export");
    try (PendingFile draft = unnamed ? new PendingFile(target) : new PendingFile(target, null)) {
      draft.write(0, ByteBuffer.wrap("data".getBytes(UTF_8)));
      assertThat(directory).isEmptyDirectory();

      Files.writeString(target, "another's");
      try (PendingFile.Naming naming = draft.naming()) {
        naming.prepare();
        assertThatThrownBy(naming::link).isInstanceOf(FileAlreadyExistsException.class);
      }
      assertThat(target).hasContent("another's");

      Files.delete(target);
      try (PendingFile.Naming naming = draft.naming()) {
        naming.prepare();
        naming.link();
      }
    }
    assertThat(target).hasContent("data");
    assertThat(directory.toFile().list()).containsExactly("export");
  }

  @Test
  void theNextExportRemovesTheCopyOfOneThatCrashedAndNoOther() throws Exception {
    Path log = Files.createDirectory(directory.resolve("logs")).resolve("log");
    Path exports = Files.createDirectory(directory.resolve("exports"));
    try (Child crashing = Child.java(log, Copying.class.getName(), exports.resolve("first"))) {
      crashing.awaitOutput("copied");
      new PendingFile(exports.resolve("second")).close();
      assertThat(exports.toFile().list()).singleElement().asString().endsWith(".part");
      killRemover(crashing);
    }
    Files.writeString(exports.resolve("download.part"), "another program's");
    new PendingFile(exports.resolve("second")).close();
    assertThat(exports.toFile().list()).containsExactly("download.part");
  }

  @Test
  void aKilledExporterLeavesNoCopy() throws Exception {
    Path exports = Files.createDirectory(directory.resolve("exports"));
    try (Child crashing =
        Child.java(directory.resolve("log"), Copying.class.getName(), exports.resolve("first"))) {
      crashing.awaitOutput("copied");
      crashing.kill();
      Wait.until("the removal", Duration.ofSeconds(20), () -> exports.toFile().list().length == 0);
    }
  }

  /** As when the exporter's whole container or machine goes. */
  private static void killRemover(Child exporter) {
    // A process runs none of its own code once this has returned.
    exporter.process().children().forEach(ProcessHandle::destroyForcibly);
  }

  @Test
  @KnownBug(name = "export-leaves-hidden-copy", failsWith = "what the crash left")
  void aCrashLeavesNoCopy() throws Exception {
    Path exports = Files.createDirectory(directory.resolve("exports"));
    try (Child crashing =
        Child.java(directory.resolve("log"), Copying.class.getName(), exports.resolve("first"))) {
      crashing.awaitOutput("copied");
      killRemover(crashing);
    }
    assertThat(exports.toFile().list()).as("what the crash left").isEmpty();
  }

  @Test
  void aNamingThatIsCalledOffLeavesNoCopy() throws Exception {
    try (var draft = new PendingFile(directory.resolve("export"), null)) {
      draft.write(0, ByteBuffer.wrap("data".getBytes(UTF_8)));
      PendingFile.Naming naming = draft.naming();
      naming.close();
      naming.prepare();
      assertThat(directory).isEmptyDirectory();
    }
  }

  /** An exporter without O_TMPFILE that stops just before it names its file. */
  static final class Copying {
    public static void main(String[] args) throws Exception {
      var draft = new PendingFile(Path.of(args[0]), null);
      draft.write(0, ByteBuffer.wrap("data".getBytes(UTF_8)));
      draft.naming().prepare();
      System.out.println("copied");
      Thread.sleep(60_000);
    }
  }
}
