package io.fenceline.spring.clinic;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Cache;
import io.fenceline.data.Tickets;
import io.fenceline.guard.Gate;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import io.fenceline.spring.Work;
import jakarta.persistence.EntityManager;
import jakarta.persistence.EntityNotFoundException;
import jakarta.persistence.Query;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpSession;
import java.io.IOException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.springframework.cache.CacheManager;
import org.springframework.http.ResponseEntity;
import org.springframework.scheduling.annotation.Scheduled;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.transaction.support.TransactionTemplate;
import org.springframework.web.bind.annotation.ExceptionHandler;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RequestBody;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.servlet.mvc.method.annotation.StreamingResponseBody;

/** Handlers that change, cache and export charts. */
@RestController
class Desk {
  private final Guard guard;
  private final Charts charts;
  private final Lookups lookups;
  private final EntityManager entities;
  private final TransactionTemplate transactions;
  private final CacheManager caches;
  private final Queue<String> due = new ConcurrentLinkedQueue<>();

  Desk(
      Guard guard,
      Charts charts,
      Lookups lookups,
      EntityManager entities,
      TransactionTemplate transactions,
      CacheManager caches) {
    this.guard = guard;
    this.charts = charts;
    this.lookups = lookups;
    this.entities = entities;
    this.transactions = transactions;
    this.caches = caches;
  }

  @PostMapping("/charts")
  void save(@RequestBody Chart chart, boolean addsNothing) {
    if (addsNothing) {
      Work.current().readerAddsNothing();
    }
    charts.save(chart);
  }

  /** Stores the reader's text in a chart, after a transaction that only marks it as viewed. */
  @PostMapping("/annotate")
  void annotate(String id, String way) {
    transactions.executeWithoutResult(status -> {
      Work.current().readerAddsNothing();
      load(id).body = "viewed";
    });
    transactions.executeWithoutResult(status -> {
      switch (way) {
        case "managed" -> load(id).body = way;
        case "carried" -> {
          load(id).body = way;
          load(id).carry(Work.current().tickets());
        }
        case "jpql" ->
            update(entities.createQuery("UPDATE Chart SET body = ?1 WHERE id = ?2"), way, id);
        default ->
            update(entities.createNativeQuery("UPDATE chart SET body = ?1 WHERE id = ?2"), way, id);
      }
    });
  }

  private static void update(Query statement, String body, String id) {
    statement.setParameter(1, body).setParameter(2, id).executeUpdate();
  }

  @PostMapping("/copy")
  @Transactional
  void copy(String from, String to) {
    Work.current().readerAddsNothing();
    String text = load(from).body;
    load(to).body = text;
  }

  @PostMapping("/copy-detached")
  void copyDetached(String from, String to, boolean said) {
    Work.current().readerAddsNothing();
    Chart chart = load(to);
    entities.clear();
    Chart source = load(from);
    chart.body = source.body;
    if (said) {
      chart.deriveFrom(List.of(chart, source));
    }
    charts.save(chart);
  }

  @PostMapping("/fill-new")
  @Transactional
  void fillNew(String id, String first, String second) throws Refused {
    Work.current().readFor(List.of());
    Chart chart = charts.save(new Chart(id, load(first).body));
    chart.body += load(second).body;
  }

  /** Each patient's chart takes the text of that patient's item. */
  @PostMapping("/rebuild")
  @Transactional
  void rebuild(@RequestParam List<String> ids) {
    Work.current().readerAddsNothing();
    for (String id : ids) {
      try (var part = Work.begin(guard)) {
        Chart chart = load(id);
        chart.body = entities.find(Item.class, id).body;
      }
    }
  }

  /** The second part reaches the chart that the first has loaded, by way of its item. */
  @PostMapping("/inherit")
  @Transactional
  void inherit(String chart, String item) {
    Work.current().readerAddsNothing();
    try (var part = Work.begin(guard)) {
      load(chart);
    }
    try (var part = Work.begin(guard)) {
      Item own = entities.find(Item.class, item);
      own.body = own.chart.text();
    }
  }

  /** As above, but the first part has loaded the item too, and a query finds it again. */
  @PostMapping("/inherit-queried")
  @Transactional
  void inheritQueried(String item) {
    Work.current().readerAddsNothing();
    try (var part = Work.begin(guard)) {
      Clinic.say("first " + entities.find(Item.class, item).chart.text());
    }
    try (var part = Work.begin(guard)) {
      Item own =
          entities
              .createQuery("select i from Item i where i.id = ?1", Item.class)
              .setParameter(1, item)
              .getSingleResult();
      own.body = "again " + own.chart.text();
    }
  }

  @GetMapping("/items")
  String items(String id) {
    return lookups.chart(id).items.stream().map(item -> item.body).toList().toString();
  }

  @GetMapping("/fetched")
  String fetched(String id) {
    return lookups.withItems(id).items.stream().map(item -> item.body).toList().toString();
  }

  /** It keeps both sides of the relation in step, on the cached chart. */
  @PostMapping("/attach")
  void attach(String id, String item) {
    lookups.withItems(id).items.add(entities.find(Item.class, item));
  }

  @GetMapping("/title")
  String title(String chart, String item) {
    load(chart);
    return lookups.titleOfItem(item);
  }

  @PostMapping("/retitle")
  @Transactional
  void retitle(String item) {
    Work.current().readerAddsNothing();
    String title = lookups.titleOfItem(item);
    entities.find(Item.class, item).body = title;
  }

  @GetMapping("/body")
  String body(String id) {
    return lookups.body(id);
  }

  /** As a loader, or a library that is given the native cache, would fill it. */
  @PostMapping("/fill-native")
  @SuppressWarnings("unchecked")
  void fillNative(String id) {
    String body = load(id).body;
    try (var asALibrary = Gate.exempt()) {
      ((Cache<Object, Object>) caches.getCache("bodies").getNativeCache()).put(id, body);
    }
  }

  @GetMapping("/slow")
  String slow(String id) {
    Clinic.say("asked for " + id);
    return lookups.slow(id);
  }

  @GetMapping("/session")
  String session(String id, HttpSession session) {
    if (session.getAttribute(id) == null) {
      session.setAttribute(id, load(id).body);
    }
    return (String) session.getAttribute(id);
  }

  @GetMapping("/tagged")
  void tagged(String id, HttpServletResponse response) throws IOException {
    try (var part = Work.begin(guard)) {
      response.getOutputStream().write(load(id).body.getBytes(UTF_8));
      response.flushBuffer();
    }
    Clinic.awaitTest(id);
  }

  /** Both pages print the chart that their item refers to. */
  @GetMapping("/pages")
  StreamingResponseBody pages(String first, String second, boolean listFirst) {
    return out -> {
      if (listFirst) {
        List.of(first, second).forEach(id -> entities.find(Item.class, id));
      }
      for (String id : List.of(first, second)) {
        if (id.equals(second)) {
          Clinic.awaitTest(id);
        }
        try (var part = Work.begin(guard)) {
          Chart chart = entities.find(Item.class, id).chart;
          String text;
          try {
            text = chart.text();
          } catch (EntityNotFoundException revoked) {
            text = "gone";
          }
          out.write((text + ";").getBytes(UTF_8));
        }
      }
    };
  }

  /** Its second part fails: by a revoked reader, for want of a lease, or by itself. */
  @GetMapping("/export")
  StreamingResponseBody export(String id, String way, String second) {
    return out -> {
      try (var part = Work.begin(guard)) {
        Work.current().readFor(List.of());
        out.write(load(id).body.getBytes(UTF_8));
      } catch (Refused refused) {
        throw refused.unchecked();
      }
      Clinic.awaitTest(id);
      try (var part = Work.begin(guard)) {
        Work.current().readFor(Tickets.parse(second));
        throw new UnsupportedOperationException("the database has gone");
      } catch (Refused refused) {
        if (!way.equals("caught")) {
          throw new Handled(refused);
        }
        Clinic.say("caught " + id);
      }
    };
  }

  static final class Handled extends RuntimeException {
    Handled(Refused cause) {
      super(cause);
    }
  }

  @ExceptionHandler(Handled.class)
  ResponseEntity<Void> logged() {
    return ResponseEntity.internalServerError().build();
  }

  @GetMapping("/notes")
  void notes(String patient, String gate, HttpServletResponse response) throws IOException {
    Object count =
        entities
            .createNativeQuery("SELECT count(*) FROM note WHERE patient = ?")
            .setParameter(1, patient)
            .getSingleResult();
    response.getOutputStream().print(count.toString());
    response.flushBuffer();
    Clinic.awaitTest(gate);
  }

  @PostMapping("/due")
  void due(String id) {
    due.add(id);
  }

  @Scheduled(cron = "* * * * * *")
  void nightly() {
    String id = due.poll();
    if (id != null) {
      transactions.executeWithoutResult(status -> load(id));
      Clinic.say("the run for " + id + " has " + Work.current().tickets().size());
    }
  }

  private Chart load(String id) {
    return charts.findById(id).orElseThrow();
  }
}
