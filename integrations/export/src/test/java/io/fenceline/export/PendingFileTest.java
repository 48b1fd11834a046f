package io.fenceline.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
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
      try (PendingFile.Naming naming = draft.prepare()) {
        assertThatThrownBy(naming::link).isInstanceOf(FileAlreadyExistsException.class);
      }
      assertThat(target).hasContent("another's");

      Files.delete(target);
      try (PendingFile.Naming naming = draft.prepare()) {
        naming.link();
      }
    }
    assertThat(target).hasContent("data");
    assertThat(directory.toFile().list()).containsExactly("export");
  }
}
