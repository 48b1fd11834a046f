package io.fenceline.kafka;

import io.fenceline.base.Ticket;
import io.fenceline.data.Ticketed;
import io.fenceline.data.Tickets;
import io.fenceline.guard.Guard;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/**
 * The records of one partition that have no usable ticket, and that nobody has dealt with.
 *
 * <p>The group's offset stays at the first of them, so none is dropped. The offset's metadata names
 * the last, and the cluster whose jobs between them were not set aside. It also holds the commit
 * that would have been made without them, with any {@link KeptSummary}. So the next owner is
 * offered those records again, and runs no job twice.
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

  /** Whether an earlier owner may have set a record aside. */
  enum Verdict {
    NO,
    STILL_UNUSABLE,
    /** This owner can run it, which would undo the later jobs, so all of those run again. */
    MENDED
  }

  private static final String PREFIX = "fenceline-set-aside ";
  private static final Pattern METADATA =
      Pattern.compile(PREFIX + "v[23] (\\S+) (\\d{1,18}) (\\d{1,18}) (-?\\d{1,10})(?: (.+))?");

  private static final long NEVER = Long.MAX_VALUE;

  /** The first and the last that this owner has set aside. */
  private long first = NEVER;

  private long last = -1;

  /** The last that earlier owners have. */
  private long earlierLast = -1;

  /** Earlier owners have set aside no job of this cluster. */
  private int ranUnder;

  /** What the last of them would have committed without those records, or null if not known. */
  private @Nullable OffsetAndMetadata rest;

  /**
   * The first job of {@link #ranUnder} that this owner has set aside, and that may not have run.
   */
  private long firstDisputed = NEVER;

  /** Whether the consumer that committed this had set a record aside, here or elsewhere. */
  static boolean isNotedIn(OffsetAndMetadata committed) {
    return committed.metadata().startsWith(PREFIX);
  }

  /** What an earlier owner's commit proves about the partition at that place, with that end. */
  static SetAside of(OffsetAndMetadata committed, UUID place, long end) {
    var aside = new SetAside();
    Matcher fields = METADATA.matcher(committed.metadata());
    if (fields.matches()
        && fields.group(1).equals(place + "@" + committed.offset())
        && Long.parseLong(fields.group(3)) <= end) {
      aside.earlierLast = Long.parseLong(fields.group(2));
      aside.ranUnder = (int) Long.parseLong(fields.group(4));
      aside.rest = new OffsetAndMetadata(Long.parseLong(fields.group(3)), fields.group(5));
    }
    return aside;
  }

  /** The offset before which a commit says that every job is finished or set aside. */
  static long finishedBefore(OffsetAndMetadata committed) {
    Matcher fields = METADATA.matcher(committed.metadata());
    return fields.matches() && fields.group(1).endsWith("@" + committed.offset())
        ? Long.parseLong(fields.group(3))
        : committed.offset();
  }

  /** The cluster of a job that the guard can judge, or 0. */
  static int clusterOf(Guard guard, ConsumerRecord<?, ?> record) {
    List<Ticket> tickets = ticketsOf(record);
    return tickets.isEmpty() || tickets.stream().anyMatch(guard::isForeign)
        ? 0
        : (int) tickets.get(0).cluster();
  }

  private static List<Ticket> ticketsOf(ConsumerRecord<?, ?> record) {
    Header header = record.headers().lastHeader(Tickets.HEADER);
    try {
      return header == null
              || header.value() == null
              || record.headers().lastHeader(EncryptedRecords.HEADER) != null
          ? List.of()
          : Jobs.marked(Ticketed.of(Tickets.parse(header.value()), true), record.headers())
              .tickets();
    } catch (IllegalArgumentException damaged) {
      return List.of();
    }
  }

  @Nullable OffsetAndMetadata rest() {
    return rest;
  }

  long earlierLast() {
    return earlierLast;
  }

  void add(ConsumerRecord<?, ?> record) {
    long offset = record.offset();
    first = Math.min(first, offset);
    last = Math.max(last, offset);
    if (rest != null
        && offset >= rest.offset()
        && ticketsOf(record).stream().anyMatch(ticket -> ticket.isOf(ranUnder))) {
      firstDisputed = Math.min(firstDisputed, offset);
    }
  }

  /** The guard needs a lease, without which it may not know its cluster. */
  Verdict judge(Guard guard, ConsumerRecord<?, ?> record, boolean needsNoTicket) {
    if (record.offset() > earlierLast || Jobs.isDeletion(record)) {
      return Verdict.NO;
    }
    int cluster = clusterOf(guard, record);
    if (cluster != 0 && cluster == ranUnder) {
      return Verdict.NO;
    }
    return cluster != 0 || needsNoTicket ? Verdict.MENDED : Verdict.STILL_UNUSABLE;
  }

  /**
   * What to commit in place of an offset before which all is finished or set aside.
   *
   * @param cluster that of the last job which this consumer could judge, or 0 before the first
   */
  OffsetAndMetadata before(OffsetAndMetadata wanted, int cluster, Supplier<UUID> place) {
    long offset = Math.min(first, wanted.offset());
    if (first == NEVER && offset > earlierLast) {
      return wanted;
    }
    int vouched = cluster == 0 || wanted.offset() <= earlierLast ? ranUnder : cluster;
    // This consumer may be another cluster's, and then cannot say that those jobs have run.
    OffsetAndMetadata told =
        vouched == cluster || firstDisputed == NEVER
            ? wanted
            : new OffsetAndMetadata(Math.min(firstDisputed, wanted.offset()));
    String kept = KeptSummary.isIn(told) ? " " + told.metadata() : "";
    return new OffsetAndMetadata(
        offset,
        PREFIX
            + "v3 %s@%s %s %s %s%s"
                .formatted(
                    place.get(),
                    offset,
                    Math.max(last, earlierLast),
                    told.offset(),
                    vouched,
                    kept));
  }
}
