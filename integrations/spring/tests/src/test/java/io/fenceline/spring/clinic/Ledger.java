package io.fenceline.spring.clinic;

import io.fenceline.data.Tickets;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.springframework.boot.autoconfigure.condition.ConditionalOnProperty;
import org.springframework.kafka.annotation.KafkaListener;
import org.springframework.kafka.listener.BatchListenerFailedException;
import org.springframework.stereotype.Component;
import org.springframework.transaction.annotation.Transactional;

/** Stores a row for each job, in groups that every instance of the service shares. */
@Component
@ConditionalOnProperty("ledger")
class Ledger {
  private final Charts charts;

  Ledger(Charts charts) {
    this.charts = charts;
  }

  @KafkaListener(id = "single", topics = "single", containerFactory = "lettered")
  public void store(ConsumerRecord<String, String> job) {
    requireValid(job);
    save(charts, job);
  }

  static void requireValid(ConsumerRecord<String, String> job) {
    if (job.value().equals("invalid")) {
      throw new BatchListenerFailedException("it is invalid", job);
    }
  }

  static void save(Charts charts, ConsumerRecord<String, String> job) {
    LockSupport.parkNanos(20_000_000);
    Chart chart = new Chart(job.key(), job.value());
    chart.carry(Tickets.parse(job.headers().lastHeader(Tickets.HEADER).value()));
    charts.save(chart);
    Clinic.say("stored a job of " + job.topic());
  }

  /** It commits the jobs before an invalid one, as the error handler takes them for done. */
  @KafkaListener(id = "batch", topics = "batch", batch = "true", containerFactory = "lettered")
  @Transactional(noRollbackFor = BatchListenerFailedException.class)
  public void storeAll(List<ConsumerRecord<String, String>> jobs) {
    jobs.forEach(this::store);
  }
}
