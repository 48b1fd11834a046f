package io.fenceline.api;

import static io.fenceline.client.Problem.Kind.OVERLOADED;
import static java.util.Objects.requireNonNull;

import io.fenceline.base.Clock;
import io.fenceline.client.FencelineException;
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
  /** A body is also held as parsed items, as a log entry and as that entry decoded. */
  private static final int COPIES_OF_A_BODY = 4;

  private final Incoming incoming;
  private final Context loop;
  private final @Nullable Token token;
  private final Fields parameters;
  private final Admission admission;
  private final ByteBudget.Account account;
  private final ByteBudget.Account bodyAccount;
  private final boolean keepsConnection;
  private final long arrivedNanos = Clock.system().bootNanos();
  private Traffic traffic;
  private int places = 1;
  private boolean committed;
  private long heldBytes;
  private long heldBodyBytes;

  /** Takes a place among {@code traffic} and some memory, which {@link #leave} gives back. */
  Call(
      Incoming incoming,
      @Nullable Token token,
      Fields parameters,
      Admission admission,
      Traffic traffic) {
    this.incoming = incoming;
    this.loop = incoming.connection().loop();
    this.token = token;
    this.parameters = parameters;
    this.admission = admission;
    this.traffic = traffic;
    String caller = token == null ? "" : token.id();
    account = admission.calls.of(caller);
    bodyAccount = traffic.isBatch() ? admission.batches.of(caller) : account;
    admission.enter(traffic, places);
    if (token != null && !tryToHold(incoming.overheadBytes())) {
      admission.leave(traffic, places);
      throw noMemory();
    }
    // A stream is as busy as the calls on it.
    keepsConnection = traffic != Traffic.STREAM;
    if (keepsConnection) {
      incoming.connection().callBegan();
    }
  }

  /** A further call under the same token and parameters, with a place of its own. */
  Call another(Incoming next, Traffic kind) {
    return new Call(next, token, parameters, admission, kind);
  }

  /** Its token's share of the node's memory. */
  ByteBudget.Account account() {
    return account;
  }

  /** Takes memory until the call ends, if its token's share allows. */
  boolean tryToHold(long bytes) {
    boolean room = account.tryTake(bytes);
    heldBytes += room ? bytes : 0;
    return room;
  }

  boolean tryToHold(Reply reply) {
    boolean room = account.tryTakeForReply(reply.heldBytes());
    heldBytes += room ? reply.heldBytes() : 0;
    return room;
  }

  /** The log has committed a request of this call's, and so its token was good when it arrived. */
  void wasCommitted() {
    committed = true;
  }

  /** Whether the majority has shown the token to be good at a moment no longer ago than this. */
  boolean isVouchedForWithin(long nanos) {
    return committed && Clock.system().bootNanos() - arrivedNanos < nanos;
  }

  boolean hasToken() {
    return token != null;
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
    return Clock.system().bootNanos() - arrivedNanos;
  }

  /** Reads the body, within the limits on size and time. Call it before the handler returns. */
  Future<byte[]> body() {
    return incoming.body(traffic, this::reserveBody);
  }

  private void reserveBody(int bytes) {
    long weight = (long) COPIES_OF_A_BODY * bytes;
    if (weight > 0 && !bodyAccount.tryTake(weight)) {
      throw noMemory();
    }
    heldBodyBytes += weight;
  }

  FencelineException noMemory() {
    return OVERLOADED.retryAfter(
        traffic.retryMillis,
        "this token's open requests and unread replies fill its share of the node's memory");
  }

  /** Brings a result from another thread. */
  <T> Future<T> await(CompletableFuture<T> result) {
    return Future.fromCompletionStage(result, loop);
  }

  /** Runs the rest of a call when it is its receipts' turn. */
  Future<Reply> paced(Supplier<Future<Reply>> rest) {
    Promise<Void> turn = Promise.promise();
    Future<Reply> reply = turn.future().compose(_ -> rest.get());
    incoming.receiptTurns().execute(turn::complete);
    return reply;
  }

  /** Does heavy work off the event loops. */
  <T> Future<T> offload(Executor workers, Supplier<T> work) {
    return await(CompletableFuture.supplyAsync(work, workers));
  }

  /** Takes further places, for a call that stands for so many, or throws if there are none. */
  void standFor(int calls) {
    admission.enter(traffic, calls - places);
    places = calls;
  }

  /** Gives up this request's place for one among {@code other}, or throws if there is none. */
  void become(Traffic other) {
    admission.enter(other, places);
    admission.leave(traffic, places);
    traffic = other;
  }

  /** Gives up this request's place for one among those that wait, if there is one. */
  boolean tryToWait() {
    boolean room = admission.tryEnter(Traffic.WAIT, places);
    if (room) {
      admission.leave(traffic, places);
      traffic = Traffic.WAIT;
    }
    return room;
  }

  void leave() {
    account.giveBack(heldBytes);
    bodyAccount.giveBack(heldBodyBytes);
    if (keepsConnection) {
      incoming.connection().callEnded();
    }
    admission.leave(traffic, places);
  }
}
