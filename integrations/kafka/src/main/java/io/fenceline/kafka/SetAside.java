package io.fenceline.kafka;

import io.fenceline.guard.Guard;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/**
 * The records of one partition that have no usable ticket, and that nobody has dealt with.
 *
 * <p>The group's offset stays at the first of them, so none is dropped. The offset's metadata says
 * how far the jobs behind it have run, so that the next owner offers those records again and runs
 * no job twice.
 */
final class SetAside {
  /** What the default {@link Skipped#unreadable} throws. */
  static final class Unhandled extends IllegalArgumentException {
    Unhandled(String message, Throwable cause) {
      super(message, cause);
    }
  }

  private static final Pattern METADATA =
      Pattern.compile("fenceline-set-aside (\\d{1,18}) (\\d{1,18}) (-?\\d{1,10})");

  /** The first that this owner has set aside, or -1. */
  private long first = -1;

  /** The last that any owner has. */
  private long last;

  /** Earlier owners have run or skipped all jobs of {@link #ranUnder} before this offset. */
  private long ranUpTo;

  private int ranUnder;

  /** What an earlier owner has committed, or null if it set nothing aside. */
  static @Nullable SetAside of(OffsetAndMetadata committed) {
    Matcher fields = METADATA.matcher(committed.metadata());
    if (!fields.matches()) {
      return null;
    }
    var aside = new SetAside();
    aside.last = Long.parseLong(fields.group(1));
    aside.ranUpTo = Long.parseLong(fields.group(2));
    aside.ranUnder = (int) Long.parseLong(fields.group(3));
    return aside;
  }

  void add(long offset) {
    first = first < 0 ? offset : Math.min(first, offset);
    last = Math.max(last, offset);
  }

  /** Whether an earlier owner has run this job, or passed on this deletion marker. */
  boolean isFinished(Guard guard, ConsumerRecord<?, ?> record) throws InterruptedException {
    if (record.offset() >= ranUpTo) {
      return false;
    }
    try {
      if (Jobs.ticketsIn(guard, record.headers()).get(0).isOf(ranUnder)) {
        return true;
      }
    } catch (IllegalArgumentException noJob) {
      return Jobs.isDeletion(record);
    }
    // A guard that has never had a lease does not know its cluster.
    if (guard.awaitLease(Duration.ZERO)) {
      // The earlier owner belonged to another cluster, so everything runs from here.
      ranUpTo = 0;
    }
    return false;
  }

  /** Where to go on from this offset, past a stretch that holds only finished jobs. */
  long skipFrom(long offset) {
    return offset > last ? Math.max(offset, ranUpTo) : offset;
  }

  /**
   * What to commit when all before the offset is finished or set aside.
   *
   * @param cluster that of the jobs which this consumer has finished, or 0 before the first
   */
  OffsetAndMetadata commit(long offset, int cluster) {
    if (first < 0 && offset >= ranUpTo) {
      return new OffsetAndMetadata(offset);
    }
    // A consumer that has finished no job may be another cluster's, and can vouch for none.
    boolean gotFurther = cluster != 0 && offset > ranUpTo;
    String ran = gotFurther ? offset + " " + cluster : ranUpTo + " " + ranUnder;
    return new OffsetAndMetadata(
        first < 0 ? offset : Math.min(first, offset), "fenceline-set-aside " + last + " " + ran);
  }
}
