package io.fenceline.raft.storage;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import io.fenceline.raft.Replica;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.commons.io.FileUtils;

/**
 * A copy of a stopped node's latest snapshot and entries. The node's own files stay as they are.
 */
public final class StoppedLog {
  static {
    OldParsers.allow();
  }

  private final Path snapshot;
  private final Path entries;
  private final long snapshotIndex;
  private final boolean hasTail;

  /** Copies from the node's directory into a new one. It fails if the node is running. */
  public StoppedLog(Path directory, Path scratch) throws IOException {
    snapshot = scratch.resolve("snapshot");
    entries = scratch.resolve("entries");
    try (DataDirectory data = new DataDirectory(directory)) {
      if (!Files.isDirectory(data.entries())) {
        throw new IOException(directory + " holds no log");
      }
      data.prepare();
      hasTail = data.hasTail();
      FileUtils.copyDirectory(data.entries().toFile(), entries.toFile());
      snapshotIndex = SnapshotFiles.latest(data.snapshots());
      if (snapshotIndex > 0) {
        copySnapshot(SnapshotFiles.at(data.snapshots(), snapshotIndex));
      }
    }
  }

  private void copySnapshot(Path from) throws IOException {
    for (Map.Entry<String, String> file : SnapshotFiles.listed(from).entrySet()) {
      Path copy = snapshot.resolve(file.getKey());
      FileUtils.copyFile(from.resolve(file.getKey()).toFile(), copy.toFile());
      if (!SnapshotFiles.syncAndRead(copy).equals(file.getValue())) {
        throw new CorruptionException(from.resolve(file.getKey()) + " is damaged");
      }
    }
  }

  /** What the replica saved, if the node has a snapshot. */
  public Optional<Path> state() {
    return snapshotIndex == 0 ? Optional.empty() : Optional.of(SnapshotFiles.state(snapshot));
  }

  /**
   * Hands over the entries after the snapshot, in order. The last ones may never have committed.
   */
  public void forEach(Consumer<Replica.Entry> action) throws IOException {
    long[] last = {snapshotIndex};
    try (EntryDb db = new EntryDb(entries, false)) {
      if (hasTail) {
        Entries.takeInTail(entries, db);
      }
      db.forEachFrom(
          snapshotIndex + 1,
          entry -> {
            // What follows a missing entry can be neither applied nor shown to be of the same log.
            if (entry.getId().getIndex() == last[0] + 1 && EntryCheck.isWhole(entry)) {
              last[0]++;
              if (entry.getType() == EntryType.ENTRY_TYPE_DATA && entry.getData() != null) {
                action.accept(new Replica.Entry(last[0], entry.getData(), null));
              }
            }
          });
    }
  }
}
