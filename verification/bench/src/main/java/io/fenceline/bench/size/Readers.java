package io.fenceline.bench.size;

import static io.fenceline.client.FencelineClient.await;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fenceline.client.Change;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Profile;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Follows the stream of changes during the peak. Most readers have one app each. One in a hundred
 * reads everything, and one in a hundred is slow.
 */
final class Readers {
  private static final int FOR_EACH_CLIENT = 50;
  private static final Duration SLOW = Duration.ofSeconds(5);

  private final Findings findings;
  private final List<FencelineClient> clients = new ArrayList<>();
  private final List<Reader> readers = new ArrayList<>();
  private final List<Thread> threads = new ArrayList<>();
  private final CompletableFuture<Long> lastWanted = new CompletableFuture<>();
  private final long after;

  /** What one reader was sent, and when. */
  private final class Reader {
    final @Nullable String app;
    final boolean slow;
    final LongStream.Builder receipts = LongStream.builder();
    final LongStream.Builder arrivals = LongStream.builder();

    Reader(int number) {
      app = number % 100 == 0 ? null : Nation.appName(number % Nation.APPS);
      slow = number % 100 == 50;
    }

    void follow(FencelineClient client, String from) {
      try {
        long last = after;
        for (String cursor = from; position(cursor) < lastWanted.getNow(Long.MAX_VALUE); ) {
          Change.Page page = await(client.changes(app, cursor, !lastWanted.isDone()));
          long nowNanos = System.nanoTime();
          for (Change event : page.events()) {
            long id = requireNonNull(event.receipt());
            findings.require(
                app == null ? id == last + 1 : id > last && app.equals(event.app()),
                () -> "the reader of " + app + " was sent " + event);
            last = id;
            receipts.add(id);
            arrivals.add(nowNanos);
          }
          cursor = page.cursor();
          Thread.sleep(slow ? SLOW : Duration.ZERO);
        }
      } catch (InterruptedException | RuntimeException e) {
        findings.require(false, () -> "the reader of " + app + " failed: " + e);
      }
    }
  }

  Readers(int count, Profile profile, Findings findings) throws IOException {
    this.findings = findings;
    for (int i = 0; i < Math.ceilDiv(count, FOR_EACH_CLIENT); i++) {
      clients.add(FencelineClient.open(profile));
      var _ = await(clients.getLast().changes(null, Change.NOW, false));
    }
    String now = await(clients.getFirst().changes(null, Change.NOW, false)).cursor();
    after = position(now);
    for (int i = 0; i < count; i++) {
      Reader reader = new Reader(i);
      FencelineClient client = clients.get(i / FOR_EACH_CLIENT);
      readers.add(reader);
      threads.add(Thread.ofVirtual().start(() -> reader.follow(client, now)));
    }
  }

  /**
   * Lets them read up to the present, checks that each has all of the peak's revokes of its app,
   * and reports the time from a revoke's being due to its arrival. That leaves out the slow ones.
   */
  void stop(Nation nation, Peak peak, ObjectNode report) throws InterruptedException {
    lastWanted.complete(
        position(await(clients.getFirst().changes(null, Change.NOW, false)).cursor()));
    for (Thread thread : threads) {
      thread.join();
    }
    clients.forEach(FencelineClient::close);
    int[] calls =
        IntStream.range(0, peak.receipts.length)
            .filter(n -> peak.receipts[n] > after && peak.receipts[n] <= lastWanted.join())
            .toArray();
    var byApp =
        IntStream.of(calls).boxed().collect(groupingBy(n -> nation.target(peak.revoked(n)).app()));
    IntStream.Builder ofOneApp = IntStream.builder();
    IntStream.Builder ofAll = IntStream.builder();
    for (Reader reader : readers) {
      int[] own =
          reader.app == null
              ? calls
              : byApp.getOrDefault(reader.app, List.of()).stream().mapToInt(n -> n).toArray();
      check(reader, own, peak, reader.slow ? _ -> {} : reader.app == null ? ofAll : ofOneApp);
    }
    Calls.report(report, "lag_of_one_app", ofOneApp.build().toArray());
    Calls.report(report, "lag_of_all_apps", ofAll.build().toArray());
  }

  private void check(Reader reader, int[] calls, Peak peak, IntConsumer lagMicros) {
    long[] receipts = reader.receipts.build().toArray();
    long[] arrivals = reader.arrivals.build().toArray();
    for (int n : calls) {
      int place = Arrays.binarySearch(receipts, peak.receipts[n]);
      findings.require(
          place >= 0, () -> "the reader of " + reader.app + " missed " + peak.receipts[n]);
      if (place >= 0) {
        lagMicros.accept((int) ((arrivals[place] - peak.accepted.schedule.dueNanos(n)) / 1_000));
      }
    }
    findings.count("events_read", receipts.length);
  }

  /** A cursor is a cluster, a dash and a position, and may go on after another dash. */
  private static long position(String cursor) {
    return Long.parseLong(cursor.split("-", 3)[1]);
  }
}
