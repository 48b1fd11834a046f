package io.fenceline.spring.ward;

import io.fenceline.guard.Guard;
import io.fenceline.spring.Work;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.web.bind.annotation.GetMapping;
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
