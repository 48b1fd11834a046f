package io.fenceline.spring.clinic;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.sink.HandOff;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.springframework.beans.factory.annotation.Qualifier;
import org.springframework.boot.autoconfigure.condition.ConditionalOnProperty;
import org.springframework.kafka.annotation.KafkaListener;
import org.springframework.kafka.support.Acknowledgment;
import org.springframework.scheduling.concurrent.ThreadPoolTaskExecutor;
import org.springframework.security.concurrent.DelegatingSecurityContextExecutor;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RestController;

/** Listeners that leave their jobs to tasks, and do not wait for them. */
@RestController
@ConditionalOnProperty("topic")
class Tasks {
  private final Guard guard;
  private final Charts charts;
  private final ThreadPoolTaskExecutor workers;
  private final ThreadPoolTaskExecutor worker;
  private final Jobs.Background background;
  private volatile Acknowledgment kept;
  private volatile Runnable queued;

  Tasks(
      Guard guard,
      Charts charts,
      @Qualifier("workers") ThreadPoolTaskExecutor workers,
      @Qualifier("worker") ThreadPoolTaskExecutor worker,
      Jobs.Background background) {
    this.guard = guard;
    this.charts = charts;
    this.workers = workers;
    this.worker = worker;
    this.background = background;
  }

  @PostMapping("/collect")
  void collect() {
    System.gc();
  }

  @KafkaListener(id = "${topic}-leaves", topics = "${topic}-leaves", autoStartup = "false")
  @KafkaListener(
      id = "${topic}-refetches",
      topics = "${topic}-refetches",
      autoStartup = "false",
      containerFactory = "slowToRefetch")
  void readAndStore(ConsumerRecord<String, String> job) {
    workers.execute(() -> {
      if (charts.findById(job.key()).isPresent()) {
        Jobs.awaitRevoke(guard, job.key());
      }
      try {
        charts.save(new Chart(job.key() + "-done", ""));
      } finally {
        Clinic.say("ended " + job.key());
      }
    });
  }

  /** The job's value says who acknowledges it, and when. */
  @KafkaListener(
      id = "${topic}-overtakes",
      topics = "${topic}-overtakes",
      autoStartup = "false",
      containerFactory = "manual")
  @KafkaListener(
      id = "${topic}-abandons",
      topics = "${topic}-abandons",
      autoStartup = "false",
      containerFactory = "manual")
  void acknowledgeAsTold(ConsumerRecord<String, String> job, Acknowledgment done) {
    switch (job.value()) {
      case "keep" -> kept = done;
      case "after-kept" -> {
        CompletableFuture.runAsync(kept::acknowledge).join();
        done.acknowledge();
        Clinic.say("acknowledged " + job.key());
      }
      default ->
          workers.execute(() -> {
            Clinic.say("at " + job.key());
            Clinic.until(() -> Thread.currentThread().isInterrupted());
          });
    }
  }

  /** Its one worker runs the jobs in order, each once the test opens the gate that it names. */
  @KafkaListener(id = "${topic}-queues", topics = "${topic}-queues", autoStartup = "false")
  @KafkaListener(
      id = "${topic}-unaware",
      topics = "${topic}-unaware",
      autoStartup = "false",
      containerFactory = "manual",
      properties = {Queues.RARE_HEARTBEATS, Queues.LONG_SESSION})
  @KafkaListener(
      id = "${topic}-outlasts",
      topics = "${topic}-outlasts",
      autoStartup = "false",
      containerFactory = "manual",
      properties = {Queues.RARE_HEARTBEATS, Queues.LONG_SESSION})
  @KafkaListener(id = "${topic}-stays", topics = "${topic}-stays", autoStartup = "false")
  void queue(ConsumerRecord<String, String> job) {
    background.run(() -> {
      Clinic.awaitTest(job.key());
      Clinic.say("ran " + job.key());
    });
    Clinic.say("took " + job.key());
  }

  /** Two executors wrap its task, which waits in the queue behind a marker's. */
  @KafkaListener(id = "${topic}-wraps", topics = "${topic}-wraps", autoStartup = "false")
  @KafkaListener(id = "${topic}-hides", topics = "${topic}-hides", autoStartup = "false")
  @KafkaListener(id = "${topic}-buries", topics = "${topic}-buries", autoStartup = "false")
  @KafkaListener(id = "${topic}-defers", topics = "${topic}-defers", autoStartup = "false")
  @KafkaListener(id = "${topic}-postpones", topics = "${topic}-postpones", autoStartup = "false")
  @KafkaListener(id = "${topic}-shelves", topics = "${topic}-shelves", autoStartup = "false")
  @KafkaListener(id = "${topic}-lingers", topics = "${topic}-lingers", autoStartup = "false")
  void queueWrapped(ConsumerRecord<String, String> job) {
    if (job.value() == null) {
      queue(job);
      return;
    }
    Executor secured = new DelegatingSecurityContextExecutor(worker);
    Executor outer =
        task -> {
          List<Runnable> tasks = List.of(task);
          secured.execute(
              job.topic().endsWith("wraps")
                  ? () -> task.run()
                  : () -> tasks.forEach(Runnable::run));
        };
    if (job.topic().endsWith("buries")) {
      outer.execute(
          new FutureTask<>(() -> Clinic.say("ran " + job.key()), true) {
            @Override
            protected void done() {
              Clinic.say("completed " + job.key());
            }
          });
      Clinic.say("took " + job.key());
      return;
    }
    List<Runnable> later = new ArrayList<>();
    var source = CompletableFuture.completedFuture(true);
    Runnable code = () -> Clinic.say("ran " + job.key());
    CompletableFuture<?> future =
        switch (job.topic().replaceFirst(".*-", "")) {
          case "postpones" -> source.thenRunAsync(code, later::add);
          case "shelves" -> source.whenCompleteAsync((result, failure) -> {}, later::add);
          case "lingers" -> {
            // This task's refusal comes while the handler's is still queued behind it.
            worker.execute(code);
            yield source.whenCompleteAsync(
                (result, failure) -> Clinic.say("handled " + job.key()), secured);
          }
          case "defers" -> CompletableFuture.runAsync(code, later::add);
          default -> CompletableFuture.runAsync(code, outer);
        };
    var unused = future.whenComplete((none, failure) -> Clinic.say("completed " + job.key()));
    later.forEach(outer::execute);
    Clinic.say("took " + job.key());
  }

  @PostMapping("/after-queue")
  void afterQueue(String say) {
    background.run(() -> Clinic.say(say));
  }

  /** The record has no tickets, and its key is the one that its task runs under. */
  @KafkaListener(id = "${topic}-names", topics = "${topic}-names", autoStartup = "false")
  void runUnderKey(ConsumerRecord<String, String> marker) {
    background.run(() -> {
      Clinic.awaitTest(marker.topic());
      try {
        guard.run(Ticket.parse(marker.key()), permit -> Clinic.say("ran " + marker.topic()));
      } catch (Refused refused) {
        throw refused.unchecked();
      }
    });
  }

  @PostMapping("/acknowledge-kept")
  void acknowledgeKept() {
    kept.acknowledge();
  }

  /** The job's value says how its task is handed on, and its key where that waits for the test. */
  @KafkaListener(
      id = "${topic}-waits",
      topics = "${topic}-waits",
      autoStartup = "false",
      properties = "max.poll.records=1")
  @KafkaListener(
      id = "${topic}-stages",
      topics = "${topic}-stages",
      autoStartup = "false",
      properties = "max.poll.records=1")
  @SuppressWarnings("FutureReturnValueIgnored")
  void handOn(ConsumerRecord<String, String> job) {
    Runnable task = () -> Clinic.awaitTest(job.key());
    Executor late = stage -> queued = stage;
    switch (job.value()) {
      case "async" -> background.run(task);
      case "submit" -> workers.submit(task);
      case "chain" ->
          CompletableFuture.supplyAsync(job::key).thenRunAsync(task).exceptionally(failure -> null);
      case "fallback" ->
          CompletableFuture.failedFuture(new IllegalStateException())
              .exceptionallyAsync(failure -> finish(task), late);
      case "function" ->
          CompletableFuture.completedFuture("")
              .thenApplyAsync(HandOff.function(unused -> finish(task)), late);
      case "nested" -> workers.execute(() -> CompletableFuture.runAsync(task));
      case "thread" -> new Thread(task).start();
      case "never" -> new CompletableFuture<String>().thenRun(task);
      default -> List.of().parallelStream().forEach(none -> task.run());
    }
    Clinic.say("took " + job.key() + " " + job.value());
  }

  @PostMapping("/run-queued")
  void runQueued() {
    try (Permit.Scope noWork = Permit.outside()) {
      new Thread(queued).start();
    }
  }

  private static Object finish(Runnable task) {
    task.run();
    return true;
  }
}
