package io.fenceline.spring.app;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import io.fenceline.spring.Markers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.springframework.beans.factory.annotation.Qualifier;
import org.springframework.core.task.AsyncTaskExecutor;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.scheduling.annotation.Async;
import org.springframework.scheduling.concurrent.ThreadPoolTaskScheduler;
import org.springframework.stereotype.Service;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RestController;

/** Effects that leave a plain write to one of Spring's threads. */
@RestController
class Background {
  @Service
  static class Archive {
    @Async
    public void store(String file) {
      writeWhenTold(file);
    }

    @Async
    public CompletableFuture<String> storeAndTell(String file) {
      writeWhenTold(file);
      return CompletableFuture.completedFuture(file);
    }
  }

  private final Guard guard;
  private final Archive archive;
  private final JdbcTemplate jdbc;
  private final AsyncTaskExecutor executor;
  private final ThreadPoolTaskScheduler scheduler = new ThreadPoolTaskScheduler();

  Background(
      Guard guard,
      Archive archive,
      @Qualifier("applicationTaskExecutor") AsyncTaskExecutor executor,
      JdbcTemplate jdbc) {
    this.jdbc = jdbc;
    this.guard = guard;
    this.archive = archive;
    this.executor = executor;
    scheduler.setDaemon(true);
    scheduler.initialize();
  }

  @PostMapping("/background")
  @SuppressWarnings("FutureReturnValueIgnored")
  void background(String way, String ticket, String file) throws Refused {
    Runnable task = () -> writeWhenTold(file);
    guard.run(
        Ticket.parse(ticket),
        permit -> {
          switch (way) {
            case "async" -> archive.store(file);
            case "async-future" -> archive.storeAndTell(file);
            case "execute" -> executor.execute(task);
            case "submit" -> executor.submit(task);
            default -> scheduler.schedule(task, Instant.now());
          }
        });
  }

  /** No effect: the request's own tickets must follow the task to a thread that is not Spring's. */
  @PostMapping("/background/insert")
  @SuppressWarnings("FutureReturnValueIgnored")
  void insert(String way, String id, String file) {
    Runnable task =
        () -> {
          try {
            writeWhenTold(file);
            jdbc.update("INSERT INTO visit VALUES (?)", id);
          } finally {
            Markers.print("tried " + id);
          }
        };
    if (way.equals("thread")) {
      new Thread(task).start();
    } else {
      CompletableFuture.runAsync(task);
    }
  }

  private static void writeWhenTold(String file) {
    try {
      Markers.print("began " + file);
      while (!Files.exists(Path.of(file + ".go"))) {
        Thread.sleep(10);
      }
      Files.writeString(Path.of(file), "secret");
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException(e);
    } finally {
      Markers.print("ended " + file);
    }
  }
}
