package io.fenceline.api;

import static java.util.Objects.requireNonNull;

import io.fenceline.client.ReceiptPacer;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One admitted request. Its futures complete on the event loop of its connection. */
final class Call {
  private final Incoming incoming;
  private final Context loop;
  private final @Nullable Token token;
  private final Fields parameters;
  private final Admission admission;
  private final long arrivedNanos = System.nanoTime();
  private Traffic traffic;

  /** Takes a place among {@code traffic}, which {@link #leave} gives back. */
  Call(
      Incoming incoming,
      Context loop,
      @Nullable Token token,
      Fields parameters,
      Admission admission,
      Traffic traffic) {
    admission.enter(traffic);
    this.incoming = incoming;
    this.loop = loop;
    this.token = token;
    this.parameters = parameters;
    this.admission = admission;
    this.traffic = traffic;
  }

  /** A further call under the same token and parameters, with a place of its own. */
  Call another(Incoming next, Traffic kind) {
    return new Call(next, loop, token, parameters, admission, kind);
  }

  Incoming incoming() {
    return incoming;
  }

  Token token() {
    return requireNonNull(token);
  }

  Fields parameters() {
    return parameters;
  }

  /** The last part of the path. */
  String variable() {
    return incoming.path().substring(incoming.path().lastIndexOf('/') + 1);
  }

  Optional<String> header(String name) {
    return incoming.header(name);
  }

  void setReplyHeader(String name, String value) {
    incoming.setReplyHeader(name, value);
  }

  long elapsedNanos() {
    return System.nanoTime() - arrivedNanos;
  }

  /** Reads the body, within the limits on size and time. Call it before the handler returns. */
  Future<byte[]> body() {
    return incoming.body(traffic);
  }

  /** Brings a result from another thread. */
  <T> Future<T> await(CompletableFuture<T> result) {
    return Future.fromCompletionStage(result, loop);
  }

  /** Runs the rest of a call when it is its receipt's turn on this loop. */
  Future<Reply> paced(Supplier<Future<Reply>> rest) {
    Promise<Void> turn = Promise.promise();
    Future<Reply> reply = turn.future().compose(_ -> rest.get());
    ReceiptPacer.of(loop).execute(turn::complete);
    return reply;
  }

  /** Does heavy work off the event loops. */
  <T> Future<T> offload(Executor workers, Supplier<T> work) {
    return await(CompletableFuture.supplyAsync(work, workers));
  }

  /** Gives up this request's place for one among {@code other}, or throws if there is none. */
  void become(Traffic other) {
    admission.enter(other);
    admission.leave(traffic);
    traffic = other;
  }

  /** Gives up this request's place for one among those that wait, if there is one. */
  boolean tryToWait() {
    boolean room = admission.tryEnter(Traffic.WAIT);
    if (room) {
      admission.leave(traffic);
      traffic = Traffic.WAIT;
    }
    return room;
  }

  void leave() {
    admission.leave(traffic);
  }
}
