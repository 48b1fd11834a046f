package io.fenceline.example.spring;

import static java.util.stream.Collectors.groupingBy;

import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.springframework.context.annotation.Profile;
import org.springframework.kafka.annotation.KafkaListener;
import org.springframework.stereotype.Component;
import org.springframework.transaction.annotation.Transactional;

/** Builds each changed patient's summary afresh. */
@Component
@Profile("viewer")
class Viewer {
  private final Observations observations;
  private final Summaries summaries;

  Viewer(Observations observations, Summaries summaries) {
    this.observations = observations;
    this.summaries = summaries;
  }

  @KafkaListener(topics = "changes", groupId = "changes")
  @Transactional
  void summarize(List<ConsumerRecord<String, String>> changes) {
    observations.findByPatientIn(changes.stream().map(ConsumerRecord::key).toList()).stream()
        .collect(groupingBy(observation -> observation.patient))
        .forEach((patient, inputs) -> summaries.save(Summary.of(inputs)));
  }
}
