package io.fenceline.spring;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class AcknowledgmentsTest {
  private final Redeliveries redeliveries = new Redeliveries();
  private final Map<TopicPartition, Acknowledgments.Turn> newest = new HashMap<>();
  private final List<String> acknowledged = new ArrayList<>();

  @Test
  void aSkippedCallBehindATaskIsAcknowledgedUnlessALaterOneCoversIt() {
    Acknowledgments open = call("open", job(0, 5), job(1, 5));
    var task = open.attempt(List.of(0, 1));
    task.count();
    open.finish(newest);
    call("covered", job(0, 6)).finish(newest);
    call("last", job(0, 7)).finish(newest);
    call("kept", job(0, 2)).finish(newest);
    call("other partition", job(1, 9)).finish(newest);
    assertThat(acknowledged).isEmpty();

    task.acknowledge();
    assertThat(acknowledged).containsExactly("open", "last", "kept", "other partition");
  }

  private Acknowledgments call(String name, ConsumerRecord<?, ?>... jobs) {
    return new Acknowledgments(
        () -> acknowledged.add(name), redeliveries.begin(List.of(jobs)), newest);
  }

  private static ConsumerRecord<?, ?> job(int partition, long offset) {
    return new ConsumerRecord<>("jobs", partition, offset, "key", "value");
  }
}
