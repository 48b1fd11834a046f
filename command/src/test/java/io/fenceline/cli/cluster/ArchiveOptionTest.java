package io.fenceline.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.history.ArchivedFile;
import io.fenceline.log.ArchiveList;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.SstFileWriter;

class ArchiveOptionTest {
  @ParameterizedTest
  @ValueSource(strings = {"archive", "../archive", "state/history-eras"})
  void itSaysWhereTheSourceHasAMissingFile(String place, @TempDir Path directory) throws Exception {
    Path source = Files.createDirectory(directory.resolve("source"));
    Path copy = Files.createDirectories(source.resolve(place)).resolve("era.seg");
    try (var options = new Options();
        var environment = new EnvOptions();
        var writer = new SstFileWriter(environment, options)) {
      writer.open(copy.toString());
      writer.put(new byte[1], new byte[1]);
      writer.finish();
    }
    var needed =
        new ArchiveList(
            List.of(directory + "/lost"), List.of(new ArchivedFile("era.seg", 1, 9, true)));
    List<String> notes = new ArrayList<>();

    assertThat(new ArchiveOption().finds(needed, source, note -> notes.add("" + note))).isFalse();
    assertThat(notes.getLast()).contains("Copy them there from " + source.resolve(place));
  }
}
