package io.fenceline.log.share;

import com.google.common.util.concurrent.Monitor;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * Threads that callers share. A task cannot be stopped once it runs, so a caller gets only its
 * {@link Shares share} of the threads, and a newcomer finds one free. If all are busy, the caller
 * whose tasks have taken least time is next. Whoever submits tasks must limit their number.
 */
public final class FairPool implements Executor, AutoCloseable {
  private record Task(String caller, Shares.Account threads, Runnable work) {}

  private final ExecutorService threads;
  private final Shares busy;

  /** It guards the rest, and all changes of {@link #busy}. */
  private final Monitor lock = new Monitor();

  private final FairQueue<Task> waiting = new FairQueue<>();
  private boolean closed;

  /** A caller that is alone gets so many threads, and there are as many again. */
  public FairPool(String name, int threadsForOne) {
    busy = Shares.givingOne(threadsForOne);
    threads =
        Executors.newFixedThreadPool(
            2 * threadsForOne, Thread.ofPlatform().name(name + "-", 1).daemon().factory());
  }

  /** Charges the tasks to that caller if the workers are such a pool. */
  public static Executor charging(String caller, Executor workers) {
    return workers instanceof FairPool pool ? work -> pool.execute(caller, work) : workers;
  }

  /** Tasks that name no caller have one share between them. */
  @Override
  public void execute(Runnable work) {
    execute("", work);
  }

  /** Waits for the tasks that it has taken. */
  @Override
  public void close() {
    lock.enter();
    closed = true;
    lock.waitForUninterruptibly(lock.newGuard(waiting::isEmpty));
    lock.leave();
    threads.close();
  }

  private void execute(String caller, Runnable work) {
    lock.enter();
    try {
      if (closed) {
        throw new RejectedExecutionException("the node is stopping");
      }
      waiting.add(caller, new Task(caller, busy.of(caller), work));
      startWhatFits();
    } finally {
      lock.leave();
    }
  }

  private void startWhatFits() {
    for (Task next = next(); next != null; next = next()) {
      Task task = next;
      waiting.serve(task.caller());
      task.threads().take(1);
      threads.execute(() -> run(task));
    }
  }

  private @Nullable Task next() {
    return waiting.peek(task -> task.threads().hasRoom());
  }

  private void run(Task task) {
    long startNanos = System.nanoTime();
    try {
      task.work().run();
    } finally {
      lock.enter();
      try {
        task.threads().giveBack(1);
        waiting.charge(task.caller(), System.nanoTime() - startNanos);
        startWhatFits();
      } finally {
        lock.leave();
      }
    }
  }
}
