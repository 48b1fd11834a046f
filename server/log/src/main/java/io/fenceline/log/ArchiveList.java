package io.fenceline.log;

import com.google.common.base.Splitter;
import io.fenceline.history.ArchivedFile;
import io.fenceline.history.TableFiles;
import io.fenceline.protocol.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** The archive's files that a backup needs, and where they were then. */
public record ArchiveList(List<String> directories, List<ArchivedFile> files) {
  private static final String FILE = "ARCHIVE";
  private static final String HEADING = "fenceline archive-list 1";
  private static final String DIRECTORY = "directory ";
  private static final String UNSOUND = " unsound";
  private static final int OPEN_SECONDS = 10;

  /** Empty for a backup from 0.1.0, which does not say. */
  public static ArchiveList read(Path backup) throws IOException {
    Path file = backup.resolve(FILE);
    List<String> lines = Files.exists(file) ? Files.readAllLines(file) : List.of(HEADING);
    if (lines.isEmpty() || !lines.getFirst().equals(HEADING)) {
      throw new IOException(file + " is not of format version 1");
    }
    List<String> directories = new ArrayList<>();
    List<ArchivedFile> files = new ArrayList<>();
    for (String line : lines.subList(1, lines.size())) {
      if (line.startsWith(DIRECTORY)) {
        directories.add(line.substring(DIRECTORY.length()));
      } else {
        List<String> words = Splitter.on(' ').splitToList(line);
        files.add(
            new ArchivedFile(
                words.get(1),
                Long.parseLong(words.get(2)),
                Long.parseLong(words.get(3)),
                !line.endsWith(UNSOUND)));
      }
    }
    return new ArchiveList(directories, files);
  }

  void writeTo(Path backup) throws IOException {
    List<String> lines = new ArrayList<>(List.of(HEADING));
    directories.forEach(directory -> lines.add(DIRECTORY + directory));
    files.forEach(each ->
        lines.add(
            "file "
                + each.name()
                + " "
                + each.first()
                + " "
                + each.last()
                + (each.sound() ? "" : UNSOUND)));
    Files.write(backup.resolve(FILE), lines);
  }

  /** Names the files of which the backup's node found no intact copy, if there are any. */
  public Optional<String> describeUnsound() {
    List<String> unsound =
        files.stream().filter(each -> !each.sound()).map(ArchivedFile::describe).toList();
    return unsound.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "no archive directory had a sound copy of " + String.join("; nor of ", unsound));
  }

  /**
   * Where a backup has its own copies of those files, unless they were left out. Backups that are
   * sent to one storage share those of its directory.
   */
  public static Path copiesIn(Path backup) {
    return backup.resolve("archive");
  }

  /**
   * Copies the eras that a backup storage lacks from these directories. It takes those that came
   * after the backup too, since a former storage may have their only copy.
   */
  public void copyInto(Path storage) throws IOException {
    Path into = Files.createDirectories(copiesIn(storage));
    for (Path directory : directories.stream().map(Path::of).filter(Files::isDirectory).toList()) {
      try (var eras = Files.newDirectoryStream(directory, "era-*.seg")) {
        for (Path era : eras) {
          copyIfLacking(era, into.resolve(era.getFileName()));
        }
      }
    }
    DurableFiles.sync(into);
    DurableFiles.sync(storage);
  }

  /** Reads a storage's copies of these files, and puts each damaged one aside. */
  public void setAsideDamagedIn(Path storage) throws IOException {
    for (ArchivedFile file : files) {
      Path copy = copiesIn(storage).resolve(file.name());
      try {
        if (Files.exists(copy)) {
          TableFiles.check(copy);
        }
      } catch (TableFiles.DamageException _) {
        Files.move(copy, copy.resolveSibling(file.name() + ".damaged-" + UUID.randomUUID()));
      }
    }
  }

  private static void copyIfLacking(Path era, Path copy) throws IOException {
    if (Files.exists(copy)) {
      return;
    }
    Path draft = copy.resolveSibling("backup-" + UUID.randomUUID() + ".partial");
    try {
      TableFiles.check(Files.copy(era, draft));
      DurableFiles.sync(draft);
      Files.move(draft, copy, StandardCopyOption.ATOMIC_MOVE);
    } catch (TableFiles.DamageException _) {
      // Another directory may have a sound copy, and the backup's reply names what is still
      // missing.
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  /** The files that none of these places has, or has only cut short. A hung place has no more. */
  public List<ArchivedFile> missingFrom(List<Path> places) {
    List<ArchivedFile> missing = new ArrayList<>(files);
    for (Path place : places) {
      try {
        missing.removeIf(each -> opensInTime(place.resolve(each.name())));
      } catch (CompletionException e) {
        if (!(e.getCause() instanceof TimeoutException)) {
          throw e;
        }
      }
    }
    return List.copyOf(missing);
  }

  /** A thread that reads a hung mount cannot be interrupted, so it is left behind. */
  private static boolean opensInTime(Path file) {
    return CompletableFuture.supplyAsync(
            () -> TableFiles.opens(file), Thread.ofPlatform().daemon()::start)
        .orTimeout(OPEN_SECONDS, TimeUnit.SECONDS)
        .join();
  }
}
