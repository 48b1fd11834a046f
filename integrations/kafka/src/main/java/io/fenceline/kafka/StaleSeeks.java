package io.fenceline.kafka;

import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;

/**
 * Knows the partitions in which an owner's seek may be to an offset of an earlier topic, as when an
 * error handler repeats a job that was fetched before the topic was made again. That lasts until
 * the owner has taken some jobs of the new topic, and has polled again without going back.
 */
final class StaleSeeks {
  private final Set<TopicPartition> possible = new HashSet<>();

  /** Those of them that the last poll gave jobs of, with no seek since. */
  private final Set<TopicPartition> taken = new HashSet<>();

  void remade(TopicPartition partition) {
    possible.add(partition);
    taken.remove(partition);
  }

  void pollBegins() {
    possible.removeAll(taken);
    taken.clear();
  }

  void gave(Collection<TopicPartition> partitions) {
    partitions.stream().filter(possible::contains).forEach(taken::add);
  }

  /** Notes a seek, and returns whether it may be such a one. */
  boolean sought(TopicPartition partition) {
    taken.remove(partition);
    return possible.contains(partition);
  }
}
