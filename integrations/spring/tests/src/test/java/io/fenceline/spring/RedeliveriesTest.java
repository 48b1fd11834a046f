package io.fenceline.spring;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.harness.Wait;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.FutureTask;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** A container that commits by count or by time keeps its offsets when it loses a partition. */
class RedeliveriesTest {
  private static final TopicPartition PARTITION = new TopicPartition("jobs", 0);

  private final Redeliveries redeliveries = new Redeliveries();
  private final OpenTasks tasks = new OpenTasks();
  private final Runnable end = tasks.add();

  @Test
  void aLateOffsetPassesNoJobThatWasLeftToTheNextOwner() {
    runThreeJobs();
    redeliveries.keepOnly(Set.of());
    end.run();
    assertThat(redeliveries.limit(upTo(3))).as("the commit after the move").isEmpty();

    redeliveries.begin(job(0));
    assertThat(redeliveries.limit(upTo(3))).as("the commit after its return").isEqualTo(upTo(1));
  }

  @Test
  void aLateOffsetOfFinishedJobsIsCommitted() {
    runThreeJobs();
    end.run();
    redeliveries.keepOnly(Set.of());
    assertThat(redeliveries.limit(upTo(3))).isEqualTo(upTo(3));
  }

  @Test
  void aPartitionInARebalanceIsNeitherCommittedNorGivenUp() {
    runThreeJobs();
    assertThat(redeliveries.limit(upTo(3))).isEqualTo(upTo(0));
    redeliveries.suspend(Set.of(PARTITION));
    redeliveries.keepOnly(Set.of());
    assertThat(redeliveries.due()).isEmpty();

    redeliveries.settle(Set.of(PARTITION));
    assertThat(tasks.awaitTurn()).as("whether the task may start").isTrue();
    assertThat(redeliveries.limit(upTo(3))).as("the commit during the task").isEqualTo(upTo(0));
  }

  @Test
  void aTaskWaitsForTheRebalanceThatMovesItsPartition() throws Exception {
    runThreeJobs();
    redeliveries.suspend(Set.of(PARTITION));
    var mayStart = new FutureTask<>(tasks::awaitTurn);
    var thread = new Thread(mayStart);
    thread.start();
    Wait.until(
        "the task to wait",
        Duration.ofSeconds(30),
        () -> thread.getState() == Thread.State.WAITING);

    redeliveries.settle(Set.of());
    assertThat(mayStart.get()).isFalse();
  }

  /** The first has a task. */
  private void runThreeJobs() {
    redeliveries.begin(job(0)).holdFor(tasks, job(0));
    redeliveries.begin(job(1));
    redeliveries.begin(job(2));
  }

  private static List<ConsumerRecord<?, ?>> job(long offset) {
    return List.of(new ConsumerRecord<>(PARTITION.topic(), PARTITION.partition(), offset, "", ""));
  }

  private static Map<TopicPartition, OffsetAndMetadata> upTo(long offset) {
    return Map.of(PARTITION, new OffsetAndMetadata(offset));
  }
}
