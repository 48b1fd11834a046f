package io.fenceline.spring.bench;

import io.fenceline.data.Tickets;
import io.fenceline.spring.GuardedEntity;
import io.fenceline.spring.app.Security;
import jakarta.persistence.Entity;
import jakarta.persistence.Id;
import jakarta.persistence.Table;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.context.annotation.Import;
import org.springframework.data.jpa.repository.JpaRepository;
import org.springframework.data.jpa.repository.config.EnableJpaRepositories;
import org.springframework.kafka.annotation.KafkaListener;
import org.springframework.kafka.core.KafkaTemplate;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.RestController;

/** A service that runs with the starter or without, to time the difference. */
@SpringBootApplication(proxyBeanMethods = false)
@EnableJpaRepositories(considerNestedRepositories = true)
@Import(Security.class)
@RestController
public class Lab {
  @Entity
  @Table(name = "note")
  public static class Result extends GuardedEntity {
    @Id public String id;
    public String patient;
    public String body;
  }

  interface Results extends JpaRepository<Result, String> {
    List<Result> findByPatient(String patient);
  }

  private final Results results;
  private final KafkaTemplate<String, String> kafka;

  Lab(Results results, KafkaTemplate<String, String> kafka) {
    this.results = results;
    this.kafka = kafka;
  }

  public static void main(String[] arguments) {
    SpringApplication.run(Lab.class, arguments);
  }

  @GetMapping("/{patient}")
  List<Result> read(@PathVariable String patient) {
    return results.findByPatient(patient);
  }

  @KafkaListener(topics = "jobs", groupId = "jobs")
  void store(ConsumerRecord<String, String> job) {
    Result result = new Result();
    result.id = job.key();
    result.patient = "imported";
    result.body = job.value();
    result.carry(Tickets.parse(job.headers().lastHeader(Tickets.HEADER).value()));
    results.save(result);
    var sent = kafka.send("changes", job.key(), "stored");
    if (job.value().startsWith("join")) {
      sent.join();
    }
    if (job.key().endsWith("last")) {
      System.out.println("stored " + job.key());
    }
  }
}
