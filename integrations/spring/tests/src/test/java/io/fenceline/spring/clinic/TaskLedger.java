package io.fenceline.spring.clinic;

import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.springframework.beans.factory.annotation.Qualifier;
import org.springframework.boot.autoconfigure.condition.ConditionalOnProperty;
import org.springframework.kafka.annotation.KafkaListener;
import org.springframework.scheduling.concurrent.ThreadPoolTaskExecutor;
import org.springframework.stereotype.Component;

/** As {@link Ledger}, but each row is left to a task that nobody waits for. */
@Component
@ConditionalOnProperty("task-ledger")
class TaskLedger {
  private final Charts charts;
  private final ThreadPoolTaskExecutor workers;

  TaskLedger(Charts charts, @Qualifier("workers") ThreadPoolTaskExecutor workers) {
    this.charts = charts;
    this.workers = workers;
  }

  @KafkaListener(id = "single", topics = "single", containerFactory = "lettered")
  void handOn(ConsumerRecord<String, String> job) {
    Ledger.requireValid(job);
    workers.execute(() -> Ledger.save(charts, job));
  }

  @KafkaListener(id = "batch", topics = "batch", batch = "true", containerFactory = "lettered")
  void handAllOn(List<ConsumerRecord<String, String>> jobs) {
    jobs.forEach(this::handOn);
  }
}
