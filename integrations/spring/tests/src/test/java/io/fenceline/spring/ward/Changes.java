package io.fenceline.spring.ward;

import io.fenceline.base.Ticket;
import io.fenceline.data.Tickets;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import io.fenceline.spring.Work;
import io.fenceline.spring.ward.Rows.Booking;
import io.fenceline.spring.ward.Rows.Owner;
import io.fenceline.spring.ward.Rows.Person;
import io.fenceline.spring.ward.Rows.Stay;
import jakarta.persistence.EntityManager;
import jakarta.persistence.EntityManagerFactory;
import java.util.stream.Stream;
import org.hibernate.SessionFactory;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.transaction.support.TransactionTemplate;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RestController;

/** Handlers that change stored rows. */
@RestController
class Changes {
  @Autowired private Guard guard;
  @Autowired private JdbcTemplate sql;
  @Autowired private EntityManager context;
  @Autowired private EntityManagerFactory factory;
  @Autowired private TransactionTemplate transactions;

  @PostMapping("/file-all")
  @Transactional
  void fileAll(String read, String other) {
    Work.current().readerAddsNothing();
    context.find(Person.class, read);
    context
        .createQuery("UPDATE Person SET name = 'filed' WHERE id IN (?1, ?2)")
        .setParameter(1, read)
        .setParameter(2, other)
        .executeUpdate();
  }

  /** An effect's ticket is added as a job's is. */
  @PostMapping("/file-for")
  @Transactional
  void fileFor(String way, String ticket, String[] ids) throws Refused {
    Work.current().readerAddsNothing();
    String update = "UPDATE person SET name = 'filed' WHERE id = ANY (string_to_array(?, ','))";
    if (way.equals("read")) {
      context.find(Person.class, ids[0]);
    }
    guard.run(
        Ticket.parse(ticket),
        permit -> {
          switch (way) {
            case "loop" -> Stream.of(ids).forEach(id -> sql.update(update, id));
            case "batch" ->
                sql.batchUpdate(update, Stream.of(ids).map(id -> new Object[] {id}).toList());
            default -> sql.update(update, String.join(",", ids));
          }
        });
  }

  @PostMapping("/copy-in-own-context")
  void copyInOwnContext(String from, String to) {
    Work.current().readerAddsNothing();
    try (EntityManager own = factory.createEntityManager()) {
      own.getTransaction().begin();
      try {
        Person target = own.find(Person.class, to);
        target.name = "renamed";
        try (var part = Work.begin(guard)) {
          if (from.startsWith("unused-")) {
            own.find(Person.class, from.substring("unused-".length()));
          } else {
            target.name =
                sql.queryForObject("SELECT name FROM person WHERE id = ?", String.class, from);
          }
        }
        own.getTransaction().commit();
      } finally {
        if (own.getTransaction().isActive()) {
          own.getTransaction().rollback();
        }
      }
    }
  }

  @PostMapping("/discharge")
  void discharge(String id, String ticket) throws Refused {
    Work.current().readerAddsNothing();
    guard.run(
        Ticket.parse(ticket),
        permit ->
            transactions.executeWithoutResult(
                status -> context.remove(context.find(Owner.class, id))));
  }

  @PostMapping("/book")
  @Transactional
  void book(String id, String ticket) {
    Work.current().readerAddsNothing();
    var booking = new Booking();
    booking.id = "new-" + id;
    booking.carry(Tickets.parse(ticket));
    context.find(Owner.class, id).bookings.add(booking);
  }

  @PostMapping("/rename-other")
  @Transactional
  void renameOther(String read, String other) {
    Work.current().readerAddsNothing();
    context.find(Person.class, read);
    Person person = context.find(Person.class, other);
    person.name = "renamed";
    person.carry(person.tickets());
  }

  @PostMapping("/rename-after-part")
  void renameAfterPart(String id) {
    Person person = context.find(Person.class, id);
    try (var part = Work.begin(guard)) {
      context.find(Stay.class, "a" + id);
    }
    transactions.executeWithoutResult(status -> person.name = "renamed");
  }

  @PostMapping("/rename-left-over")
  @Transactional
  void renameLeftOver(String read, String other) {
    Work.current().readerAddsNothing();
    Person person;
    try (var part = Work.begin(guard)) {
      person = context.find(Person.class, other);
    }
    context.find(Person.class, read);
    person.name = "renamed";
  }

  @PostMapping("/rename-stateless")
  void renameStateless(String read, String other) {
    Work.current().readerAddsNothing();
    factory
        .unwrap(SessionFactory.class)
        .inStatelessTransaction(session -> {
          Person person;
          try (var part = Work.begin(guard)) {
            person = session.get(Person.class, other);
          }
          session.get(Person.class, read);
          person.name = "renamed";
          session.update(person);
        });
  }

  @PostMapping("/add-in-part")
  void addInPart(String id) {
    try (var part = Work.begin(guard)) {
      var stay = new Stay();
      stay.id = "new-" + id;
      stay.person = context.find(Person.class, id);
      stay.carry(stay.person.tickets());
      stay.person.stays.add(stay);
    }
    transactions.executeWithoutResult(status -> context.flush());
  }

  @PostMapping("/stateless")
  void stateless(String way, String id, String ticket) throws Refused {
    guard.run(
        Ticket.parse(ticket),
        permit ->
            factory
                .unwrap(SessionFactory.class)
                .inStatelessTransaction(session -> {
                  Person person =
                      way.equals("insert") ? new Person() : session.get(Person.class, id);
                  person.name = way;
                  switch (way) {
                    case "update" -> session.update(person);
                    case "upsert" -> session.upsert(person);
                    default -> {
                      person.id = "new-" + id;
                      session.insert(person);
                    }
                  }
                }));
  }
}
