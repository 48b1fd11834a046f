package io.fenceline.spring.ward;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.spring.Work;
import io.fenceline.spring.ward.Relays.Errands;
import io.fenceline.spring.ward.Rows.Person;
import jakarta.persistence.EntityManager;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.transaction.support.TransactionTemplate;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;

/** Requests whose tasks on a plain executor save what has been read for them elsewhere. */
@RestController
class Summaries {
  @Autowired private Errands errands;
  @Autowired private Guard guard;
  @Autowired private EntityManager context;
  @Autowired private TransactionTemplate transactions;

  private final Executor plain = Executors.newCachedThreadPool();

  /** Gives one line for each patient. */
  @PostMapping("/summaries")
  String summarize(
      String way, @RequestParam List<String> ids, @RequestParam List<String> tickets, String reader)
      throws Refused {
    Work.current().readFor(List.of());
    Supplier<String> all =
        () -> {
          List<String> results = new ArrayList<>();
          for (int i = 0; i < ids.size(); i++) {
            results.add(summarize(way, ids.get(i), Ticket.parse(tickets.get(i)), reader));
          }
          return String.join("\n", results);
        };
    return way.equals("request") || way.equals("siblings") ? all.get() : inTask(all);
  }

  private String summarize(String way, String id, Ticket ticket, String reader) {
    Supplier<String> save = () -> save(id, ticket, way.equals("stated"));
    Supplier<String> both = () -> after(readInErrand(id), save);
    return switch (way) {
      case "nested" -> after(readInErrand(id), () -> inTask(save));
      case "siblings" -> inTask(both);
      case "request" -> after(read(id), () -> inTask(save));
      case "transaction" -> {
        Supplier<String> read = () -> write(ticket, () -> context.find(Person.class, id));
        yield transactions.execute(status -> {
          String result = after(errands.run(read).join(), save);
          if (!result.equals("saved")) {
            status.setRollbackOnly();
          }
          return result;
        });
      }
      case "unread" -> save.get();
      case "reader" -> after(errands.run(() -> readFor(reader)).join(), save);
      case "parts" -> {
        try (Permit.Scope part = Work.begin(guard)) {
          yield both.get();
        }
      }
      default -> both.get();
    };
  }

  @PostMapping("/summaries/rename")
  String rename(String way, String from, String to, String ticket) throws Refused {
    Work.current().readFor(List.of());
    return inTask(() -> {
      String name = readInErrand(from);
      return write(
          Ticket.parse(ticket),
          () -> {
            if (way.equals("entity")) {
              context.find(Person.class, to).name = name;
            } else {
              context
                  .createQuery("UPDATE Person SET name = :name WHERE id = :id")
                  .setParameter("name", name)
                  .setParameter("id", to)
                  .executeUpdate();
            }
          });
    });
  }

  private static String after(String read, Supplier<String> next) {
    return read.isEmpty() ? "nothing was read" : next.get();
  }

  private String inTask(Supplier<String> task) {
    return CompletableFuture.supplyAsync(task, plain).join();
  }

  private String readInErrand(String id) {
    return errands.run(() -> read(id)).join();
  }

  private String read(String id) {
    return transactions.execute(status -> context.find(Person.class, id).name);
  }

  private static String readFor(String reader) {
    try {
      Work.current().readFor(List.of(Ticket.parse(reader)));
      return reader;
    } catch (Refused refused) {
      throw refused.unchecked();
    }
  }

  private String save(String id, Ticket ticket, boolean isStated) {
    var summary = new Person();
    summary.id = "sum" + id;
    if (isStated) {
      summary.carry(List.of(ticket));
    }
    return write(ticket, () -> context.persist(summary));
  }

  private String write(Ticket ticket, Runnable change) {
    try {
      guard.run(ticket, permit -> transactions.executeWithoutResult(status -> change.run()));
      return "saved";
    } catch (Refused | RuntimeException failure) {
      return "failed: " + failure;
    }
  }
}
