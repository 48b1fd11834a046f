package io.fenceline.spring.ward;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.MoreExecutors;
import io.fenceline.base.Ticket;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.sink.HandOff;
import io.fenceline.spring.Work;
import io.fenceline.spring.ward.Rows.Person;
import io.micrometer.observation.Observation;
import jakarta.persistence.EntityManager;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Timer;
import java.util.TimerTask;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RecursiveAction;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.tomcat.util.threads.ThreadPoolExecutor;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.beans.factory.annotation.Qualifier;
import org.springframework.core.task.SimpleAsyncTaskExecutor;
import org.springframework.scheduling.annotation.Async;
import org.springframework.stereotype.Component;
import org.springframework.transaction.support.TransactionTemplate;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RestController;

/** Requests whose tasks follow each other, or fetch data for them. */
@RestController
class Relays {
  @Component
  static class Errands {
    @Async
    public CompletableFuture<String> run(Supplier<String> errand) {
      return CompletableFuture.completedFuture(errand.get());
    }
  }

  @Autowired private Errands errands;
  @Autowired private Guard guard;
  @Autowired private EntityManager context;
  @Autowired private TransactionTemplate transactions;

  @Autowired
  @Qualifier("applicationTaskExecutor")
  private Executor executor;

  private final Map<String, CompletableFuture<String>> waiting = new ConcurrentHashMap<>();
  private final Executor plain = Executors.newSingleThreadExecutor();
  private CompletableFuture<?> tail = CompletableFuture.completedFuture(true);
  private final Map<String, Executor> queues = new ConcurrentHashMap<>();
  private final Map<String, CompletableFuture<?>> chains = new ConcurrentHashMap<>();

  @PostMapping("/save-in-turn")
  synchronized void saveInTurn(String id) throws Refused {
    guard.run(
        Work.current().tickets().get(0),
        permit -> tail = tail.thenRunAsync(() -> save(id, List.of()), executor));
  }

  @PostMapping("/save-in-queue")
  void saveInQueue(String queue, String way, boolean inEffect, String id) throws Refused {
    if (inEffect) {
      guard.run(Work.current().tickets().get(0), permit -> enqueue(queue, way, id));
    } else {
      enqueue(queue, way, id);
    }
  }

  private void enqueue(String queue, String way, String id) {
    List<Ticket> own = Work.current().tickets();
    Runnable task =
        () -> {
          Ward.say("work with " + Work.current().tickets());
          save(id, way.equals("stated") ? own : List.of());
        };
    if (way.equals("guava")) {
      queues
          .computeIfAbsent(queue, unused -> MoreExecutors.newSequentialExecutor(executor))
          .execute(task);
      return;
    }
    CompletableFuture<?> last = chains.getOrDefault(queue, CompletableFuture.completedFuture(true));
    CompletableFuture<?> next =
        switch (way) {
          case "stage" -> last.thenRunAsync(task, executor);
          case "composed" -> last.thenCompose(none -> CompletableFuture.runAsync(task, executor));
          case "relayed" ->
              last.thenCompose(none -> last.thenApply(again -> id))
                  .thenAcceptAsync(value -> task.run(), executor);
          case "combined" ->
              CompletableFuture.supplyAsync(() -> id, Runnable::run)
                  .thenAcceptBothAsync(last, (value, none) -> task.run(), executor);
          case "watched" ->
              last.thenApply(none -> id)
                  .whenComplete((value, failure) -> {})
                  .thenAcceptAsync(value -> task.run(), executor);
          case "handled" -> last.thenApply(none -> id).handleAsync(handler(task), executor);
          case "constant" ->
              last.thenCompose(none -> CompletableFuture.completedFuture(id))
                  .thenAcceptAsync(value -> task.run(), executor);
          case "handed-on" ->
              last.thenRun(() -> Ticket.parse(""))
                  .exceptionallyCompose(failure -> CompletableFuture.runAsync(task, executor));
          case "wrapped" -> last.thenRunAsync(HandOff.runnable(task), executor);
          case "observed" -> last.thenRunAsync(Observation.NOOP.wrap(task), executor);
          case "failure", "stated" ->
              last.thenRun(() -> Ticket.parse("")).handleAsync(handler(task), executor);
          default -> last.thenApply(none -> id).thenAcceptAsync(value -> task.run(), executor);
        };
    chains.put(queue, next);
  }

  private static BiFunction<Object, Throwable, @Nullable Void> handler(Runnable task) {
    return (result, failure) -> {
      task.run();
      return null;
    };
  }

  @PostMapping("/save-when-given")
  void saveWhenGiven(String id) {
    var shared = new CompletableFuture<String>();
    var unused = shared.thenAccept(value -> save(id, List.of()));
    waiting.put(id, shared);
  }

  @PostMapping("/save-by-two-types")
  void saveByTwoTypes(String id) {
    class Both implements Runnable, Supplier<String> {
      @Override
      public void run() {
        save(id, List.of());
      }

      @Override
      public String get() {
        return id;
      }
    }
    var shared = new CompletableFuture<String>();
    var unused = shared.thenRun(new Both());
    waiting.put(id, shared);
  }

  @PostMapping("/signal")
  void signal(String id) {
    requireNonNull(waiting.get(id)).complete(null);
  }

  @PostMapping("/write-after-effects")
  void writeAfterEffects(String first, String second, String gate) throws Refused {
    var text = new StringBuilder();
    guard.run(Ticket.parse(first), permit -> text.append("secret"));
    Ward.awaitTest(gate);
    guard.run(Ticket.parse(second), permit -> Ward.say("inside " + write(gate + "in", "own")));
    Ward.say("outside " + write(gate + "out", text.toString()));
  }

  /** The later effect lets the earlier one's value out, and does not name its ticket. */
  @PostMapping("/write-in-later-effect")
  void writeInLaterEffect(String way, String first, String second, String gate) throws Refused {
    String text = fetch(Ticket.parse(first));
    Ward.awaitTest(gate);
    Supplier<String> write =
        () -> {
          try {
            return Files.writeString(Path.of(gate), text).toString();
          } catch (IOException refused) {
            throw new UncheckedIOException(refused);
          }
        };
    try {
      guard.run(
          Ticket.parse(second),
          permit -> {
            var unused =
                switch (way) {
                  case "async" -> errands.run(write).join();
                  case "plain" -> CompletableFuture.supplyAsync(write, plain).join();
                  default -> write.get();
                };
          });
    } catch (RuntimeException refused) {
      Ward.say((refused.toString().contains("Work.begin") ? "told " : refused + " ") + gate);
    }
  }

  private static String write(String file, String text) {
    try {
      Files.writeString(Path.of(file), text);
      return "wrote " + file;
    } catch (IOException refused) {
      return "refused " + file;
    }
  }

  @PostMapping("/read-when-given")
  void readWhenGiven(String id) {
    var shared = new CompletableFuture<String>();
    var unused =
        shared.thenAccept(value -> {
          transactions.executeWithoutResult(status -> context.find(Person.class, id));
          Ward.say("has read " + id);
        });
    waiting.put(id, shared);
  }

  /** It has no ticket of its own. */
  @PostMapping("/give-and-save")
  void giveAndSave(String to, String id) throws Refused {
    Work.current().readFor(List.of());
    requireNonNull(waiting.get(to)).complete("value");
    save(id, List.of());
  }

  @PostMapping("/give")
  void give(String id, String ticket) throws Refused {
    guard.run(Ticket.parse(ticket), permit -> requireNonNull(waiting.get(id)).complete("value"));
  }

  @PostMapping("/make")
  void make(String id, boolean isPlain) {
    Supplier<Boolean> finding =
        () -> {
          Ward.awaitTest(id);
          return true;
        };
    chains.put(id, CompletableFuture.supplyAsync(finding, isPlain ? plain : executor));
  }

  /** Its own stages give the very same object as the other's. */
  @PostMapping("/take")
  void take(String way, String id, String ticket) {
    CompletableFuture<?> others = requireNonNull(chains.get(id));
    var own = CompletableFuture.supplyAsync(() -> true, Runnable::run);
    Runnable task =
        () -> {
          boolean has = Work.current().tickets().contains(Ticket.parse(ticket));
          Ward.say("taken " + (has ? "under" : "without") + " its maker's ticket " + id);
        };
    var unused =
        switch (way) {
          case "derived" ->
              others.thenApply(String::valueOf).thenAcceptAsync(text -> task.run(), executor);
          case "relayed" ->
              own.thenCompose(same -> others).thenAcceptAsync(value -> task.run(), executor);
          case "combined" -> own.thenAcceptBothAsync(others, (a, b) -> task.run(), executor);
          default -> others.thenAcceptAsync(value -> task.run(), executor);
        };
  }

  private void save(String id, List<Ticket> stated) {
    Ward.awaitTest(id);
    var person = new Person();
    person.id = id;
    if (!stated.isEmpty()) {
      person.carry(stated);
    }
    try {
      transactions.executeWithoutResult(status -> context.persist(person));
    } catch (RuntimeException failure) {
      boolean isGuess = String.valueOf(failure).contains("cannot tell which grants");
      Ward.say(isGuess ? "would be a guess " + id : "failed: " + failure);
    }
    Ward.say("done " + id);
  }

  @GetMapping("/fetch-in-task")
  String fetchInTask(String ticket, String gate) {
    String text = CompletableFuture.supplyAsync(() -> fetch(Ticket.parse(ticket)), plain).join();
    Ward.awaitTest(gate);
    return text;
  }

  @GetMapping("/fetch-further-away")
  String fetchFurtherAway(String way, String ticket, String gate) throws Exception {
    Supplier<String> fetch = () -> fetch(Ticket.parse(ticket));
    Supplier<String> handedOn =
        switch (way.substring(way.indexOf('-') + 1)) {
          case "spring" -> () -> CompletableFuture.supplyAsync(fetch, executor).join();
          case "async" -> () -> errands.run(fetch).join();
          case "transaction" -> () -> transactions.execute(status -> errands.run(fetch).join());
          case "plain" -> () -> CompletableFuture.supplyAsync(fetch, plain).join();
          case "exceptionally", "handle" -> () -> inHandler(way, fetch);
          case "any", "recursive", "timer", "subclass" -> () -> inOtherTask(way, fetch);
          default -> fetch;
        };
    String text;
    if (way.startsWith("stream")) {
      text = inStream(handedOn);
    } else {
      var task =
          new FutureTask<String>(() ->
              way.equals("nested")
                  ? CompletableFuture.supplyAsync(fetch, plain).join()
                  : handedOn.get());
      new Thread(task).start();
      text = task.get();
    }
    Ward.say("fetched " + text + " " + gate);
    Ward.awaitTest(gate);
    return text;
  }

  private static String inHandler(String way, Supplier<String> fetch) {
    var source = new CompletableFuture<String>();
    CompletableFuture<String> result =
        way.endsWith("handle")
            ? source.handle((none, failure) -> fetch.get())
            : source.exceptionally(failure -> fetch.get());
    var unused = source.orTimeout(1, TimeUnit.MILLISECONDS);
    return result.join();
  }

  private static String inOtherTask(String way, Supplier<String> fetch) {
    var result = new CompletableFuture<String>();
    var pool = new ForkJoinPool(1);
    var timer = new Timer();
    try {
      switch (way) {
        case "stream-any" -> result.complete(pool.invokeAny(List.<Callable<String>>of(fetch::get)));
        case "stream-recursive" ->
            pool.execute(
                new RecursiveAction() {
                  @Override
                  protected void compute() {
                    result.complete(fetch.get());
                  }
                });
        case "stream-timer" ->
            timer.schedule(
                new TimerTask() {
                  @Override
                  public void run() {
                    result.complete(fetch.get());
                  }
                },
                0);
        default ->
            new Thread() {
              @Override
              public void run() {
                result.complete(fetch.get());
              }
            }.start();
      }
      return result.get();
    } catch (InterruptedException | ExecutionException e) {
      throw new IllegalStateException(e);
    } finally {
      pool.shutdown();
      timer.cancel();
    }
  }

  /** Gives the tickets of the task between, and those of the request. */
  @GetMapping("/fetch-unfollowed")
  String fetchUnfollowed(String way, String ticket) {
    var result = new CompletableFuture<String>();
    class Task implements Runnable {
      @Override
      public void run() {
        try {
          Supplier<String> fetch = () -> fetch(Ticket.parse(ticket));
          result.complete(
              way.equals("spring")
                  ? CompletableFuture.supplyAsync(fetch, executor).join()
                  : fetch.get());
        } catch (RuntimeException refused) {
          result.complete(refused.toString());
        }
      }
    }
    class Both extends Task implements Callable<Boolean> {
      @Override
      public Boolean call() {
        return true;
      }
    }
    var pool = new ThreadPoolExecutor(1, 1, 0, TimeUnit.SECONDS, new LinkedBlockingQueue<>());
    try (var limited = new SimpleAsyncTaskExecutor()) {
      limited.setConcurrencyLimit(1);
      switch (way) {
        case "tomcat", "spring" -> pool.execute(new Task());
        case "limited" -> limited.execute(new Task());
        default -> plain.execute(new Both());
      }
      return result.join() + "\n" + Work.current().tickets();
    } finally {
      pool.shutdown();
    }
  }

  @GetMapping("/find-further-away")
  String findFurtherAway(String id, boolean twice) {
    Supplier<String> find =
        () -> transactions.execute(status -> context.find(Person.class, id).name);
    Supplier<List<Ticket>> between =
        () -> {
          Supplier<String> read = () -> errands.run(find).join();
          var unused =
              twice
                  ? CompletableFuture.supplyAsync(read, task -> new Thread(task).start()).join()
                  : read.get();
          return requireNonNull(Permit.current()).tickets();
        };
    return CompletableFuture.supplyAsync(between, plain).join() + "\n" + Work.current().tickets();
  }

  /** The request's own thread fetches nothing, and waits until another has taken a part. */
  private static String inStream(Supplier<String> fetch) {
    Thread request = Thread.currentThread();
    var taken = new Semaphore(0);
    return Stream.of(1, 2)
        .parallel()
        .map(part -> {
          if (request.equals(Thread.currentThread())) {
            taken.acquireUninterruptibly();
            return "";
          }
          taken.release();
          return fetch.get();
        })
        .reduce("", (first, second) -> first.isEmpty() ? second : first);
  }

  private String fetch(Ticket ticket) {
    try {
      return guard.call(List.of(ticket), EffectOptions.DEFAULT, permit -> "secret");
    } catch (Refused refused) {
      throw refused.unchecked();
    }
  }
}
