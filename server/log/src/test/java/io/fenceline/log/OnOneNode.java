package io.fenceline.log;

import io.fenceline.protocol.pb.Target;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a new cluster of one node. */
abstract class OnOneNode {
  static final Target LABS = OneNode.target("p1", "diary", "labs");
  static final Target NOTES = OneNode.target("p1", "coach", "notes");
  static final Target OTHER = OneNode.target("p2", "diary", "labs");

  @TempDir Path directory;
  OneNode node;

  @BeforeEach
  void start() throws IOException {
    node = OneNode.leading(directory.resolve("live"));
  }

  @AfterEach
  void stop() {
    node.close();
  }

  Path unzip(String resource) throws IOException {
    Path snapshot = Files.createDirectories(directory.resolve("old"));
    try (ZipInputStream zip = new ZipInputStream(getClass().getResourceAsStream(resource))) {
      for (ZipEntry entry; (entry = zip.getNextEntry()) != null; ) {
        if (entry.isDirectory()) {
          Files.createDirectories(snapshot.resolve(entry.getName()));
        } else {
          Files.copy(zip, snapshot.resolve(entry.getName()));
        }
      }
    }
    return snapshot;
  }
}
