package io.fenceline.api.http;

import static io.fenceline.client.Problem.Kind.OVERLOADED;
import static java.util.Objects.requireNonNull;

import io.fenceline.api.Token;
import io.fenceline.base.Clock;
import io.fenceline.client.FencelineException;
import io.fenceline.log.share.FairPool;
import io.fenceline.log.share.Shares;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One admitted request. Its futures complete on the event loop of its connection. */
public final class ApiCall {
  /** A body is also held as parsed items, as a log entry and as that entry decoded. */
  private static final int COPIES_OF_A_BODY = 4;

  /** So many members of a group take no more of the node's time than a call that comes alone. */
  private static final int MEMBERS_PER_PERMIT = 8;

  private final CallTransport transport;
  private final Context loop;
  private final @Nullable Token token;
  private final RequestFields parameters;
  private final Admission admission;
  private final String caller;
  private final Shares.Account account;
  private final Shares.Account bodyAccount;
  private final boolean keepsConnection;
  private final long arrivedNanos = Clock.system().bootNanos();
  private final long sentAfter;
  private Runnable afterBody = () -> {};
  private RequestKind kind;
  private Shares.Account ownPermits;
  private int permits = 1;
  private boolean confirmed;
  private long confirmedNanos = arrivedNanos;
  private long heldBytes;
  private long heldBodyBytes;

  /** Takes a permit among {@code kind} and some memory, which {@link #leave} gives back. */
  ApiCall(
      CallTransport transport,
      @Nullable Token token,
      RequestFields parameters,
      Admission admission,
      RequestKind kind) {
    this.transport = transport;
    this.loop = transport.connection().loop();
    this.sentAfter = transport.connection().sentAfter();
    this.token = token;
    this.parameters = parameters;
    this.admission = admission;
    this.kind = kind;
    caller = token == null ? transport.connection().stranger() : token.id();
    ownPermits = admission.of(caller, kind);
    account = admission.memoryFor(kind, token != null).of(caller);
    bodyAccount = kind.isBatch() ? admission.batches.of(caller) : account;
    admission.enter(ownPermits, kind, permits);
    if (token != null && !tryToHold(transport.overheadBytes())) {
      ownPermits.giveBack(permits);
      throw noMemory();
    }
    // A stream is as busy as the calls on it.
    keepsConnection = kind != RequestKind.STREAM;
    if (keepsConnection) {
      transport.connection().callBegan();
    }
  }

  /** A further call under the same token and parameters, with a permit of its own. */
  ApiCall another(CallTransport next, RequestKind kind) {
    return new ApiCall(next, token, parameters, admission, kind);
  }

  /** Its token's share of the node's memory. */
  Shares.Account account() {
    return account;
  }

  /** Takes memory until the call ends, if its token's share allows. */
  public boolean tryToHold(long bytes) {
    boolean taken = account.tryTake(bytes);
    heldBytes += taken ? bytes : 0;
    return taken;
  }

  public boolean tryToHold(Reply reply) {
    boolean taken = account.tryTakeForReply(reply.heldBytes());
    heldBytes += taken ? reply.heldBytes() : 0;
    return taken;
  }

  /**
   * A majority has confirmed a request of this call's, and so its token was good when it arrived.
   */
  public void wasConfirmed() {
    confirmed = true;
  }

  /** The same as of a later moment on the boot clock. */
  void wasConfirmed(long nanos) {
    confirmed = true;
    confirmedNanos = nanos;
  }

  /** Whether the majority has shown the token to be good at a moment no longer ago than this. */
  boolean isConfirmedWithin(long nanos) {
    return confirmed && Clock.system().bootNanos() - confirmedNanos < nanos;
  }

  boolean hasToken() {
    return token != null;
  }

  public CallTransport transport() {
    return transport;
  }

  public Token token() {
    return requireNonNull(token);
  }

  public RequestFields parameters() {
    return parameters;
  }

  /** The last part of the path. */
  public String variable() {
    return transport.path().substring(transport.path().lastIndexOf('/') + 1);
  }

  public long receiptId() {
    return new RequestFields(Map.of("id", variable()), "receipt's").number("id", 1, Long.MAX_VALUE);
  }

  public Optional<String> header(String name) {
    return transport.header(name);
  }

  /**
   * Succeeds if the caller surely sent this call after the log had reached the position. Otherwise
   * it asks for a repeat, which will show that, and which nobody sends for a call that was given
   * up.
   */
  public Future<?> requireSentAfter(long position, String why) {
    if (position <= sentAfter) {
      return Future.succeededFuture();
    }
    Future<?> asked = Future.succeededFuture();
    if (transport.isMultiplexed()) {
      asked = transport.connection().ping();
    } else {
      // A caller may pipeline its requests, so only a new handshake proves anything.
      transport.setReplyHeader("connection", "close");
    }
    return asked.transform(_ -> Future.failedFuture(OVERLOADED.retryAfter(kind.retryMillis, why)));
  }

  public long elapsedNanos() {
    return Clock.system().bootNanos() - arrivedNanos;
  }

  /** Reads the body, within the limits on size and time. Call it before the handler returns. */
  public Future<byte[]> body() {
    return transport
        .body(kind, this::reserveBody)
        .map(body -> {
          afterBody.run();
          return body;
        });
  }

  /** A body may take minutes, so what was checked at the head is checked again. */
  void checkAfterBody(Runnable check) {
    afterBody = check;
  }

  private void reserveBody(int bytes) {
    long weight = (long) COPIES_OF_A_BODY * bytes;
    if (weight > 0 && !bodyAccount.tryTake(weight)) {
      throw noMemory();
    }
    heldBodyBytes += weight;
  }

  public FencelineException noMemory() {
    return OVERLOADED.retryAfter(
        kind.retryMillis,
        "this token's open requests and unread replies fill its share of the node's memory");
  }

  /** Brings a result from another thread. */
  public <T> Future<T> await(CompletableFuture<T> result) {
    return Future.fromCompletionStage(result, loop);
  }

  /** Queues the rest of a call with the work on receipts, which acceptances overtake. */
  public Future<Reply> paced(Supplier<Future<Reply>> rest) {
    Promise<Void> turn = Promise.promise();
    Future<Reply> reply = turn.future().compose(_ -> rest.get());
    transport.receiptTurns().execute(turn::complete);
    return reply;
  }

  /** Does heavy work off the event loops. */
  public <T> Future<T> offload(Executor workers, Supplier<T> work) {
    return await(CompletableFuture.supplyAsync(work, turnsOn(workers)));
  }

  /** Those workers, with the tasks charged to this call's token. */
  public Executor turnsOn(Executor workers) {
    return FairPool.charging(caller, workers);
  }

  /** Takes the permits of a group with so many members, or throws if there are none. */
  public void countAsGroupOf(int members) {
    countAs(Math.ceilDiv(members, MEMBERS_PER_PERMIT));
  }

  /** Takes as many permits as so many calls would, or throws if there are none. */
  public void countAs(int calls) {
    admission.enter(ownPermits, kind, calls - permits);
    permits = calls;
  }

  /** Gives up this request's permit for one among {@code other}, or throws if there is none. */
  public void become(RequestKind other) {
    Shares.Account next = admission.of(caller, other);
    admission.enter(next, other, permits);
    moveTo(next, other);
  }

  /** Gives up this request's permits for so many among those that wait, if there are any. */
  public boolean tryToWait(int count) {
    Shares.Account waits = admission.of(caller, RequestKind.WAIT);
    boolean taken = waits.tryTake(count);
    if (taken) {
      moveTo(waits, RequestKind.WAIT);
      permits = count;
    }
    return taken;
  }

  private void moveTo(Shares.Account taken, RequestKind other) {
    ownPermits.giveBack(permits);
    ownPermits = taken;
    kind = other;
  }

  void leave() {
    account.giveBack(heldBytes);
    bodyAccount.giveBack(heldBodyBytes);
    if (keepsConnection) {
      transport.connection().callEnded();
    }
    ownPermits.giveBack(permits);
  }
}
