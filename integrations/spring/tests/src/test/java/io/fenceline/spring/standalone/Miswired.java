package io.fenceline.spring.standalone;

import com.github.benmanes.caffeine.cache.CacheLoader;
import io.fenceline.base.Ticket;
import io.fenceline.data.Tickets;
import io.fenceline.guard.Guard;
import io.fenceline.jdbc.GuardedDataSource;
import io.fenceline.spring.EncryptedAs;
import io.fenceline.spring.EncryptedText;
import io.fenceline.spring.GuardedEntity;
import jakarta.persistence.Cacheable;
import jakarta.persistence.Column;
import jakarta.persistence.ElementCollection;
import jakarta.persistence.Entity;
import jakarta.persistence.GeneratedValue;
import jakarta.persistence.GenerationType;
import jakarta.persistence.Id;
import jakarta.persistence.Inheritance;
import jakarta.persistence.InheritanceType;
import jakarta.persistence.JoinColumn;
import jakarta.persistence.Lob;
import jakarta.persistence.OneToMany;
import jakarta.persistence.SecondaryTable;
import jakarta.persistence.Table;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.apache.ibatis.annotations.CacheNamespace;
import org.apache.ibatis.session.Configuration;
import org.apache.ibatis.session.SqlSessionFactory;
import org.apache.ibatis.session.SqlSessionFactoryBuilder;
import org.hibernate.annotations.CacheConcurrencyStrategy;
import org.hibernate.annotations.Formula;
import org.hibernate.annotations.Subselect;
import org.springframework.batch.core.Entity.ExitStatus;
import org.springframework.batch.core.repository.JobRepository;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.boot.ApplicationRunner;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.cache.Cache;
import org.springframework.cache.annotation.EnableCaching;
import org.springframework.cache.concurrent.ConcurrentMapCache;
import org.springframework.context.ApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.core.NestedExceptionUtils;
import org.springframework.jdbc.datasource.DriverManagerDataSource;
import org.springframework.jdbc.datasource.lookup.AbstractRoutingDataSource;
import org.springframework.kafka.annotation.KafkaListener;
import org.springframework.kafka.config.ConcurrentKafkaListenerContainerFactory;
import org.springframework.kafka.config.ContainerCustomizer;
import org.springframework.kafka.core.ProducerFactory;
import org.springframework.kafka.listener.ConcurrentMessageListenerContainer;
import org.springframework.kafka.listener.MessageListener;
import org.springframework.kafka.requestreply.ReplyingKafkaTemplate;
import org.springframework.orm.jpa.persistenceunit.PersistenceManagedTypes;
import org.springframework.scheduling.annotation.Async;

/** Starts one application after another, and prints how each start ended. */
public final class Miswired {
  private Miswired() {}

  @EnableAutoConfiguration
  static class Plain {}

  static class Listener {
    @KafkaListener(topics = "jobs", groupId = "jobs", autoStartup = "false")
    void run(String job) {}
  }

  static class AsyncListener {
    @KafkaListener(topics = "jobs", groupId = "jobs", autoStartup = "false")
    CompletableFuture<Void> run(String job) {
      return CompletableFuture.completedFuture(null);
    }
  }

  static class Detached {
    @Async
    @KafkaListener(topics = "jobs", groupId = "jobs", autoStartup = "false")
    void run(String job) {}
  }

  static class SubBatches extends Listener {
    @Bean
    ContainerCustomizer<Object, Object, ConcurrentMessageListenerContainer<Object, Object>> each() {
      return container -> container.getContainerProperties().setSubBatchPerPartition(true);
    }
  }

  /** It changes a container that the starter has seen already. */
  static class ResetLater {
    @Bean
    ApplicationRunner starter(ConcurrentKafkaListenerContainerFactory<String, String> listeners) {
      return arguments -> {
        var container = listeners.createContainer("jobs");
        var own = new Properties();
        own.setProperty("auto.offset.reset", "latest");
        container.getContainerProperties().setKafkaConsumerProperties(own);
        container.getContainerProperties().setGroupId("jobs");
        container.setupMessageListener((MessageListener<String, String>) job -> {});
        container.start();
        container.stop();
      };
    }
  }

  static class Asking {
    @Bean
    ReplyingKafkaTemplate<String, String, String> asker(
        ProducerFactory<String, String> producers,
        ConcurrentKafkaListenerContainerFactory<String, String> listeners) {
      var asker = new ReplyingKafkaTemplate<>(producers, listeners.createContainer("replies"));
      asker.setAutoStartup(false);
      return asker;
    }
  }

  @EnableCaching
  static class Loading {
    @Bean
    CacheLoader<Object, Object> loader() {
      return key -> "loaded";
    }
  }

  static class Mapped {
    @CacheNamespace
    interface Bodies {}

    @Bean
    SqlSessionFactory sessions() {
      var settings = new Configuration();
      settings.addMapper(Bodies.class);
      return new SqlSessionFactoryBuilder().build(settings);
    }
  }

  /** Prints how many tickets its repository is called under, from inside a job's work. */
  static class Batch {
    @Bean
    JobRepository repository() {
      return execution ->
          System.out.println(
              "the job is recorded under "
                  + Tickets.withCurrent(List.of()).size()
                  + " as "
                  + execution.getExitStatus());
    }

    @Bean
    ApplicationRunner job(
        Guard guard, JobRepository repository, @Value("${ticket}") String ticket) {
      var trace = new StringWriter();
      new IllegalStateException(
              "a-quoted-value", new NumberFormatException("two lines\nof a-quoted-value"))
          .printStackTrace(new PrintWriter(trace));
      var execution = new org.springframework.batch.core.Entity();
      execution.setExitStatus(new ExitStatus("FAILED", trace.toString()));
      return arguments -> guard.run(Ticket.parse(ticket), permit -> repository.update(execution));
    }
  }

  static class CacheBean {
    @Bean
    Cache alone() {
      return new ConcurrentMapCache("alone");
    }

    @Bean
    @SuppressWarnings("unchecked")
    ApplicationRunner report(ApplicationContext beans) {
      return arguments -> {
        Cache alone = beans.getBean(Cache.class);
        ((Map<Object, Object>) alone.getNativeCache()).put("key", "unchecked");
        System.out.println("the cache that is a bean gives " + alone.get("key", String.class));
      };
    }
  }

  @Entity
  static class Letter extends GuardedEntity {
    @Id String id;
    @Lob String text;
  }

  @Entity
  static class Forgotten {
    @Id String id;
    String subject;

    @EncryptedAs("body")
    EncryptedText body;
  }

  @Entity
  static class Numbered {
    @Id
    @GeneratedValue(strategy = GenerationType.IDENTITY)
    Long id;

    @EncryptedAs("body")
    EncryptedText body;
  }

  /** It has no target outside a tenant's request. */
  static class Routed {
    @Bean
    DataSource dataSource(@Value("${spring.datasource.url}") String url) {
      var router =
          new AbstractRoutingDataSource() {
            @Override
            protected Object determineCurrentLookupKey() {
              return "nobody";
            }
          };
      router.setTargetDataSources(Map.of("tenant", new DriverManagerDataSource(url)));
      return router;
    }
  }

  static class GuardedByHand {
    @Bean
    DataSource dataSource(Guard guard, @Value("${spring.datasource.url}") String url) {
      return new GuardedDataSource(guard, new DriverManagerDataSource(url));
    }
  }

  @Entity
  static class Tagged extends GuardedEntity {
    @Id String id;
    @ElementCollection List<String> tags;
  }

  @Entity
  @SecondaryTable(name = "more")
  static class Split extends GuardedEntity {
    @Id String id;

    @Column(table = "more")
    String body;
  }

  @Entity
  @Inheritance(strategy = InheritanceType.JOINED)
  static class Result extends GuardedEntity {
    @Id String id;
  }

  @Entity
  static class Lab extends Result {
    String finding;
  }

  @Entity
  @Cacheable
  @Table(name = "note")
  static class Brief {
    @Id String id;
    String body;
  }

  @Entity
  @Cacheable
  @Subselect("select id, body from note")
  static class Selected {
    @Id String id;
    String body;
  }

  @Entity
  @Cacheable
  @Table(name = "profile")
  static class Derived extends GuardedEntity {
    @Id String id;

    @Formula("(select n.body from note n where n.id = id)")
    String note;
  }

  @Entity
  @Cacheable
  @Table(name = "visit")
  static class Harmless {
    @Id String id;

    @Formula("upper(id)")
    String loud;

    @Formula("(select max(v.note) from (select 'note' as note) v where v.note <> 'profile')")
    String namedLikeATable;
  }

  @Entity
  @Table(name = "note")
  static class Listing extends GuardedEntity {
    @Id String id;

    @OneToMany
    @JoinColumn(name = "patient")
    @org.hibernate.annotations.Cache(usage = CacheConcurrencyStrategy.READ_WRITE)
    List<Listing> notes;
  }

  /** Takes the place of the scan, which would find every entity here. */
  static class Entities {
    @Bean
    PersistenceManagedTypes types(@Value("${entities:}") String[] names) {
      return PersistenceManagedTypes.of(names);
    }
  }

  /** The arguments go to each. */
  public static void main(String[] arguments) {
    start("sound", Listener.class, arguments, "--entities=" + Harmless.class.getName());
    for (Class<?> cached : List.of(Brief.class, Selected.class, Derived.class, Listing.class)) {
      start(cached.getSimpleName(), Listener.class, arguments, "--entities=" + cached.getName());
    }
    start(
        "flyway",
        Listener.class,
        arguments,
        "--spring.datasource.hikari.jdbc-url=${anonymous-url}",
        "--spring.datasource.username=notes",
        "--spring.flyway.enabled=true",
        "--spring.flyway.baseline-on-migrate=true",
        "--spring.flyway.user=postgres");
    start("http2", Listener.class, arguments, "--server.http2.enabled=true");
    start(
        "query-cache",
        Listener.class,
        arguments,
        "--spring.jpa.properties.hibernate.cache.use_query_cache=true");
    start(
        "auto-commit",
        Listener.class,
        arguments,
        "--spring.kafka.consumer.enable-auto-commit=true");
    start(
        "kafka-transactions",
        Listener.class,
        arguments,
        "--spring.kafka.producer.transaction-id-prefix=t");
    start("async-listener", AsyncListener.class, arguments);
    start("detached-listener", Detached.class, arguments);
    start("async-acks", Listener.class, arguments, "--spring.kafka.listener.async-acks=true");
    start("sub-batches", SubBatches.class, arguments);
    start("reset", Listener.class, arguments, "--spring.kafka.consumer.auto-offset-reset=latest");
    start("reset-later", ResetLater.class, arguments);
    start("replies", Asking.class, arguments);
    start("loader", Loading.class, arguments, "--spring.cache.type=caffeine");
    start("mybatis", Mapped.class, arguments);
    start("lob", Listener.class, arguments, "--entities=" + Letter.class.getName());
    start("forgotten", Listener.class, arguments, "--entities=" + Forgotten.class.getName());
    start("numbered", Listener.class, arguments, "--entities=" + Numbered.class.getName());
    start("batch", Batch.class, arguments);
    start("cache-bean", CacheBean.class, arguments);
    start(
        "liquibase",
        Listener.class,
        arguments,
        "--spring.liquibase.enabled=true",
        "--spring.liquibase.analytics-enabled=false",
        "--spring.liquibase.change-log=db/liquibase.sql",
        "--spring.liquibase.url=${anonymous-url}",
        "--spring.liquibase.user=postgres");
    start(
        "routed",
        Routed.class,
        arguments,
        "--spring.jpa.database-platform=org.hibernate.dialect.PostgreSQLDialect",
        "--spring.jpa.hibernate.ddl-auto=none",
        "--spring.sql.init.mode=never");
    start("by-hand", GuardedByHand.class, arguments);
    start(
        "superuser",
        Listener.class,
        arguments,
        "--spring.datasource.hikari.jdbc-url=${superuser-url}");
    start("purge", Listener.class, arguments, "--fenceline.jdbc.purge=visit");
    start("collection", Listener.class, arguments, "--entities=" + Tagged.class.getName());
    start("secondary", Listener.class, arguments, "--entities=" + Split.class.getName());
    String joined = Result.class.getName() + "," + Lab.class.getName();
    start("joined", Listener.class, arguments, "--entities=" + joined);
    System.exit(0);
  }

  private static void start(String name, Class<?> part, String[] arguments, String... more) {
    var application = new SpringApplication(Plain.class, Entities.class, part);
    String[] all = Stream.concat(Stream.of(arguments), Stream.of(more)).toArray(String[]::new);
    try (var context = application.run(all)) {
      System.out.println(name + ": started");
    } catch (RuntimeException e) {
      System.out.println(name + ": " + NestedExceptionUtils.getMostSpecificCause(e).getMessage());
    }
  }
}
