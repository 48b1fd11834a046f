package io.fenceline.spring.ward;

import io.fenceline.data.Tickets;
import io.fenceline.guard.Guard;
import io.fenceline.spring.Work;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.context.request.async.DeferredResult;
import org.springframework.web.servlet.mvc.method.annotation.SseEmitter;

/** Handlers whose results are there before they return, and one whose body is long. */
@RestController
class Results {
  @Autowired private Guard guard;
  @Autowired private JdbcTemplate sql;

  @GetMapping("/early/deferred")
  DeferredResult<String> deferred(String id, String gate) throws InterruptedException {
    var result = new DeferredResult<String>();
    fill(id, gate, result::setResult);
    return result;
  }

  @GetMapping("/early/future")
  CompletableFuture<String> future(String id, String gate) throws InterruptedException {
    var result = new CompletableFuture<String>();
    fill(id, gate, result::complete);
    return result;
  }

  @GetMapping("/early/stage")
  CompletableFuture<String> stage(String id, String gate) throws InterruptedException {
    return future(id, gate).thenApply(String::strip);
  }

  @GetMapping("/early/joined")
  String joined(String id, String gate) throws InterruptedException {
    return future(id, gate).join();
  }

  /** The result comes while the handler waits. */
  @GetMapping("/early/awaited")
  String awaited(String id, String gate) throws Exception {
    var result = new CompletableFuture<String>();
    new Thread(
            () -> {
              while (result.getNumberOfDependents() == 0) {
                LockSupport.parkNanos(1_000_000);
              }
              try (var work = Work.begin(guard)) {
                result.complete(nameOf(id));
              }
            })
        .start();
    String name = result.get(1, TimeUnit.MINUTES);
    Ward.awaitTest(gate);
    return name;
  }

  @GetMapping("/early/combined")
  CompletableFuture<String> combined(String id, String gate) throws InterruptedException {
    return CompletableFuture.completedFuture("").thenCombine(future(id, gate), String::concat);
  }

  @GetMapping("/early/any")
  CompletableFuture<Object> any(String id, String gate) throws InterruptedException {
    return CompletableFuture.anyOf(new CompletableFuture<>(), future(id, gate));
  }

  @GetMapping("/early/composed")
  CompletableFuture<String> composed(String id, String gate) throws InterruptedException {
    CompletableFuture<String> inner = future(id, gate);
    return CompletableFuture.completedFuture("").thenCompose(first -> inner);
  }

  @GetMapping("/early/relayed")
  String relayed(String id, String gate) throws InterruptedException {
    CompletableFuture<String> inner = future(id, gate);
    return CompletableFuture.completedFuture("").thenComposeAsync(first -> inner).join();
  }

  /** Gives the tickets of a job of a thread that it had started before its read. */
  @GetMapping("/start-worker")
  String startWorker(String id) throws Exception {
    var begun = new CountDownLatch(1);
    var hasRead = new CountDownLatch(1);
    var job =
        new FutureTask<>(() -> {
          begun.countDown();
          hasRead.await();
          try (var work = Work.begin(guard)) {
            return Tickets.withCurrent(Work.current().tickets()).toString();
          }
        });
    new Thread(job).start();
    begun.await();
    var unused = nameOf(id);
    hasRead.countDown();
    return job.get();
  }

  /** The thread goes on trying until the request has ended. */
  @PostMapping("/read-after-end")
  void readAfterEnd(String id) {
    Runnable reader =
        () -> {
          try {
            for (int left = 3_000; left > 0; left--) {
              var unused = nameOf(id);
              LockSupport.parkNanos(10_000_000);
            }
          } catch (RuntimeException refused) {
            Ward.say((refused.toString().contains("Work.begin") ? "told " : "failed ") + id);
          }
        };
    new Thread(reader).start();
  }

  @PostMapping("/store-joined")
  void storeJoined(String id, String to, boolean isSignal) throws InterruptedException {
    var result = new CompletableFuture<String>();
    fill(id, id, name -> result.complete(isSignal ? null : name));
    // This comes too late to give it anything.
    fill(id, id, result::complete);
    sql.update("UPDATE person SET name = ? WHERE id = ?", "" + result.join(), to);
  }

  @GetMapping("/early/events")
  SseEmitter events(String id, String gate) throws InterruptedException {
    var events = new SseEmitter();
    fill(
        id,
        gate,
        name -> {
          try {
            events.send(name);
            events.complete();
          } catch (IOException e) {
            events.completeWithError(e);
          }
        });
    return events;
  }

  private void fill(String id, String gate, Consumer<String> result) throws InterruptedException {
    var thread =
        new Thread(() -> {
          try (var work = Work.begin(guard)) {
            result.accept(nameOf(id));
          }
        });
    thread.start();
    thread.join();
    Ward.awaitTest(gate);
  }

  @GetMapping("/long")
  void longBody(String id, int writes, HttpServletResponse response) throws IOException {
    response.setHeader("Name", nameOf(id));
    for (int i = 0; i < writes; i++) {
      response.getOutputStream().write(new byte[2_000_000 / writes]);
    }
  }

  private String nameOf(String id) {
    return sql.queryForObject("SELECT name FROM person WHERE id = ?", String.class, id);
  }
}
