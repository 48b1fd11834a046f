package io.fenceline.guard.internal.intercept;

import io.fenceline.guard.Permit;
import io.fenceline.guard.UnitOfWork;
import io.fenceline.guard.internal.core.NestedPermit;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodySubscriber;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Flow;

/** Has the threads of {@code HttpClient} write a body to its file under the sender's tickets. */
record Download<T>(BodySubscriber<T> file, Permit sender) implements BodySubscriber<T> {
  private static final String TO_FILE = "jdk.internal.net.http.ResponseSubscribers$PathSubscriber";

  static Object around(Object handler, Permit sender) {
    return follow((BodyHandler<?>) handler, sender);
  }

  private static <T> BodyHandler<T> follow(BodyHandler<T> handler, Permit sender) {
    return response -> {
      BodySubscriber<T> body = handler.apply(response);
      return body.getClass().getName().equals(TO_FILE) ? new Download<>(body, sender) : body;
    };
  }

  @Override
  public void onSubscribe(Flow.Subscription subscription) {
    underTickets(() -> file.onSubscribe(subscription));
  }

  @Override
  public void onNext(List<ByteBuffer> bytes) {
    underTickets(() -> file.onNext(bytes));
  }

  private void underTickets(Runnable step) {
    var unit = new UnitOfWork(sender.guard());
    unit.add(sender.tickets());
    try (Permit.Scope alone = NestedPermit.outside();
        Permit.Scope current = unit.makeCurrent()) {
      step.run();
    }
  }

  @Override
  public void onError(Throwable failure) {
    file.onError(failure);
  }

  @Override
  public void onComplete() {
    file.onComplete();
  }

  @Override
  public CompletionStage<T> getBody() {
    return file.getBody();
  }
}
