package io.fenceline.bench;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.etcd.jetcd.api.Event;
import io.etcd.jetcd.api.KVGrpc;
import io.etcd.jetcd.api.WatchResponse;
import io.fenceline.drill.load.OpenLoop;
import io.grpc.ManagedChannel;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import picocli.CommandLine.Option;

/** Sends revokes in an open loop, and times each from its scheduled moment to its receipt. */
final class EtcdRevoker implements AutoCloseable {
  static final class Settings {
    @Option(names = "--watchers", required = true, description = "Watchers in the whole fleet.")
    int watchers;

    @Option(names = "--rate", description = "Revokes a second.")
    int perSecond = 667;

    @Option(
        names = "--pack-ms",
        description = "Pack this long a run of revokes into one key; 0 puts each by itself.")
    double packMillis;
  }

  /** A grant's number and its new epoch. */
  private static final int BYTES_PER_REVOKE = 8;

  private final Settings settings;
  private final ReceiptBook book;
  private final List<ManagedChannel> channels = new ArrayList<>();
  private final KVGrpc.KVStub writes;
  private final AtomicLong failures = new AtomicLong();

  EtcdRevoker(List<String> endpoints, Settings settings) throws IOException, InterruptedException {
    this.settings = settings;
    book = new ReceiptBook(settings.watchers);
    String leader = Etcd.leader(endpoints);
    for (int shard = 0; shard < Etcd.ACK_SHARDS; shard++) {
      channels.add(Etcd.connect(leader));
      Etcd.watch(
          channels.getLast(), Etcd.ackPrefix(shard), 1, Etcd.observer(this::onAcks, this::failed));
    }
    channels.add(Etcd.connect(leader));
    writes = KVGrpc.newStub(channels.getLast());
  }

  private void onAcks(WatchResponse response) {
    for (Event event : response.getEventsList()) {
      String key = event.getKv().getKey().toStringUtf8();
      int watcher = Integer.parseInt(key.substring(key.lastIndexOf('/') + 1));
      if (event.getType() == Event.EventType.DELETE) {
        book.fenced(watcher, System.nanoTime());
      } else {
        long revision = Long.parseLong(event.getKv().getValue().toStringUtf8());
        book.acknowledged(watcher, revision, System.nanoTime());
      }
    }
  }

  private void failed(Throwable failure) {
    if (failures.getAndIncrement() == 0 && !channels.getFirst().isShutdown()) {
      System.err.println("A call to etcd failed: " + failure);
    }
  }

  void awaitWatchers(Duration limit) throws IOException, InterruptedException {
    if (!await(() -> book.unheardWatchers() == 0, limit)) {
      throw new IOException(book.unheardWatchers() + " watchers have not registered");
    }
  }

  ObjectNode run(Schedule schedule) throws InterruptedException {
    long unmeasured = (long) schedule.warmupSeconds * settings.perSecond;
    long measured = (long) schedule.seconds * settings.perSecond;
    long perPut = Math.max(1, Math.round(settings.packMillis * settings.perSecond / 1000));
    OpenLoop loop = new OpenLoop(settings.perSecond);
    for (long first = 0; first < unmeasured + measured; first += perPut) {
      long end = Math.min(first + perPut, unmeasured + measured);
      loop.await(end - 1);
      put(first, end, unmeasured, loop);
    }
    await(() -> book.completeNanos().getTotalCount() == measured, Schedule.DRAIN);
    return report(measured);
  }

  private void put(long first, long end, long firstMeasured, OpenLoop loop) {
    ByteString packed = ByteString.copyFrom(new byte[(int) (end - first) * BYTES_PER_REVOKE]);
    writes.put(
        Etcd.put(Etcd.REVOKES + first, packed).build(),
        Etcd.observer(
            response -> {
              for (long revoke = Math.max(first, firstMeasured); revoke < end; revoke++) {
                long revision = response.getHeader().getRevision();
                book.accepted(revision, loop.dueNanos(revoke), System.nanoTime());
              }
            },
            this::failed));
  }

  private ObjectNode report(long measured) {
    ObjectNode report =
        Report.of("etcd-receipts")
            .put("watchers", settings.watchers)
            .put("pack_ms", settings.packMillis)
            .put("revokes", measured)
            .put("never_completed", measured - book.completeNanos().getTotalCount())
            .put("fenced_watchers", book.fencedWatchers())
            .put("failed_calls", failures.get());
    Report.putLatency(report, "accept_ms", book.acceptNanos(), MILLISECONDS);
    // A revoke that never completed is infinitely slow, so there is no figure to give.
    if (book.completeNanos().getTotalCount() == measured) {
      Report.putLatency(report, "complete_ms", book.completeNanos(), MILLISECONDS);
    }
    return report;
  }

  private static boolean await(BooleanSupplier condition, Duration limit)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + limit.toNanos();
    while (!condition.getAsBoolean() && System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(50);
    }
    return condition.getAsBoolean();
  }

  @Override
  public void close() {
    channels.forEach(ManagedChannel::shutdownNow);
  }
}
