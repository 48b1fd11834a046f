package io.fenceline.kafka;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * The {@link GroupKey}s of a consumer's partitions. Every commit carries its partition's key until
 * the group has passed each record that may have a copy under it. Only {@link #confirmedBy} is for
 * another thread than the consumer's.
 */
final class GroupKeys {
  private static final class Entry {
    final GroupKey key;
    long neededBefore;

    /** Whether the last commit had the key, and is not known to have failed. */
    boolean isSent;

    boolean isDue;

    Entry(GroupKey key) {
      this.key = key;
    }
  }

  private final Map<TopicPartition, Entry> entries = new ConcurrentHashMap<>();

  /** Earlier owners may have copied any record before the partition's end. */
  void inherit(TopicPartition partition, GroupKey key, long end) {
    var entry = new Entry(key);
    entry.neededBefore = end;
    entry.isSent = true;
    entries.put(partition, entry);
  }

  /** The record at this offset is to be copied. */
  void need(TopicPartition partition, long offset) {
    Entry entry = entries.computeIfAbsent(partition, first -> new Entry(GroupKey.random()));
    entry.neededBefore = Math.max(entry.neededBefore, offset + 1);
    entry.isDue = !entry.isSent;
  }

  @Nullable GroupKey of(TopicPartition partition) {
    Entry entry = entries.get(partition);
    return entry == null ? null : entry.key;
  }

  /** The key that the broker has stored, unless this consumer is about to replace it. */
  @Nullable GroupKey confirmedBy(TopicPartition partition, @Nullable OffsetAndMetadata committed) {
    GroupKey stored = GroupKey.in(committed);
    GroupKey own = of(partition);
    return own == null || own.equals(stored) ? stored : null;
  }

  OffsetAndMetadata addTo(TopicPartition partition, OffsetAndMetadata commit) {
    Entry entry = entries.get(partition);
    if (entry == null) {
      return commit;
    } else if (commit.offset() < entry.neededBefore) {
      return entry.key.addTo(commit);
    }
    entry.isSent = false;
    entry.isDue = false;
    return commit;
  }

  /**
   * The partitions whose copies wait for a commit. The caller makes it, or calls {@link #failed}.
   */
  List<TopicPartition> takeDue(Predicate<TopicPartition> hasPosition) {
    List<TopicPartition> due = new ArrayList<>();
    entries.forEach((partition, entry) -> {
      if (entry.isDue && hasPosition.test(partition)) {
        entry.isDue = false;
        entry.isSent = true;
        due.add(partition);
      }
    });
    return due;
  }

  /** Has each key that is needed committed again, since a former owner's late commit erases it. */
  void renew() {
    entries.keySet().forEach(this::failed);
  }

  void forget(TopicPartition partition) {
    entries.remove(partition);
  }

  void failed(TopicPartition partition) {
    Entry entry = entries.get(partition);
    if (entry != null && entry.isSent) {
      entry.isSent = false;
      entry.isDue = true;
    }
  }
}
