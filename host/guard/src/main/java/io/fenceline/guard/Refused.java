package io.fenceline.guard;

import io.fenceline.base.Ticket;
import org.jspecify.annotations.Nullable;

/** The guard did not start an effect, or aborted it. It has no stack trace, as it is routine. */
public final class Refused extends Exception {
  /** What the caller should do with the job. */
  public enum Reason {
    /** Final: the ticket will never be good again. Drop the job. */
    REVOKED("revoked"),
    /**
     * No lease confirms the ticket now, its grant is on hold, or the guard is full. Keep the job,
     * and try again.
     */
    LEASE_EXPIRED("lease expired");

    private final String text;

    Reason(String text) {
      this.text = text;
    }
  }

  /** A chain of causes can be a loop. */
  private static final int MAX_CAUSES = 64;

  private static final String FULL = "other effects hold too many of the guard's tickets open";

  private static final String HELD = "the grant is on hold";

  private final Reason reason;
  private final String detail;
  private final @Nullable Ticket ticket;

  Refused(Reason reason, String detail, @Nullable Ticket ticket, @Nullable Throwable cause) {
    super(reason.text + ": " + detail, cause, true, false);
    this.reason = reason;
    this.detail = detail;
    this.ticket = ticket;
  }

  /** A final refusal of that ticket. */
  public static Refused revoked(Ticket ticket) {
    return new Refused(Reason.REVOKED, "the ticket's epoch has ended", ticket, null);
  }

  /** A final refusal of a ticket that was made up or altered. */
  public static Refused neverIssued(Ticket ticket) {
    return new Refused(Reason.REVOKED, "the log never issued this ticket", ticket, null);
  }

  /** A refusal that may be retried. */
  public static Refused leaseExpired(String detail) {
    return new Refused(Reason.LEASE_EXPIRED, detail, null, null);
  }

  /** A refusal that may be retried once other effects have closed. */
  public static Refused guardFull() {
    return leaseExpired(FULL);
  }

  /** A refusal that may be retried once the hold on that ticket's grant has been lifted. */
  public static Refused held(Ticket ticket) {
    return new Refused(Reason.LEASE_EXPIRED, HELD, ticket, null);
  }

  /** The refusal that is, or that caused, the failure; otherwise null. */
  public static @Nullable Refused find(Throwable failure) {
    Throwable cause = failure;
    for (int depth = 0; cause != null && depth < MAX_CAUSES; depth++) {
      if (cause instanceof Refused refused) {
        return refused;
      }
      cause = cause.getCause();
    }
    return null;
  }

  /** The same refusal, for code that cannot throw this one. */
  public UncheckedRefused unchecked() {
    return new UncheckedRefused(this);
  }

  public Reason reason() {
    return reason;
  }

  /**
   * Whether the guard had no room for the effect's tickets. The reason is then {@code
   * LEASE_EXPIRED}, and a smaller batch may start at once.
   */
  public boolean isGuardFull() {
    return detail.equals(FULL);
  }

  /** The ticket that was found revoked; null when the lease expired. */
  public @Nullable Ticket ticket() {
    return isHeld() ? null : ticket;
  }

  /**
   * Whether the cause is a hold. The reason is then {@code LEASE_EXPIRED}, but other grants' work
   * can go on, and the hold may last for days. Keep the job and its data.
   */
  public boolean isHeld() {
    return detail.equals(HELD);
  }

  /** The ticket that was found on hold; null for every other refusal. */
  public @Nullable Ticket heldTicket() {
    return isHeld() ? ticket : null;
  }

  /** The same refusal, as the explanation of that failure. */
  Refused explaining(Throwable failure) {
    return new Refused(reason, detail, ticket, failure);
  }
}
