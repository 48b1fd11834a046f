package io.fenceline.kafka;

import io.fenceline.base.Ticket;
import io.fenceline.data.Ticketed;
import io.fenceline.data.Tickets;
import io.fenceline.guard.Guard;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;

/** Reads the tickets of consumed records, for a consumer other than {@link GuardedConsumer}. */
public final class Jobs {
  /** The header that says which of a record's tickets are only its readers'. */
  public static final String READERS = "fenceline-readers";

  private Jobs() {}

  /**
   * The record under the tickets in its header. They are not checked yet.
   *
   * @throws IllegalArgumentException if it has none, a damaged one or another cluster's
   */
  public static <K, V> Ticketed<ConsumerRecord<K, V>> of(Guard guard, ConsumerRecord<K, V> record) {
    return marked(Ticketed.of(ticketsIn(guard, record.headers()), record), record.headers())
        .checkedBy(guard);
  }

  /** The job with the readers that its headers name. */
  static <T> Ticketed<T> marked(Ticketed<T> job, Headers headers) {
    Header readers = headers.lastHeader(READERS);
    return readers == null || readers.value() == null
        ? job
        : job.withReaders(Tickets.parse(readers.value()));
  }

  /** The tickets in a record's headers, or the exception that {@link #of} throws. */
  public static List<Ticket> ticketsIn(Guard guard, Headers headers) {
    if (headers.lastHeader(EncryptedRecords.HEADER) != null) {
      throw new IllegalArgumentException("it is encrypted, and has not been opened");
    }
    Header header = headers.lastHeader(Tickets.HEADER);
    if (header == null || header.value() == null) {
      throw new IllegalArgumentException("it has no " + Tickets.HEADER + " header");
    }
    List<Ticket> tickets = Tickets.parse(header.value());
    for (int i = 0; i < tickets.size(); i++) {
      if (guard.isForeign(tickets.get(i))) {
        throw new IllegalArgumentException("its ticket is from another cluster");
      }
    }
    return tickets;
  }

  /**
   * Whether a record that {@link #of} has refused must wait for a lease, and not count as another
   * cluster's. A host with no lease may have yet to follow its cluster through a recovery.
   */
  public static boolean awaitsLease(Guard guard, Headers headers) {
    Header header = headers.lastHeader(Tickets.HEADER);
    if (header == null
        || header.value() == null
        || headers.lastHeader(EncryptedRecords.HEADER) != null) {
      return false;
    }
    try {
      List<Ticket> tickets =
          marked(Ticketed.of(Tickets.parse(header.value()), true), headers).tickets();
      // The lease may have come since the refusal.
      return !guard.hasLease() || tickets.stream().noneMatch(guard::isForeign);
    } catch (IllegalArgumentException damaged) {
      return false;
    }
  }

  /** Whether it is a deletion marker: a record with neither value nor tickets. */
  public static boolean isDeletion(ConsumerRecord<?, ?> record) {
    return record.value() == null && record.headers().lastHeader(Tickets.HEADER) == null;
  }
}
