package io.fenceline.spring.clinic;

import io.fenceline.guard.Guard;
import io.fenceline.spring.Work;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.springframework.boot.autoconfigure.condition.ConditionalOnProperty;
import org.springframework.kafka.annotation.KafkaListener;
import org.springframework.kafka.core.KafkaTemplate;
import org.springframework.stereotype.Component;

/** A listener whose job lists its steps, and that does not wait for its sends unless told to. */
@Component
@ConditionalOnProperty("topic")
class Announcements {
  private final Guard guard;
  private final Charts charts;
  private final KafkaTemplate<String, String> kafka;
  private final Executor worker = Executors.newSingleThreadExecutor();

  Announcements(Guard guard, Charts charts, KafkaTemplate<String, String> kafka) {
    this.guard = guard;
    this.charts = charts;
    this.kafka = kafka;
  }

  @KafkaListener(id = "${topic}-rescues", topics = "${topic}-rescues", autoStartup = "false")
  @KafkaListener(id = "${topic}-trails", topics = "${topic}-trails", autoStartup = "false")
  @KafkaListener(id = "${topic}-lines-up", topics = "${topic}-lines-up", autoStartup = "false")
  @KafkaListener(id = "${topic}-quotes", topics = "${topic}-quotes", autoStartup = "false")
  @KafkaListener(id = "${topic}-ahead", topics = "${topic}-ahead", autoStartup = "false")
  @KafkaListener(id = "${topic}-marks", topics = "${topic}-marks", autoStartup = "false")
  @KafkaListener(id = "${topic}-follows", topics = "${topic}-follows", autoStartup = "false")
  @KafkaListener(id = "${topic}-joins", topics = "${topic}-joins", autoStartup = "false")
  @KafkaListener(id = "${topic}-streams", topics = "${topic}-streams", autoStartup = "false")
  @KafkaListener(
      id = "${topic}-shrinks",
      topics = "${topic}-shrinks",
      autoStartup = "false",
      containerFactory = "lettered")
  void take(ConsumerRecord<String, String> job) {
    String name = job.topic() + job.offset();
    CompletableFuture<?> sent = CompletableFuture.completedFuture(null);
    for (String step : job.value().split(" ", -1)) {
      switch (step) {
        case "send" ->
            sent = kafka.send(job.topic() + "-out", job.key(), "%05d".formatted(job.offset()));
        case "large" -> sent = kafka.send(job.topic() + "-out", job.key(), "x".repeat(30_000));
        case "quote" -> {
          try (var part = Work.begin(guard)) {
            var unused = charts.findById(job.key());
            sent = kafka.send(job.topic() + "-out", job.key(), "%05d".formatted(job.offset()));
          }
        }
        case "join" -> CompletableFuture.allOf(sent).join();
        case "save" -> charts.save(new Chart(name, ""));
        case "wait" -> Clinic.awaitTest(name);
        case "task" ->
            worker.execute(() -> {
              Clinic.awaitTest(job.topic());
              Clinic.say("ran " + name);
            });
        case "rest" -> LockSupport.parkNanos(500_000);
        default -> Clinic.say(step + " " + name);
      }
    }
  }
}
