package io.fenceline.spring.app;

import io.fenceline.guard.Guard;
import io.fenceline.guard.UncheckedRefused;
import io.fenceline.spring.Markers;
import jakarta.persistence.EntityManager;
import jakarta.persistence.LockModeType;
import jakarta.servlet.http.HttpSession;
import java.io.StringWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.tomcat.util.threads.ThreadPoolExecutor;
import org.hibernate.Hibernate;
import org.springframework.cache.annotation.CachePut;
import org.springframework.cache.annotation.Cacheable;
import org.springframework.http.HttpStatus;
import org.springframework.http.ResponseEntity;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.stereotype.Service;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RequestMapping;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.server.ResponseStatusException;

/** Each says on standard output what it was given, which the response's own check would hide. */
@RestController
@RequestMapping("/read")
class Lookups {
  private final Guard guard;
  private final EntityManager entities;
  private final JdbcTemplate jdbc;
  private final Notes notes;
  private final Bodies bodies;

  Lookups(Guard guard, EntityManager entities, JdbcTemplate jdbc, Notes notes, Bodies bodies) {
    this.guard = guard;
    this.entities = entities;
    this.jdbc = jdbc;
    this.notes = notes;
    this.bodies = bodies;
  }

  @Service
  static class Bodies {
    @Cacheable(cacheNames = "bodies", key = "#id")
    String of(String id, Notes notes) {
      return notes.findById(id).map(note -> note.body).orElse("none");
    }

    @CachePut(cacheNames = "bodies", key = "#id")
    String put(String id, String body) {
      return body;
    }
  }

  @GetMapping("/cache-put")
  String cachePut(String id) {
    return bodies.put(id, "sent");
  }

  @GetMapping("/session-buffer")
  String sessionBuffer(String id, HttpSession session) {
    if (session.getAttribute("buffer") instanceof StringWriter kept) {
      return "kept " + kept;
    }
    StringWriter buffer = new StringWriter();
    session.setAttribute("buffer", buffer);
    return "read " + buffer.append(notes.findById(id).map(note -> note.body).orElse("none"));
  }

  @GetMapping("/session-tally")
  String sessionTally(String patient, HttpSession session) {
    if (session.getAttribute("tally") == null) {
      session.setAttribute("tally", new AtomicInteger());
    }
    var tally = (AtomicInteger) session.getAttribute("tally");
    return "" + tally.addAndGet(notes.findByPatientOrderById(patient).size());
  }

  @GetMapping("/session")
  String session(String id, HttpSession session) {
    if (session.getAttribute("body") == null) {
      session.setAttribute("body", notes.findById(id).map(note -> note.body).orElse("none"));
      return "read " + session.getAttribute("body");
    }
    return "kept " + session.getAttribute("body");
  }

  @GetMapping("/jpa")
  String jpa(String id) {
    return given(notes.findById(id).map(note -> note.body).orElse("none"));
  }

  @GetMapping("/jpa-in-transaction")
  @Transactional
  String jpaInTransaction(String id) {
    return jpa(id);
  }

  /** Answers 404 for a row that it does not find. */
  @GetMapping("/or-404")
  @Transactional
  ResponseEntity<String> orNotFound(String way, String id) {
    Note note =
        switch (way) {
          case "find" -> entities.find(Note.class, id);
          case "locked" -> entities.find(Note.class, id, LockModeType.PESSIMISTIC_WRITE);
          case "reference" -> (Note) Hibernate.unproxy(notes.getReferenceById(id));
          default -> throw new IllegalArgumentException(way);
        };
    return ResponseEntity.ofNullable(note == null ? null : note.body);
  }

  /** As a library that takes any failure for a missing row. */
  @GetMapping("/careless")
  ResponseEntity<String> careless(String id, boolean errorPage) {
    try {
      return ResponseEntity.ok(notes.findById(id).orElseThrow().body);
    } catch (RuntimeException any) {
      if (errorPage) {
        throw new ResponseStatusException(HttpStatus.NOT_FOUND);
      }
      return ResponseEntity.notFound().build();
    }
  }

  @GetMapping("/jdbc")
  String jdbc(String id) {
    List<String> found =
        jdbc.query("SELECT * FROM note WHERE id = ?", (row, n) -> row.getString("body"), id);
    return given(found.isEmpty() ? "none" : found.get(0));
  }

  @GetMapping("/second-level")
  String secondLevel(String id) {
    Profile profile = entities.find(Profile.class, id);
    return given(profile == null ? "none" : profile.body);
  }

  @GetMapping("/cacheable")
  String cacheable(String id) {
    return given(bodies.of(id, notes));
  }

  @GetMapping("/projection")
  String projection(String id) {
    return given(
        entities
            .createQuery("SELECT n.body FROM Note n WHERE n.id = :id", String.class)
            .setParameter("id", id)
            .getResultList()
            .stream()
            .findFirst()
            .orElse("none"));
  }

  @GetMapping("/stray-thread")
  String strayThread(String id) {
    var unfollowed = new ThreadPoolExecutor(1, 1, 0, TimeUnit.SECONDS, new LinkedBlockingQueue<>());
    var result = new CompletableFuture<String>();
    unfollowed.execute(() -> {
      try {
        result.complete(jpa(id));
      } catch (RuntimeException refused) {
        result.completeExceptionally(refused);
      }
    });
    unfollowed.shutdown();
    return result.join();
  }

  @GetMapping("/plain-task")
  String plainTask(String id) {
    return CompletableFuture.supplyAsync(() -> jpa(id)).join();
  }

  @GetMapping("/twice")
  @Transactional(readOnly = true)
  String twice(String id) throws InterruptedException {
    Note note = entities.find(Note.class, id);
    Markers.print("holding " + id);
    while (guard.findRevoked(note.tickets()).isEmpty()) {
      Thread.sleep(5);
    }
    try {
      return given(entities.find(Note.class, id).body);
    } catch (UncheckedRefused refused) {
      Markers.print("refused " + id);
      throw refused;
    }
  }

  private static String given(String body) {
    Markers.print("given " + body);
    return body;
  }
}
