package io.fenceline.spring.ward;

import io.fenceline.guard.Guard;
import io.fenceline.spring.Work;
import io.fenceline.spring.ward.Rows.Encounter;
import io.fenceline.spring.ward.Rows.Person;
import io.fenceline.spring.ward.Rows.PlainPerson;
import io.fenceline.spring.ward.Rows.Stay;
import jakarta.persistence.EntityManager;
import jakarta.persistence.EntityManagerFactory;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.util.function.Function;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.transaction.support.TransactionTemplate;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RestController;

/** Gets at one person's name in each of two parts, and lets it out in the second. */
@RestController
class Parts {
  @Autowired private Guard guard;
  @Autowired private EntityManager context;
  @Autowired private EntityManagerFactory factory;
  @Autowired private TransactionTemplate transactions;
  @Autowired private Outputs outputs;

  @PostMapping("/parts")
  void parts(String way, String from, String to, HttpServletResponse response) {
    try (EntityManager own = factory.createEntityManager()) {
      Function<String, String> name = nameByStay(way, from, own);
      Runnable both =
          () -> {
            try (var part = Work.begin(guard)) {
              Ward.say("first has " + name.apply("a" + from).length());
            }
            Ward.awaitTest(to);
            try (var part = Work.begin(guard)) {
              Work.current().readerAddsNothing();
              String text = name.apply("b" + from);
              outputs.letOut(text, to);
              response.getOutputStream().print(text);
            } catch (IOException refused) {
              Ward.say("not sent");
            }
          };
      if (way.equals("queried")) {
        transactions.executeWithoutResult(status -> {
          both.run();
          status.setRollbackOnly();
        });
      } else {
        both.run();
      }
    } finally {
      Ward.say("done " + to);
    }
  }

  private Function<String, String> nameByStay(String way, String id, EntityManager own) {
    return switch (way) {
      case "found" -> stay -> context.find(Stay.class, stay).person.name();
      case "listed" -> {
        Person lazy = context.find(Stay.class, "a" + id).person;
        yield stay -> lazy.name();
      }
      case "embedded" -> {
        Person lazy = context.find(Encounter.class, "a" + id).subject.person;
        yield stay -> lazy.name();
      }
      case "queried" ->
          stay ->
              context
                  .createQuery("FROM Stay WHERE id = ?1", Stay.class)
                  .setParameter(1, "a" + id)
                  .getSingleResult()
                  .person
                  .name();
      case "plain-entity" -> stay -> context.find(PlainPerson.class, id).name;
      case "own-context" -> stay -> own.find(Stay.class, stay).person.name();
      default -> throw new IllegalArgumentException(way);
    };
  }
}
