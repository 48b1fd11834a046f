package io.fenceline.guard.internal.intercept;

import static java.util.Objects.requireNonNull;

import io.fenceline.guard.Refused;
import io.fenceline.guard.spi.TaskOwner;
import java.lang.reflect.Field;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletableFuture.AsynchronousCompletionTask;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * As {@link StageExecutor}, for a handler such as {@code whenCompleteAsync}'s. Its code is called
 * even if it is refused, and only its executor may choose the thread for that. So its owner fails
 * the future without it, and it is told of that failure if its task runs after all.
 */
record HandlerExecutor(Executor executor, TaskOwner owner, Consumer<Throwable> handler)
    implements Executor {
  /** Loaded on first use, once the JDK's package can be opened. */
  private static final class Fields {
    static final Field DEPENDENT =
        Interception.field(Interception.jdkClass(HookPoint.FUTURE + "$UniCompletion"), "dep");
  }

  private static final class Task extends FutureTask<Boolean>
      implements AsynchronousCompletionTask {
    /** The owner keeps this only weakly. */
    final Runnable refusal;

    Task(Runnable body, Runnable refusal) {
      super(body, true);
      this.refusal = refusal;
    }
  }

  @Override
  public void execute(Runnable stage) {
    var future = (CompletableFuture<?>) requireNonNull(Interception.read(Fields.DEPENDENT, stage));
    if (future.getClass().getEnclosingClass() == CompletableFuture.class) {
      // A minimal stage cannot be failed from outside.
      executor.execute(stage);
      return;
    }
    var isSettled = new AtomicBoolean();
    var task =
        new Task(
            () -> {
              if (isSettled.compareAndSet(false, true)) {
                stage.run();
              } else {
                // The JDK would skip the handler of a future that is done.
                handler.accept(refused());
              }
            },
            () -> {
              if (isSettled.compareAndSet(false, true)) {
                future.completeExceptionally(refused());
              }
            });
    owner.futureMade(task.refusal);
    executor.execute(task);
  }

  private static RuntimeException refused() {
    return Refused.leaseExpired("a task of the handler's job was refused").unchecked();
  }
}
