package io.fenceline.log;

import io.fenceline.log.core.Core;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries what one network thread reads from agents to the core's thread. Waking that thread costs
 * more than reading a report, so the answers to a round go together, once the last has come.
 *
 * <p>Invariant: messages and closings reach the core in the order in which they were added.
 */
final class ReportBatch {
  /** How long an answer waits for the others. */
  private static final long PATIENCE_MICROS = 1_000;

  private final EventExecutor loop;
  private final Consumer<Consumer<Core>> core;
  private final AtomicInteger owed = new AtomicInteger();

  // The loop's thread owns these.
  private List<Consumer<Core>> tasks = new ArrayList<>();
  private @Nullable Future<?> timer;
  private boolean due;

  ReportBatch(EventExecutor loop, Consumer<Consumer<Core>> core) {
    this.loop = loop;
    this.core = core;
  }

  /** Any thread may say that one more link owes an answer, or one fewer. */
  void owe(int change) {
    owed.addAndGet(change);
  }

  /** On the loop's thread. */
  void add(Consumer<Core> task, boolean isAnswer) {
    tasks.add(task);
    if (due) {
      return;
    }
    if (!isAnswer || owed.get() <= 0) {
      // After the other sockets that are ready now.
      due = true;
      loop.execute(this::handOver);
    } else if (timer == null) {
      timer = loop.schedule(this::handOver, PATIENCE_MICROS, TimeUnit.MICROSECONDS);
    }
  }

  private void handOver() {
    if (timer != null) {
      timer.cancel(false);
      timer = null;
    }
    due = false;
    List<Consumer<Core>> batch = tasks;
    if (!batch.isEmpty()) {
      tasks = new ArrayList<>();
      core.accept(running -> batch.forEach(task -> task.accept(running)));
    }
  }
}
