package io.fenceline.api.endpoint;

import static io.fenceline.api.http.Problems.unavailable;
import static io.fenceline.client.Problem.Kind.FORBIDDEN;
import static io.fenceline.client.Problem.Kind.HOLDS_OFF;
import static io.fenceline.client.Problem.Kind.INVALID;
import static io.fenceline.client.Problem.Kind.KEY_REUSED;
import static io.fenceline.client.Problem.Kind.NOT_DONE;
import static io.fenceline.client.Problem.Kind.OVERLOADED;
import static io.fenceline.client.Problem.Kind.TOO_LARGE;
import static io.fenceline.client.Problem.Kind.UNAUTHENTICATED;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.fenceline.api.http.ApiCall;
import io.fenceline.api.http.Problems;
import io.fenceline.client.ApiProtocol;
import io.fenceline.client.FencelineException;
import io.fenceline.log.Service;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.Rejection;
import io.fenceline.protocol.pb.Request;
import io.vertx.core.Future;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Submits requests to the log, and turns its rejections into the API's refusals. */
public record LogClient(Service service, Confinement confinement) {
  private static final int OVERLOADED_RETRY_MILLIS = 50;
  private static final int CALL_KEY_BYTES = 16;

  /** Completes once this node has applied all that was committed before. */
  public Future<Void> catchUp(ApiCall call) {
    return call.await(service.catchUp())
        .recover(_ -> Future.failedFuture(Problems.unavailable("this node lags; try another")));
  }

  public Future<Answer> submit(ApiCall call, Request.Builder request) {
    return checked(call, call.await(confinement.submit(call.token(), request.build())));
  }

  /** The call's idempotency key, or nothing. Throws a refusal if it is malformed. */
  static String keyOf(ApiCall call) {
    Optional<String> key = call.header(ApiProtocol.IDEMPOTENCY_KEY);
    if (key.isPresent() && !ApiProtocol.isIdempotencyKey(key.get())) {
      throw INVALID.because(ApiProtocol.IDEMPOTENCY_KEY_RULE);
    }
    return key.orElse("");
  }

  /**
   * Marks a request so that only its first copy takes effect, if the call has a key. The same key
   * with another request is another call.
   */
  static UnaryOperator<Request.Builder> once(ApiCall call) {
    return keyOf(call).isEmpty()
        ? request -> request
        : request -> request.setCallKey(callKey(call, "", request.build().toByteArray()));
  }

  /**
   * The same mark for a call whose request depends on the state, and so differs between its copies.
   * It is empty if the call has no key.
   */
  public static ByteString callKey(ApiCall call, String operation, byte[] body) {
    String key = keyOf(call);
    return key.isEmpty() ? ByteString.EMPTY : callKey(call, key, operation, body);
  }

  /** The same with this key, whichever the call has. */
  public static ByteString callKey(ApiCall call, String key, String operation, byte[] body) {
    String caller = call.token().name() + '\0' + key + '\0' + operation;
    byte[] hash =
        Hashing.sha256().newHasher().putString(caller, UTF_8).putBytes(body).hash().asBytes();
    return ByteString.copyFrom(hash, 0, CALL_KEY_BYTES);
  }

  /** Makes a large request, and hands it to the log, without using the event loop. */
  Future<Answer> submit(ApiCall call, Executor workers, Supplier<Request.Builder> request) {

    return checked(
        call,
        call.await(
            CompletableFuture.completedFuture(request)
                .thenComposeAsync(
                    made -> confinement.submit(call.token(), made.get().build()),
                    call.turnsOn(workers))));
  }

  private static Future<Answer> checked(ApiCall call, Future<Answer> answered) {
    return answered.map(answer -> {
      if (answer.hasRejection()) {
        throw refusal(answer.getRejection());
      }
      if (answer.getIndex() != 0) {
        call.wasConfirmed();
      }
      return answer;
    });
  }

  static FencelineException refusal(Rejection rejection) {
    String reason = rejection.getReason();
    return switch (rejection.getKind()) {
      case KIND_WITHDRAWN -> UNAUTHENTICATED.because(reason);
      case KIND_INVALID -> INVALID.because(reason);
      case KIND_TOO_LARGE -> TOO_LARGE.because(reason);
      case KIND_KEY_REUSED -> KEY_REUSED.because(reason);
      case KIND_ENDS_ANOTHER -> NOT_DONE.because(reason);
      case KIND_HOLDS_OFF ->
          HOLDS_OFF.because(reason + "; see 'fenceline hold fleet-upgraded --help'");
      case KIND_OUTRANKED -> FORBIDDEN.because(reason);
      case KIND_OVERLOADED ->
          rejection.getLasting()
              ? OVERLOADED.because(reason)
              : OVERLOADED.retryAfter(OVERLOADED_RETRY_MILLIS, reason);
      case KIND_UNAVAILABLE, KIND_UNSPECIFIED, UNRECOGNIZED -> unavailable(reason);
    };
  }
}
