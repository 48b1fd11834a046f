package io.fenceline.spring.programs;

import io.fenceline.spring.GuardedEntity;
import io.fenceline.spring.Work;
import io.fenceline.spring.app.Security;
import jakarta.persistence.Entity;
import jakarta.persistence.Id;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.cache.annotation.EnableCaching;
import org.springframework.context.annotation.Import;
import org.springframework.kafka.annotation.KafkaListener;
import org.springframework.scheduling.annotation.EnableAsync;
import org.springframework.scheduling.annotation.EnableScheduling;
import org.springframework.scheduling.annotation.Scheduled;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RestController;

/** A service that runs generated programs, as a request, a listener's job or a scheduled one. */
@SpringBootApplication(proxyBeanMethods = false)
@Import(Security.class)
@EnableAsync
@EnableCaching
@EnableScheduling
@RestController
public class Programs {
  @Entity(name = "Page")
  public static class Page extends GuardedEntity {
    @Id String id;
    String body;
  }

  @Autowired private Interpreter interpreter;

  private final Queue<Runnable> scheduled = new ConcurrentLinkedQueue<>();
  private final Map<String, CompletableFuture<String>> results = new ConcurrentHashMap<>();

  public static void main(String[] arguments) {
    SpringApplication.run(Programs.class, arguments);
  }

  /** Gives the program's text and, after a bar, the tickets that its response is held to. */
  @PostMapping("/run")
  String run(String program) {
    return attempt(program, "") + "|" + Work.current().tickets();
  }

  @PostMapping("/schedule")
  void schedule(String id, String program) {
    scheduled.add(() -> resultOf(id).complete(attempt(program, "")));
  }

  /** There are two, as a program and its host may both be scheduled. */
  @Scheduled(fixedDelay = 2)
  @Scheduled(fixedDelay = 3)
  void runScheduled() {
    Runnable next = scheduled.poll();
    if (next != null) {
      next.run();
    }
  }

  /** A job that is refused is delivered again, but its program runs only once. */
  @KafkaListener(topics = "programs")
  void listen(ConsumerRecord<String, String> job) {
    if (!resultOf(job.key()).isDone()) {
      resultOf(job.key()).complete(attempt(job.value(), "<job>"));
    }
  }

  @GetMapping("/result")
  String result(String id) throws Exception {
    return resultOf(id).get(50, TimeUnit.SECONDS);
  }

  private CompletableFuture<String> resultOf(String id) {
    return results.computeIfAbsent(id, unused -> new CompletableFuture<>());
  }

  private String attempt(String program, String input) {
    try {
      return "done " + interpreter.run(Step.parse(program), input);
    } catch (RuntimeException failure) {
      Throwable cause = failure;
      while (cause.getCause() != null) {
        cause = cause.getCause();
      }
      return "failed " + cause.toString().replaceAll("[<|]", " ");
    } finally {
      interpreter.ended(Step.parse(program));
    }
  }
}
