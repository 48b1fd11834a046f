package io.fenceline.spring.app;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import io.fenceline.spring.Markers;
import io.fenceline.spring.Work;
import jakarta.persistence.EntityManager;
import java.io.IOException;
import java.util.List;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RequestMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;

@RestController
@RequestMapping("/write")
@Transactional
class Writes {
  private final Guard guard;
  private final EntityManager entities;
  private final JdbcTemplate jdbc;
  private final Notes notes;

  Writes(Guard guard, EntityManager entities, JdbcTemplate jdbc, Notes notes) {
    this.guard = guard;
    this.entities = entities;
    this.jdbc = jdbc;
    this.notes = notes;
  }

  @PostMapping("/visit")
  void visit(String id, String ticket) throws Refused {
    guard.run(Ticket.parse(ticket), permit -> entities.persist(new Visit(id)));
  }

  @PostMapping("/note")
  void note(String id, String ticket) throws Refused {
    guard.run(Ticket.parse(ticket), permit -> entities.persist(new Note(id, id, "new")));
  }

  @PostMapping("/jdbc")
  void jdbc(String id, String ticket) throws Refused {
    guard.run(Ticket.parse(ticket), permit -> jdbc.update("INSERT INTO visit VALUES (?)", id));
  }

  @PostMapping("/loop")
  void loop(String id, String ticket, boolean swallow) throws Refused {
    try {
      guard.run(
          Ticket.parse(ticket),
          permit -> {
            for (int i = 0; ; i++) {
              permit.check();
              entities.persist(new Visit(id + i));
              entities.flush();
              if (i == 16) {
                Markers.print("looping " + id);
              }
            }
          });
    } catch (Refused refused) {
      if (!swallow) {
        throw refused;
      }
    }
  }

  @PostMapping("/each")
  void each(String id, @RequestParam List<String> tickets, boolean wrap)
      throws Refused, IOException {
    try {
      for (int i = 0; i < tickets.size(); i++) {
        note(id + i, tickets.get(i));
      }
    } catch (Refused refused) {
      if (wrap) {
        throw new IOException(refused);
      }
      throw refused;
    }
  }

  @PostMapping("/save")
  void save(String id) {
    notes.save(new Note(id, id, "saved"));
  }

  @PostMapping("/jpql")
  void jpql(String id, String ticket) throws Refused {
    var change =
        entities
            .createQuery("UPDATE Note n SET n.body = 'changed' WHERE n.id = :id")
            .setParameter("id", id);
    guard.run(Ticket.parse(ticket), permit -> change.executeUpdate());
  }

  @PostMapping("/copy")
  void copy(String id) {
    notes.save(new Note("copy-" + id, "copies", notes.findById(id).orElseThrow().body));
  }

  @PostMapping("/sign")
  void sign(String id) {
    Note note = notes.findById(id).orElseThrow();
    note.body = "signed";
    note.carry(Work.current().tickets());
  }

  @PostMapping("/overwrite")
  void overwrite(String id, String body) {
    notes.findById(id).orElseThrow().body = body;
  }

  @PostMapping("/edit")
  void edit(String patient) {
    Work.current().readerAddsNothing();
    notes.findByPatientOrderById(patient).forEach(note -> note.body = "edited");
  }
}
