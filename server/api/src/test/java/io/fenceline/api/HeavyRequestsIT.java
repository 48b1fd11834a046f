package io.fenceline.api;

import static io.fenceline.client.FencelineClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.FencelineException;
import io.fenceline.client.Grant;
import io.fenceline.client.Problem;
import io.fenceline.client.Targets;
import io.fenceline.guard.Guard;
import io.fenceline.receipt.Target;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One caller drives each limit on a request's cost to its edge and past it, beside a bystander. */
@Timeout(180)
class HeavyRequestsIT {
  private static final int FULL = 10_000;
  private static final int FULL_PATIENTS = 60;
  private static final int CALLERS = 8;
  private static final Duration FLOOD = Duration.ofSeconds(15);

  private final AtomicInteger served = new AtomicInteger();
  private final AtomicInteger tooLarge = new AtomicInteger();
  private final AtomicLong names = new AtomicLong();
  private FencelineClient client;

  @Test
  void aNodeWithOneGibibyteKeepsItsLeasesAndReplaysItAll(@TempDir Path directory) throws Exception {
    try (Cluster cluster = new Cluster(directory, 1)) {
      Path config = cluster.files.configFile("n1");
      NodeProcess node = cluster.closing(NodeProcess.start(config, "1g"));
      client = cluster.client(cluster.files.profile());
      await(client.grant(Grant.of("bystander", "other", "labs")));
      cluster.startAgent("h1");
      Guard bystander = cluster.openGuards("h1", "k", "o", List.of("bystander")).getFirst();

      CompletableFuture<Void> flood = CompletableFuture.runAsync(this::flood);
      long leastLeftMillis = Long.MAX_VALUE;
      while (!flood.isDone()) {
        var lease = bystander.lease();
        leastLeftMillis =
            Math.min(
                leastLeftMillis,
                TimeUnit.NANOSECONDS.toMillis(lease.endNanos() - lease.nowNanos()));
        Thread.sleep(5);
      }
      flood.join();

      System.out.printf(
          "%s served, %s too large, and a lease had %d ms left at least%n",
          served, tooLarge, leastLeftMillis);
      assertThat(leastLeftMillis).isPositive();
      assertThat(served.get()).isPositive();
      assertThat(tooLarge.get()).isPositive();
      long live = await(client.status()).grants();
      node.close();
      cluster.closing(NodeProcess.start(config, "1g"));
      assertThat(client.revoke(Targets.patient("bystander")).await().ended()).isOne();
      assertThat(await(client.status()).grants()).isEqualTo(live - 1);
    }
  }

  private void flood() {
    for (int patient = 0; patient < FULL_PATIENTS; patient++) {
      await(grant(grantsOf(patient)));
    }
    long end = System.nanoTime() + FLOOD.toNanos();
    IntStream.range(0, CALLERS)
        .mapToObj(seed ->
            CompletableFuture.runAsync(
                () -> call(new SplittableRandom(seed), end), Thread.ofPlatform()::start))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private void call(SplittableRandom random, long endNanos) {
    while (System.nanoTime() < endNanos) {
      try {
        await(anyRequest(random));
        served.incrementAndGet();
      } catch (FencelineException e) {
        assertThat(e.problem().type()).as(e.getMessage()).isEqualTo(Problem.Kind.TOO_LARGE.type());
        tooLarge.incrementAndGet();
      }
    }
  }

  private CompletableFuture<?> anyRequest(SplittableRandom random) {
    int patient = random.nextInt(FULL_PATIENTS);
    Target whole = Targets.patient("full" + patient);
    int aroundTheLimit = random.nextInt(47, 52);
    return switch (random.nextInt(11)) {
      case 0 -> revoke(Collections.nCopies(FULL, whole));
      case 1 -> revoke(Collections.nCopies(aroundTheLimit, whole));
      case 2 ->
          revoke(list(aroundTheLimit, i -> Targets.patientAndApp(whole.patient(), "app" + i)));
      case 3 -> revoke(grantsOf(patient));
      case 4 -> revoke(list(aroundTheLimit, i -> grantOf(i, 0)));
      case 5 -> client.lookUpBatch(list(aroundTheLimit, i -> grantOf(i, 0)));
      case 6 -> client.preview(Collections.nCopies(aroundTheLimit, whole));
      case 7 -> client.grantsOf(whole);
      case 8 -> revoke(list(FULL, _ -> Targets.grant(fresh(128), fresh(128), fresh(128))));
      case 9 ->
          grant(
              list(
                  random.nextInt(990, 1_030),
                  _ -> Targets.grant(fresh(16), "smart", fresh(4_096))));
      default ->
          CompletableFuture.allOf(
              Stream.generate(() -> client.revoke(whole).complete())
                  .limit(100)
                  .toArray(CompletableFuture<?>[]::new));
    };
  }

  private CompletableFuture<?> revoke(List<Target> targets) {
    return client.revokeBatch(targets).complete();
  }

  private CompletableFuture<?> grant(List<Target> grants) {
    return client.grantBatch(grants.stream().map(target -> new Grant(target, 0)).toList(), false);
  }

  private String fresh(int length) {
    return padded("n" + names.incrementAndGet(), length);
  }

  private static List<Target> grantsOf(int patient) {
    return list(FULL, i -> grantOf(patient, i));
  }

  private static Target grantOf(int patient, int number) {
    return Targets.grant("full" + patient, "app" + number % 50, padded("s" + number, 128));
  }

  private static String padded(String text, int length) {
    return text + ".".repeat(length - text.length());
  }

  private static List<Target> list(int size, IntFunction<Target> item) {
    return IntStream.range(0, size).mapToObj(item).toList();
  }
}
