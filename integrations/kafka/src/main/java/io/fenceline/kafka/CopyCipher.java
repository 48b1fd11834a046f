package io.fenceline.kafka;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.fenceline.data.Tickets;
import io.fenceline.encryption.EncryptedValues;
import io.fenceline.encryption.KeyRing;
import io.fenceline.encryption.Seals;
import io.fenceline.encryption.Unopened;
import io.fenceline.guard.Guard;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.jspecify.annotations.Nullable;

/**
 * Keeps {@link SpareCopies} unreadable. An encrypted job, a deletion marker or an unguarded topic's
 * job is copied as it is. Any other record is sealed whole, with its key and headers.
 */
final class CopyCipher {
  /** The only header of a sealed record. */
  private static final String SEALED = "fenceline-sealed";

  private static final byte[] CONTEXT = "kafka-copy".getBytes(US_ASCII);

  private final Guard guard;
  private final EncryptedValues values;
  private final Seals seals;
  private final Predicate<String> isGuarded;

  CopyCipher(Guard guard, Map<String, ?> settings, Predicate<String> isGuarded) {
    this.isGuarded = isGuarded;
    KeyRing ring = EncryptedRecords.ringOf(guard, settings);
    this.guard = guard;
    values = new EncryptedValues(guard, ring);
    seals = new Seals(guard, ring);
  }

  /** The encrypted value in a record or a copy as its topic holds it, or null if it has none. */
  static byte @Nullable [] storedIn(ConsumerRecord<byte[], byte[]> record) {
    return isSealed(record) ? record.value() : encryptedIn(record);
  }

  private static byte @Nullable [] encryptedIn(ConsumerRecord<byte[], byte[]> record) {
    return EncryptedRecords.storedIn(record.value(), record.headers());
  }

  private static boolean isReadable(ConsumerRecord<byte[], byte[]> record) {
    return encryptedIn(record) == null && !Jobs.isDeletion(record);
  }

  /** A record that is copied as it is may have any header. */
  private static boolean isSealed(ConsumerRecord<byte[], byte[]> copy) {
    return isReadable(copy) && copy.headers().lastHeader(SEALED) != null;
  }

  /**
   * Throws an {@link IllegalStateException} if the topic's copies need a key, and there is none.
   */
  void requireKeyFor(String topic) {
    if (isGuarded(topic)) {
      seals.requireKey();
    }
  }

  /** False if the application says that the topic holds no patient's data. */
  boolean isGuarded(String topic) {
    return isGuarded.test(topic);
  }

  private boolean holdsNoPatientData(ConsumerRecord<byte[], byte[]> record) {
    return !isGuarded(record.topic()) && record.headers().lastHeader(Tickets.HEADER) == null;
  }

  /** Whether a record, as its topic holds it, is known to be revoked. */
  boolean isRevoked(ConsumerRecord<byte[], byte[]> record) {
    byte[] stored = encryptedIn(record);
    if (stored != null) {
      return values.isRevoked(stored, EncryptedRecords.contextOf(record.key()));
    }
    try {
      return !guard.findRevoked(Jobs.ticketsIn(guard, record.headers())).isEmpty();
    } catch (IllegalArgumentException noTicket) {
      return false;
    }
  }

  ConsumerRecord<byte[], byte[]> hide(ConsumerRecord<byte[], byte[]> record) {
    if (!isReadable(record) || (holdsNoPatientData(record) && !isSealed(record))) {
      return record;
    }
    List<byte @Nullable []> fields = new ArrayList<>();
    fields.add(record.key());
    fields.add(record.value());
    for (Header header : record.headers()) {
      fields.add(header.key().getBytes(UTF_8));
      fields.add(header.value());
    }
    byte[] sealed = seals.seal(EncryptedRecords.join(fields), CONTEXT);
    return inPlaceOf(record, null, sealed, new RecordHeaders().add(SEALED, new byte[0]));
  }

  /** False if {@link #hide} has sealed it with a key that is no longer current. */
  boolean mayBeStored(ConsumerRecord<byte[], byte[]> hidden) {
    return !isSealed(hidden) || seals.mayBeStored(hidden.value());
  }

  /** Whether the record is encrypted with a key that may have been retired. */
  boolean hasOldKey(ConsumerRecord<byte[], byte[]> record) {
    byte[] stored = encryptedIn(record);
    return stored != null && !seals.mayBeStored(stored);
  }

  /**
   * Undoes {@link #hide}. A revoked job comes without its value.
   *
   * @throws KafkaException if the ring does not open it
   */
  ConsumerRecord<byte[], byte[]> reveal(ConsumerRecord<byte[], byte[]> hidden) {
    if (!isSealed(hidden)) {
      return hidden;
    }
    ByteBuffer fields;
    try {
      fields = ByteBuffer.wrap(seals.unseal(hidden.value(), CONTEXT));
    } catch (Unopened why) {
      throw new KafkaException(why.getMessage(), why);
    }
    byte[] key = EncryptedRecords.next(fields);
    byte[] value = EncryptedRecords.next(fields);
    var headers = new RecordHeaders();
    while (fields.hasRemaining()) {
      String name = new String(requireNonNull(EncryptedRecords.next(fields)), UTF_8);
      headers.add(name, EncryptedRecords.next(fields));
    }
    var record = inPlaceOf(hidden, key, value, headers);
    return isGuarded(record.topic()) && isRevoked(record)
        ? inPlaceOf(hidden, key, null, headers)
        : record;
  }

  static ConsumerRecord<byte[], byte[]> inPlaceOf(
      ConsumerRecord<?, ?> record,
      byte @Nullable [] key,
      byte @Nullable [] value,
      Headers headers) {
    return new ConsumerRecord<>(
        record.topic(),
        record.partition(),
        record.offset(),
        record.timestamp(),
        record.timestampType(),
        key == null ? ConsumerRecord.NULL_SIZE : key.length,
        value == null ? ConsumerRecord.NULL_SIZE : value.length,
        key,
        value,
        headers,
        Optional.empty());
  }
}
