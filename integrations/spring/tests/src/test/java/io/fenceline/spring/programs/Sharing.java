package io.fenceline.spring.programs;

import static io.fenceline.spring.programs.Interpreter.unchecked;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;
import java.util.function.Supplier;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.beans.factory.annotation.Qualifier;
import org.springframework.core.task.AsyncTaskExecutor;
import org.springframework.stereotype.Component;

/** What one work makes for another to use: the future of a task, or a worker with a queue. */
@Component
class Sharing {
  private static final int WAIT_SECONDS = 20;

  /** The host goes on once its guest's program has ended. */
  private static final class Meeting {
    final BlockingQueue<Future<String>> offered = new LinkedBlockingQueue<>();
    final BlockingQueue<Runnable> jobs = new LinkedBlockingQueue<>();
    final CountDownLatch asked = new CountDownLatch(1);
    final CountDownLatch over = new CountDownLatch(1);
  }

  @Autowired private HandOffs.Methods methods;

  @Autowired
  @Qualifier("applicationTaskExecutor")
  private AsyncTaskExecutor springs;

  private final ExecutorService plain = Executors.newCachedThreadPool();
  private final Map<String, Meeting> meetings = new ConcurrentHashMap<>();

  /** A late task begins only once its guest has the future. Any other has ended by then. */
  void offer(String way, String id, Supplier<String> body) throws Exception {
    Meeting meeting = meetingOf(id);
    boolean isLate = way.equals("offer-late");
    Future<String> future =
        switch (way) {
          case "offer-async" -> methods.run(body);
          case "offer-submitted" -> springs.submit(body::get);
          case "offer-composed" ->
              CompletableFuture.completedFuture("").thenCompose(none -> methods.run(body));
          case "offer-watched" ->
              CompletableFuture.supplyAsync(body, springs).whenComplete((text, failure) -> {});
          default ->
              CompletableFuture.supplyAsync(
                  () -> {
                    var unused = isLate && unchecked(() -> meeting.asked.await(20, SECONDS));
                    return body.get();
                  },
                  springs);
        };
    while (!isLate && !future.isDone()) {
      Thread.sleep(1);
    }
    meeting.offered.add(future);
    meeting.over.await();
  }

  String take(String way, String id) throws Exception {
    Meeting meeting = meetingOf(id);
    Future<String> future = requireNonNull(meeting.offered.poll(WAIT_SECONDS, SECONDS), "Timeout");
    Future<?> taken = future instanceof CompletableFuture<String> it ? derive(way, it) : future;
    meeting.asked.countDown();
    return way.equals("take-join") && taken instanceof CompletableFuture<?> it
        ? (String) it.join()
        : (String) taken.get(WAIT_SECONDS, SECONDS);
  }

  private Future<?> derive(String way, CompletableFuture<String> future) {
    return switch (way) {
      case "take-stage" -> future.thenApply(String::strip).thenApply(text -> text + "");
      case "take-identity" -> future.thenApply(Function.identity());
      case "take-any" -> CompletableFuture.anyOf(new CompletableFuture<>(), future);
      case "take-copy" -> future.minimalCompletionStage().toCompletableFuture().copy();
      case "take-combined" ->
          CompletableFuture.completedFuture("").thenCombineAsync(future, (a, b) -> a + b, springs);
      case "take-composed" -> CompletableFuture.completedFuture("").thenCompose(none -> future);
      case "take-recovered" -> future.exceptionally(failure -> "");
      default -> future;
    };
  }

  /** Starts a worker that does one job of its guest's, with no {@code Work.begin}. */
  void serve(String way, String id) throws InterruptedException {
    Meeting meeting = meetingOf(id);
    Callable<String> worker =
        () -> {
          meeting.jobs.take().run();
          return "";
        };
    switch (way) {
      case "serve-thread" -> new Thread(() -> unchecked(worker)).start();
      case "serve-callable" -> {
        var unused = plain.submit(worker);
      }
      default -> {
        var unused = CompletableFuture.supplyAsync(() -> unchecked(worker), plain);
      }
    }
    meeting.over.await();
  }

  /** The job and its answer pass through queues, which the guard does not follow. */
  String askWorker(String id, Supplier<String> body) throws InterruptedException {
    var answers = new LinkedBlockingQueue<Object>();
    meetingOf(id).jobs.add(HandOffs.telling(answers, body));
    return HandOffs.awaitAnswer(answers);
  }

  void end(String id) {
    Meeting meeting = meetingOf(id);
    meeting.jobs.add(() -> {});
    meeting.asked.countDown();
    meeting.over.countDown();
  }

  private Meeting meetingOf(String id) {
    return meetings.computeIfAbsent(id, unused -> new Meeting());
  }
}
