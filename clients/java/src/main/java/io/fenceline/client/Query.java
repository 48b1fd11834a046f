package io.fenceline.client;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/** A call that repeats one exchange until its answer is good enough. */
record Query<T>(
    Exchange exchange, Function<byte[], T> reader, Predicate<T> enough, CompletableFuture<T> result)
    implements Call {

  Query(Exchange exchange, Function<byte[], T> reader) {
    this(exchange, reader, unused -> true, new CompletableFuture<>());
  }

  Query<T> until(Predicate<T> enough) {
    return new Query<>(exchange, reader, enough, result);
  }

  @Override
  public Attempt next() {
    return new Attempt(exchange, this::received);
  }

  private void received(byte[] document) {
    T answer = reader.apply(document);
    if (enough.test(answer)) {
      result.complete(answer);
    }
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
