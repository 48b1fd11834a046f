package io.fenceline.raft.storage;

import static io.fenceline.raft.storage.Tail.HALF_BYTES;
import static io.fenceline.raft.storage.Tail.PAGE_BYTES;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.function.IOConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a crash, a power cut or rot can leave of the newest entries. */
class TailTest {
  @TempDir Path root;

  private final List<LogEntry> acknowledged = new ArrayList<>();
  private final Random random = new Random(1);
  private int term = 1;
  private int crashes;
  private DataDirectory directory;
  private Entries entries;

  @BeforeEach
  void open() throws IOException {
    OldParsers.allow();
    directory = new DataDirectory(root.resolve("run-" + crashes));
    directory.prepare();
    entries = new Entries(directory, true);
  }

  @AfterEach
  void close() throws IOException {
    entries.close();
    directory.close();
  }

  @Test
  void aCrashKeepsEveryAppendAndBringsBackNothingThatWasCutOff() throws IOException {
    for (int round = 0; round < 12; round++) {
      for (int i = random.nextInt(150); i >= 0; i--) {
        append(random.nextInt(200) == 0 ? 100_000 : random.nextInt(20_000));
      }
      if (round % 2 == 1) {
        int kept = Math.max(1, acknowledged.size() - random.nextInt(1, 5));
        entries.deleteFrom(kept + 1L);
        acknowledged.subList(kept, acknowledged.size()).clear();
        term++;
      }
      if (round % 4 == 3) {
        append(100);
      }
      for (LogEntry entry : acknowledged) {
        assertThat(entries.get(entry.getId().getIndex())).isEqualTo(entry);
      }
      assertThat(afterCrash(_ -> {})).isEqualTo(acknowledged);
    }
  }

  @Test
  void noReaderCanChangeAnEntry() throws IOException {
    append(100);
    for (LogEntry shared : List.of(acknowledged.getFirst(), entries.get(1))) {
      shared.getData().position(shared.getData().limit());
    }
    assertThat(entries.get(1).getData().remaining()).isEqualTo(101);
    append(100_000);
    assertThat(entries.db().get(1).getData().remaining()).isEqualTo(101);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, HALF_BYTES})
  void eitherHalfCanBeLostWhole(int half) throws IOException {
    append(100, 9_000, 100);

    assertThat(afterCrash(tail -> spoil(tail, half, HALF_BYTES))).isEqualTo(acknowledged);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 8, 11, 60})
  void rotInTheLastWriteLosesNothing(int offset) throws IOException {
    append(100, 100);

    assertThat(afterCrash(tail -> spoil(tail, 2 * PAGE_BYTES + offset, 1))).isEqualTo(acknowledged);
  }

  @Test
  void aWriteThatIsTornInBothHalvesIsDroppedAndTheRestKept() throws IOException {
    append(100, 9_000);

    List<LogEntry> found =
        afterCrash(tail -> {
          spoil(tail, 2 * PAGE_BYTES, PAGE_BYTES);
          spoil(tail, HALF_BYTES + 3 * PAGE_BYTES, PAGE_BYTES);
        });

    assertThat(found).containsExactly(acknowledged.getFirst());
  }

  @ParameterizedTest
  @ValueSource(strings = {"deleted", "cut short", "zeroed"})
  void theLossOfTheFileIsDamage(String how) throws IOException {
    append(100);
    IOConsumer<Path> loss =
        switch (how) {
          case "deleted" -> Files::delete;
          case "zeroed" -> tail -> Files.write(tail, new byte[2 * HALF_BYTES]);
          default -> tail -> Files.write(tail, Arrays.copyOf(Files.readAllBytes(tail), PAGE_BYTES));
        };

    assertThatThrownBy(() -> afterCrash(loss)).isInstanceOf(CorruptionException.class);
  }

  @Test
  void anOrderlyStopLeavesTheFormatOfEarlierReleases() throws IOException {
    Path format = directory.entries().resolveSibling("format");
    append(100, 100);
    assertThat(format).hasContent("fenceline log 2");

    entries.close();

    assertThat(format).hasContent("fenceline log 1");
    try (EntryDb db = new EntryDb(directory.entries(), false)) {
      assertThat(all(db)).isEqualTo(acknowledged);
    }
  }

  @Test
  void anUnknownFormatIsDamageUnlessItHasAChecksum() throws IOException {
    Path format = directory.entries().resolveSibling("format");
    byte[] later = "fenceline log 3\n".getBytes(UTF_8);

    Files.write(format, later);
    assertThatThrownBy(directory::prepare).isInstanceOf(CorruptionException.class);

    Files.write(format, Checksums.seal(later));
    assertThatThrownBy(directory::prepare)
        .isExactlyInstanceOf(IOException.class)
        .hasMessageContaining("version 3");
  }

  private void append(int... sizes) throws IOException {
    for (int size : sizes) {
      byte[] data = new byte[size + 1];
      random.nextBytes(data);
      LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
      entry.setId(new LogId(acknowledged.size() + 1L, term));
      entry.setData(ByteBuffer.wrap(data));
      entries.append(List.of(entry));
      acknowledged.add(entry);
    }
  }

  /** Goes on with a copy of the files as they are while the log is open. */
  private List<LogEntry> afterCrash(IOConsumer<Path> harmTail) throws IOException {
    Path copy = root.resolve("run-" + (crashes + 1));
    FileUtils.copyDirectory(root.resolve("run-" + crashes++).toFile(), copy.toFile());
    close();
    harmTail.accept(copy.resolve("data/entries/tail"));
    open();
    return all(entries.db());
  }

  private static List<LogEntry> all(EntryDb db) throws IOException {
    List<LogEntry> found = new ArrayList<>();
    db.forEachFrom(0, found::add);
    return found;
  }

  private static void spoil(Path file, int from, int count) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    for (int i = from; i < from + count; i++) {
      bytes[i] ^= 0x55;
    }
    Files.write(file, bytes);
  }
}
