package io.fenceline.spring.app;

import io.fenceline.guard.Guard;
import io.fenceline.guard.sink.HandOff;
import io.fenceline.spring.Work;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.springframework.beans.factory.annotation.Qualifier;
import org.springframework.core.task.AsyncTaskExecutor;
import org.springframework.transaction.support.TransactionTemplate;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RestController;

/** Changes a stored note in each way that a reader's request can. */
@RestController
class Edits {
  private final Guard guard;
  private final Notes notes;
  private final AsyncTaskExecutor executor;
  private final TransactionTemplate transactions;

  Edits(
      Guard guard,
      Notes notes,
      @Qualifier("applicationTaskExecutor") AsyncTaskExecutor executor,
      TransactionTemplate transactions) {
    this.guard = guard;
    this.notes = notes;
    this.executor = executor;
    this.transactions = transactions;
  }

  @PostMapping("/edit")
  void edit(String way, String id) throws Exception {
    Work.current().readerAddsNothing();
    Runnable managed =
        () ->
            transactions.executeWithoutResult(
                status -> notes.findById(id).orElseThrow().body = way);
    Runnable inPart =
        () -> {
          try (var part = Work.begin(guard)) {
            managed.run();
          }
        };
    switch (way) {
      case "managed" -> managed.run();
      case "detached" -> {
        Note note = notes.findById(id).orElseThrow();
        note.body = way;
        notes.save(note);
      }
      case "replaced" -> notes.save(new Note(id, id, way));
      case "part" -> inPart.run();
      case "executor" -> executor.submitCompletable(managed).join();
      case "common-pool" ->
          CompletableFuture.runAsync(
                  () -> {
                    try (var own = Work.begin(guard)) {
                      Work.current().readerAddsNothing();
                      managed.run();
                    }
                  })
              .join();
      case "hand-off" -> {
        var task = new FutureTask<>(HandOff.runnable(managed), true);
        new Thread(task).start();
        task.get();
      }
      default -> throw new IllegalArgumentException(way);
    }
  }
}
