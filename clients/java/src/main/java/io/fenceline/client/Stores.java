package io.fenceline.client;

import static io.fenceline.client.FencelineClient.query;
import static io.fenceline.client.FencelineClient.segment;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.fenceline.receipt.ErasureReport;
import io.vertx.core.http.HttpMethod;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Declares stores, and records and reports their erasure. {@link StatedSweep} does an owner's part.
 */
public final class Stores {
  private record Subject(
      @JsonProperty("case") @Nullable String caseReference, @Nullable Long receipt) {}

  private final FencelineClient client;

  Stores(FencelineClient client) {
    this.client = client;
  }

  /** The owner is the name of the token that may speak for it. It needs the role admin. */
  public CompletableFuture<Void> declare(String name, String owner, Duration eraseWithin) {
    byte[] body =
        ApiProtocol.encode(Map.of("owner", owner, "erase_within_seconds", eraseWithin.toSeconds()));
    return act(Exchange.put(path(name), body));
  }

  /** Later revokes no longer wait for it. It needs the role admin. */
  public CompletableFuture<Void> retire(String name) {
    return act(Exchange.of(HttpMethod.DELETE, path(name)));
  }

  /**
   * Voids all that was stated of a store. Call it once the store has been restored from a backup.
   */
  public CompletableFuture<Void> reset(String name) {
    return act(Exchange.post("/v1/erasures/reset", ApiProtocol.encode(Map.of("store", name))));
  }

  /** For the owner, before a sweep. */
  public CompletableFuture<SweepStart> beginSweep(String name) {
    return client.bulk(query(Exchange.get(path(name)), SweepStart.class));
  }

  /**
   * States that a store holds nothing revoked through a position, but for the leftovers. Every
   * receipt through there must have been complete before the sweep began. It fails with {@link
   * Problem.Kind#NOT_DONE} if the store has left that generation.
   */
  public CompletableFuture<Void> state(String name, int generation, long through, Leftovers left) {
    return state(name, generation, through, left, null);
  }

  /** The same, with a note of up to 128 bytes that {@link #beginSweep} gives back. */
  public CompletableFuture<Void> state(
      String name, int generation, long through, Leftovers left, @Nullable String mark) {
    record Statement(
        String store,
        int generation,
        long through,
        long kept,
        @Nullable String exceptions,
        @Nullable String mark) {}
    String exceptions = left.exceptions().isEmpty() ? null : left.exceptions();
    byte[] body =
        ApiProtocol.encode(new Statement(name, generation, through, left.kept(), exceptions, mark));
    return send(Exchange.post("/v1/erasures", body)).thenAccept(unused -> {});
  }

  /**
   * How the stores stand, as a file. It needs the role audit.
   *
   * @param caseReference null, with no receipt either, for all revokes so far
   * @param prove whether the log is to sign it, for a {@link io.fenceline.receipt.Verifier}
   */
  public CompletableFuture<byte[]> reportFile(
      @Nullable String caseReference, @Nullable Long receipt, boolean prove) {
    byte[] body = ApiProtocol.encode(new Subject(caseReference, receipt));
    return send(Exchange.slowPost("/v1/erasures/report?prove=" + prove, body));
  }

  /** How the stores stand with the revokes of a case, or with all if that is null. */
  public CompletableFuture<ErasureReport> report(@Nullable String caseReference) {
    return reportFile(caseReference, null, false)
        .thenApply(json -> ApiProtocol.decode(json, ErasureReport.class));
  }

  private CompletableFuture<Void> act(Exchange exchange) {
    return send(exchange.once()).thenAccept(unused -> {});
  }

  private CompletableFuture<byte[]> send(Exchange exchange) {
    return client.bulk(new Query<>(exchange, Function.identity()));
  }

  private static String path(String name) {
    return "/v1/stores/" + segment(name);
  }
}
