package io.fenceline.log;

import io.fenceline.history.History;
import io.fenceline.history.TableFiles;
import io.fenceline.raft.storage.CorruptionException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Checks what {@link WorkingState} saves, in a snapshot or a backup, against its own checksums. */
final class SavedStates {
  static final String LEDGER = "ledger";
  static final String HISTORY = "history";

  private interface Check {
    void run() throws IOException;
  }

  private SavedStates() {}

  /** Reads all of it, and returns the damaged tables. */
  static Set<Path> damagedTables(Path directory) throws IOException {
    Set<Path> damaged = new TreeSet<>();
    try (Stream<Path> all = Files.walk(directory)) {
      for (Path table : all.filter(file -> file.toString().endsWith(".sst")).toList()) {
        try {
          TableFiles.check(table);
        } catch (TableFiles.DamageException _) {
          damaged.add(table);
        }
      }
    }
    return damaged;
  }

  static void checkFile(Path table) throws IOException {
    asCorruption(() -> TableFiles.check(table));
  }

  /** The history can do without some of its records, but the ledger cannot without any row. */
  static void checkState(Path directory, Set<Path> damaged) throws IOException {
    for (Path table : damaged) {
      if (!isHistory(table)) {
        throw new CorruptionException(table + " is damaged");
      }
    }
    asCorruption(() -> TableFiles.checkManifest(directory.resolve(LEDGER)));
    asCorruption(() -> History.check(directory.resolve(HISTORY), !damaged.isEmpty()));
  }

  static boolean isHistory(Path file) {
    int names = file.getNameCount();
    return file.toString().endsWith(".sst")
        && names >= 3
        && file.getName(names - 3).toString().equals(HISTORY)
        && file.getName(names - 2).toString().equals("store");
  }

  private static void asCorruption(Check check) throws IOException {
    try {
      check.run();
    } catch (TableFiles.DamageException e) {
      throw new CorruptionException(String.valueOf(e.getMessage()), e);
    }
  }
}
