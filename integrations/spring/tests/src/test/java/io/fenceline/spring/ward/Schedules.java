package io.fenceline.spring.ward;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fenceline.data.Tickets;
import io.fenceline.guard.Guard;
import io.fenceline.spring.Work;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.beans.factory.annotation.Qualifier;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.scheduling.TaskScheduler;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;

/** Requests that leave something behind for other patients: a recurring task, or a future. */
@RestController
class Schedules {
  @Autowired private Guard guard;
  @Autowired private JdbcTemplate sql;
  @Autowired private TaskScheduler scheduler;

  @Autowired
  @Qualifier("applicationTaskExecutor")
  private Executor executor;

  private final ScheduledExecutorService timer = Executors.newScheduledThreadPool(1);
  private volatile CompletableFuture<String> kept = new CompletableFuture<>();

  /** Gives the tickets of a job in a run that began after both reads. */
  @GetMapping("/schedule-between")
  String scheduleBetween(String way, String before, String after) throws InterruptedException {
    var hasRead = new AtomicBoolean();
    var told = new LinkedBlockingQueue<String>();
    Runnable run =
        () -> {
          if (hasRead.get()) {
            try (var job = Work.begin(guard)) {
              told.add(Tickets.withCurrent(Work.current().tickets()).toString());
            }
          }
        };
    var unused = nameOf(before);
    Future<?> runs =
        way.equals("spring")
            ? scheduler.scheduleWithFixedDelay(run, Duration.ofMillis(5))
            : timer.scheduleWithFixedDelay(run, 0, 5, MILLISECONDS);
    unused = nameOf(after);
    hasRead.set(true);
    String tickets = told.take() + told.take();
    runs.cancel(false);
    return tickets;
  }

  /** The future holds the row only if its own task has read it. */
  @GetMapping("/keep-future")
  String keepFuture(String id, boolean holdsRow) {
    kept = CompletableFuture.supplyAsync(() -> holdsRow ? nameOf(id) : "rates", executor);
    return kept.join() + nameOf(id);
  }

  @GetMapping("/kept-future")
  CompletableFuture<String> keptFuture() {
    return kept;
  }

  private String nameOf(String id) {
    return sql.queryForObject("SELECT name FROM person WHERE id = ?", String.class, id);
  }
}
