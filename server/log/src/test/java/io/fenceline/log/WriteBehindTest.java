package io.fenceline.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.log.ledger.Store;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class WriteBehindTest {
  private static final byte[] KEY = {'p'};

  @TempDir Path directory;

  @Test
  void aRowIsReadAtOnceAndReachesTheStoreUnasked() throws Exception {
    try (RocksStore store = new RocksStore(directory);
        WriteBehind writes = new WriteBehind(store)) {
      writes.write(put("1"));
      assertThat(writes.get(KEY)).asString(UTF_8).isEqualTo("1");
      while (store.get(KEY) == null) {
        Thread.sleep(10);
      }
      assertThat(store.get(KEY)).asString(UTF_8).isEqualTo("1");
    }
  }

  @Test
  void aTaskSeesEveryEarlierWriteAndNoLaterOne() throws IOException {
    try (RocksStore store = new RocksStore(directory);
        WriteBehind writes = new WriteBehind(store)) {
      List<CompletableFuture<Void>> checks = new ArrayList<>();
      for (int i = 0; i < 2_000; i++) {
        String value = "" + i;
        writes.write(List.of(new Store.Delete(KEY)));
        writes.write(put(value));
        checks.add(
            writes.between(() -> assertThat(store.get(KEY)).asString(UTF_8).isEqualTo(value)));
      }
      checks.forEach(CompletableFuture::join);
    }
  }

  @Test
  void pagesEndAtTheirBytesAndTogetherHoldEveryRowOnce() throws IOException {
    try (RocksStore store = new RocksStore(directory);
        WriteBehind writes = new WriteBehind(store)) {
      Random random = new Random(1);
      NavigableMap<Byte, Integer> sizes = new TreeMap<>();
      for (int round = 0; round < 500; round++) {
        for (int i = 0; i < 20; i++) {
          byte[] key = {(byte) random.nextInt(1, 100)};
          if (random.nextBoolean()) {
            sizes.remove(key[0]);
            writes.write(List.of(new Store.Delete(key)));
          } else {
            sizes.put(key[0], random.nextInt(1, 1_000));
            writes.write(List.of(new Store.Put(key, new byte[sizes.get(key[0])])));
          }
        }
        List<Map.Entry<Byte, Integer>> read = new ArrayList<>();
        for (List<Store.Put> page = writes.page(new byte[1], new byte[] {101}, 5, 1_000);
            !page.isEmpty();
            page =
                writes.page(new byte[] {page.getLast().key()[0], 0}, new byte[] {101}, 5, 1_000)) {
          assertThat(page.stream().mapToInt(row -> row.value().length).sum()).isLessThan(2_000);
          page.forEach(row -> read.add(Map.entry(row.key()[0], row.value().length)));
        }
        assertThat(read).containsExactlyElementsOf(sizes.entrySet());
      }
    }
  }

  @Test
  void aKeysLastChangeCounts() throws IOException {
    try (RocksStore store = new RocksStore(directory);
        WriteBehind writes = new WriteBehind(store)) {
      writes.write(put("1"));
      writes.write(List.of(new Store.Delete(KEY)));
      writes.written().join();
      assertThat(store.get(KEY)).isNull();
    }
  }

  @Test
  void aTasksFailureIsItsOwnButAFailedWriteFailsAllThatFollows() throws IOException {
    try (RocksStore store = new RocksStore(directory);
        WriteBehind writes = new WriteBehind(store)) {
      assertThatThrownBy(writes.between(() -> store.checkpoint(directory))::join)
          .hasMessageContaining("cannot copy the ledger");
      writes.write(put("1"));
      writes.written().join();

      writes.write(List.of(new Store.DeleteRange(new byte[] {'z'}, new byte[] {'a'})));
      assertThatThrownBy(writes.written()::join).hasMessageContaining("cannot write the ledger");
      assertThatThrownBy(() -> writes.write(put("2")))
          .hasMessageContaining("cannot write the ledger");
    }
  }

  @Test
  void aFullQueueHoldsUpWhoeverWaitsForRoomAndNotTheWriteThatFilledIt() throws IOException {
    try (RocksStore store = new RocksStore(directory);
        WriteBehind writes = new WriteBehind(store)) {
      CompletableFuture<Void> disk = new CompletableFuture<>();
      var _ = writes.between(disk::join);
      CompletableFuture<Void> room;
      try {
        byte[] large = new byte[WriteBehind.MAX_UNWRITTEN_BYTES / 4];
        for (int i = 0; i < 6; i++) {
          writes.write(List.of(new Store.Put(KEY, large)));
        }
        writes.write(put("last"));
        room = CompletableFuture.runAsync(writes::awaitRoom);
        assertThatThrownBy(() -> room.get(300, TimeUnit.MILLISECONDS))
            .isInstanceOf(TimeoutException.class);
      } finally {
        disk.complete(null);
      }
      room.join();
      writes.written().join();
      assertThat(store.get(KEY)).asString(UTF_8).isEqualTo("last");
    }
  }

  private static List<Store.Change> put(String value) {
    return List.of(new Store.Put(KEY, value.getBytes(UTF_8)));
  }
}
