package io.fenceline.keycloak;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jboss.logging.Logger;

/** The provider's repeated tasks. Each has a thread, so that one which waits holds up no other. */
final class Background implements AutoCloseable {
  private static final Logger LOG = Logger.getLogger(Background.class);

  private final List<ScheduledExecutorService> threads = new CopyOnWriteArrayList<>();

  void repeat(String name, long pauseSeconds, Runnable task) {
    var thread = Executors.newSingleThreadScheduledExecutor(work -> new Thread(work, name));
    threads.add(thread);
    var unused =
        thread.scheduleWithFixedDelay(
            () -> attempt("run " + name, task), pauseSeconds, pauseSeconds, TimeUnit.SECONDS);
  }

  static void attempt(String what, Runnable step) {
    try {
      step.run();
    } catch (RuntimeException failure) {
      LOG.errorf(failure, "cannot %s yet", what);
    }
  }

  @Override
  public void close() {
    threads.forEach(ExecutorService::shutdownNow);
  }
}
