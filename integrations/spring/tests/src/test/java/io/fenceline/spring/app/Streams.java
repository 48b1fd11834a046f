package io.fenceline.spring.app;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import io.fenceline.jdbc.GuardedTable;
import io.fenceline.spring.Markers;
import jakarta.servlet.http.HttpServletResponse;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import javax.sql.DataSource;
import org.springframework.beans.factory.annotation.Qualifier;
import org.springframework.core.task.AsyncTaskExecutor;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RequestMapping;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.servlet.mvc.method.annotation.SseEmitter;
import org.springframework.web.servlet.mvc.method.annotation.StreamingResponseBody;

/** The ways in which MVC can send a patient's notes. */
@RestController
@RequestMapping("/stream")
class Streams {
  record Row(String id, String patient, String body) {}

  private final Guard guard;
  private final Notes notes;
  private final GuardedTable<Row> table;
  private final AsyncTaskExecutor executor;

  Streams(
      Guard guard,
      Notes notes,
      DataSource database,
      @Qualifier("applicationTaskExecutor") AsyncTaskExecutor executor)
      throws SQLException {
    this.guard = guard;
    this.notes = notes;
    this.executor = executor;
    table = new GuardedTable<>(guard, database, "note", Row.class);
  }

  @GetMapping("/table")
  StreamingResponseBody table(String patient) {
    return out -> copy(patient, out);
  }

  @GetMapping("/buffered")
  StreamingResponseBody buffered(String patient) {
    return out -> {
      try (var buffer = new BufferedOutputStream(out, 64 << 20)) {
        copy(patient, buffer);
      }
    };
  }

  @GetMapping("/json")
  List<Note> json(String patient) {
    return notes.findByPatientOrderById(patient);
  }

  @GetMapping("/writer")
  void writer(String patient, HttpServletResponse response) throws IOException {
    for (Note note : json(patient)) {
      response.getWriter().println(note.body);
    }
  }

  @GetMapping("/future")
  CompletableFuture<List<Note>> future(String patient) {
    return executor.submitCompletable(() -> json(patient));
  }

  @GetMapping("/events")
  SseEmitter events(String patient) {
    SseEmitter events = new SseEmitter();
    executor.execute(() -> {
      try {
        for (Note note : json(patient)) {
          events.send(note.body);
        }
        events.complete();
      } catch (IOException e) {
        events.completeWithError(e);
      }
    });
    return events;
  }

  /** Answers with a header alone, once the note that it tells of has been revoked. */
  @GetMapping("/header")
  void header(String patient, boolean error, HttpServletResponse response)
      throws InterruptedException, IOException {
    Note note = json(patient).get(0);
    response.setHeader("Note", note.body);
    Markers.print("holding " + patient);
    while (guard.findRevoked(note.tickets()).isEmpty()) {
      Thread.sleep(5);
    }
    if (error) {
      response.sendError(HttpServletResponse.SC_CONFLICT);
    }
  }

  private void copy(String patient, OutputStream out) throws IOException {
    try {
      table.read(row -> out.write((row.body() + "\n").getBytes(UTF_8)), "patient = ?", patient);
    } catch (Refused | SQLException e) {
      throw new IOException(e);
    }
  }
}
