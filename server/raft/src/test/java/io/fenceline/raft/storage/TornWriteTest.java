package io.fenceline.raft.storage;

import static java.util.Objects.requireNonNull;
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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a power cut can leave of the last write, against a real database. */
class TornWriteTest {
  private static final int O_DSYNC = 1 << 12;

  @TempDir Path directory;

  /** A write that is torn has not returned, so it has not been noted. */
  private byte[] noteBeforeLastWrite = new byte[0];

  /** A size over 32 KiB takes several records, whose pages may reach the disk in any order. */
  @ParameterizedTest
  @CsvSource({
    "100, 120, 5, 0",
    "100, 120, 5, 85",
    "100, 0, 7, 0",
    "100000, 0, 4096, 0",
    "100000, 40000, 4096, 85",
    "100000, 90000, 20000, 0"
  })
  void aTornLastWriteIsDroppedAndTheRestKept(int size, int from, int count, byte filling)
      throws IOException {
    List<Integer> ends = write(100, 70_000, 100, size);
    spoil(ends.get(2) + from, count, filling);
    Files.write(note(), noteBeforeLastWrite);

    try (EntryDb db = new EntryDb(directory, false)) {
      assertThat(indexes(db)).containsExactly(1L, 2L, 3L);
      db.put(List.of(entry(4, 100)));
    }
    try (EntryDb db = new EntryDb(directory, false)) {
      assertThat(indexes(db)).containsExactly(1L, 2L, 3L, 4L);
    }
  }

  @ParameterizedTest
  @CsvSource({"100, 0", "100, 4", "100, 60", "100000, 50000"})
  void theSameInAnEarlierWriteIsDamageAndIsLeftAsItIs(int size, int from) throws IOException {
    spoil(write(100, size, 100).getFirst() + from, 1, (byte) 85);
    byte[] before = Files.readAllBytes(log());

    assertThatThrownBy(() -> new EntryDb(directory, false)).isInstanceOf(CorruptionException.class);
    assertThat(log()).hasBinaryContent(before);
  }

  /** An earlier release did not sync its note of what was synced, or kept none. */
  @Test
  void damageBeforeALaterBlockIsFoundWithoutTheNoteOfWhatWasSynced() throws IOException {
    spoil(write(100, 100_000, 100).getFirst() + 50_000, 1, (byte) 85);
    Files.delete(note());

    assertThatThrownBy(() -> new EntryDb(directory, false)).isInstanceOf(CorruptionException.class);
  }

  /** The first case spoils the record's length, so that it looks cut short. */
  @ParameterizedTest
  @CsvSource({"100, 5", "100, 60", "100000, 50000"})
  void rotInTheLastWriteThatReturnedIsDamage(int size, int from) throws IOException {
    spoil(write(100, 100, size).get(1) + from, 1, (byte) 85);

    assertThatThrownBy(() -> new EntryDb(directory, false).close())
        .isInstanceOf(CorruptionException.class);
  }

  @ParameterizedTest
  @CsvSource({"100, 5", "100, 60", "100000, 50000"})
  void soItIsIfItsNoteHasRottedToo(int size, int from) throws IOException {
    spoil(write(100, 100, size).get(1) + from, 1, (byte) 85);
    Files.write(note(), new byte[] {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12});

    assertThatThrownBy(() -> new EntryDb(directory, false).close())
        .isInstanceOf(CorruptionException.class);
  }

  @Test
  void aTornNoteLosesNothingAndIsForgotten() throws IOException {
    write(100, 100);
    Files.write(note(), new byte[] {1, 2, 3, 4, 5, 6, 7});

    try (EntryDb db = new EntryDb(directory, false)) {
      assertThat(indexes(db)).containsExactly(1L, 2L);
      assertThat(SyncedSequence.read(directory)).isZero();
    }
  }

  @Test
  void theNoteOfAWriteIsOnTheDiskWhenTheWriteReturns() throws IOException {
    try (EntryDb db = new EntryDb(directory, true)) {
      db.put(List.of(entry(1, 100)));

      assertThat(SyncedSequence.read(directory)).isOne();
      assertThat(openFlags(note()) & O_DSYNC).isEqualTo(O_DSYNC);
    }
  }

  @Test
  void aLogThatIsCutShortBeforeItsLastWriteIsDamage() throws IOException {
    int kept = write(100, 100, 100).getFirst();
    Files.write(log(), Arrays.copyOf(Files.readAllBytes(log()), kept));

    assertThatThrownBy(() -> new EntryDb(directory, false)).isInstanceOf(CorruptionException.class);
  }

  @Test
  void aSoundLogIsKeptWhereverItsWritesEndInABlock() throws IOException {
    int overhead = write(30_000).getFirst() - 30_000;
    for (int left = -1; left <= 8; left++) {
      write((32 << 10) - overhead - left, 100 + left);
      try (EntryDb db = new EntryDb(directory, false)) {
        assertThat(indexes(db)).containsExactly(1L, 2L);
        assertThat(db.get(2)).isEqualTo(entry(2, 100 + left));
      }
    }
  }

  /** Each start writes a table, and tables of consecutive entries are never merged. */
  @Test
  void aLogOfManyTablesKeepsFewOfThemOpen() throws IOException {
    for (int index = 1; index <= 100; index++) {
      try (EntryDb db = new EntryDb(directory, true)) {
        db.put(List.of(entry(index, 100)));
      }
    }
    try (EntryDb db = new EntryDb(directory, false)) {
      assertThat(indexes(db)).hasSize(100);
      int open = 0;
      for (File descriptor : requireNonNull(new File("/proc/self/fd").listFiles())) {
        open += descriptor.getCanonicalFile().toPath().startsWith(directory.toRealPath()) ? 1 : 0;
      }
      assertThat(open).isBetween(1, 80);
    }
  }

  /** Returns where each write ends in the file. */
  private List<Integer> write(int... sizes) throws IOException {
    List<Integer> ends = new ArrayList<>();
    try (EntryDb db = new EntryDb(directory, true)) {
      for (int size : sizes) {
        noteBeforeLastWrite = Files.readAllBytes(note());
        db.put(List.of(entry(ends.size() + 1, size)));
        ends.add((int) Files.size(log()));
      }
    }
    return ends;
  }

  private void spoil(int from, int count, byte filling) throws IOException {
    byte[] bytes = Files.readAllBytes(log());
    Arrays.fill(bytes, from, Math.min(from + count, bytes.length), filling);
    Files.write(log(), bytes);
  }

  private Path note() {
    return directory.resolve("synced");
  }

  /** The flags with which this process has the file open, as the kernel shows them. */
  private static int openFlags(Path file) throws IOException {
    for (File descriptor : requireNonNull(new File("/proc/self/fd").listFiles())) {
      if (descriptor.getCanonicalFile().toPath().equals(file.toRealPath())) {
        String flags =
            Files.readAllLines(Path.of("/proc/self/fdinfo", descriptor.getName())).get(1);
        return Integer.parseInt(flags.substring("flags:".length()).strip(), 8);
      }
    }
    throw new AssertionError(file + " is not open");
  }

  private Path log() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .filter(file -> file.toString().endsWith(".log"))
          .max(Path::compareTo)
          .orElseThrow();
    }
  }

  private static List<Long> indexes(EntryDb db) throws IOException {
    List<Long> indexes = new ArrayList<>();
    db.forEachFrom(0, entry -> indexes.add(entry.getId().getIndex()));
    return indexes;
  }

  private static LogEntry entry(long index, int size) {
    byte[] data = new byte[size];
    new Random(index).nextBytes(data);
    LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
    entry.setId(new LogId(index, 1));
    entry.setData(ByteBuffer.wrap(data));
    return entry;
  }
}
