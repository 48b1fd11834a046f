package io.fenceline.spring.app;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.guard.Guard;
import io.fenceline.spring.Work;
import java.util.List;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.servlet.mvc.method.annotation.StreamingResponseBody;

/** The handlers that docs/spring.md shows. */
@RestController
class NoteController {
  private final Guard guard;
  private final Notes notes;

  NoteController(Guard guard, Notes notes) {
    this.guard = guard;
    this.notes = notes;
  }

  @GetMapping("/patients/{patient}/notes")
  List<Note> read(@PathVariable String patient) {
    return notes.findByPatientOrderById(patient);
  }

  @PostMapping("/patients/{patient}/summary")
  @Transactional
  void summarize(@PathVariable String patient) {
    List<Note> inputs = notes.findByPatientOrderById(patient);
    Note summary = new Note("summary-" + patient, "summaries", inputs.size() + " notes");
    summary.deriveFrom(inputs);
    notes.save(summary);
  }

  @GetMapping("/export")
  StreamingResponseBody export(@RequestParam List<String> patients) {
    return out -> {
      for (String patient : patients) {
        try (var part = Work.begin(guard)) {
          for (Note note : notes.findByPatientOrderById(patient)) {
            out.write((note.body + "\n").getBytes(UTF_8));
          }
        }
      }
    };
  }
}
