package io.fenceline.encryption;

import static io.fenceline.encryption.Unopened.Reason.DAMAGED;
import static io.fenceline.encryption.Unopened.Reason.UNKNOWN_FORMAT;
import static io.fenceline.encryption.Unopened.Reason.UNKNOWN_KEY;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.fenceline.base.Ticket;
import io.fenceline.data.Ticketed;
import io.fenceline.data.Tickets;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.List;

/** The bytes of an encrypted value, as docs/encrypted-values.md gives them. It asks no guard. */
final class Envelope {
  /** No UTF-8 text starts with this. */
  private static final byte[] MAGIC = {(byte) 0xFE, 'F', 'L'};

  private static final byte VERSION = 1;
  private static final int KEY_ID_AT = MAGIC.length + 1;
  private static final int TICKETS_LENGTH_AT = KEY_ID_AT + Long.BYTES;
  private static final int TICKETS_AT = TICKETS_LENGTH_AT + Integer.BYTES;

  private Envelope() {}

  static byte[] encrypt(KeyRing.Key key, List<Ticket> tickets, byte[] plain, byte[] context) {
    byte[] text = Tickets.format(tickets).getBytes(US_ASCII);
    ByteBuffer header = ByteBuffer.allocate(TICKETS_AT + text.length);
    header.put(MAGIC).put(VERSION).putLong(key.id()).putInt(text.length).put(text);
    try {
      return join(header.array(), key.cipher().encrypt(plain, join(header.array(), context)));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("a value could not be encrypted", e);
    }
  }

  static Ticketed<byte[]> decrypt(KeyRing ring, byte[] stored, byte[] context) throws Unopened {
    byte[] header = headerOf(stored);
    byte[] plain = decrypt(ring, header, stored, context);
    try {
      return Ticketed.of(
          Tickets.parse(Arrays.copyOfRange(header, TICKETS_AT, header.length)), plain);
    } catch (IllegalArgumentException authenticYetUnknown) {
      throw new Unopened(UNKNOWN_FORMAT, "its tickets need a later release of Fenceline");
    }
  }

  private static byte[] decrypt(KeyRing ring, byte[] header, byte[] stored, byte[] context)
      throws Unopened {
    long id = ByteBuffer.wrap(header).getLong(KEY_ID_AT);
    KeyRing.Key key = ring.find(id);
    if (key == null) {
      throw new Unopened(UNKNOWN_KEY, "its key %016x is not in %s".formatted(id, ring));
    }
    try {
      byte[] rest = Arrays.copyOfRange(stored, header.length, stored.length);
      return key.cipher().decrypt(rest, join(header, context));
    } catch (GeneralSecurityException altered) {
      throw new Unopened(DAMAGED, "its encrypted value is damaged, or belongs elsewhere");
    }
  }

  /** Opens only a value that was encrypted under no ticket. */
  static byte[] unseal(KeyRing ring, byte[] stored, byte[] context) throws Unopened {
    byte[] header = headerOf(stored);
    if (header.length > TICKETS_AT) {
      throw new Unopened(DAMAGED, "its value opens only under its tickets");
    }
    return decrypt(ring, header, stored, context);
  }

  /** The id of the key that the value names, which nothing has proved. */
  static long keyOf(byte[] stored) throws Unopened {
    return ByteBuffer.wrap(headerOf(stored)).getLong(KEY_ID_AT);
  }

  private static byte[] headerOf(byte[] stored) throws Unopened {
    if (stored.length < TICKETS_AT
        || !Arrays.equals(stored, 0, MAGIC.length, MAGIC, 0, MAGIC.length)) {
      throw new Unopened(DAMAGED, "its value is not an encrypted one");
    }
    int version = Byte.toUnsignedInt(stored[MAGIC.length]);
    if (version != VERSION) {
      throw new Unopened(
          UNKNOWN_FORMAT, "its format " + version + " needs a later release of Fenceline");
    }
    int length = ByteBuffer.wrap(stored).getInt(TICKETS_LENGTH_AT);
    if (length < 0 || length > stored.length - TICKETS_AT) {
      throw new Unopened(DAMAGED, "its encrypted value is cut short");
    }
    return Arrays.copyOf(stored, TICKETS_AT + length);
  }

  private static byte[] join(byte[] first, byte[] second) {
    byte[] both = Arrays.copyOf(first, Math.addExact(first.length, second.length));
    System.arraycopy(second, 0, both, first.length, second.length);
    return both;
  }
}
