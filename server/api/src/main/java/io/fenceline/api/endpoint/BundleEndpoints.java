package io.fenceline.api.endpoint;

import static io.fenceline.api.http.Problems.valid;
import static io.fenceline.client.Problem.Kind.NOT_FOUND;
import static io.fenceline.client.Problem.Kind.TOO_LARGE;
import static io.fenceline.client.Problem.Kind.UNAVAILABLE;
import static java.time.temporal.ChronoUnit.MICROS;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import io.fenceline.api.Role;
import io.fenceline.api.http.ApiCall;
import io.fenceline.api.http.Endpoint;
import io.fenceline.api.http.Reply;
import io.fenceline.api.http.RequestFields;
import io.fenceline.api.http.RequestKind;
import io.fenceline.history.History;
import io.fenceline.history.Query;
import io.fenceline.protocol.pb.Manifest;
import io.fenceline.protocol.pb.Request;
import io.fenceline.receipt.Bundle;
import io.fenceline.receipt.BundleFile;
import io.fenceline.receipt.Evidence;
import io.fenceline.receipt.Manifest.Selection;
import io.fenceline.receipt.Moment;
import io.fenceline.receipt.Revoke;
import io.fenceline.receipt.Tally;
import io.fenceline.receipt.Target;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/**
 * Bundles. One is gathered, its manifest is logged, and then both are proven against a checkpoint.
 * A majority of the nodes then gather it too, and sign that it is whole.
 *
 * @param latest completes when the last request so far has ended. The heap has room for one bundle,
 *     so a second token's request, which is admitted beside the first, waits for that.
 */
public record BundleEndpoints(
    HistoryReader receipts,
    Cosigning cosigning,
    Executor worker,
    AtomicReference<CompletableFuture<Void>> latest) {
  /** A silent host holds a receipt open for a lease. */
  private static final int SEAL_WAIT_MILLIS = 6_000;

  private static final int ROLL_CALL_WAIT_MILLIS = 2_000;
  private static final int RETRY_MILLIS = 500;

  private static final Target ANY = new Target("", "", "");

  private record Gathered(Evidence evidence, Evidence.Findings findings) {}

  private record Proven(Bundle bundle, Tally tally) {}

  public BundleEndpoints(HistoryReader receipts, Cosigning cosigning, Executor worker) {
    this(
        receipts,
        cosigning,
        worker,
        new AtomicReference<>(CompletableFuture.completedFuture(null)));
  }

  public List<Endpoint> all() {
    return List.of(
        Endpoint.of(
            "POST /v1/bundles?limit", Set.of(Role.AUDIT), RequestKind.BUNDLE, this::export));
  }

  private Future<Reply> export(ApiCall call) {
    long limit = call.parameters().number("limit", 1, Evidence.MAX_REVOKES, Long.MAX_VALUE);
    return call.body()
        .map(body -> selection(RequestReader.fields(body, List.of("case", "from", "until"))))
        .compose(of -> exportInTurn(call, of, limit));
  }

  private Future<Reply> exportInTurn(ApiCall call, Selection of, long limit) {
    CompletableFuture<Void> ended = new CompletableFuture<>();
    return call.await(latest.getAndSet(ended))
        .compose(_ -> receipts.upToDate(call))
        .compose(_ -> call.offload(worker, () -> firstPart(of, limit)))
        .compose(part -> export(call, part, receipts.history().position()))
        .andThen(_ -> ended.complete(null));
  }

  /**
   * Ends a selection at a revoke that comes after about so many. Both sides of that cut have some,
   * and no request is split, since its revokes share their time.
   */
  private Selection firstPart(Selection of, long limit) {
    Instant earliest = Instant.MAX;
    long count = 0;
    for (Long after = 0L; after != null && limit < Long.MAX_VALUE; ) {
      List<Revoke> page = new ArrayList<>();
      Query query =
          new Query(ANY, of.caseReference(), of.from(), of.until(), after, Query.MAX_LIMIT);
      after = receipts.history().revokes(query, Long.MAX_VALUE, page::add);
      for (Revoke revoke : page) {
        Instant accepted = revoke.accepted().latest();
        if (++count > limit && accepted.isAfter(earliest)) {
          return new Selection(of.caseReference(), of.from(), accepted);
        }
        earliest = Comparators.min(earliest, accepted);
      }
    }
    return of;
  }

  private Future<Reply> export(ApiCall call, Selection of, long through) {
    return settled(call, through)
        .compose(_ -> call.offload(worker, () -> withinLimits(() -> gather(of, through))))
        .compose(gathered -> prove(call, gathered, manifest(call, of, through, gathered)))
        .compose(bundle -> call.offload(worker, () -> withinLimits(() -> BundleFile.write(bundle))))
        .map(file -> new Reply(200, "application/gzip", Buffer.buffer(file)));
  }

  /**
   * Waits for what is under way. If that runs out, the revokes that are still open may be of no
   * concern.
   */
  private Future<?> settled(ApiCall call, long through) {
    if (through == 0) {
      return Future.succeededFuture();
    }
    CompletableFuture<Void> called = receipts.history().called(through);
    return receipts
        .complete(call, 1, through, SEAL_WAIT_MILLIS)
        .compose(_ -> HistoryReader.within(call, ROLL_CALL_WAIT_MILLIS, called))
        .andThen(_ -> called.cancel(false));
  }

  private Gathered gather(Selection of, long through) {
    Evidence evidence =
        receipts
            .history()
            .evidence(of, through, History.BUNDLE_HEAP_BYTES)
            .orElseThrow(() ->
                UNAVAILABLE.retryAfter(
                    RETRY_MILLIS, "some of these revokes await their seal or their roll call"));
    if (evidence.requests().isEmpty()) {
      throw NOT_FOUND.because(
          "no revoke is of this case and time; a case must be spelled exactly,"
              + " and a restore or a recovery can lose its revokes");
    }
    return new Gathered(evidence, evidence.examine());
  }

  private Future<Bundle> prove(ApiCall call, Gathered gathered, Manifest.Builder manifest) {
    return receipts
        .log()
        .submit(call, Request.newBuilder().setManifest(manifest))
        .compose(answer -> receipts.held(call, answer.getEvent()).map(answer.getEvent()))
        .compose(event ->
            call.offload(worker, () -> proven(gathered, event))
                .compose(
                    own -> cosigning.byMajority(call, own.tally(), event).map(own.bundle()::with)));
  }

  private Proven proven(Gathered gathered, long event) {
    History history = receipts.history();
    Bundle own =
        history.bundle(gathered.evidence(), gathered.findings(), event, cosigning.signer());
    return new Proven(own, history.tally(own.signed().unverified(), event));
  }

  private static Manifest.Builder manifest(
      ApiCall call, Selection of, long through, Gathered gathered) {
    Manifest.Builder manifest =
        Manifest.newBuilder()
            .setThrough(through)
            .setRequester(call.token().name())
            .setContents(
                ByteString.copyFrom(Base64.getDecoder().decode(gathered.findings().contents())));
    Optional.ofNullable(of.caseReference()).ifPresent(manifest::setCaseReference);
    Optional.ofNullable(of.from()).map(Moment::micros).ifPresent(manifest::setFromMicros);
    Optional.ofNullable(of.until()).map(Moment::micros).ifPresent(manifest::setUntilMicros);
    return manifest;
  }

  private static Selection selection(RequestFields fields) {
    return valid(() ->
        new Selection(
            fields.caseReference().orElse(null),
            micros(fields, "from").orElse(null),
            micros(fields, "until").orElse(null)));
  }

  /** The manifest holds microseconds, and must say what was searched for. */
  private static Optional<Instant> micros(RequestFields fields, String name) {
    return fields.time(name).map(time -> time.truncatedTo(MICROS));
  }

  private static <T> T withinLimits(Supplier<T> work) {
    try {
      return work.get();
    } catch (IllegalArgumentException e) {
      throw TOO_LARGE.because(e.getMessage() + "; export it in parts, as 'fenceline bundle' does");
    }
  }
}
