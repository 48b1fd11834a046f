package io.fenceline.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A call that repeats one exchange until its answer is good enough.
 *
 * @param advice for a caller who gets no answer, unless it is safe simply to ask again
 */
record Query<T>(
    Exchange exchange,
    Function<byte[], T> reader,
    Predicate<T> enough,
    @Nullable String advice,
    AtomicInteger tries,
    CompletableFuture<T> result)
    implements Call {

  Query(Exchange exchange, Function<byte[], T> reader) {
    this(exchange, reader, unused -> true, null, new AtomicInteger(), new CompletableFuture<>());
  }

  Query<T> until(Predicate<T> enough) {
    return new Query<>(exchange, reader, enough, advice, tries, result);
  }

  Query<T> advising(String advice) {
    return new Query<>(exchange, reader, enough, advice, tries, result);
  }

  /** For a request that would act twice if it were made again under another key. */
  Query<T> namingItsKey() {
    String key = exchange.headers().get(ApiProtocol.IDEMPOTENCY_KEY);
    return key == null
        ? this
        : advising(
            "the request may or may not have been accepted, so send it again with idempotency key "
                + key);
  }

  /** Whether another try than the one that was answered may still take effect by itself. */
  boolean mayHaveStrayCopy() {
    return tries.get() > 1 && !exchange.headers().containsKey(ApiProtocol.IDEMPOTENCY_KEY);
  }

  @Override
  public void giveUp(String why) {
    if (advice == null) {
      Call.super.giveUp(why);
    } else {
      fail(Problem.Kind.UNAVAILABLE.because(why + "; " + advice));
    }
  }

  @Override
  public Attempt next() {
    tries.incrementAndGet();
    return new Attempt(exchange, this::received);
  }

  private void received(byte[] document) {
    T answer = reader.apply(document);
    if (enough.test(answer)) {
      result.complete(answer);
    }
  }

  @Override
  public Kind kind() {
    return Kind.OTHER;
  }

  @Override
  public int bodyBytes() {
    return exchange.body().length();
  }

  @Override
  public boolean finished() {
    return result.isDone();
  }

  @Override
  public void fail(RuntimeException cause) {
    result.completeExceptionally(cause);
  }
}
