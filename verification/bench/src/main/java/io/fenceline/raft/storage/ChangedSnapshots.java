package io.fenceline.raft.storage;

import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.function.Uncheck;

/** Lets the size benchmark change a stopped node's snapshot. It is no part of the product. */
public final class ChangedSnapshots {
  private ChangedSnapshots() {}

  /** Lists the files that the snapshot now has, with their checksums. */
  public static void listAgain(Path snapshot) throws IOException {
    OldParsers.allow();
    List<Path> tables;
    try (Stream<Path> all = Files.walk(snapshot)) {
      tables = all.filter(file -> file.toString().endsWith(".sst")).toList();
    }
    SnapshotFiles files = new SnapshotFiles(new StateChecks() {});
    files.presume(
        snapshot,
        tables.parallelStream()
            .collect(
                toMap(
                    table -> snapshot.relativize(table).toString(),
                    table -> Uncheck.apply(SnapshotFiles::syncAndRead, table))));
    files.finish(snapshot, SnapshotFiles.meta(snapshot));
  }
}
