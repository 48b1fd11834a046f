package io.fenceline.drill.component;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.fenceline.base.Ticket;
import java.nio.ByteBuffer;

/**
 * What a component and its host's queue and sink say to each other. Both ends always run the same
 * build. Times are microseconds since 1970 on the machine's real clock.
 *
 * @param id a job's number, unless the verb says otherwise
 * @param ticket empty in a message from a component
 */
public record Message(Verb verb, int id, long at, long micros, String ticket) {
  public static final int BYTES = 22 + Ticket.LENGTH;

  private static final Verb[] VERBS = Verb.values();

  /** What a message means. */
  public enum Verb {
    /** To a component: do this job, whose effect takes {@code micros}. */
    JOB,
    /** The same, but say {@link #IN_EFFECT} and wait to be frozen before the effect lands. */
    JOB_TO_FREEZE_IN,
    THAWED,
    LANDED,
    /** Shows the sink that the component is still there. */
    NOTHING,
    /** To a probe: the ticket of a stored row. */
    ROW,
    /** From a component: {@code id} is its number. */
    HELLO,
    LEASE_HELD,
    LEASE_LOST,
    IN_EFFECT,
    /** Land the effect, unless it is later than {@code at}. Its permit opened at {@code micros}. */
    COMMIT,
    /** Refused at {@code at}, with its permit open for {@code micros}. */
    REVOKED,
    LEASE_EXPIRED,
    HELD,
    /** From a probe: its guard let the row through, in a read that began at {@code at}. */
    SERVED,
    WITHHELD
  }

  public static Message of(Verb verb, int id, long at, long micros) {
    return new Message(verb, id, at, micros, "");
  }

  /** Takes {@link #BYTES} from the buffer. */
  public static Message read(ByteBuffer bytes) {
    int end = bytes.position() + BYTES;
    Verb verb = VERBS[bytes.get()];
    int id = bytes.getInt();
    long at = bytes.getLong();
    long micros = bytes.getLong();
    byte[] ticket = new byte[bytes.get()];
    bytes.get(ticket).position(end);
    return new Message(verb, id, at, micros, new String(ticket, US_ASCII));
  }

  @SuppressWarnings("EnumOrdinal")
  public ByteBuffer toBytes() {
    return ByteBuffer.allocate(BYTES)
        .put((byte) verb.ordinal())
        .putInt(id)
        .putLong(at)
        .putLong(micros)
        .put((byte) ticket.length())
        .put(ticket.getBytes(US_ASCII))
        .clear();
  }
}
