package io.fenceline.spring;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.harness.Wait;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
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

  /** A task counts only while its end can be reached. */
  private final List<Runnable> ends = new ArrayList<>();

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

  @Test
  void aQueuedBatchBehindARefusedJobGoesBackInAllItsPartitions() {
    Redeliveries.Call held = redeliveries.begin(job(0));
    OpenTasks behind = queueBatch(1, 0, 1);
    OpenTasks behindThat = queueBatch(2, 1, 2);
    OpenTasks alone = queueBatch(3, 2);
    OpenTasks unrelated = queueBatch(4, 3, 4);
    held.redeliver(job(0), "held", () -> {});

    assertThat(List.of(behind, behindThat, alone)).noneMatch(OpenTasks::awaitTurn);
    assertThat(unrelated.awaitTurn()).isTrue();
    assertThat(redeliveries.waysBack())
        .isEqualTo(Map.of(partition(0), 0L, partition(1), 1L, partition(2), 2L));
  }

  @Test
  void soDoesOneThatWasBeingFetchedAndItsRepeatRuns() {
    Redeliveries.Call held = redeliveries.begin(job(0));
    assertThat(redeliveries.waysBack()).isEmpty();
    held.redeliver(job(0), "held", () -> {});
    Redeliveries.Call fetched = redeliveries.begin(batch(1, 0, 1));
    assertThat(fetched.isBehindRefused()).isTrue();

    redeliveries.waysBack().forEach((each, offset) -> redeliveries.wentBack(each, offset, offset));
    OpenTasks repeat = queueBatch(1, 0, 1);
    fetched.redeliver(batch(1, 0, 1), "out of turn", () -> {});
    assertThat(repeat.awaitTurn()).isTrue();
    assertThat(redeliveries.waysBack()).isEmpty();
  }

  private OpenTasks queueBatch(long offset, int... partitions) {
    var queued = new OpenTasks();
    ends.add(queued.add());
    Redeliveries.Call call = redeliveries.begin(batch(offset, partitions));
    queued.setCall(call);
    call.holdFor(queued, batch(offset, partitions));
    return queued;
  }

  private static List<ConsumerRecord<?, ?>> batch(long offset, int... partitions) {
    return IntStream.of(partitions)
        .<ConsumerRecord<?, ?>>mapToObj(
            each -> new ConsumerRecord<>(PARTITION.topic(), each, offset, "", ""))
        .toList();
  }

  private static TopicPartition partition(int number) {
    return new TopicPartition(PARTITION.topic(), number);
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
