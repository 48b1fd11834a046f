package io.fenceline.spring;

import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;

/**
 * Mends a fault of Spring Kafka's. A partition that arrives during a nack's sleep is not paused. If
 * a job of its own is nacked too, the container forgets the partitions that it had paused, and
 * never resumes them. It hands its consumer the very set that it will resume, so they are put back.
 */
final class NackSleeps {
  private static final String CALLER = "pauseForNackSleep";

  private final Set<TopicPartition> asleep = new HashSet<>();

  void beforePause(Collection<TopicPartition> partitions) {
    if (partitions instanceof HashSet && isForNack()) {
      partitions.addAll(asleep);
      asleep.addAll(partitions);
    }
  }

  /** They were resumed, or have left the consumer. */
  void forget(Collection<TopicPartition> partitions) {
    partitions.forEach(asleep::remove);
  }

  private static boolean isForNack() {
    return StackWalker.getInstance()
        .walk(frames ->
            frames
                .filter(frame -> frame.getClassName().startsWith("org.springframework.kafka."))
                .limit(1)
                .anyMatch(frame -> frame.getMethodName().equals(CALLER)));
  }
}
