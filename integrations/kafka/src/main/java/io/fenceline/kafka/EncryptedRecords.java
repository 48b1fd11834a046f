package io.fenceline.kafka;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.fenceline.base.KeyRingFile;
import io.fenceline.base.Ticket;
import io.fenceline.data.Ticketed;
import io.fenceline.data.Tickets;
import io.fenceline.encryption.EncryptedValues;
import io.fenceline.encryption.KeyCensus;
import io.fenceline.encryption.KeyRing;
import io.fenceline.encryption.Unopened;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.jspecify.annotations.Nullable;

/**
 * Puts a record's value and headers into one encrypted value, and takes them out again. It is bound
 * to the record's key, and not to its topic, which a mirror renames.
 */
public final class EncryptedRecords {
  /**
   * The setting of a producer or consumer that gives its key ring, as a path or a {@link KeyRing}.
   * The default is the file {@code keyring} in the guard's host directory.
   */
  public static final String KEY_RING_CONFIG = "fenceline.keyring";

  /** Marks an encrypted record. One that is sent with this header is encrypted in any topic. */
  public static final String HEADER = "fenceline-encrypted";

  private static final byte[] CONTEXT = "kafka".getBytes(US_ASCII);
  private static final int NULL = -1;

  /** The tickets of a record that was encrypted. No header from the wire has this class. */
  private static final class Authentic extends RecordHeader {
    /** Why the record has no value, or null if it was opened. */
    final @Nullable Unopened closedBy;

    Authentic(List<Ticket> tickets, @Nullable Unopened closedBy) {
      super(Tickets.HEADER, Tickets.format(tickets).getBytes(US_ASCII));
      this.closedBy = closedBy;
    }
  }

  private final EncryptedValues values;

  EncryptedRecords(Guard guard, Map<String, ?> settings) {
    values = new EncryptedValues(guard, ringOf(guard, settings));
  }

  /** Whether these are the headers of a consumed record that is encrypted in its topic. */
  public static boolean wasEncrypted(Headers headers) {
    return headers.lastHeader(Tickets.HEADER) instanceof Authentic;
  }

  /** Whether they are those of one that was not opened, so that its null value is no deletion. */
  public static boolean isUnopened(Headers headers) {
    return headers.lastHeader(Tickets.HEADER) instanceof Authentic own && own.closedBy != null;
  }

  /** The ticket whose hold kept the record with this header of tickets closed, or null. */
  static @Nullable Ticket holdIn(@Nullable Header tickets) {
    return tickets instanceof Authentic own && own.closedBy != null ? holdIn(own.closedBy) : null;
  }

  private static @Nullable Ticket holdIn(Unopened why) {
    return why.getCause() instanceof Refused refused ? refused.heldTicket() : null;
  }

  static KeyRing ringOf(Guard guard, Map<String, ?> settings) {
    Object setting = settings.get(KEY_RING_CONFIG);
    if (setting instanceof KeyRing ring) {
      return ring;
    }
    return KeyRing.following(
        setting != null
            ? Path.of(setting.toString())
            : requireNonNullElse(guard.hostDirectory(), Path.of("")).resolve(KeyRingFile.NAME));
  }

  byte[] encrypt(
      List<Ticket> tickets, byte @Nullable [] key, byte @Nullable [] value, List<Header> headers)
      throws Refused {
    List<byte @Nullable []> fields = new ArrayList<>();
    fields.add(value);
    for (Header header : headers) {
      if (!header.key().equals(Tickets.HEADER) && !header.key().equals(HEADER)) {
        fields.add(header.key().getBytes(UTF_8));
        fields.add(header.value());
      }
    }
    return values.encrypt(Ticketed.of(tickets, join(fields)), contextOf(key)).uncheckedValue();
  }

  /** Gives each field its length, for {@link #next}. */
  static byte[] join(List<byte @Nullable []> fields) {
    var plain = ByteBuffer.allocate(fields.stream().mapToInt(EncryptedRecords::sizeOf).sum());
    fields.forEach(field -> put(plain, field));
    return plain.array();
  }

  /**
   * Gives the record its headers and tickets back, and returns its value. One that is revoked or
   * another cluster's gets only its tickets, for which no job runs. So does a held one that {@link
   * KeptJobs} will keep. A failure changes nothing.
   */
  byte @Nullable [] open(byte @Nullable [] key, byte[] stored, Headers headers) throws Unopened {
    Ticketed<byte[]> opened;
    try {
      opened = values.open(stored, contextOf(key));
    } catch (Unopened why) {
      boolean isKept = holdIn(why) != null && Screening.isUnderWay();
      if (!isKept
          && why.reason() != Unopened.Reason.REVOKED
          && why.reason() != Unopened.Reason.FOREIGN) {
        throw why;
      }
      withoutOurs(headers).add(new Authentic(why.tickets(), why));
      return null;
    }
    ByteBuffer plain = ByteBuffer.wrap(opened.uncheckedValue());
    byte[] value = next(plain);
    Headers restored = withoutOurs(headers);
    while (plain.hasRemaining()) {
      restored.add(new String(requireNonNull(next(plain)), UTF_8), next(plain));
    }
    restored.add(new Authentic(opened.tickets(), null));
    return value;
  }

  /** Anyone who can write to the topic could have put these beside the encrypted value. */
  static Headers withoutOurs(Headers headers) {
    return headers.remove(HEADER).remove(Tickets.HEADER).remove(Jobs.READERS);
  }

  KeyCensus census() throws InterruptedException {
    return values.census();
  }

  Permit.Scope needingKeysOf(List<byte[]> stored) throws Refused {
    return values.needingKeysOf(stored);
  }

  /** The encrypted value in a record as a topic holds it, or null if it has none. */
  static byte @Nullable [] storedIn(byte @Nullable [] value, Iterable<Header> headers) {
    byte[] stored = null;
    for (Header header : headers) {
      if (header.key().equals(HEADER)) {
        stored = value != null ? value : header.value();
      }
    }
    return stored;
  }

  static byte[] contextOf(byte @Nullable [] key) {
    var context = ByteBuffer.allocate(CONTEXT.length + sizeOf(key)).put(CONTEXT);
    put(context, key);
    return context.array();
  }

  private static int sizeOf(byte @Nullable [] field) {
    return Integer.BYTES + (field == null ? 0 : field.length);
  }

  private static void put(ByteBuffer to, byte @Nullable [] field) {
    if (field == null) {
      to.putInt(NULL);
    } else {
      to.putInt(field.length).put(field);
    }
  }

  static byte @Nullable [] next(ByteBuffer from) {
    int length = from.getInt();
    if (length == NULL) {
      return null;
    }
    byte[] field = new byte[length];
    from.get(field);
    return field;
  }
}
