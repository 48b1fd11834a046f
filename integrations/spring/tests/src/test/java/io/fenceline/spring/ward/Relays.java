package io.fenceline.spring.ward;

import io.fenceline.base.Ticket;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import io.fenceline.spring.Work;
import io.fenceline.spring.ward.Rows.Person;
import jakarta.persistence.EntityManager;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.beans.factory.annotation.Qualifier;
import org.springframework.transaction.support.TransactionTemplate;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RestController;

/** Requests whose tasks follow each other, or fetch data for them. */
@RestController
class Relays {
  @Autowired private Guard guard;
  @Autowired private EntityManager context;
  @Autowired private TransactionTemplate transactions;

  @Autowired
  @Qualifier("applicationTaskExecutor")
  private Executor executor;

  private final Executor plain = Executors.newSingleThreadExecutor();
  private CompletableFuture<?> tail = CompletableFuture.completedFuture(true);

  @PostMapping("/save-in-turn")
  synchronized void saveInTurn(String id) throws Refused {
    guard.run(
        Work.current().tickets().get(0),
        permit -> tail = tail.thenRunAsync(() -> save(id), executor));
  }

  private void save(String id) {
    Ward.awaitTest(id);
    var person = new Person();
    person.id = id;
    Ward.attempt(() -> transactions.executeWithoutResult(status -> context.persist(person)));
    Ward.say("done " + id);
  }

  @GetMapping("/fetch-in-task")
  String fetchInTask(String ticket, String gate) {
    String text = CompletableFuture.supplyAsync(() -> fetch(Ticket.parse(ticket)), plain).join();
    Ward.awaitTest(gate);
    return text;
  }

  private String fetch(Ticket ticket) {
    try {
      return guard.call(List.of(ticket), EffectOptions.DEFAULT, permit -> "secret");
    } catch (Refused refused) {
      throw refused.unchecked();
    }
  }
}
