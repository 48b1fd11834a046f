package io.fenceline.blackbox.spring;

import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.kafka.annotation.KafkaListener;
import org.springframework.kafka.core.KafkaTemplate;
import org.springframework.stereotype.Component;

/** Stores each import and announces it, with its own route in the data. */
@Component
class Importer {
  private final Notes notes;
  private final KafkaTemplate<String, String> kafka;
  private final String name;

  Importer(
      Notes notes,
      KafkaTemplate<String, String> kafka,
      @Value("${spring.application.name}") String name) {
    this.notes = notes;
    this.kafka = kafka;
    this.name = name;
  }

  @KafkaListener(topics = "imports")
  void store(ConsumerRecord<String, String> job) {
    notes.save(Note.of(job.key(), through("listener", job.value())));
    kafka.send("changes", job.key(), through("send", job.value())).join();
  }

  private String through(String way, String data) {
    return data.replaceFirst("<\\S+", "<" + name + "/" + way);
  }
}
