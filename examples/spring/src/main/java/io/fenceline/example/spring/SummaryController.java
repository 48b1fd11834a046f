package io.fenceline.example.spring;

import org.springframework.context.annotation.Profile;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.RestController;

@RestController
@Profile("cache")
class SummaryController {
  private final Summaries summaries;

  SummaryController(Summaries summaries) {
    this.summaries = summaries;
  }

  @GetMapping(path = "/{patient}", produces = "text/plain")
  String summary(@PathVariable String patient) {
    return summaries.findByPatient(patient).map(Summary::line).orElse("");
  }
}
