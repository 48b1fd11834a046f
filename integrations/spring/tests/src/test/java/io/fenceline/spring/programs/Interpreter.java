package io.fenceline.spring.programs;

import static java.util.Objects.requireNonNull;

import io.fenceline.base.Ticket;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.spring.Work;
import io.fenceline.spring.programs.Programs.Page;
import jakarta.persistence.EntityManager;
import java.lang.reflect.UndeclaredThrowableException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.cache.Cache;
import org.springframework.cache.CacheManager;
import org.springframework.cache.annotation.Cacheable;
import org.springframework.core.env.Environment;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.kafka.core.KafkaTemplate;
import org.springframework.stereotype.Component;
import org.springframework.transaction.support.TransactionTemplate;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;

/**
 * Runs a program's steps. Each is given the text so far, which names every grant whose data it
 * holds. A source adds to the text, and an output lets it out with a "!" at its end.
 */
@RestController
class Interpreter {
  @Component
  static class Texts {
    @Autowired private JdbcTemplate sql;

    @Cacheable("texts")
    public String of(String id) {
      return sql.queryForObject("SELECT body FROM page WHERE id = ?", String.class, id);
    }
  }

  private static final Pattern GRANT = Pattern.compile("<(.*?)>");

  @Autowired private Guard guard;
  @Autowired private Environment settings;
  @Autowired private EntityManager context;
  @Autowired private TransactionTemplate transactions;
  @Autowired private JdbcTemplate sql;
  @Autowired private KafkaTemplate<String, String> kafka;
  @Autowired private CacheManager caches;
  @Autowired private Texts texts;
  @Autowired private HandOffs handOffs;
  @Autowired private Sharing sharing;

  String run(List<Step> steps, String input) {
    String text = input;
    for (Step step : steps) {
      String before = text;
      text = unchecked(() -> run(step, before));
    }
    return text;
  }

  /** No host need wait any longer for a stage of these. */
  void ended(List<Step> steps) {
    Step.all(steps)
        .filter(step -> step.name().startsWith("stage-"))
        .forEach(step -> handOffs.giveUp(step.argument()));
    Step.all(steps)
        .filter(step -> step.name().matches("take-.*|worker"))
        .forEach(step -> sharing.end(step.argument()));
  }

  private String run(Step step, String text) throws Exception {
    String id = step.argument();
    Supplier<String> body = () -> run(step.body(), text);
    return switch (step.name().replaceFirst("^(offer|take|serve)-.*", "$1")) {
      case "offer" -> {
        sharing.offer(step.name(), id, body);
        yield text;
      }
      case "take" -> text + sharing.take(step.name(), id);
      case "serve" -> {
        sharing.serve(step.name(), id);
        yield text;
      }
      case "worker" -> sharing.askWorker(id, body);
      case "read" -> text + transactions.execute(status -> context.find(Page.class, id).body);
      case "query" ->
          text + sql.queryForObject("SELECT body FROM page WHERE id = ?", String.class, id);
      case "cached" -> text + texts.of(id);
      case "effect" ->
          guard.call(
              List.of(ticketOf(id)),
              EffectOptions.DEFAULT,
              permit -> run(step.body(), text + "<" + id + ">"));
      case "transaction" -> transactions.execute(status -> body.get());
      case "part" -> {
        try (var part = Work.begin(guard)) {
          var unused = body.get();
        }
        yield text;
      }
      case "adds-nothing" -> {
        Work.current().readerAddsNothing();
        yield text;
      }
      case "insert", "stated", "change", "update", "send", "put", "write" -> {
        letOut(step.name(), id, text + "!");
        yield text;
      }
      case "complete-null", "complete-value", "complete-failure" -> {
        handOffs.complete(step.name(), id, text);
        yield text;
      }
      default ->
          step.name().startsWith("stage-")
              ? handOffs.stage(step.name(), id, value -> run(step.body(), text + value))
              : handOffs.run(step.name(), body);
    };
  }

  private void letOut(String way, String id, String text) throws Exception {
    switch (way) {
      case "insert", "stated" -> {
        var page = new Page();
        page.id = id;
        page.body = text;
        if (way.equals("stated")) {
          page.body += "<clinic>!";
          page.carry(GRANT.matcher(page.body).results().map(it -> ticketOf(it.group(1))).toList());
        }
        transactions.executeWithoutResult(status -> context.persist(page));
      }
      case "change" ->
          transactions.executeWithoutResult(status -> context.find(Page.class, id).body += text);
      case "update" -> sql.update("UPDATE page SET body = body || ? WHERE id = ?", text, id);
      case "send" -> {
        var unused = kafka.send("outputs", id, text);
      }
      case "put" -> requireNonNull(caches.getCache("texts")).put(id, text);
      default ->
          Files.writeString(
              Path.of(id + ".txt"), text + "|" + requireNonNull(Permit.current()).tickets());
    }
  }

  private Ticket ticketOf(String grant) {
    return Ticket.parse(settings.getRequiredProperty("tickets." + grant));
  }

  /** Gives an entry's text and, after a bar, the tickets that its hit has brought. */
  @GetMapping("/entry")
  String entry(String id) {
    Cache.ValueWrapper hit = requireNonNull(caches.getCache("texts")).get(id);
    return hit == null ? "" : hit.get() + "|" + Work.current().tickets();
  }

  static <T> T unchecked(Callable<T> code) {
    try {
      return code.call();
    } catch (RuntimeException failure) {
      throw failure;
    } catch (Exception failure) {
      throw new UndeclaredThrowableException(failure);
    }
  }
}
