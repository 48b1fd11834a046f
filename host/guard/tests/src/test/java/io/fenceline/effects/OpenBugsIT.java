package io.fenceline.effects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.MoreExecutors;
import io.fenceline.guard.Gate;
import io.fenceline.harness.KnownBug;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import okio.BufferedSink;
import okio.Okio;
import org.junit.jupiter.api.Test;

/** What the guard should do and does not yet. Each is among the README's known issues. */
class OpenBugsIT extends OnCluster {
  private static final String SECRET = "secret";

  @Test
  @KnownBug(name = "refused-bytes-leave-with-next-patient", failsWith = "the shared file")
  void bytesThatALibraryKeptAfterARefusalDoNotLeaveWithTheNextPatients() throws Exception {
    Path path = directory.resolve("records");
    BufferedSink shared = Okio.buffer(Okio.sink(Files.newOutputStream(path)));
    guard.run(ticket, permit -> shared.writeUtf8(SECRET));
    revoke();
    var unused = catchThrowable(() -> guard.run(othersTicket, permit -> shared.close()));
    assertThat(path).content().as("the shared file").doesNotContain(SECRET);
  }

  @Test
  @KnownBug(name = "library-cache-serves-revoked", failsWith = "the other patient's file")
  void librarysCacheGivesNothingAfterTheReceipt() throws Exception {
    Path path = fixture(directory.resolve("other"), new byte[0]);
    Cache<String, String> cache = CacheBuilder.newBuilder().build();
    guard.run(ticket, permit -> cache.put("row", SECRET));
    revoke();
    guard.run(othersTicket, permit -> Files.writeString(path, "" + cache.getIfPresent("row")));
    assertThat(path).content().as("the other patient's file").doesNotContain(SECRET);
  }

  @Test
  @KnownBug(name = "receipt-omits-declarations", failsWith = "the receipt's components")
  void receiptListsWhatAComponentHasDeclared() {
    Gate.declare("address:localhost:4318");
    assertThat(revoke().components().toString())
        .as("the receipt's components")
        .contains("localhost:4318");
  }

  @Test
  @KnownBug(name = "wrapped-task-is-refused", failsWith = "the valid task")
  void taskInALibrarysOwnQueueWritesUnderItsEffectsTickets() throws Exception {
    CompletableFuture<Throwable> failure = new CompletableFuture<>();
    Runnable task =
        () ->
            failure.complete(
                catchThrowable(() -> Files.writeString(directory.resolve("valid"), "valid")));
    ExecutorService pool = Executors.newSingleThreadExecutor();
    guard.run(ticket, permit -> MoreExecutors.newSequentialExecutor(pool).execute(task));
    pool.shutdown();
    assertThat(failure.get()).as("the valid task").isNull();
  }
}
