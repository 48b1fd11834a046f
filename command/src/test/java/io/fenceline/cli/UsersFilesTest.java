package io.fenceline.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.UsersFiles;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UsersFilesTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE"})
  void textWithAByteOrderMarkIsRead(String encoding) throws IOException {
    Path file =
        Files.writeString(directory.resolve("token"), "\ufeffabc", Charset.forName(encoding));

    assertThat(UsersFiles.read(file)).isEqualTo("abc");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ISO-8859-1", "UTF-16LE", "UTF-32"})
  void anyOtherEncodingIsRefusedByName(String encoding) throws IOException {
    Path file =
        Files.writeString(directory.resolve("token"), "caf\u00e9", Charset.forName(encoding));

    assertThatThrownBy(() -> UsersFiles.read(file)).hasMessageContainingAll("token", "UTF-8");
  }
}
