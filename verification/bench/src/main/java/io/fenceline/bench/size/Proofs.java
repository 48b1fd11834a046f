package io.fenceline.bench.size;

import static io.fenceline.client.FencelineClient.await;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Profile;
import io.fenceline.receipt.VerificationException;
import io.fenceline.receipt.Verifier;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Fetches receipts with their proofs as fast as they come, and then verifies a sample offline. */
record Proofs(Profile profile, Findings findings) {
  private static final int CLIENTS = 6;

  /** As many as one client sends at once. */
  private static final int CALLERS_EACH = 8;

  private static final int VERIFIED_ONE_IN = 101;

  /** Half are of the last thousand receipts as it begins, and half are spread over them all. */
  void run(long seconds, ObjectNode report) throws IOException {
    List<FencelineClient> clients = new ArrayList<>();
    for (int i = 0; i < CLIENTS; i++) {
      clients.add(FencelineClient.open(profile));
    }
    FencelineClient first = clients.getFirst();
    long newest = await(first.status()).position();
    await(first.completion(1, newest));
    Map<Long, byte[]> sample = new ConcurrentHashMap<>();
    long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(seconds);
    try (var callers = Executors.newVirtualThreadPerTaskExecutor()) {
      int[] micros =
          IntStream.range(0, CLIENTS * CALLERS_EACH)
              .mapToObj(i ->
                  CompletableFuture.supplyAsync(
                      () -> fetch(clients.get(i % CLIENTS), i, newest, endNanos, sample), callers))
              .toList()
              .stream()
              .flatMapToInt(CompletableFuture::join)
              .toArray();
      report.put("proofs_per_s", micros.length / seconds);
      Calls.report(report, "proof", micros);
    }
    Verifier verifier = Verifier.parse(await(first.publicKey()));
    clients.forEach(FencelineClient::close);
    sample.forEach((id, file) -> verify(verifier, id, file));
  }

  private static IntStream fetch(
      FencelineClient client, int caller, long newest, long endNanos, Map<Long, byte[]> sample) {
    IntStream.Builder micros = IntStream.builder();
    for (int n = 0; System.nanoTime() - endNanos < 0; n++) {
      long among = n % 2 == 0 ? newest : Math.min(newest, 1_000);
      long id = newest - Math.floorMod(Nation.hash((long) caller << 32 | n), among);
      long sinceNanos = System.nanoTime();
      byte[] file = await(client.receiptFile(id));
      micros.add((int) ((System.nanoTime() - sinceNanos) / 1_000));
      if (n % VERIFIED_ONE_IN == 0) {
        sample.put(id, file);
      }
    }
    return micros.build();
  }

  private void verify(Verifier verifier, long id, byte[] file) {
    try {
      findings.require(verifier.verify(file).id() == id, () -> "the proof is not of receipt " + id);
      findings.count("proofs_verified", 1);
    } catch (VerificationException e) {
      findings.require(false, () -> "the proof of receipt " + id + ": " + e.getMessage());
    }
  }
}
