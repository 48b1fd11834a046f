package io.fenceline.example.spring;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Refused;
import io.fenceline.spring.Work;
import java.util.List;
import org.springframework.http.HttpStatus;
import org.springframework.jdbc.core.simple.JdbcClient;
import org.springframework.web.bind.annotation.ControllerAdvice;
import org.springframework.web.bind.annotation.ModelAttribute;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.RequestHeader;
import org.springframework.web.server.ResponseStatusException;

/** Makes each request depend on the reading app's own grant, as well as on the data's. */
@ControllerAdvice(basePackageClasses = Readers.class)
class Readers {
  private final JdbcClient database;

  Readers(JdbcClient database) {
    this.database = database;
  }

  /** A ticket names no patient, so one that a reader sent could be for anyone. Look it up. */
  @ModelAttribute
  void nameReader(@RequestHeader("App") String app, @PathVariable String patient) throws Refused {
    String ticket =
        database
            .sql("SELECT ticket FROM readers WHERE app = ? AND patient = ?")
            .params(app, patient)
            .query(String.class)
            .optional()
            .orElseThrow(() -> new ResponseStatusException(HttpStatus.FORBIDDEN));
    Work.current().readFor(List.of(Ticket.parse(ticket)));
  }
}
