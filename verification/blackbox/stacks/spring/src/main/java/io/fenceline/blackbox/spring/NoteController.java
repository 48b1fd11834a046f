package io.fenceline.blackbox.spring;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RequestBody;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.servlet.mvc.method.annotation.StreamingResponseBody;

@RestController
class NoteController {
  private final Notes notes;
  private final Charts charts;

  NoteController(Notes notes, Charts charts) {
    this.notes = notes;
    this.charts = charts;
  }

  /** The pause stands for other work between the write and its commit. */
  @PostMapping("/post/{patient}")
  @Transactional
  public void post(@PathVariable String patient, @RequestBody String body)
      throws InterruptedException {
    notes.saveAndFlush(Note.of(patient, body));
    Thread.sleep(20);
  }

  @GetMapping("/download/{patient}")
  public StreamingResponseBody download(@PathVariable String patient) {
    return out -> {
      for (Note note : notes.findByPatient(patient)) {
        out.write(note.body.getBytes(UTF_8));
      }
    };
  }

  @GetMapping("/cached/{patient}")
  public List<String> cached(@PathVariable String patient) {
    return charts.of(patient);
  }
}
