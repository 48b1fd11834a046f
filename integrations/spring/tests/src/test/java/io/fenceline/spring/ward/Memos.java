package io.fenceline.spring.ward;

import io.fenceline.base.Ticket;
import io.fenceline.data.Ticketed;
import io.fenceline.data.Tickets;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import io.fenceline.spring.EncryptedText;
import io.fenceline.spring.ward.Rows.Person;
import jakarta.persistence.EntityManager;
import jakarta.servlet.http.HttpSession;
import java.util.List;
import java.util.function.Supplier;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.cache.annotation.CachePut;
import org.springframework.cache.annotation.Cacheable;
import org.springframework.stereotype.Component;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RestController;

/** Caches and sessions that are given values which no query has read. */
@RestController
class Memos {
  @Component
  static class Methods {
    @Cacheable(cacheNames = "texts", key = "#id")
    public String get(String id, Supplier<String> load) {
      return load.get();
    }

    @CachePut(cacheNames = "texts", key = "#id")
    public String put(String id, Supplier<String> load) {
      return load.get();
    }
  }

  @Autowired private Guard guard;
  @Autowired private Methods methods;
  @Autowired private EntityManager context;

  @PostMapping("/memo")
  void fill(String way, String id, String ticket, HttpSession session) {
    switch (way) {
      case "session" -> session.setAttribute(id, handOver(way, Ticket.parse(ticket)));
      case "unflushed" ->
          methods.put(
              id,
              () -> {
                var unused = EncryptedText.of("secret", Tickets.parse(ticket));
                return "secret";
              });
      default -> methods.get(id, () -> handOver(way, Ticket.parse(ticket)));
    }
  }

  @GetMapping("/session")
  String session(String id, HttpSession session) {
    return String.valueOf(session.getAttribute(id));
  }

  @GetMapping("/names")
  String names(String[] ids) {
    return List.of(ids).stream()
        .map(id -> methods.get(id, () -> context.find(Person.class, id).name))
        .toList()
        .toString();
  }

  private String handOver(String way, Ticket ticket) {
    var text = new StringBuilder();
    try {
      if (way.equals("effect")) {
        guard.run(ticket, permit -> text.append("secret"));
      } else {
        Ticketed.of(ticket, "secret").use(guard, text::append);
      }
    } catch (Refused refused) {
      throw refused.unchecked();
    }
    return text.toString();
  }
}
