package io.fenceline.jdbc;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.UnitOfWork;
import io.fenceline.guard.spi.Notifications;
import io.fenceline.guard.spi.Prerequisite;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What one transaction's commit depends on. Effects may join it from another thread. */
final class Transaction {
  /** The most that a guard can have open. Reading more is fine if nothing is written. */
  static final int MAX_TICKETS = 16_384;

  /** Effects that began longer ago than this many have ended, or join again with each statement. */
  private static final int MAX_EFFECTS = 64;

  private static final long RECENT_NANOS = 150_000_000;

  /** Whether it is known to have written, or may have queued a notification. */
  volatile boolean wrote;

  /** Whether a statement's text has shown that it may notify. */
  volatile boolean namedNotification;

  /** Whether it had not written when its last checked statement ended. */
  volatile boolean seemsUnwritten;

  /** Whether the application has run anything in it that could write. */
  volatile boolean hasRun;

  /** Whether it has used a protected table. */
  volatile boolean usedProtected;

  /**
   * Whether all that it has run had a {@link Footing}. It has then written only if {@link #wrote}
   * says so, has queued no notification, and has left nothing for the commit to do or to check.
   */
  volatile boolean isAllVouched;

  /** The revoked tickets that its statements have met. */
  final Set<Ticket> hidden = new HashSet<>();

  final Notifications notifications = new Notifications();

  /** What the last vouched write gave, and when that was sent. */
  private GuardedCommit.@Nullable Window window;

  private long windowNanos;

  private int cursorsDeclared;
  private boolean forbidsCommit;

  private final Set<Ticket> tickets = new LinkedHashSet<>();
  private final Set<Prerequisite> prerequisites = new LinkedHashSet<>();
  private final Deque<Permit> effects = new ArrayDeque<>();
  private @Nullable Refused aborted;
  private @Nullable Refused rollbackOnly;

  /** Keeps one ticket over the limit, to show that it was passed. */
  synchronized void join(Collection<Ticket> more) {
    for (Ticket ticket : more) {
      if (tickets.size() <= MAX_TICKETS) {
        tickets.add(ticket);
      }
    }
  }

  /** Call it on the effect's thread. */
  synchronized void join(Permit effect) {
    join(effect.tickets());
    need(Prerequisite.here());
    // A unit of work remembers aborts from before this transaction.
    if (!(effect instanceof UnitOfWork) && !effect.equals(effects.peekLast())) {
      effects.addLast(effect);
      if (effects.size() > MAX_EFFECTS) {
        noteAbort(effects.removeFirst());
      }
    }
  }

  synchronized void need(Collection<Prerequisite> more) {
    prerequisites.addAll(more);
  }

  synchronized void setRollbackOnly(Refused why) {
    if (rollbackOnly == null) {
      rollbackOnly = why;
    }
  }

  synchronized void requireNotRefused() throws Refused {
    if (rollbackOnly != null) {
      throw rollbackOnly;
    }
  }

  /**
   * An aborted effect may have stopped halfway, so its work stays out even if the lease is back.
   */
  synchronized void requireNoneAborted() throws Refused {
    effects.forEach(this::noteAbort);
    if (aborted != null) {
      throw aborted;
    }
  }

  synchronized List<Ticket> tickets() {
    return List.copyOf(tickets);
  }

  /** Has this thread's effects need what those that joined did, such as the grant of a key. */
  synchronized Permit.Scope needingPrerequisites() {
    return Prerequisite.requireAllHere(prerequisites);
  }

  synchronized boolean hasTickets() {
    return !tickets.isEmpty();
  }

  /** The SQL that makes any commit but ours fail, if that is needed and not yet so. */
  synchronized String forbidCommit() {
    if (forbidsCommit || tickets.isEmpty()) {
      return "";
    }
    forbidsCommit = true;
    return GuardedCommit.forbid(++cursorsDeclared);
  }

  /** Whether anything may be left that forbids a commit. */
  synchronized boolean hasCursor() {
    return cursorsDeclared > 0;
  }

  synchronized boolean forbidsCommit() {
    return forbidsCommit;
  }

  /** A rollback to a savepoint may take back what forbids the commit. */
  synchronized void noteMayHaveRolledBack() {
    forbidsCommit = false;
  }

  synchronized void noteWindow(GuardedCommit.Window opened, long sentNanos) {
    window = opened;
    windowNanos = sentNanos;
  }

  /**
   * Null unless most of it is left. This is for speed alone, as the server refuses a late commit.
   */
  synchronized GuardedCommit.@Nullable Window recentWindow() {
    return System.nanoTime() - windowNanos < RECENT_NANOS ? window : null;
  }

  /** Whether its errors could quote guarded data. */
  boolean isSensitive() {
    return usedProtected || hasTickets();
  }

  private void noteAbort(Permit effect) {
    if (aborted == null) {
      aborted = effect.abortedBy();
    }
  }
}
