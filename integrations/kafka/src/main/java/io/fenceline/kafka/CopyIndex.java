package io.fenceline.kafka;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * Which jobs have one of a topic's {@link SpareCopies}, and roughly where. It comes from reading
 * that topic once, and takes about 100 bytes for each 64 offsets among which a job has a copy.
 */
final class CopyIndex {
  private static final int MAX_READ_BYTES = 8 << 20;
  private static final int BYTES_PER_RECORD = 300;

  /** The copies of 64 neighbouring jobs, which lie between two offsets of their own topic. */
  private static final class Block {
    long jobs;
    long first = Long.MAX_VALUE;
    long last;
    long bytes;
  }

  final SpareCopies copies;
  private final TreeMap<Long, Block> blocks = new TreeMap<>();

  /** The stretch of the copies' topic that has been read, and was not deleted by then. */
  private long start;

  private long end;

  /** What one broker said at the last {@link #catchUp}. */
  boolean exists;

  CopyIndex(SpareCopies copies) {
    this.copies = copies;
  }

  /** Reads the newer copies for about that long, and returns whether it now knows all. */
  boolean catchUp(Consumer<byte[], byte[]> reader, Duration time) {
    TopicPartition partition = copies.partition();
    exists = !reader.partitionsFor(partition.topic(), KeptJobs.PATIENCE).isEmpty();
    long newEnd = exists ? SpareCopies.endOf(reader, partition) : 0;
    long newStart = exists ? SpareCopies.startOf(reader, partition) : 0;
    if (newEnd < end) {
      blocks.clear();
      end = 0;
    } else if (newStart > start) {
      blocks.values().removeIf(block -> block.last < newStart);
    }
    start = newStart;
    end = SpareCopies.scan(reader, partition, Math.max(start, end), newEnd, time, this::note);
    return end >= newEnd;
  }

  private void note(ConsumerRecord<byte[], byte[]> copy) {
    long job = copies.offsetOf(copy);
    Block block = blocks.computeIfAbsent(job / Long.SIZE, first -> new Block());
    block.jobs |= 1L << job;
    block.first = Math.min(block.first, copy.offset());
    block.last = copy.offset();
    block.bytes += sizeOf(copy);
  }

  boolean hasReadUpTo(long offset) {
    return end >= offset;
  }

  /** False if the copy may have been deleted. */
  boolean surelyHas(long job) {
    Block block = blocks.get(job / Long.SIZE);
    return block != null && block.first >= start && (block.jobs & (1L << job)) != 0;
  }

  /** The first job from this offset on that may have a copy, or {@link OffsetSet#NONE}. */
  long next(long from) {
    for (var block : blocks.tailMap(from / Long.SIZE).entrySet()) {
      long next = OffsetSet.nextIn(block.getKey(), block.getValue().jobs, from);
      if (next != OffsetSet.NONE) {
        return next;
      }
    }
    return OffsetSet.NONE;
  }

  /**
   * The first few megabytes of the jobs between these offsets, in order, as their topic had them.
   * It is empty only if there is none.
   */
  List<ConsumerRecord<byte[], byte[]>> read(
      Consumer<byte[], byte[]> reader, long from, long until) {
    var found = new TreeMap<Long, ConsumerRecord<byte[], byte[]>>();
    for (long job = next(from); found.isEmpty() && job < until; ) {
      var span = new Block();
      long behind = job;
      for (var block : blocks.tailMap(job / Long.SIZE).entrySet()) {
        if (span.bytes >= MAX_READ_BYTES || block.getKey() * Long.SIZE >= until) {
          break;
        }
        span.first = Math.min(span.first, block.getValue().first);
        span.last = Math.max(span.last, block.getValue().last);
        span.bytes += block.getValue().bytes;
        behind = Math.min(until, (block.getKey() + 1) * Long.SIZE);
      }
      collect(reader, span, job, behind, found);
      job = next(behind);
    }
    return found.values().stream().map(copies::originalOf).toList();
  }

  private void collect(
      Consumer<byte[], byte[]> reader,
      Block span,
      long from,
      long until,
      NavigableMap<Long, ConsumerRecord<byte[], byte[]>> found) {
    long[] bytes = {0};
    long[] limit = {until};
    SpareCopies.scan(
        reader,
        copies.partition(),
        Math.max(span.first, start),
        span.last + 1,
        copy -> {
          long job = copies.offsetOf(copy);
          if (job >= from && job < limit[0] && found.put(job, copy) == null) {
            bytes[0] += sizeOf(copy);
          }
          while (bytes[0] > MAX_READ_BYTES && found.size() > 1) {
            limit[0] = found.lastKey();
            bytes[0] -= sizeOf(found.pollLastEntry().getValue());
          }
        });
  }

  /**
   * Deletes the copies of jobs before this offset, up to a later job's. Call it when it has caught
   * up. Returns whether none is left.
   */
  boolean deleteBefore(Consumer<byte[], byte[]> reader, Admin admin, long offset)
      throws ExecutionException, InterruptedException {
    long[] needed = {end};
    for (Block later : blocks.tailMap(offset / Long.SIZE, false).values()) {
      needed[0] = Math.min(needed[0], later.first);
    }
    Block mixed = blocks.get(offset / Long.SIZE);
    if (mixed != null && mixed.jobs >>> offset != 0) {
      SpareCopies.scan(
          reader,
          copies.partition(),
          Math.max(mixed.first, start),
          Math.min(mixed.last + 1, needed[0]),
          copy -> {
            if (copies.offsetOf(copy) >= offset) {
              needed[0] = Math.min(needed[0], copy.offset());
            }
          });
    }
    if (needed[0] > start) {
      var which = Map.of(copies.partition(), RecordsToDelete.beforeOffset(needed[0]));
      admin.deleteRecords(which).all().get();
    }
    return needed[0] == end;
  }

  static long sizeOf(ConsumerRecord<?, ?> copy) {
    return (long) BYTES_PER_RECORD + copy.serializedKeySize() + copy.serializedValueSize();
  }
}
