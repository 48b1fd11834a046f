package io.fenceline.example.spring;

import io.fenceline.data.Tickets;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.Header;
import org.springframework.context.annotation.Profile;
import org.springframework.kafka.annotation.KafkaListener;
import org.springframework.kafka.core.KafkaTemplate;
import org.springframework.stereotype.Component;

/** Stores imports. A batch holds many patients' jobs, so each row and record says whose it is. */
@Component
@Profile("importer")
class Importer {
  private final Observations observations;
  private final KafkaTemplate<String, String> kafka;

  Importer(Observations observations, KafkaTemplate<String, String> kafka) {
    this.observations = observations;
    this.kafka = kafka;
  }

  @KafkaListener(topics = "imports", groupId = "imports")
  void store(List<ConsumerRecord<String, String>> jobs) {
    List<Observation> rows = new ArrayList<>();
    List<ProducerRecord<String, String>> changes = new ArrayList<>();
    for (var job : jobs) {
      Header tickets = job.headers().lastHeader(Tickets.HEADER);
      Observation row = Observation.of(job.key(), job.value());
      row.carry(Tickets.parse(tickets.value()));
      rows.add(row);
      changes.add(new ProducerRecord<>("changes", null, row.patient, "", List.of(tickets)));
    }
    observations.saveAll(rows);
    changes.forEach(change -> kafka.send(change).join());
  }
}
