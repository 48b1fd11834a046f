package io.fenceline.spring.clinic;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import io.fenceline.base.Ticket;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.sink.HandOff;
import io.fenceline.spring.LibraryJob;
import io.fenceline.spring.Work;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.springframework.beans.factory.annotation.Qualifier;
import org.springframework.boot.autoconfigure.condition.ConditionalOnProperty;
import org.springframework.cache.Cache;
import org.springframework.cache.CacheManager;
import org.springframework.core.task.AsyncTaskExecutor;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.kafka.annotation.KafkaListener;
import org.springframework.kafka.core.KafkaTemplate;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.transaction.support.TransactionTemplate;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;

/** Listeners that run each job on an executor of the JDK's. */
@RestController
@ConditionalOnProperty("topic")
class Pool {
  private final ExecutorService pool = Executors.newSingleThreadExecutor();
  private final Set<String> tried = ConcurrentHashMap.newKeySet();
  private final Guard guard;
  private final AsyncTaskExecutor workers;
  private final CacheManager caches;
  private final Charts charts;
  private final JdbcTemplate jdbc;
  private final TransactionTemplate transactions;
  private final KafkaTemplate<String, String> kafka;

  Pool(
      Guard guard,
      @Qualifier("workers") AsyncTaskExecutor workers,
      CacheManager caches,
      Charts charts,
      JdbcTemplate jdbc,
      TransactionTemplate transactions,
      KafkaTemplate<String, String> kafka) {
    this.guard = guard;
    this.workers = workers;
    this.caches = caches;
    this.charts = charts;
    this.jdbc = jdbc;
    this.transactions = transactions;
    this.kafka = kafka;
  }

  @GetMapping("/work-after-transaction")
  String workAfterTransaction() throws InterruptedException, ExecutionException {
    try (Permit.Scope noWork = Permit.outside()) {
      return pool.submit(
              () -> {
                transactions.executeWithoutResult(status -> {});
                try {
                  return "work with " + Work.current().tickets();
                } catch (IllegalStateException noWorkLeft) {
                  return "none";
                }
              })
          .get();
    }
  }

  @KafkaListener(id = "${topic}-pooled", topics = "${topic}-pooled", autoStartup = "false")
  @KafkaListener(id = "${topic}-copies", topics = "${topic}-copies", autoStartup = "false")
  @KafkaListener(id = "${topic}-announces", topics = "${topic}-announces", autoStartup = "false")
  @KafkaListener(id = "${topic}-prints", topics = "${topic}-prints", autoStartup = "false")
  @KafkaListener(id = "${topic}-relays", topics = "${topic}-relays", autoStartup = "false")
  void take(ConsumerRecord<String, String> job) throws InterruptedException, ExecutionException {
    pool.submit(() -> run(job)).get();
  }

  /** A deletion marker's key names a chart, and says how the task that deletes it is handed on. */
  @KafkaListener(id = "${topic}-removes", topics = "${topic}-removes", autoStartup = "false")
  @SuppressWarnings("FutureReturnValueIgnored")
  void remove(ConsumerRecord<String, String> marker) {
    String[] words = marker.key().split(" ", -1);
    Runnable task =
        () -> {
          Clinic.awaitTest(words[0] + "-" + words[1]);
          charts.deleteById(words[0]);
        };
    switch (words[1]) {
      case "execute" -> pool.execute(task);
      case "hand-off" -> pool.execute(HandOff.runnable(task));
      case "callable" ->
          pool.submit(() -> {
            task.run();
            return true;
          });
      default -> CompletableFuture.runAsync(task, pool);
    }
  }

  @KafkaListener(id = "${topic}-logs", topics = "${topic}-logs", autoStartup = "false")
  void printAndCatch(ConsumerRecord<String, String> job) {
    pool.execute(() -> {
      try {
        print(job);
      } catch (UncheckedIOException logged) {
        Clinic.say("logged " + job.key());
      }
    });
  }

  @KafkaListener(id = "${topic}-effects", topics = "${topic}-effects", autoStartup = "false")
  @KafkaListener(
      id = "${topic}-effects-task",
      topics = "${topic}-effects-task",
      autoStartup = "false")
  void printInEffect(ConsumerRecord<String, String> job) throws Exception {
    guard.<Exception>run(
        Work.current().tickets(),
        EffectOptions.DEFAULT,
        permit -> {
          if (job.value().equals("in-task")) {
            pool.submit(() -> print(job)).get();
          } else {
            print(job);
          }
        });
  }

  /** Reads inside an effect on a thread of its own: bare, in a transaction, and in a work. */
  @GetMapping("/read-without-work")
  String readWithoutWork(String id, String ticket) throws InterruptedException, ExecutionException {
    Runnable bare = () -> jdbc.queryForList("SELECT body FROM chart WHERE id = ?", id);
    Runnable inWork =
        () -> {
          try (Permit.Scope work = Work.begin(guard)) {
            bare.run();
          }
        };
    Cache cache = Objects.requireNonNull(caches.getCache("texts"));
    // After an effect and a row, the entry's source is only a guess.
    Callable<String> put =
        () -> {
          try (Permit.Scope work = Work.begin(guard)) {
            String outcome = tryUnder(Ticket.parse(ticket), bare);
            cache.put(id + "-put", "made from the row");
            return outcome;
          }
        };
    List<Runnable> reads =
        List.of(
            bare,
            () -> charts.existsById(id),
            () -> Objects.requireNonNull(cache.get(id + "-put")),
            () -> onWorkers(bare),
            inWork,
            () -> onWorkers(inWork));
    List<String> outcomes = new ArrayList<>();
    try (Permit.Scope noWork = Permit.outside()) {
      pool.submit(put).get();
      for (Runnable read : reads) {
        outcomes.add(pool.submit(() -> tryUnder(Ticket.parse(ticket), read)).get());
      }
    }
    return String.join(", ", outcomes);
  }

  /** As above, in a task that a timer gives to Spring's executor, and in a task of that task. */
  @GetMapping("/read-later-without-work")
  String readLaterWithoutWork(String id, String ticket)
      throws InterruptedException, ExecutionException {
    Runnable bare = () -> jdbc.queryForList("SELECT body FROM chart WHERE id = ?", id);
    Runnable inWork =
        () -> {
          try (Permit.Scope work = Work.begin(guard)) {
            bare.run();
          }
        };
    Executor later = CompletableFuture.delayedExecutor(1, TimeUnit.MILLISECONDS, workers);
    List<String> outcomes = new ArrayList<>();
    try (Permit.Scope noWork = Permit.outside()) {
      for (Runnable task : List.of(bare, () -> onWorkers(bare), inWork)) {
        Runnable read = () -> CompletableFuture.runAsync(task, later).join();
        outcomes.add(pool.submit(() -> tryUnder(Ticket.parse(ticket), read)).get());
      }
    }
    return String.join(", ", outcomes);
  }

  /** As above, in a task of that task which reads only once the first has ended. */
  @GetMapping("/read-last-without-work")
  String readLastWithoutWork(String id, String ticket, boolean onJdk)
      throws InterruptedException, ExecutionException {
    Executor later = CompletableFuture.delayedExecutor(1, TimeUnit.MILLISECONDS, workers);
    Executor second = onJdk ? ForkJoinPool.commonPool() : workers;
    var firstHasEnded = new CompletableFuture<Boolean>();
    Runnable bare =
        () -> {
          firstHasEnded.join();
          // The first task's future completes just before its permit closes.
          LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
          jdbc.queryForList("SELECT body FROM chart WHERE id = ?", id);
        };
    Runnable read =
        () -> {
          var last = new AtomicReference<CompletableFuture<Void>>();
          CompletableFuture.runAsync(
                  () -> last.set(CompletableFuture.runAsync(bare, second)), later)
              .join();
          firstHasEnded.complete(true);
          last.get().join();
        };
    try (Permit.Scope noWork = Permit.outside()) {
      return pool.submit(() -> tryUnder(Ticket.parse(ticket), read)).get();
    }
  }

  private void onWorkers(Runnable task) {
    try {
      workers.submit(task).get();
    } catch (InterruptedException | ExecutionException failure) {
      throw new IllegalStateException(failure);
    }
  }

  private String tryUnder(Ticket ticket, Runnable read) throws Refused {
    try {
      LibraryJob.run(guard, ticket, read);
      return "read";
    } catch (RuntimeException failure) {
      return String.valueOf(failure.getMessage()).contains("Work.begin") ? "refused" : "" + failure;
    }
  }

  private void run(ConsumerRecord<String, String> job) {
    switch (job.value()) {
      case "save" -> charts.save(new Chart(job.key(), "saved"));
      case "copy" -> {
        String text =
            jdbc.queryForObject("SELECT body FROM chart WHERE id = ?", String.class, job.key());
        kafka.send(job.topic() + "-out", text).join();
        charts.save(new Chart(job.key() + "-copy", text));
      }
      case "relay" -> relay(pool, job.key(), 30_000);
      case "spring-relay" -> relay(workers, job.key(), 30_000);
      case "print" -> print(job);
      default ->
          transactions.executeWithoutResult(status ->
              TransactionSynchronizationManager.registerSynchronization(
                  new TransactionSynchronization() {
                    @Override
                    public void afterCommit() {
                      announce(job);
                    }
                  }));
    }
  }

  private void relay(Executor executor, String id, int tasks) {
    if (tasks == 0) {
      charts.save(new Chart(id, "relayed"));
    } else {
      executor.execute(() -> relay(executor, id, tasks - 1));
    }
  }

  private void print(ConsumerRecord<String, String> job) {
    String text = charts.findById(job.key()).map(chart -> chart.body).orElse("gone");
    Clinic.awaitTest(job.topic());
    try {
      Files.writeString(Path.of(job.topic() + ".txt"), text, CREATE, APPEND);
    } catch (IOException refused) {
      throw new UncheckedIOException(refused);
    }
  }

  /** A send needs more of the lease than a task does, so it is refused before that is aborted. */
  private void announce(ConsumerRecord<String, String> job) {
    boolean isFirst = tried.add(job.key());
    try {
      do {
        kafka.send(job.topic() + "-out", isFirst ? "early" : "last").join();
        LockSupport.parkNanos(20_000_000);
      } while (isFirst);
    } catch (RuntimeException logged) {
      Clinic.say("logged " + job.key());
    }
  }
}
