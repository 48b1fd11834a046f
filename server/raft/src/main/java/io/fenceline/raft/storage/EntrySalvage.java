package io.fenceline.raft.storage;

import com.alipay.sofa.jraft.entity.LogEntry;
import io.fenceline.protocol.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.function.Uncheck;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets rid of damage among the {@link RetainedEntries}. A start does not read those, but the
 * database would meet it again in each run, as it merges its tables. So the entries that the node
 * needs move to a new database. If they are damaged too, that fails as any damaged log does.
 */
final class EntrySalvage {
  private static final Logger LOG = LoggerFactory.getLogger(EntrySalvage.class);
  private static final String MARKER = "damaged";
  private static final int BATCH_BYTES = 8 << 20;

  private EntrySalvage() {}

  /** Has the next start salvage the entries in this directory. */
  static void request(Path entries) throws IOException {
    DurableFiles.replace(entries.resolve(MARKER), new byte[0]);
  }

  static void runIfRequested(DataDirectory directory) throws IOException {
    Path entries = directory.entries();
    if (Files.notExists(entries.resolve(MARKER))) {
      return;
    }
    Path next = entries.resolveSibling("next-entries");
    FileUtils.deleteDirectory(next.toFile());
    try (EntryDb damaged = new EntryDb(entries, false);
        EntryDb sound = new EntryDb(next, true)) {
      copy(damaged, RetainedEntries.storedEnd(entries.resolve(RetainedEntries.END_FILE)), sound);
    }
    for (String name : List.of(Entries.TAIL, RetainedEntries.END_FILE)) {
      if (Files.exists(entries.resolve(name))) {
        DurableFiles.replace(next.resolve(name), Files.readAllBytes(entries.resolve(name)));
      }
    }
    Path aside = directory.replaceEntries(next);
    LOG.warn("old entries were damaged. The rest are kept, and the old files are now in {}", aside);
  }

  /** The start then checks that none is missing. */
  private static void copy(EntryDb from, long first, EntryDb to) throws IOException {
    List<LogEntry> batch = new ArrayList<>();
    long[] bytes = {0};
    from.forEachFrom(
        first,
        entry -> {
          batch.add(entry);
          bytes[0] += entry.estimatedSize();
          if (bytes[0] >= BATCH_BYTES) {
            Uncheck.run(() -> to.put(batch));
            batch.clear();
            bytes[0] = 0;
          }
        });
    to.put(batch);
  }
}
