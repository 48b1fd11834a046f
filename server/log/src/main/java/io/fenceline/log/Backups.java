package io.fenceline.log;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import io.fenceline.protocol.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Backups as files: a node's snapshot, with checksums that {@code sha256sum -c} can also read. */
public final class Backups {
  static final String TAKEN = "backups";
  static final String RESTORED = "restored";
  private static final String SUMS = "SHA256SUMS";

  private Backups() {}

  /** Refuses a backup that is unfinished or damaged. */
  public static void check(Path backup) throws IOException {
    if (!Files.exists(backup.resolve(SUMS))) {
      throw new IOException(backup + " is not a finished backup: it has no " + SUMS);
    }
    checkSums(backup, Files.readAllLines(backup.resolve(SUMS)));
  }

  /**
   * Checks a backup and makes it the starting state of a node that has never run.
   *
   * @param directory that node's {@link LogOptions#directory}
   */
  public static void restore(Path backup, Path directory) throws IOException {
    if (Files.exists(directory)) {
      throw new IOException(directory + " exists: a backup is restored only into a new node");
    }
    check(backup);
    Path staged = Files.createTempDirectory(Files.createDirectories(parent(directory)), RESTORED);
    Path copy = staged.resolve(RESTORED);
    for (Path file : files(backup)) {
      Path target = copy.resolve(backup.relativize(file));
      MoreFiles.createParentDirectories(target);
      Files.copy(file, target);
    }
    checkSums(copy, Files.readAllLines(backup.resolve(SUMS)));
    sync(staged);
    Files.move(staged, directory);
    DurableFiles.sync(parent(directory));
  }

  /** Writes the checksums last, so that an unfinished backup has none. */
  static Path seal(Path backup) {
    try {
      sync(backup);
      Files.write(backup.resolve(SUMS), sums(backup));
      sync(backup);
      return backup;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void checkSums(Path directory, List<String> expected) throws IOException {
    List<String> found = sums(directory);
    if (!found.equals(expected)) {
      String odd =
          Stream.concat(expected.stream(), found.stream())
              .filter(line -> !found.contains(line) || !expected.contains(line))
              .findFirst()
              .orElse(SUMS);
      throw new IOException(
          "the backup in %s is damaged: %s is changed, missing or extra"
              .formatted(directory, odd.substring(odd.lastIndexOf(' ') + 1)));
    }
  }

  private static List<String> sums(Path directory) throws IOException {
    List<String> lines = new ArrayList<>();
    for (Path file : files(directory)) {
      lines.add(
          MoreFiles.asByteSource(file).hash(Hashing.sha256()) + "  " + directory.relativize(file));
    }
    return lines;
  }

  private static List<Path> files(Path directory) throws IOException {
    try (Stream<Path> all = Files.walk(directory)) {
      return all.filter(path -> Files.isRegularFile(path) && !path.endsWith(SUMS))
          .sorted()
          .toList();
    }
  }

  private static void sync(Path directory) throws IOException {
    try (Stream<Path> all = Files.walk(directory)) {
      for (Path path : all.toList()) {
        DurableFiles.sync(path);
      }
    }
  }

  private static Path parent(Path directory) {
    return directory.toAbsolutePath().resolve("..").normalize();
  }
}
