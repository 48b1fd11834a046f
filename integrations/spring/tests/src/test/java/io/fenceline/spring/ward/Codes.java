package io.fenceline.spring.ward;

import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import io.fenceline.spring.Work;
import io.fenceline.spring.ward.Rows.Person;
import jakarta.persistence.EntityManager;
import jakarta.servlet.http.HttpSession;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.cache.annotation.Cacheable;
import org.springframework.core.env.Environment;
import org.springframework.stereotype.Component;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.client.RestClient;
import org.springframework.web.client.RestTemplate;

/** Keeps another service's answer, for which one reader has asked, and gives it to the next. */
@RestController
class Codes {
  @Component
  static class Directory {
    private final RestClient partner;
    private final Guard guard;

    Directory(RestClient.Builder clients, @Value("${partner}") String url, Guard guard) {
      partner = clients.baseUrl(url).build();
      this.guard = guard;
    }

    /** No two answers are the same. */
    public String ask() {
      partner.post().body("code").retrieve().toBodilessEntity();
      return "code-" + System.nanoTime();
    }

    @Cacheable("codes")
    public String cached(String id) {
      return ask();
    }

    @Cacheable("codes")
    public String named(String id) throws Refused {
      return guard.call(Work.current().tickets(), EffectOptions.DEFAULT, permit -> ask());
    }
  }

  @Component
  static class Titles {
    @Autowired private Directory directory;

    @Cacheable("titles")
    public String of(String id) {
      return directory.cached(id);
    }
  }

  @Autowired private Directory directory;
  @Autowired private Titles titles;
  @Autowired private Memos.Methods methods;
  @Autowired private EntityManager context;
  @Autowired private Environment settings;

  private final HttpClient client = HttpClient.newHttpClient();
  private final Executor plain = Executors.newSingleThreadExecutor();

  @GetMapping("/code")
  String code(String way, String id, HttpSession session) throws Refused {
    if (way.equals("session") && session.getAttribute(id) == null) {
      session.setAttribute(id, directory.ask());
    }
    return switch (way) {
      case "cached" -> directory.cached(id);
      case "nested" -> titles.of(id);
      case "named" -> directory.named(id);
      case "unkeyed" -> methods.get(id, directory::ask);
      case "own-client" -> methods.get(id, this::askByOwnClient);
      case "own-rest-client" -> methods.get(id, this::askByOwnRestClient);
      case "jdk-client" -> methods.get(id, this::askByJdkClient);
      case "client-in-task" ->
          methods.get(id, () -> CompletableFuture.supplyAsync(this::askByOwnClient, plain).join());
      default -> (String) session.getAttribute(id);
    };
  }

  private String askByOwnClient() {
    new RestTemplate().put(settings.getRequiredProperty("partner"), "code");
    return "code-" + System.nanoTime();
  }

  private String askByOwnRestClient() {
    RestClient.create(settings.getRequiredProperty("partner")).get().retrieve().toBodilessEntity();
    return "code-" + System.nanoTime();
  }

  private String askByJdkClient() {
    var request = HttpRequest.newBuilder(URI.create(settings.getRequiredProperty("partner")));
    int status = client.sendAsync(request.build(), BodyHandlers.discarding()).join().statusCode();
    return "code-" + status + "-" + System.nanoTime();
  }

  @GetMapping("/late-code")
  String late(String way, String id, HttpSession session) throws Refused {
    String code = code(way, id, session);
    Ward.awaitTest(id);
    return code;
  }

  @PostMapping("/code")
  @Transactional
  String save(String way, String id, String row, boolean carries, HttpSession session)
      throws Refused {
    var person = new Person();
    person.id = row;
    person.name = code(way, id, session);
    if (carries) {
      person.carry(Work.current().tickets());
    }
    context.persist(person);
    return person.name;
  }
}
