package io.fenceline.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.log.ledger.Store;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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
