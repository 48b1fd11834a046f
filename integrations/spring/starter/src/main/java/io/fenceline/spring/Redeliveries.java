package io.fenceline.spring;

import io.fenceline.guard.Refused;
import io.fenceline.kafka.Attempts;
import io.fenceline.kafka.Refetches;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.commons.logging.Log;
import org.apache.commons.logging.LogFactory;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.kafka.listener.ConsumerSeekAware.ConsumerSeekCallback;
import org.springframework.kafka.listener.KafkaMessageListenerContainer;
import org.springframework.kafka.listener.MessageListenerContainer;

/**
 * Takes a partition back to a job whose task was refused after its listener had returned.
 *
 * <p>The task itself cannot run again, since it may hold revoked data or be half done. The jobs
 * behind it run again too, which keeps their order, and what was acknowledged of them no longer
 * counts.
 */
final class Redeliveries {
  private static final Log LOG = LogFactory.getLog(Redeliveries.class);
  private static final long NEVER = Long.MAX_VALUE;

  private final MessageListenerContainer container;
  private final Refetches refetches;
  private final Map<TopicPartition, Pass> passes = new HashMap<>();

  /** One way forward through a partition. It ends when the partition has been taken back. */
  private static final class Pass {
    long highest = -1;

    /** Whether the consumer's own thread has asked to go back. */
    boolean isSought;

    volatile long backTo = NEVER;
  }

  Redeliveries(MessageListenerContainer container, Refetches refetches) {
    this.container = container;
    this.refetches = refetches;
  }

  /** Called on the consumer's thread, as the listener is given these records. */
  Call begin(List<ConsumerRecord<?, ?>> records, @Nullable Consumer<?, ?> consumer) {
    var call = new Call();
    Map<TopicPartition, Long> backTo = new HashMap<>();
    synchronized (this) {
      firstOffsets(records)
          .forEach((partition, first) -> {
            Pass pass = passes.computeIfAbsent(partition, unused -> new Pass());
            if (pass.backTo != NEVER) {
              backTo.put(partition, pass.backTo);
              // Compaction may have removed the job itself.
              if (first <= pass.backTo || (pass.isSought && first <= pass.highest)) {
                pass = new Pass();
                passes.put(partition, pass);
              } else {
                // The partition may have been with another consumer when this was first asked.
                seek(partition, pass.backTo);
                pass.isSought = true;
              }
            }
            call.inPass.put(partition, pass);
          });
      for (ConsumerRecord<?, ?> record : records) {
        call.lasts.put(ListenerCall.partitionOf(record), record.offset());
      }
      call.inPass.forEach((partition, pass) ->
          pass.highest = Math.max(pass.highest, call.lasts.getOrDefault(partition, -1L)));
    }
    if (consumer != null) {
      backTo.forEach((partition, offset) -> commitBack(consumer, partition, offset));
    }
    return call;
  }

  /** One call of the listener. */
  final class Call {
    private final Map<TopicPartition, Pass> inPass = new HashMap<>();
    private final Map<TopicPartition, Long> lasts = new HashMap<>();

    /** Whether some of its jobs will be delivered again, so that it must commit nothing. */
    boolean isOvertaken() {
      return lasts.entrySet().stream().anyMatch(last -> comesAgain(last.getKey(), last.getValue()));
    }

    /** Has these of its jobs delivered again, unless they will be anyway. */
    void redeliver(List<ConsumerRecord<?, ?>> jobs, Attempts attempts, Refused why) {
      synchronized (Redeliveries.this) {
        Map<TopicPartition, Long> firsts = firstOffsets(jobs);
        firsts.entrySet().removeIf(first -> comesAgain(first.getKey(), first.getValue()));
        if (!firsts.isEmpty()) {
          refetches.note(jobs.get(0), jobs.size(), attempts, attempts.after(why, jobs.size()));
        }
        firsts.forEach((partition, offset) -> {
          LOG.warn(
              "going back to %s@%d, whose task was refused: %s"
                  .formatted(partition, offset, why.getMessage()));
          Pass newest = passes.computeIfAbsent(partition, unused -> new Pass());
          for (Pass pass : List.of(inPass.getOrDefault(partition, newest), newest)) {
            pass.backTo = Math.min(pass.backTo, offset);
          }
          newest.highest = Math.max(newest.highest, offset);
          newest.isSought = false;
          seek(partition, newest.backTo);
        });
      }
    }

    private boolean comesAgain(TopicPartition partition, long offset) {
      Pass pass = inPass.get(partition);
      return pass != null && pass.backTo <= offset;
    }
  }

  /** The consumer's thread does it before its next poll. */
  private void seek(TopicPartition partition, long offset) {
    if (container.getContainerFor(partition.topic(), partition.partition())
            instanceof KafkaMessageListenerContainer<?, ?> owner
        && new DirectFieldAccessor(owner).getPropertyValue("listenerConsumer")
            instanceof ConsumerSeekCallback seeks) {
      seeks.seek(partition.topic(), partition.partition(), offset);
    } else {
      LOG.error(
          "cannot go back to %s@%d, which has left this listener".formatted(partition, offset));
    }
  }

  /** So that the job also comes to whoever has the partition next. */
  private static void commitBack(Consumer<?, ?> consumer, TopicPartition partition, long offset) {
    try {
      OffsetAndMetadata committed = consumer.committed(Set.of(partition)).get(partition);
      if (committed != null && committed.offset() > offset) {
        consumer.commitSync(Map.of(partition, new OffsetAndMetadata(offset)));
      }
    } catch (KafkaException notTheJobs) {
      LOG.warn("cannot take the offset of %s back to %d".formatted(partition, offset), notTheJobs);
    }
  }

  static Map<TopicPartition, Long> firstOffsets(List<ConsumerRecord<?, ?>> records) {
    Map<TopicPartition, Long> firsts = new HashMap<>();
    records.forEach(
        record -> firsts.putIfAbsent(ListenerCall.partitionOf(record), record.offset()));
    return firsts;
  }
}
