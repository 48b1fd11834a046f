package io.fenceline.spring.programs;

import static io.fenceline.spring.programs.Interpreter.unchecked;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RecursiveAction;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.beans.factory.annotation.Qualifier;
import org.springframework.core.task.AsyncTaskExecutor;
import org.springframework.scheduling.TaskScheduler;
import org.springframework.scheduling.annotation.Async;
import org.springframework.stereotype.Component;

/** Runs a part of a program on another thread, in each way that the manual allows, and waits. */
@Component
class HandOffs {
  @Component
  static class Methods {
    @Async("applicationTaskExecutor")
    public CompletableFuture<String> run(Supplier<String> body) {
      return CompletableFuture.completedFuture(body.get());
    }
  }

  /** A stage that waits for another work. The latch opens once the stage has ended. */
  private record Shared(CompletableFuture<String> source, CountDownLatch ended) {}

  private static final int WAIT_SECONDS = 20;

  @Autowired private Methods methods;
  @Autowired private TaskScheduler scheduler;

  @Autowired
  @Qualifier("applicationTaskExecutor")
  private AsyncTaskExecutor springs;

  private final ExecutorService plain = Executors.newCachedThreadPool();
  private final ScheduledExecutorService timer = Executors.newScheduledThreadPool(16);
  private final ForkJoinPool forks = new ForkJoinPool(16);
  private final Map<String, BlockingQueue<Optional<Shared>>> shared = new ConcurrentHashMap<>();

  String run(String way, Supplier<String> body) throws Exception {
    return switch (way) {
      case "async" -> await(methods.run(body));
      case "spring" -> await(springs.submit(body::get));
      case "plain" -> await(plain.submit(body::get));
      case "invoke" -> await(plain.invokeAll(List.<Callable<String>>of(body::get)).get(0));
      case "timer" -> await(timer.schedule(body::get, 1, MILLISECONDS));
      case "spring-future" -> await(CompletableFuture.supplyAsync(body, springs));
      case "plain-future" -> await(CompletableFuture.supplyAsync(body, plain));
      case "delayed" ->
          await(
              CompletableFuture.supplyAsync(
                  body, CompletableFuture.delayedExecutor(1, MILLISECONDS, springs)));
      case "chained" ->
          await(CompletableFuture.supplyAsync(() -> "", springs).thenApply(none -> body.get()));
      case "sibling" -> afterSibling(body);
      case "stream" -> inStream(body);
      default -> told(way, body);
    };
  }

  /** The second task has begun before the first makes the text, and gives it back. */
  private String afterSibling(Supplier<String> body) throws Exception {
    var begun = new CountDownLatch(1);
    Future<String> first =
        plain.submit(() -> {
          begun.await();
          return body.get();
        });
    return await(
        springs.submit(() -> {
          begun.countDown();
          return await(first);
        }));
  }

  private static String inStream(Supplier<String> body) {
    Thread caller = Thread.currentThread();
    var taken = new CountDownLatch(1);
    var isFirst = new AtomicBoolean(true);
    return Stream.of(1, 2)
        .parallel()
        .map(part -> {
          if (caller.equals(Thread.currentThread())) {
            // If no other thread is free, the caller runs it after all.
            var unused = unchecked(() -> taken.await(20, MILLISECONDS));
          }
          taken.countDown();
          return isFirst.getAndSet(false) ? body.get() : "";
        })
        .collect(Collectors.joining());
  }

  /** For the ways that give no future. */
  private String told(String way, Supplier<String> body) throws Exception {
    var result = new LinkedBlockingQueue<Object>();
    Runnable task = telling(result, body);
    switch (way) {
      case "thread" -> new Thread(task).start();
      case "scheduler" -> {
        var unused = scheduler.schedule(task, Instant.now());
      }
      case "fork" ->
          forks.execute(
              new RecursiveAction() {
                @Override
                protected void compute() {
                  task.run();
                }
              });
      default -> throw new IllegalArgumentException(way);
    }
    return awaitAnswer(result);
  }

  static Runnable telling(BlockingQueue<Object> result, Supplier<String> body) {
    return () -> {
      try {
        result.add(body.get());
      } catch (RuntimeException failure) {
        result.add(failure);
      }
    };
  }

  static String awaitAnswer(BlockingQueue<Object> result) throws InterruptedException {
    Object found = Objects.requireNonNull(result.poll(WAIT_SECONDS, SECONDS), "Timeout");
    if (found instanceof RuntimeException failure) {
      throw failure;
    }
    return (String) found;
  }

  /** Adds a stage to a future that another work completes, perhaps with its own text. */
  String stage(String way, String id, Function<String, String> body) throws Exception {
    var source = new CompletableFuture<String>();
    Function<String, String> code = value -> body.apply(Objects.toString(value, ""));
    CompletableFuture<String> stage =
        switch (way) {
          case "stage-sync" -> source.thenApply(code);
          case "stage-spring" -> source.thenApplyAsync(code, springs);
          case "stage-plain" -> source.thenApplyAsync(code, plain);
          case "stage-handle" -> source.handle((value, failure) -> code.apply(value));
          default -> source.thenCompose(value -> methods.run(() -> code.apply(value)));
        };
    var ended = new CountDownLatch(1);
    queueOf(id).add(Optional.of(new Shared(source, ended)));
    try {
      return await(stage);
    } finally {
      ended.countDown();
    }
  }

  void complete(String way, String id, String text) throws InterruptedException {
    Shared stage = queueOf(id).take().orElse(null);
    if (stage != null) {
      var unused =
          way.equals("complete-failure")
              ? stage.source().completeExceptionally(new ArithmeticException("the host's"))
              : stage.source().complete(way.equals("complete-value") ? text : null);
      stage.ended().await();
    }
  }

  void giveUp(String id) {
    queueOf(id).add(Optional.empty());
  }

  private BlockingQueue<Optional<Shared>> queueOf(String id) {
    return shared.computeIfAbsent(id, unused -> new LinkedBlockingQueue<>());
  }

  private static String await(Future<String> future) throws Exception {
    return future.get(WAIT_SECONDS, SECONDS);
  }
}
