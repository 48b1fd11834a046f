package io.fenceline.spring.clinic;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.fenceline.base.Ticket;
import io.fenceline.data.Tickets;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import io.fenceline.spring.Work;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.ConsumerInterceptor;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.springframework.boot.autoconfigure.condition.ConditionalOnProperty;
import org.springframework.context.annotation.Bean;
import org.springframework.http.ResponseEntity;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.kafka.annotation.KafkaListener;
import org.springframework.kafka.config.ConcurrentKafkaListenerContainerFactory;
import org.springframework.kafka.core.ConsumerFactory;
import org.springframework.kafka.core.KafkaTemplate;
import org.springframework.kafka.support.Acknowledgment;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RestController;

/** Listeners whose jobs meet holds, and refusals that last until the test mends the listener. */
@RestController
@ConditionalOnProperty("topic")
public class Kept {
  private final Guard guard;
  private final Charts charts;
  private final Lookups lookups;
  private final JdbcTemplate sql;
  private final KafkaTemplate<String, String> kafka;
  private final Jobs.Background background;

  Kept(
      Guard guard,
      Charts charts,
      Lookups lookups,
      JdbcTemplate sql,
      KafkaTemplate<String, String> kafka,
      Jobs.Background background) {
    this.guard = guard;
    this.charts = charts;
    this.lookups = lookups;
    this.sql = sql;
    this.kafka = kafka;
    this.background = background;
  }

  /** Kafka's own kind of interceptor. */
  public static final class Watching implements ConsumerInterceptor<Object, Object> {
    @Override
    public ConsumerRecords<Object, Object> onConsume(ConsumerRecords<Object, Object> polled) {
      polled.forEach(job -> shown("consumer", job));
      return polled;
    }

    @Override
    public void onCommit(Map<TopicPartition, OffsetAndMetadata> offsets) {}

    @Override
    public void configure(Map<String, ?> settings) {}

    @Override
    public void close() {}
  }

  @Bean
  static ConcurrentKafkaListenerContainerFactory<Object, Object> intercepting(
      ConsumerFactory<Object, Object> consumers) {
    var factory = new ConcurrentKafkaListenerContainerFactory<Object, Object>();
    factory.setConsumerFactory(consumers);
    factory.setRecordInterceptor((job, consumer) -> {
      shown("container", job);
      return job;
    });
    factory.setBatchInterceptor((jobs, consumer) -> {
      jobs.forEach(job -> shown("container", job));
      return jobs;
    });
    return factory;
  }

  @PostMapping("/queue")
  void queue(String to, String key, String value) {
    kafka.send(to, key, value).join();
  }

  /** It takes any failure for a missing chart. */
  @GetMapping("/careless")
  ResponseEntity<String> careless(String way, String what) {
    try {
      use(way, what, false);
      return ResponseEntity.ok("found");
    } catch (RuntimeException anything) {
      return ResponseEntity.notFound().build();
    }
  }

  @GetMapping("/cached-body")
  String cachedBody(String id) {
    return lookups.body(id);
  }

  @KafkaListener(id = "${topic}-keeps", topics = "${topic}-keeps", autoStartup = "false")
  @KafkaListener(id = "${topic}-objects", topics = "${topic}-objects", autoStartup = "false")
  @KafkaListener(
      id = "${topic}-watched",
      topics = "${topic}-watched",
      autoStartup = "false",
      containerFactory = "intercepting",
      properties = "interceptor.classes=io.fenceline.spring.clinic.Kept$Watching")
  void take(ConsumerRecord<String, String> job) {
    // Where it runs, what it does and to what.
    String[] words = job.value().split(" ", -1);
    Runnable work =
        () -> {
          use(words[1], words[2], Files.exists(Path.of(job.topic() + ".go")));
          Clinic.say("ran " + job.topic() + " " + job.offset());
        };
    switch (words[0]) {
      case "caught" -> logFailure(work);
      case "async" -> background.run(() -> logFailure(work));
      case "future" -> {
        var unused = CompletableFuture.runAsync(work);
      }
      default -> work.run();
    }
  }

  @KafkaListener(
      id = "${topic}-keeps-batch",
      topics = "${topic}-keeps-batch",
      autoStartup = "false",
      batch = "true")
  @KafkaListener(
      id = "${topic}-objects-batch",
      topics = "${topic}-objects-batch",
      autoStartup = "false",
      batch = "true")
  @KafkaListener(
      id = "${topic}-watched-batch",
      topics = "${topic}-watched-batch",
      autoStartup = "false",
      batch = "true",
      containerFactory = "intercepting")
  void takeAll(List<ConsumerRecord<String, String>> jobs) {
    jobs.forEach(this::take);
  }

  @KafkaListener(
      id = "${topic}-keeps-manual",
      topics = "${topic}-keeps-manual",
      autoStartup = "false",
      containerFactory = "manual")
  void takeAndAcknowledge(ConsumerRecord<String, String> job, Acknowledgment done) {
    take(job);
    background.run(done::acknowledge);
  }

  private void use(String way, String what, boolean isMended) {
    switch (way) {
      case "read" -> charts.findById(what).orElseThrow().text();
      case "cached" -> lookups.body(what);
      case "check" -> check(isMended ? List.of() : List.of(Ticket.parse(what)));
      case "change", "update" -> {
        if (isMended) {
          Work.current().readerAddsNothing();
        }
        if (way.equals("update")) {
          sql.update("UPDATE chart SET body = 'seen' WHERE id = ?", what);
        } else {
          Chart chart = charts.findById(what).orElseThrow();
          chart.body = "seen";
          charts.save(chart);
        }
      }
      case "send" -> {
        var record = new ProducerRecord<>(isMended ? what + "-out" : what, "key", "");
        record
            .headers()
            .add(Tickets.HEADER, Tickets.format(Work.current().tickets()).getBytes(US_ASCII));
        kafka.send(record).join();
      }
      default -> {}
    }
  }

  private void check(List<Ticket> tickets) {
    try {
      guard.check(tickets);
    } catch (Refused refused) {
      throw refused.unchecked();
    }
  }

  private static void logFailure(Runnable work) {
    try {
      work.run();
    } catch (RuntimeException logged) {
      Clinic.say("logged a failure");
    }
  }

  private static void shown(String to, ConsumerRecord<?, ?> job) {
    Clinic.say(job.topic() + " shows its " + to + (job.value() == null ? " null" : " a value"));
  }
}
