package io.fenceline.example.spring;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.springframework.context.annotation.Profile;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.servlet.mvc.method.annotation.StreamingResponseBody;

@RestController
@Profile("exporter")
class ExportController {
  private final Observations observations;

  ExportController(Observations observations) {
    this.observations = observations;
  }

  @GetMapping("/{patient}")
  StreamingResponseBody export(@PathVariable String patient) {
    return out -> {
      for (Observation observation : observations.findByPatientOrderById(patient)) {
        out.write(observation.line().getBytes(UTF_8));
      }
    };
  }
}
