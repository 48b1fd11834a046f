package io.fenceline.kafka;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import io.fenceline.guard.TooManyTickets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides what becomes of a job or a batch whose attempt was refused. One instance follows the same
 * jobs through all their attempts.
 *
 * <p>A refusal does not say whose trouble it is: a job meets the tickets of its batch and of all
 * that it reads. So a job is skipped only for a ticket of its own, and none is tried for ever.
 */
public final class Attempts {
  /** What to do after a refusal. */
  public enum Next {
    /** Wait for a lease, or for room in the guard, and try again. */
    WAIT,
    /** Leave out the jobs that {@link #ownRevoke} names, and try the rest again at once. */
    AGAIN,
    /** Try each half by itself. */
    SPLIT,
    /** Leave the job to {@link KeptJobs}, and go on with the others. */
    KEEP,
    /** The failure is the job's own, as when it keeps asking for another's revoked ticket. */
    FAIL
  }

  /** A chain of causes can be a loop. */
  private static final int MAX_CAUSES = 64;

  private final Guard guard;
  private final Map<Ticket, Refused> refused = new HashMap<>();

  private @Nullable Ticket hold;

  public Attempts(Guard guard) {
    this.guard = guard;
  }

  /** For a part of the jobs. */
  Attempts afresh() {
    return new Attempts(guard);
  }

  /** Why a job with these tickets must be skipped, or null if it must run. */
  public synchronized @Nullable Refused ownRevoke(List<Ticket> own) {
    for (Ticket ticket : own) {
      if (refused.containsKey(ticket)) {
        return refused.get(ticket);
      }
    }
    int index = guard.findRevoked(own).nextSetBit(0);
    return index < 0 ? null : Refused.revoked(own.get(index));
  }

  /** Whether an earlier attempt was refused for the same revoked ticket. */
  synchronized boolean hasMet(Refused why) {
    return why.reason() == Refused.Reason.REVOKED && refused.containsKey(why.ticket());
  }

  /** The ticket whose hold stopped the last attempt, or null. */
  public synchronized @Nullable Ticket hold() {
    return hold;
  }

  /** As {@link #after}, for a refusal that lasts until the application or its settings change. */
  public synchronized Next afterObjection(int jobs) {
    hold = null;
    return jobs > 1 ? Next.SPLIT : Next.KEEP;
  }

  /** Takes note of how an attempt at so many jobs failed. */
  public synchronized Next after(Exception failure, int jobs) {
    Refused why = Refused.find(failure);
    hold = why == null ? null : why.heldTicket();
    if (hold != null) {
      return jobs > 1 ? Next.SPLIT : Next.KEEP;
    }
    if (why == null) {
      boolean tooMany =
          Stream.<Throwable>iterate(failure, Objects::nonNull, Throwable::getCause)
              .limit(MAX_CAUSES)
              .anyMatch(TooManyTickets.class::isInstance);
      return tooMany && jobs > 1 ? Next.SPLIT : Next.FAIL;
    }
    if (why.reason() == Refused.Reason.LEASE_EXPIRED) {
      return why.isGuardFull() && jobs > 1 ? Next.SPLIT : Next.WAIT;
    }
    // In a storm, a batch that takes long enough would never get through whole.
    if (jobs > 1 && !refused.isEmpty()) {
      return Next.SPLIT;
    }
    // A revoked row is hidden the second time.
    return refused.put(why.ticket(), why) == null ? Next.AGAIN : Next.FAIL;
  }
}
