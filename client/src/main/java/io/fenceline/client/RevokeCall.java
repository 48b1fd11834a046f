package io.fenceline.client;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A revoke and the wait for its completion: one exchange if all goes well. Once it is accepted,
 * only the wait is ever repeated.
 */
final class RevokeCall<T> implements Call {
  private final Exchange request;
  private final Function<Accepted, Exchange> waitFor;
  private final BiFunction<Accepted, Document, Optional<T>> ifComplete;
  private final Revocation<T> revocation;
  private @Nullable Accepted accepted;

  RevokeCall(
      Exchange request,
      String idempotencyKey,
      Function<Accepted, Exchange> waitFor,
      BiFunction<Accepted, Document, Optional<T>> ifComplete) {
    if (!Wire.isIdempotencyKey(idempotencyKey)) {
      throw new IllegalArgumentException(Wire.IDEMPOTENCY_KEY_RULE);
    }
    this.request = request;
    this.waitFor = waitFor;
    this.ifComplete = ifComplete;
    this.revocation =
        new Revocation<>(idempotencyKey, new CompletableFuture<>(), new CompletableFuture<>());
  }

  Revocation<T> revocation() {
    return revocation;
  }

  @Override
  public Attempt next() {
    Accepted known = accepted;
    return known == null
        ? new Attempt(request, new TwoLines())
        : new Attempt(waitFor.apply(known), document -> progressed(known, document));
  }

  /** Reads one streamed reply: the acceptance, and then how far it has come. */
  private final class TwoLines implements Consumer<Document> {
    private @Nullable Accepted first;

    @Override
    public void accept(Document line) {
      if (first == null) {
        first = line.as(Accepted.class);
        accepted = first;
        revocation.accepted().complete(first);
      } else {
        progressed(first, line);
      }
    }
  }

  private void progressed(Accepted range, Document document) {
    ifComplete.apply(range, document).ifPresent(revocation.complete()::complete);
  }

  @Override
  public boolean isUrgent() {
    return true;
  }

  @Override
  public int bodyBytes() {
    return request.body().length();
  }

  @Override
  public boolean finished() {
    return revocation.accepted().isDone() && revocation.complete().isDone();
  }

  @Override
  public void fail(RuntimeException cause) {
    revocation.accepted().completeExceptionally(cause);
    revocation.complete().completeExceptionally(cause);
  }

  @Override
  public String ifUnanswered() {
    return accepted == null
        ? "the revoke may or may not have been accepted, so send it again with idempotency key "
            + revocation.idempotencyKey()
        : "the revoke was accepted as receipt " + accepted.first() + ", and its deadline holds";
  }
}
