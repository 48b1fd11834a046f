package io.fenceline.raft.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EntrySalvageTest {
  private long last;

  @Test
  void rotInRetainedEntriesStopsANodeOnlyOnceAndLosesNoOtherEntry(@TempDir Path root)
      throws IOException {
    OldParsers.allow();
    try (DataDirectory directory = new DataDirectory(root)) {
      directory.prepare();
      try (Entries entries = new Entries(directory, true)) {
        append(entries, 50);
        new RetainedEntries(entries, directory.entries()).trim(40, Duration.ofDays(1), 1L << 30);
      }
      new Entries(directory, false).close();
      File table = directory.entries().toFile().listFiles((_, name) -> name.endsWith(".sst"))[0];
      byte[] bytes = Files.readAllBytes(table.toPath());
      bytes[bytes.length / 3] ^= 1;
      Files.write(table.toPath(), bytes);

      assertThatThrownBy(() -> runAndMerge(directory, 1_000))
          .isInstanceOf(CorruptionException.class);
      runAndMerge(directory, 10);

      try (Entries entries = new Entries(directory, false)) {
        for (long index = 40; index <= last; index++) {
          assertThat(entries.get(index)).isEqualTo(entry(index));
        }
      }
    }
  }

  /** Each start makes a table, and a deletion has it overlap the first. */
  private void runAndMerge(DataDirectory directory, int starts) throws IOException {
    for (int start = 0; start < starts; start++) {
      try (Entries entries = new Entries(directory, false)) {
        for (int write = 0; write < 20; write++) {
          append(entries, 1);
          entries.deleteBefore(2);
        }
      }
    }
  }

  private void append(Entries entries, int count) throws IOException {
    for (int i = 0; i < count; i++) {
      entries.append(List.of(entry(last + 1)));
      last++;
    }
  }

  private static LogEntry entry(long index) {
    LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
    entry.setId(new LogId(index, 1));
    entry.setData(ByteBuffer.allocate(5_000).putLong(0, index));
    return entry;
  }
}
