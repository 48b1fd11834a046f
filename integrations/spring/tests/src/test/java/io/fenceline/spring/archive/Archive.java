package io.fenceline.spring.archive;

import com.zaxxer.hikari.HikariDataSource;
import io.fenceline.data.Tickets;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import io.fenceline.spring.EncryptedAs;
import io.fenceline.spring.EncryptedColumns;
import io.fenceline.spring.EncryptedText;
import io.fenceline.spring.Markers;
import io.fenceline.spring.NoPatientData;
import io.fenceline.spring.Work;
import io.fenceline.spring.app.Security;
import jakarta.annotation.PostConstruct;
import jakarta.persistence.Cacheable;
import jakarta.persistence.Entity;
import jakarta.persistence.EntityManager;
import jakarta.persistence.Id;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import javax.sql.DataSource;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.boot.CommandLineRunner;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Import;
import org.springframework.jdbc.datasource.lookup.AbstractRoutingDataSource;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.transaction.support.TransactionTemplate;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RestController;

/** A service with encrypted values wherever a rotation of keys could miss them. */
@EnableAutoConfiguration
@Import(Security.class)
@RestController
public class Archive {
  /** The database pads its id. */
  @Entity(name = "Memo")
  @Cacheable
  public static class Memo {
    @Id String id;
    @NoPatientData int views;

    @EncryptedAs("memo.body")
    EncryptedText body;
  }

  /** The database gives its id a fraction. */
  @Entity(name = "Scan")
  public static class Scan {
    @Id Long id;

    @EncryptedAs("scan.body")
    EncryptedText body;
  }

  private final EntityManager entities;
  private final EncryptedColumns columns;

  Archive(EntityManager entities, EncryptedColumns columns) {
    this.entities = entities;
    this.columns = columns;
  }

  public static void main(String[] arguments) {
    SpringApplication.run(Archive.class, arguments);
  }

  /** No request is routed to the annex. */
  @Bean
  static DataSource dataSource(@Value("${spring.datasource.url}") String url) {
    var router =
        new AbstractRoutingDataSource() {
          @Override
          protected Object determineCurrentLookupKey() {
            return "main";
          }
        };
    router.setTargetDataSources(Map.of("main", pool(url, "public"), "annex", pool(url, "annex")));
    return router;
  }

  private static DataSource pool(String url, String schema) {
    var pool = new HikariDataSource();
    pool.setJdbcUrl(url);
    pool.setMaximumPoolSize(3);
    pool.addDataSourceProperty("currentSchema", schema);
    return pool;
  }

  /** Saves a memo in a part of a transaction, which stays open until the test lets it go on. */
  @Bean
  CommandLineRunner importer(
      Guard guard, TransactionTemplate transactions, @Value("${imports}") String ticket) {
    return unused -> {
      try {
        transactions.executeWithoutResult(status -> {
          try (var part = Work.begin(guard)) {
            var memo = new Memo();
            memo.id = "i" + ProcessHandle.current().pid();
            memo.body = EncryptedText.of("imported", Tickets.parse(ticket));
            entities.persist(memo);
          }
          Markers.print("[saved]");
          while (!Files.exists(Path.of("import.go"))) {
            LockSupport.parkNanos(5_000_000);
          }
        });
      } catch (RuntimeException failure) {
        Markers.print("[" + Refused.find(failure) + "]");
      }
      Markers.print("[ended]");
    };
  }

  @PostConstruct
  void countTooEarly() throws InterruptedException {
    try {
      Markers.print(columns.census().text());
    } catch (IllegalStateException tooEarly) {
      Markers.print("[no early census]");
    }
  }

  @PostMapping("/add")
  @Transactional
  void add(long id) {
    var memo = new Memo();
    memo.id = "m" + id;
    memo.body = EncryptedText.of("text");
    entities.persist(memo);
    var scan = new Scan();
    scan.id = id;
    scan.body = EncryptedText.of("text");
    entities.persist(scan);
  }

  @GetMapping("/query")
  String query(long id) {
    return EncryptedText.open(
        entities
            .createQuery("FROM Memo WHERE id = 'm" + id + "'", Memo.class)
            .getSingleResult()
            .body);
  }

  @GetMapping("/find")
  String find(long id) {
    return EncryptedText.open(entities.find(Memo.class, "%-10s".formatted("m" + id)).body);
  }

  @PostMapping("/view")
  @Transactional
  void view(long id) {
    entities.find(Memo.class, "%-10s".formatted("m" + id)).views++;
  }

  @PostMapping("/rewrite")
  String rewrite() throws Refused, InterruptedException {
    columns.rewrite();
    return columns.census().text();
  }
}
