package io.fenceline.guard.internal.intercept;

import io.fenceline.guard.spi.TaskOwner;
import java.util.concurrent.CompletableFuture.AsynchronousCompletionTask;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;

/**
 * Puts the task of a future's stage into one that runs only once. Its owner can then run that too,
 * if something around it has been refused.
 */
record StageExecutor(Executor executor, TaskOwner owner) implements Executor {
  private static final class Once extends FutureTask<Boolean>
      implements AsynchronousCompletionTask {
    Once(Runnable stage) {
      // The lambda is the guard's own code, which no hook takes for a task.
      super(() -> stage.run(), true);
    }
  }

  @Override
  public void execute(Runnable stage) {
    var once = new Once(stage);
    owner.futureMade(once);
    executor.execute(once);
  }
}
