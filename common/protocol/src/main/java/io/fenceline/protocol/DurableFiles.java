package io.fenceline.protocol;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/** Writes files so that they survive a power cut, whole or not at all. */
public final class DurableFiles {
  public static final String OWNER_ONLY = "rw-------";

  private DurableFiles() {}

  public static void sync(Path fileOrDirectory) throws IOException {
    try (FileChannel channel = FileChannel.open(fileOrDirectory)) {
      channel.force(true);
    }
  }

  /** Makes a file that has just been written or moved outlast a power cut, and returns it. */
  public static Path keep(Path file) throws IOException {
    sync(file);
    sync(file.resolveSibling("."));
    return file;
  }

  /** For a file with one writer at a time, whose next write replaces what a crash left. */
  public static void replace(Path file, byte[] content) throws IOException {
    publish(Files.write(file.resolveSibling(file.getFileName() + ".partial"), content), file);
  }

  /** Also makes its directory. Only the owner can read the content until it has its permissions. */
  public static void write(Path file, byte[] content, String permissions) throws IOException {
    Path directory = Files.createDirectories(file.toAbsolutePath().resolve("..").normalize());
    Path partial = Files.write(Files.createTempFile(directory, "partial", ".tmp"), content);
    Files.setPosixFilePermissions(partial, PosixFilePermissions.fromString(permissions));
    publish(partial, file);
  }

  /** Puts a file that has been written in full in the place of another. */
  public static void publish(Path partial, Path file) throws IOException {
    sync(partial);
    Files.move(partial, file, ATOMIC_MOVE);
    sync(file.resolveSibling("."));
  }
}
