package io.fenceline.drill.driver;

import static io.fenceline.client.FencelineClient.await;
import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.Lists;
import io.fenceline.checker.Line;
import io.fenceline.checker.Recorder;
import io.fenceline.client.Accepted;
import io.fenceline.client.ApiProtocol;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.FencelineException;
import io.fenceline.client.GrantState;
import io.fenceline.client.Problem;
import io.fenceline.drill.workload.Population;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.ReceiptJson;
import io.fenceline.receipt.VerificationException;
import io.fenceline.receipt.Verifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What the drill asks of the log once the last revoke is over, when that can no longer disturb the
 * figures: every epoch, the names behind short receipts, and a sample of receipts in full.
 */
@SuppressWarnings("BadInstanceof") // It names a value that may be null.
record Audit(FencelineClient client, Verifier verifier, Tickets tickets, Recorder recorder) {
  private static final int PLAIN_SAMPLES = 100;
  private static final int FENCED_SAMPLES = 300;
  private static final int FETCHES_AT_ONCE = 8;

  void run(List<Request> requests, List<RollCalls.Heard> rollCalls) {
    requests.forEach(this::recordAcceptance);
    List<Runnable> fetches =
        new ArrayList<>(new RollCallAudit(client, recorder).fetches(rollCalls, requests));
    requests.stream()
        .filter(request -> request.unresolved != null)
        .collect(groupingBy(Audit::likeness))
        .values()
        .forEach(alike -> fetches.add(() -> resolve(alike)));
    Stream.concat(sample(requests, true, FENCED_SAMPLES), sample(requests, false, PLAIN_SAMPLES))
        .forEach(request -> fetches.add(() -> verify(request)));
    List<Integer> grants = requests.stream().map(request -> request.witness).distinct().toList();
    Lists.partition(grants, ApiProtocol.MAX_BATCH)
        .forEach(batch -> fetches.add(() -> readEpochs(batch)));
    try (ExecutorService threads = Executors.newFixedThreadPool(FETCHES_AT_ONCE)) {
      try {
        fetches.stream()
            .map(fetch -> CompletableFuture.runAsync(fetch, threads))
            .toList()
            .forEach(FencelineClient::await);
      } finally {
        threads.shutdownNow();
      }
    }
  }

  /** The line has the receipt's epoch, which for one that never completed is asked for now. */
  private void recordAcceptance(Request request) {
    if (request.accepted instanceof Accepted accepted) {
      int epoch = request.completedAt != 0 ? request.epoch : pendingEpoch(accepted.first());
      recorder.buffer(
          new Line.RevokeAccepted(request.acceptedAt, request.number(), accepted.first(), epoch));
    }
  }

  private int pendingEpoch(long id) {
    try {
      return await(client.receipt(id)).epoch();
    } catch (FencelineException e) {
      throwUnlessLost(e);
      return 0;
    }
  }

  /** Receipts that are alike fence the same components, so one full receipt serves them all. */
  private static List<Object> likeness(Request request) {
    Receipt receipt = Objects.requireNonNull(request.unresolved);
    return Arrays.asList(
        receipt.registryVersion(),
        receipt.counts(),
        receipt.fenced(),
        receipt.expiredHosts(),
        receipt.isAbridged() ? receipt.completed() : null);
  }

  private void resolve(List<Request> alike) {
    Receipt full = await(client.fullReceipt(alike.getFirst().position()));
    Receipts.Fenced fenced = Receipts.Fenced.among(Receipts.componentsOf(full));
    for (Request request : alike) {
      recorder.buffer(
          Receipts.completed(request, Objects.requireNonNull(request.unresolved), fenced));
    }
  }

  /** Evenly spread over the run. */
  private static Stream<Request> sample(List<Request> requests, boolean fenced, int most) {
    List<Request> all =
        requests.stream().filter(r -> r.completedAt != 0 && r.showsFenced == fenced).toList();
    int count = Math.min(most, all.size());
    return IntStream.range(0, count).mapToObj(i -> all.get((int) ((long) i * all.size() / count)));
  }

  private void verify(Request request) {
    byte[] file;
    try {
      file = await(client.receiptFile(request.position()));
    } catch (FencelineException e) {
      throwUnlessLost(e);
      recorder.buffer(Receipts.missing(Recorder.now(), request));
      return;
    }
    Receipt receipt = ReceiptJson.read(file);
    String problem = "";
    try {
      Receipt proven = verifier.verify(file);
      if (proven.hasRollCall()) {
        verifier.verifyRollCall(await(client.rollCallFile(proven.id())), proven);
      }
      if (receipt.id() != request.position() || receipt.epoch() != request.epoch) {
        problem = "the log answered with another revoke's receipt";
      }
    } catch (VerificationException e) {
      problem = String.valueOf(e.getMessage());
    }
    recorder.buffer(Receipts.inFull(Recorder.now(), request, receipt, problem));
  }

  private void readEpochs(List<Integer> grants) {
    Population population = tickets.population();
    long at = Recorder.now();
    List<GrantState> states =
        await(client.lookUpBatch(grants.stream().map(tickets::targetOf).toList()));
    for (int i = 0; i < grants.size(); i++) {
      int grant = grants.get(i);
      recorder.buffer(
          new Line.EpochRead(
              at,
              grant,
              population.patientOf(grant),
              population.appOf(grant),
              states.get(i).epoch()));
    }
  }

  /** A receipt that the log has lost is a finding for the checker, and not a void run. */
  private static void throwUnlessLost(FencelineException e) {
    if (!e.problem().is(Problem.Kind.NOT_FOUND)) {
      throw e;
    }
  }
}
