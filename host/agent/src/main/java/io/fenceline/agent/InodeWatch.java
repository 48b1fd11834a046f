package io.fenceline.agent;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;

/** A file that the agent holds open, and whose name someone may remove or give to another. */
final class InodeWatch {
  private final Path path;
  private final Object inode;

  InodeWatch(Path path) throws IOException {
    this.path = path;
    inode = Files.getAttribute(path, "unix:ino");
  }

  boolean isInPlace() throws IOException {
    try {
      return Files.getAttribute(path, "unix:ino").equals(inode);
    } catch (NoSuchFileException e) {
      return false;
    }
  }

  void remove() {
    try {
      if (isInPlace()) {
        Files.delete(path);
      }
    } catch (IOException e) {
      LoggerFactory.getLogger(InodeWatch.class).warn("Cannot remove {}: {}", path, e.toString());
    }
  }
}
