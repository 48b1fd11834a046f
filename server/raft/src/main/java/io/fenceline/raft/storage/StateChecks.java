package io.fenceline.raft.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;

/**
 * What only a state's owner can say about its files. A checksum that is made from bytes which
 * nobody has checked would vouch for damage, so the log asks before it makes one. Any thread may
 * call.
 */
public interface StateChecks {
  /**
   * Reads a file that never changes against the checksums inside it.
   *
   * @throws CorruptionException only if it is proved to be damaged
   */
  default void checkFile(Path file) throws IOException {}

  /**
   * Checks that a saved state can be loaded, or salvaged if some of its files are damaged.
   *
   * @param damaged the files that {@link #checkFile} has refused
   * @throws CorruptionException only if it is proved that it cannot
   */
  default void checkState(Path directory, Set<Path> damaged) throws IOException {
    if (!damaged.isEmpty()) {
      throw new CorruptionException(damaged + " is damaged");
    }
  }
}
