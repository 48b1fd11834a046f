package io.fenceline.encryption;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Refused;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An encrypted value was not opened. If the guard refused, that {@link Refused} is the cause. It
 * has no stack trace, as it is routine.
 */
public final class Unopened extends Exception {
  /** Why not. Only {@link #REVOKED} lets the caller drop the value. */
  public enum Reason {
    /** The value is authentic, and one of its own tickets is revoked. It will never open. */
    REVOKED,
    /** A ticket of the reader's is revoked. Other readers may still need the value. */
    READER_REFUSED,
    /** No lease confirms the tickets now, or one of them is on hold. Try again later. */
    LEASE_EXPIRED,
    /** The ring lacks the value's key, so not even its tickets can be believed. */
    UNKNOWN_KEY,
    /** A later release wrote it. */
    UNKNOWN_FORMAT,
    /** The value is authentic, but another cluster issued one of its tickets. */
    FOREIGN,
    /** It was altered, belongs in another context, or is no encrypted value. */
    DAMAGED
  }

  private final Reason reason;
  private final List<Ticket> tickets;

  Unopened(Reason reason, String message) {
    this(reason, message, List.of(), null);
  }

  Unopened(Reason reason, String message, List<Ticket> tickets, @Nullable Refused cause) {
    super(message, cause, true, false);
    this.reason = reason;
    this.tickets = tickets;
  }

  public Reason reason() {
    return reason;
  }

  /** The value's own tickets. It is empty unless the value proved to be authentic. */
  public List<Ticket> tickets() {
    return tickets;
  }
}
