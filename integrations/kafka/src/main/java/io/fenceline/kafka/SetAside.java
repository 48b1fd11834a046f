package io.fenceline.kafka;

import io.fenceline.guard.Guard;
import java.time.Duration;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/**
 * The records of one partition that have no usable ticket, and that nobody has dealt with.
 *
 * <p>The group's offset stays at the first of them, so none is dropped. The offset's metadata says
 * how far the jobs behind it have run, so that the next owner offers those records again and runs
 * no job twice.
 *
 * <p>Mirrors and tools copy metadata to where its offsets mean other records. So it names its
 * {@linkplain Places place} and the offset that it was committed with, and anywhere else it vouches
 * for no job.
 */
final class SetAside {
  /** What the default {@link Skipped#unreadable} throws. */
  static final class Unhandled extends IllegalArgumentException {
    Unhandled(String message, Throwable cause) {
      super(message, cause);
    }
  }

  private static final String PREFIX = "fenceline-set-aside ";
  private static final Pattern METADATA =
      Pattern.compile(PREFIX + "v2 (\\S+) (\\d{1,18}) (\\d{1,18}) (-?\\d{1,10})");

  /** Where the offsets below count. */
  private UUID place;

  /** The first that this owner has set aside, or -1. */
  private long first = -1;

  /** The last that any owner has. */
  private long last;

  /** Earlier owners have run or skipped all jobs of {@link #ranUnder} before this offset. */
  private long ranUpTo;

  private int ranUnder;

  SetAside(UUID place) {
    this.place = place;
  }

  /** Whether the consumer that committed this had set a record aside, here or elsewhere. */
  static boolean isNotedIn(OffsetAndMetadata committed) {
    return committed.metadata().startsWith(PREFIX);
  }

  /** What an earlier owner's commit proves about the partition at that place, with that end. */
  static SetAside of(OffsetAndMetadata committed, UUID place, long end) {
    var aside = new SetAside(place);
    Matcher fields = METADATA.matcher(committed.metadata());
    if (fields.matches()
        && fields.group(1).equals(place + "@" + committed.offset())
        && Long.parseLong(fields.group(3)) <= end) {
      aside.last = Long.parseLong(fields.group(2));
      aside.ranUpTo = Long.parseLong(fields.group(3));
      aside.ranUnder = (int) Long.parseLong(fields.group(4));
    }
    return aside;
  }

  /** Whether a job at this offset may be skipped on an earlier owner's word. */
  boolean vouchesFor(long offset) {
    return offset < ranUpTo;
  }

  /** Takes the partition's place as it is now. If that is a new one, no job there has run. */
  void foundAt(UUID now) {
    if (!now.equals(place)) {
      place = now;
      ranUpTo = 0;
    }
  }

  void add(long offset) {
    first = first < 0 ? offset : Math.min(first, offset);
    last = Math.max(last, offset);
  }

  /** Whether an earlier owner has run this job, or passed on this deletion marker. */
  boolean isFinished(Guard guard, ConsumerRecord<?, ?> record) throws InterruptedException {
    if (!vouchesFor(record.offset())) {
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
    long kept = first < 0 ? offset : Math.min(first, offset);
    return new OffsetAndMetadata(
        kept, PREFIX + "v2 " + place + "@" + kept + " " + last + " " + ran);
  }
}
