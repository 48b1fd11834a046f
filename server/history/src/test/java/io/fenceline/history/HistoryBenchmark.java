package io.fenceline.history;

import com.google.common.io.MoreFiles;
import io.fenceline.protocol.pb.Event;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.ReceiptJson;
import io.fenceline.receipt.Target;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;

/** Measures the size and speed of history. The arguments are a scratch directory and a job. */
final class HistoryBenchmark {
  private final Path scratch;

  private HistoryBenchmark(Path scratch) {
    this.scratch = scratch;
  }

  public static void main(String[] args) throws Exception {
    Path scratch = Files.createTempDirectory(Path.of(args[0]), "history");
    try {
      new HistoryBenchmark(scratch).run(args[1]);
    } finally {
      MoreFiles.deleteRecursively(scratch);
    }
  }

  private void run(String job) throws Exception {
    switch (job) {
      case "size" -> {
        for (Storm.Trouble trouble : Storm.Trouble.values()) {
          System.out.printf(
              "%s: %d bytes a revoke with a seal for each, %d with 300 seals a second%n",
              trouble,
              bytesPerRevoke(scratch, trouble, 200_000, 1, 1),
              bytesPerRevoke(scratch, trouble, 200_000, 1, 0.45));
        }
        System.out.printf(
            "requests of 1,000: %d bytes a revoke%n",
            bytesPerRevoke(scratch, Storm.Trouble.CHURN, 1_000, 1_000, 1));
      }
      case "rate" -> {
        for (int batch : new int[] {1_000, 10_000, 1}) {
          rate(batch, batch == 1 ? 1_000_000 : 10_000_000, 1);
        }
      }

      case "memory" -> rate(1_000, 10_000_000, 12);
      case "latency" -> latency();
      case "archive" -> archive();
      default ->
          throw new IllegalArgumentException("the job is size, rate, memory, latency or archive");
    }
  }

  /** The growth of a snapshot's files, over a history that has only the fleet's start. */
  static long bytesPerRevoke(
      Path scratch, Storm.Trouble trouble, int requests, int batch, double sealsPerRequest)
      throws IOException {
    Storm storm = new Storm(trouble);
    Random random = new Random(1);
    try (History history = open(scratch)) {
      history.append(storm.next(1, true));
      long before = snapshotBytes(history, scratch);
      for (int i = 0; i < requests; i++) {
        history.append(storm.next(batch, random.nextDouble() < sealsPerRequest));
      }
      return (snapshotBytes(history, scratch) - before) / ((long) requests * batch);
    }
  }

  private void rate(int batch, int revokes, int laps) throws IOException {
    Storm storm = new Storm(Storm.Trouble.CHURN);
    try (History history = open(scratch)) {
      for (int lap = 0; lap < laps; lap++) {
        long startNanos = System.nanoTime();
        for (int i = 0; i < revokes / batch; i++) {
          history.append(storm.next(batch, batch > 1 || i % 2 == 1));
        }
        history.held(storm.event).join();
        double rate = revokes * 1e9 / (System.nanoTime() - startNanos);
        String resident =
            Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith("VmRSS"))
                .findFirst()
                .orElseThrow();
        System.out.printf(
            "requests of %d: %.0f revokes a second; after %d, %s%n",
            batch, rate, storm.position, resident);
      }
    }
  }

  private void latency() throws Exception {
    Storm storm = new Storm(Storm.Trouble.CHURN);
    Map<String, List<Long>> nanos = new LinkedHashMap<>();
    try (History history = open(scratch)) {
      for (int i = 0; i < 1_000_000; i++) {
        history.append(storm.next(1, i % 2 == 1));
      }
      history.held(storm.event).join();
      for (int i = 0; i < 40_000; i++) {
        complete(history, storm, nanos);
      }
      Random random = new Random(1);
      for (int i = 0; i < 300; i++) {
        prove(history, storm.position, "fresh", nanos);
        prove(history, 1 + random.nextLong(storm.position), "old", nanos);
      }
    }
    print(nanos);
  }

  /** Two nodes archive an era of the real size, while one of them goes on completing receipts. */
  private void archive() throws Exception {
    Storm storm = new Storm(Storm.Trouble.CHURN);
    List<Path> archives =
        List.of(
            Files.createDirectory(scratch.resolve("a")),
            Files.createDirectory(scratch.resolve("b")));
    Map<String, List<Long>> nanos = new LinkedHashMap<>();
    try (History first = open(scratch);
        History second = History.open(scratch.resolve("other"), "n2", Throwable::printStackTrace)) {
      while (storm.position < 6_000_000) {
        List<Event> events = storm.next(1, storm.position % 2 == 1);
        first.append(events);
        second.append(events);
      }
      second.held(storm.event).join();
      long before = snapshotBytes(first, scratch);
      long startNanos = System.nanoTime();
      CompletableFuture<Void> archiving =
          CompletableFuture.runAsync(() -> {
            for (History history : List.of(second, first)) {
              history.archiveTo(archives);
              history.archiveRound(-1);
            }
          });
      while (!archiving.isDone()) {
        complete(first, storm, nanos);
        Thread.sleep(1);
      }
      System.out.printf(
          "archiving took %d s; the snapshot went from %d to %d MB%n",
          (System.nanoTime() - startNanos) / 1_000_000_000,
          before >> 20,
          snapshotBytes(first, scratch) >> 20);
      for (long id = 1; id < 2_000_000; id += 9_973) {
        prove(first, id, "archived", nanos);
      }
    }
    print(nanos);
  }

  private static void complete(History history, Storm storm, Map<String, List<Long>> nanos)
      throws Exception {
    List<Event> events = storm.next(1, true);
    time(
        nanos,
        "append to completion",
        () -> {
          history.append(events);
          return history.completion(storm.position, storm.position).join();
        });
    time(nanos, "compact, fresh", () -> history.compact(storm.position).orElseThrow());
  }

  private static void prove(History history, long id, String age, Map<String, List<Long>> nanos)
      throws Exception {
    byte[] json =
        time(
            nanos,
            "full as JSON, " + age,
            () -> ReceiptJson.write(history.full(id, Script.SIGNER).orElseThrow()));
    Receipt receipt = time(nanos, "verify", () -> Script.VERIFIER.verify(json));
    time(
        nanos,
        "search by grant",
        () -> history.search(new Query(receipt.target(), null, null, 0, 100)));
    time(
        nanos,
        "search by app, page",
        () ->
            history.search(
                new Query(new Target("", receipt.target().app(), ""), null, null, 0, 100)));
  }

  private static void print(Map<String, List<Long>> nanos) {
    nanos.forEach((name, all) -> {
      List<Long> warm = all.stream().skip(all.size() / 3).sorted().toList();
      System.out.printf(
          "%s: p50 %d us, p99 %d us; the first took %d us%n",
          name,
          warm.get(warm.size() / 2) / 1_000,
          warm.get(warm.size() * 99 / 100) / 1_000,
          all.getFirst() / 1_000);
    });
  }

  private static <T> T time(
      Map<String, List<Long>> nanos, String name, java.util.concurrent.Callable<T> work)
      throws Exception {
    long startNanos = System.nanoTime();
    T result = work.call();
    nanos.computeIfAbsent(name, _ -> new ArrayList<>()).add(System.nanoTime() - startNanos);
    return result;
  }

  private static History open(Path scratch) throws IOException {
    return History.open(scratch.resolve("node"), "n1", Throwable::printStackTrace);
  }

  static long snapshotBytes(History history, Path scratch) throws IOException {
    Path snapshot = Files.createTempDirectory(scratch, "snapshot");
    history.save(snapshot).join();
    return Nodes.files(snapshot, ".sst").stream().mapToLong(file -> file.toFile().length()).sum();
  }
}
