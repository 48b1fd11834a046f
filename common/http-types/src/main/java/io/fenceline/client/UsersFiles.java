package io.fenceline.client;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/** Writes a file to which a user may have given an owner, permissions or a symbolic link. */
public final class UsersFiles {
  private UsersFiles() {}

  /** Keeps those. After a kill or a power cut, the file has all of its old text or all of this. */
  public static void write(Path file, String text) throws IOException {
    boolean exists = Files.exists(file);
    Path real = exists ? file.toRealPath() : file.toAbsolutePath();
    Path partial = real.resolveSibling("." + UUID.randomUUID() + ".tmp");
    try {
      if (exists) {
        Files.copy(real, partial, COPY_ATTRIBUTES);
      }
      Files.writeString(partial, text, CREATE, TRUNCATE_EXISTING, SYNC);
      Files.move(partial, real, ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(partial);
    }
    try (FileChannel directory = FileChannel.open(real.resolveSibling("."))) {
      directory.force(true);
    }
  }
}
