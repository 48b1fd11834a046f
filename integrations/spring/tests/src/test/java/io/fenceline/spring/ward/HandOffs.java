package io.fenceline.spring.ward;

import io.fenceline.spring.Work;
import io.fenceline.spring.ward.Rows.Person;
import jakarta.persistence.EntityManager;
import java.time.Instant;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.beans.factory.annotation.Qualifier;
import org.springframework.scheduling.TaskScheduler;
import org.springframework.scheduling.annotation.Async;
import org.springframework.scheduling.concurrent.ConcurrentTaskScheduler;
import org.springframework.security.concurrent.DelegatingSecurityContextExecutor;
import org.springframework.stereotype.Component;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RestController;

/** Reads a name, and leaves it to another thread to let that out once the test says so. */
@RestController
class HandOffs {
  @Component
  static class Methods {
    @Async
    public void run(Runnable task) {
      task.run();
    }
  }

  @Autowired private EntityManager context;
  @Autowired private Outputs outputs;
  @Autowired private Methods methods;
  @Autowired private TaskScheduler scheduler;

  @Autowired
  @Qualifier("applicationTaskExecutor")
  private Executor executor;

  private final ScheduledExecutorService plain = Executors.newScheduledThreadPool(2);

  /** Nothing can follow a task through it. */
  private final BlockingQueue<Runnable> queue = new LinkedBlockingQueue<>();

  HandOffs() {
    var worker =
        new Thread(() -> {
          try {
            while (true) {
              queue.take().run();
            }
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          }
        });
    worker.setDaemon(true);
    worker.start();
  }

  @PostMapping("/hand-off")
  @SuppressWarnings("FutureReturnValueIgnored")
  void handOff(String way, String from, String to) {
    Work.current().readerAddsNothing();
    String name = context.find(Person.class, from).name;
    Runnable task =
        () -> {
          Ward.awaitTest(to);
          outputs.letOut(name, to);
          Ward.say("done " + to);
        };
    switch (way) {
      case "async" -> methods.run(task);
      case "scheduler" -> scheduler.schedule(task, Instant.now().plusMillis(20));
      case "executor" -> executor.execute(task);
      case "secured" -> new DelegatingSecurityContextExecutor(plain).execute(task);
      case "own-scheduler" -> new ConcurrentTaskScheduler(plain).schedule(task, Instant.now());
      case "queue" -> queue.add(task);
      default -> throw new IllegalArgumentException(way);
    }
  }
}
