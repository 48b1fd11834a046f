package io.fenceline.log;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.fenceline.history.History;
import io.fenceline.history.HistoryException;
import io.fenceline.protocol.DurableFiles;
import io.fenceline.raft.storage.CorruptionException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Backups as files: a node's snapshot, with checksums that {@code sha256sum -c} can also read. */
public final class Backups {
  static final String TAKEN = "backups";
  static final String RESTORED = "restored";
  static final String PUBLIC_KEY = "receipt.pub";
  private static final String SUMS = "SHA256SUMS";

  private Backups() {}

  /** Refuses a backup that is unfinished or damaged. */
  public static void check(Path backup) throws IOException {
    if (!Files.exists(backup.resolve(SUMS))) {
      throw new IOException(backup + " is not a finished backup: it has no " + SUMS);
    }
    checkSums(backup, Files.readAllLines(backup.resolve(SUMS)));
  }

  /** Refuses another cluster's backup. One from a release up to 0.3.0 does not say whose it is. */
  public static void checkOwner(Path backup, String publicKey) throws IOException {
    Path file = backup.resolve(PUBLIC_KEY);
    if (Files.exists(file)) {
      // Either file may list withdrawn keys too.
      List<String> its =
          Files.readAllLines(file).stream()
              .map(String::strip)
              .filter(line -> !line.isEmpty())
              .toList();
      if (publicKey.lines().map(String::strip).noneMatch(its::contains)) {
        throw new IOException(
            backup
                + " is another cluster's backup: its "
                + PUBLIC_KEY
                + " differs from this cluster's. If this directory replaces that cluster's lost one, copy that file into a new directory replaced-lost in it");
      }
    }
  }

  /**
   * Reads a backup's tables against their own checksums, since releases up to 0.3.0 sealed whatever
   * was on the disk. It refuses one that is damaged beyond the history's records, or is of a later
   * release.
   */
  public static void checkTables(Path backup) throws IOException {
    RocksLibrary.load();
    try {
      SavedStates.checkState(backup, SavedStates.damagedTables(backup));
      History.check(backup.resolve(SavedStates.HISTORY), true);
    } catch (CorruptionException e) {
      throw new IOException("the backup was taken from a damaged disk: " + e.getMessage(), e);
    } catch (HistoryException e) {
      throw new IOException("this release cannot read " + backup + ": " + e.getMessage(), e);
    }
  }

  /**
   * Names what a restored backup's history lacks, if anything.
   *
   * @param directory as given to {@link #restore}
   */
  public static Optional<String> lostFrom(Path directory) throws IOException {
    Path saved = directory.resolve(RESTORED).resolve(SavedStates.HISTORY);
    Path scratch = Files.createTempDirectory(directory, "check");
    try (History history = History.open(scratch, "", _ -> {})) {
      if (SavedStates.damagedTables(saved).isEmpty()) {
        history.load(saved);
      } else {
        history.salvage(saved);
      }
      history.mending().recompute();
      history.mending().countLoss();
      return history.mending().describeLoss();
    } finally {
      MoreFiles.deleteRecursively(scratch, RecursiveDeleteOption.ALLOW_INSECURE);
    }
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
    copy(backup, copy);
    sync(staged);
    Files.move(staged, directory);
    DurableFiles.sync(parent(directory));
  }

  /**
   * Refuses a node's copy of a backup if this file, which has no checksums of its own, has changed
   * on its way. Earlier releases gave the copy no checksums.
   */
  static void checkFile(Path copy, String name) throws IOException {
    if (Files.exists(copy.resolve(SUMS))) {
      List<String> expected =
          Files.readAllLines(copy.resolve(SUMS), ISO_8859_1).stream()
              .filter(line -> line.endsWith("  " + name))
              .toList();
      Path file = copy.resolve(name);
      if (!expected.equals(Files.exists(file) ? List.of(sum(copy, file)) : List.of())) {
        throw new IOException(file + " is changed or missing; copy the node's directory again");
      }
    }
  }

  /** Moves a backup that has no copies of the archive into other storage, and returns it there. */
  public static Path moveInto(Path backup, Path storage) throws IOException {
    Path moved =
        Files.createDirectory(
            storage.resolve(backup.getFileName()),
            PosixFilePermissions.asFileAttribute(Files.getPosixFilePermissions(backup)));
    copy(backup, moved);
    sync(moved);
    ArchiveList.read(backup).copyInto(storage);
    MoreFiles.deleteRecursively(backup, RecursiveDeleteOption.ALLOW_INSECURE);
    return moved;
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

  private static void copy(Path backup, Path copy) throws IOException {
    for (Path file : files(backup)) {
      Path target = copy.resolve(backup.relativize(file));
      MoreFiles.createParentDirectories(target);
      Files.copy(file, target);
    }
    checkSums(copy, Files.readAllLines(backup.resolve(SUMS)));
    Files.copy(backup.resolve(SUMS), copy.resolve(SUMS));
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
      lines.add(sum(directory, file));
    }
    return lines;
  }

  private static String sum(Path directory, Path file) throws IOException {
    return MoreFiles.asByteSource(file).hash(Hashing.sha256()) + "  " + directory.relativize(file);
  }

  /** Copies of the archive are sealed apart: no node is given them, and a bad one stops nothing. */
  private static List<Path> files(Path directory) throws IOException {
    try (Stream<Path> all = Files.walk(directory)) {
      return all.filter(path -> Files.isRegularFile(path) && !path.endsWith(SUMS))
          .filter(path -> !path.startsWith(ArchiveList.copiesIn(directory)))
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
