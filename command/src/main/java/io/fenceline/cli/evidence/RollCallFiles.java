package io.fenceline.cli.evidence;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;

/** A receipt's roll call is kept beside it: NAME.roll-call beside NAME.json. */
final class RollCallFiles {
  private RollCallFiles() {}

  static Path beside(Path receipt) {
    return Path.of(receipt.toString().replaceFirst("\\.json$", "") + ".roll-call");
  }

  /** Leaves out the roll calls that belong to other files of the list, as a wildcard brings. */
  static List<Path> without(List<Path> files) {
    var rollCalls = files.stream().map(RollCallFiles::beside).collect(Collectors.toSet());
    return files.stream().filter(file -> !rollCalls.contains(file)).toList();
  }
}
