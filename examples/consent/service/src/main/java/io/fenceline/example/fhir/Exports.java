package io.fenceline.example.fhir;

import io.fenceline.base.Ticket;
import io.fenceline.spring.Work;
import org.springframework.http.HttpStatus;
import org.springframework.jdbc.core.simple.JdbcClient;
import org.springframework.security.core.annotation.AuthenticationPrincipal;
import org.springframework.security.oauth2.jwt.Jwt;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.ResponseStatus;
import org.springframework.web.bind.annotation.RestController;

/**
 * Queues an export for the Python worker. The job outlives the request, so it takes the tickets.
 */
@RestController
class Exports {
  private final JdbcClient database;

  Exports(JdbcClient database) {
    this.database = database;
  }

  @PostMapping("/exports")
  @ResponseStatus(HttpStatus.ACCEPTED)
  void queue(@AuthenticationPrincipal Jwt token) {
    String[] reader =
        Work.current().tickets().stream().map(Ticket::toString).toArray(String[]::new);
    database
        .sql("INSERT INTO export_jobs (patient, reader) VALUES (?, ?)")
        .param(token.getClaimAsString("patient"))
        .param(reader)
        .update();
  }
}
