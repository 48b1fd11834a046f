package io.fenceline.cli.cluster;

import static java.util.Comparator.comparingLong;
import static java.util.function.Predicate.not;

import io.fenceline.history.ArchivedFile;
import io.fenceline.log.ArchiveList;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** Looks for the archived files that a restored or recovered history needs. */
final class ArchiveOption {
  @Option(
      names = "--archive",
      split = ",",
      paramLabel = "DIR",
      description = "Where this machine finds the archive's files. Default: where they were.")
  List<Path> archive = List.of();

  /** A missing file must not keep a cluster down, since it can be put back at any time. */
  boolean finds(ArchiveList needed, Path backup, Consumer<Object> notes) {
    List<Path> places =
        archive.isEmpty() ? needed.directories().stream().map(Path::of).toList() : archive;
    List<ArchivedFile> missing = needed.missingFrom(places);
    for (ArchivedFile file : missing) {
      notes.accept("Missing: " + file.describe());
    }
    if (!missing.isEmpty()) {
      ToLongFunction<Path> holds =
          place ->
              missing.stream().filter(not(needed.missingFrom(List.of(place))::contains)).count();
      // A backup's own copies, those of its storage, and a survivor's.
      Path copies =
          Stream.of(
                  ArchiveList.copiesIn(backup),
                  ArchiveList.copiesIn(backup.resolve("..")),
                  backup.resolve("state/history-eras"))
              .max(comparingLong(holds))
              .orElseThrow();
      long held = holds.applyAsLong(copies);
      notes.accept(
          "This machine finds no such files in %s. The nodes cannot serve those receipts until the files are in %s. %s"
              .formatted(
                  places,
                  needed.directories(),
                  held == 0
                      ? "The backup does not hold them."
                      : "Copy them there from %s, which holds %d of those %d."
                          .formatted(copies, held, missing.size())));
    }
    Optional<String> unsound = needed.describeUnsound();
    unsound.ifPresent(files -> notes.accept("When the backup was taken, " + files + "."));
    return missing.isEmpty() && unsound.isEmpty();
  }
}
