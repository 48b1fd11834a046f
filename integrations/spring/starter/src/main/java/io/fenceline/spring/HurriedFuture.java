package io.fenceline.spring;

import io.fenceline.guard.Permit;
import io.fenceline.kafka.QueuedSend;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.aopalliance.intercept.MethodInvocation;
import org.jspecify.annotations.Nullable;

/** The result of a queued send, which stops lingering once somebody waits for it. */
final class HurriedFuture<T> extends CompletableFuture<T> {
  private final QueuedSend send;

  private HurriedFuture(QueuedSend send) {
    this.send = send;
  }

  /** Advice for a template, which makes futures of its own. */
  static @Nullable Object aroundTemplate(MethodInvocation call) throws Throwable {
    Object result = call.proceed();
    ListenerSends.Call sends = Sends.ofThisThread();
    return sends != null && result != null && result.getClass() == CompletableFuture.class
        ? of((CompletableFuture<?>) result, sends.last())
        : result;
  }

  static <T> CompletableFuture<T> of(CompletableFuture<T> plain, @Nullable QueuedSend send) {
    if (send == null || plain.isDone()) {
      return plain;
    }
    var hurried = new HurriedFuture<T>(send);
    // As a task of the job's, the stage could be refused.
    try (Permit.Scope own = Permit.outside()) {
      var unused =
          plain.whenComplete((result, failure) -> {
            if (failure == null) {
              hurried.complete(result);
            } else {
              hurried.completeExceptionally(failure);
            }
          });
    }
    return hurried;
  }

  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    return new HurriedFuture<>(send);
  }

  @Override
  public T get() throws InterruptedException, ExecutionException {
    send.hurry();
    return super.get();
  }

  @Override
  public T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    send.hurry();
    return super.get(timeout, unit);
  }

  @Override
  public T join() {
    send.hurry();
    return super.join();
  }
}
