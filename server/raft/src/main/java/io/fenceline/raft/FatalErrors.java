package io.fenceline.raft;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A node's first fatal error, and the background threads whose failure is one. */
final class FatalErrors {
  /** Work that ends when it is done, or when the node stops and interrupts it. */
  interface Job {
    void run() throws Exception;
  }

  private final CompletableFuture<Throwable> cause = new CompletableFuture<>();
  private final List<Thread> jobs = new CopyOnWriteArrayList<>();
  private volatile boolean stopping;

  /** Failures while the node is stopping are the result of that, and are not reported. */
  void fail(Throwable failure) {
    if (!stopping) {
      Throwable inner = failure.getCause();
      cause.complete(failure instanceof ExecutionException && inner != null ? inner : failure);
    }
  }

  @Nullable Throwable cause() {
    return cause.getNow(null);
  }

  /** Runs the action on a thread of its own, since a failure may come with any lock held. */
  @SuppressWarnings("FutureReturnValueIgnored") // Starting a thread is all that it does.
  void onFailure(Consumer<Throwable> action) {
    cause.thenAccept(
        failure -> Thread.ofPlatform().name("raft-fatal").start(() -> action.accept(failure)));
  }

  void spawn(String name, Job job) {
    Runnable body =
        () -> {
          try {
            job.run();
          } catch (Exception | Error e) {
            fail(e);
          } finally {
            jobs.remove(Thread.currentThread());
          }
        };
    Thread thread = Thread.ofPlatform().daemon().name(name).unstarted(body);
    jobs.add(thread);
    thread.start();
  }

  /** Runs a job again and again, with a pause before each run. */
  void repeat(String name, long pauseMillis, Job job) {
    repeat(name, () -> pauseMillis, job);
  }

  void repeat(String name, LongSupplier pauseMillis, Job job) {
    spawn(
        name,
        () -> {
          while (!stopping) {
            Thread.sleep(pauseMillis.getAsLong());
            job.run();
          }
        });
  }

  void interruptJobs() {
    stopping = true;
    jobs.forEach(Thread::interrupt);
  }
}
