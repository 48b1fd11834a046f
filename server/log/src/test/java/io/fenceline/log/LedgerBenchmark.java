package io.fenceline.log;

import static io.fenceline.log.OneNode.granting;
import static io.fenceline.log.OneNode.revoking;
import static io.fenceline.log.OneNode.target;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.log.ledger.ReadAhead;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.Event;
import io.fenceline.protocol.pb.Founded;
import io.fenceline.protocol.pb.GrantItem;
import io.fenceline.protocol.pb.GrantRequest;
import io.fenceline.protocol.pb.LogEntry;
import io.fenceline.protocol.pb.OrderedRequest;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.Target;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * The ledger on its real store, without a log or a history: {@code EMPTY_DIRECTORY GRANTS
 * STORM_SECONDS KEYED_REQUESTS}. It loads the grants, runs a storm with snapshots, revokes skewed
 * batches and checks each epoch, sends keyed revokes as fast as it can, and opens the store again.
 */
final class LedgerBenchmark {
  private static final int STORM_PER_SECOND = 1_000;
  private static final int SNAPSHOT_SECONDS = 15;
  private static final int REVOKE_BATCH = 5_000;

  private final Path directory;
  private final int grants;
  private final RocksStore store;
  private final WriteBehind writes;
  private final Ledger ledger;
  private final SplittableRandom random = new SplittableRandom(1);
  private final Multiset<Integer> revokes = HashMultiset.create();
  private Event event = Event.getDefaultInstance();
  private long index;
  private long applyNanos;

  private LedgerBenchmark(Path directory, int grants) throws IOException {
    this.directory = Files.createDirectories(directory);
    this.grants = grants;
    store = new RocksStore(directory.resolve("ledger"));
    writes = new WriteBehind(store);
    ledger = new Ledger(writes, next -> event = next, Ledger.Retention.DEFAULT);
    var founded = Founded.newBuilder().setCluster(1).setSecret(ByteString.copyFrom(new byte[32]));
    ledger.apply(
        ++index,
        LogEntry.newBuilder().setVersion(Ledger.FORMAT_VERSION).setFound(founded).build(),
        ReadAhead.NONE,
        true);
  }

  public static void main(String[] args) throws IOException {
    LedgerBenchmark run = new LedgerBenchmark(Path.of(args[0]), Integer.parseInt(args[1]));
    run.measure("load", run.grants / Limits.BATCH_ITEMS, Limits.BATCH_ITEMS, run::load);
    run.measure("storm", Integer.parseInt(args[2]) * STORM_PER_SECOND, 1, run::storm);
    run.measure("batches", 1_000, REVOKE_BATCH, run::batch);
    for (int left = Integer.parseInt(args[3]); left > 0; left -= 10_000_000) {
      int before = left;
      run.measure("keys", Math.min(left, 10_000_000), 1, n -> run.keyed(before - n));
    }
    run.reopen();
  }

  /** Rates count only the time spent applying. */
  private void measure(String phase, int calls, int items, IntFunction<Answer> call)
      throws IOException {
    long[] nanos = new long[Math.max(1, calls)];
    long written = figure("io", "write_bytes:");
    for (int n = 0; n < calls; n++) {
      if (call.apply(n).hasRejection()) {
        throw new IllegalStateException("a request was rejected");
      }
      nanos[n] = applyNanos;
    }
    Arrays.sort(nanos);
    System.out.printf(
        "%s: %.0f items/s; ms p50 %.3f p99 %.3f max %.1f, %d over 5; MB wrote %d, disk %d, memory %d%n",
        phase,
        1e9 * calls * items / Arrays.stream(nanos).sum(),
        nanos[calls / 2] / 1e6,
        nanos[(int) (calls * 0.99)] / 1e6,
        nanos[nanos.length - 1] / 1e6,
        Arrays.stream(nanos).filter(n -> n > 5_000_000).count(),
        (figure("io", "write_bytes:") - written) >> 20,
        Arrays.stream(directory.resolve("ledger").toFile().listFiles())
                .mapToLong(File::length)
                .sum()
            >> 20,
        figure("status", "RssAnon:") >> 10);
  }

  private Answer load(int batch) {
    GrantRequest.Builder request = GrantRequest.newBuilder();
    for (int i = 0; i < Limits.BATCH_ITEMS; i++) {
      request.addItems(GrantItem.newBuilder().setTarget(grant(batch * Limits.BATCH_ITEMS + i)));
    }
    return apply(Request.newBuilder().setGrant(request).build());
  }

  /** Two revokes to each grant, as on breach day. */
  private Answer storm(int n) {
    LockSupport.parkNanos(Duration.ofSeconds(1).toNanos() / STORM_PER_SECOND);
    if (n % (SNAPSHOT_SECONDS * STORM_PER_SECOND) == 0) {
      Runnable save = () -> store.checkpoint(directory.resolve("snapshot-" + n));
      CompletableFuture<?> _ = writes.written().thenRunAsync(save, Thread.ofPlatform()::start);
    }
    int number = random.nextInt(grants);
    return n % 3 == 0
        ? apply(granting(grant(number).toBuilder().setScope("new").build(), 0))
        : revoke("storm-" + n, number);
  }

  /** Half are spread evenly, and half fall as one over their rank. */
  private Answer batch(int n) {
    IntStream ranks =
        IntStream.range(0, REVOKE_BATCH)
            .map(i ->
                i % 2 == 0 ? random.nextInt(grants) : (int) Math.pow(grants, random.nextDouble()));
    return revoke("batch-" + n, ranks.map(r -> (int) (r * 2_654_435_761L % grants)).toArray());
  }

  private Answer keyed(int n) {
    return revoke("key-" + n, n % 1_000);
  }

  private Answer revoke(String key, int... numbers) {
    Answer answer =
        apply(
            revoking(
                key,
                Arrays.stream(numbers).mapToObj(LedgerBenchmark::grant).toArray(Target[]::new)));
    for (int i = 0; i < numbers.length; i++) {
      var item = event.getRevoked().getItems(i);
      if (!item.getKnown() || item.getEpoch() != revokes.add(numbers[i], 1) + 1) {
        throw new IllegalStateException("grant " + numbers[i] + " got " + item);
      }
    }
    return answer;
  }

  private void reopen() throws IOException {
    writes.written().join();
    store.checkpoint(directory.resolve("last"));
    writes.close();
    store.close();
    long start = System.nanoTime();
    try (RocksStore copy = new RocksStore(directory.resolve("last"))) {
      Ledger opened = new Ledger(copy, _ -> {}, Ledger.Retention.DEFAULT);
      System.out.printf("opened in %.1f s%n", (System.nanoTime() - start) / 1e9);
      for (int page = 0; (page = ledger.cells().nextPage(page)) >= 0; page++) {
        if (!opened
            .cells()
            .part(page, grants)
            .build()
            .equals(ledger.cells().part(page, grants).build())) {
          throw new IllegalStateException("page " + page + " was read back wrong");
        }
      }
    }
  }

  private Answer apply(Request request) {
    var ordered = OrderedRequest.newBuilder().setRequest(request);
    LogEntry entry;
    try {
      entry =
          LogEntry.parseFrom(
              LogEntry.newBuilder()
                  .setVersion(Ledger.FORMAT_VERSION)
                  .setRequest(ordered)
                  .build()
                  .toByteArray());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(e);
    }
    long start = System.nanoTime();
    Answer answer = ledger.apply(++index, entry, ledger.readAhead(entry), true);
    applyNanos = System.nanoTime() - start;
    return answer;
  }

  private static Target grant(int number) {
    int app = (int) (number * 2_654_435_761L % 1_999);
    return target("p" + (1_000_000_000 + number * 3L / 10), "app" + app, "s" + number % 4);
  }

  private static long figure(String file, String name) throws IOException {
    return Files.readAllLines(Path.of("/proc/self", file)).stream()
        .filter(line -> line.startsWith(name))
        .mapToLong(line -> Long.parseLong(line.replaceAll("[^0-9]", "")))
        .sum();
  }
}
