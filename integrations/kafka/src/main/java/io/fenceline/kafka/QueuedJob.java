package io.fenceline.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.base.Ticket;
import io.fenceline.data.Tickets;
import java.nio.ByteBuffer;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link Backlog} knows of a record. Every owner of a partition must find the same lane and
 * apps for it, so how they are computed is part of {@link KeptSummary}'s format.
 *
 * @param lane a hash of its key's bytes, or of its tickets if it has no key
 * @param closedBy the ticket whose hold kept it from being decrypted, if any
 */
record QueuedJob(
    long offset,
    long lane,
    @Nullable Header tickets,
    @Nullable Ticket closedBy,
    SetAside.Verdict aside) {
  /** The lane of every record whose key's bytes are not known. */
  static final long ANY_LANE = 0;

  /** How many values {@link #apps} has. */
  static final int APPS = 256;

  /** An odd number, which spreads keys that differ little. */
  private static final long SPREAD = 0x9E3779B97F4A7C15L;

  QueuedJob(long offset, long lane, @Nullable Header tickets, @Nullable Ticket closedBy) {
    this(offset, lane, tickets, closedBy, SetAside.Verdict.NO);
  }

  QueuedJob judged(SetAside.Verdict verdict) {
    return new QueuedJob(offset, lane, tickets, closedBy, verdict);
  }

  /** The key's lane is null unless its deserializer was watched. */
  static QueuedJob of(ConsumerRecord<?, ?> record, @Nullable Long ofKey) {
    Header tickets = record.headers().lastHeader(Tickets.HEADER);
    long lane;
    if (ofKey != null) {
      lane = ofKey;
    } else if (record.key() == null) {
      byte[] text = tickets == null ? null : tickets.value();
      lane = laneOf(ByteBuffer.wrap(text == null ? new byte[0] : text));
    } else {
      lane = record.key() instanceof String text ? laneOf(UTF_8.encode(text)) : ANY_LANE;
    }
    return new QueuedJob(record.offset(), lane, tickets, EncryptedRecords.holdIn(tickets));
  }

  /** Two keys with the same hash only wait for each other. */
  static long laneOf(ByteBuffer key) {
    var high = new CRC32C();
    var low = new CRC32();
    high.update(key.duplicate());
    low.update(key.duplicate());
    return (((high.getValue() << Integer.SIZE) | low.getValue()) * SPREAD) | 1;
  }

  /** A small hash of the apps that its tickets name. */
  int apps() {
    int hash = 0;
    try {
      if (tickets != null && tickets.value() != null) {
        for (Ticket ticket : Tickets.parse(tickets.value())) {
          hash = 31 * hash + ticket.app() + 1;
        }
      }
    } catch (IllegalArgumentException damaged) {
      return 0;
    }
    return Math.floorMod(hash, APPS);
  }
}
