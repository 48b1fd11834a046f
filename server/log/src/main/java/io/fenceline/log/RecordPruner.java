package io.fenceline.log;

import io.fenceline.protocol.pb.Request;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Drops the records of hosts and tokens that ended long ago, once there are many records. It drops
 * no withdrawal. Any thread may call.
 *
 * <p>An expired host can renew, and only its record keeps a copy of a replaced key from doing so
 * too. So the log first notes that it drops records. From then on, a certificate that is as old as
 * those and has no record is refused.
 */
final class RecordPruner {
  private static final Duration RENEWABLE_FOR = Duration.ofDays(30);

  /** The day between the two covers the difference between two nodes' times. */
  private static final Duration KEPT_FOR = RENEWABLE_FOR.plusDays(1);

  private static final int FROM_SETTINGS = CredentialRecords.MOST_SETTINGS - 1_000;
  private static final int DROPPED_AT_ONCE = 200;

  /** Looking reads every record, so a look that finds nothing is not repeated at once. */
  private static final Duration PAUSE = Duration.ofSeconds(10);

  private final Service service;
  private final String noteKey;
  private final Function<Instant, Stream<String>> endedBefore;
  private CompletableFuture<Void> pruning = CompletableFuture.completedFuture(null);
  private volatile long readyNanos = System.nanoTime();

  /** Takes what lists the keys of the settings that are of no use from some time on. */
  RecordPruner(Service service, String noteKey, Function<Instant, Stream<String>> endedBefore) {
    this.service = service;
    this.noteKey = noteKey;
    this.endedBefore = endedBefore;
  }

  boolean mayHaveDropped(Instant ends, Instant now) {
    return service.settings().containsKey(noteKey) && ends.isBefore(now.minus(RENEWABLE_FOR));
  }

  synchronized CompletableFuture<Void> prune() {
    if (pruning.isDone()) {
      boolean due =
          service.limitedSettings() >= FROM_SETTINGS && System.nanoTime() - readyNanos >= 0;
      pruning =
          due
              ? service.catchUp().thenComposeAsync(_ -> dropOldest())
              : CompletableFuture.completedFuture(null);
    }
    return pruning.copy();
  }

  private CompletableFuture<Void> dropOldest() {
    List<String> keys =
        service.agreedTime().stream()
            .flatMap(now -> endedBefore.apply(now.minus(KEPT_FOR)))
            .limit(DROPPED_AT_ONCE)
            .toList();
    if (keys.isEmpty()) {
      readyNanos = System.nanoTime() + PAUSE.toNanos();
      return CompletableFuture.completedFuture(null);
    }
    return set(noteKey, "true")
        .thenCompose(_ ->
            CompletableFuture.allOf(
                keys.stream().map(key -> set(key, "")).toArray(CompletableFuture<?>[]::new)))
        .thenCompose(_ -> service.catchUp());
  }

  private CompletableFuture<Void> set(String key, String value) {
    return service
        .submit(Request.newBuilder().setSetting(CredentialRecords.setting(key, value)).build(), "")
        .thenAccept(answer -> {
          if (answer.hasRejection()) {
            throw new IllegalStateException(answer.getRejection().getReason());
          }
        });
  }
}
