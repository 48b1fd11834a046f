package io.fenceline.spring;

import io.fenceline.base.Ticket;
import io.fenceline.data.CacheVerdict;
import io.fenceline.data.Tickets;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.UnitOfWork;
import java.util.List;
import java.util.Set;

/** Adds what is read to the thread's work, and refuses a read whose tickets would be lost. */
final class Reads implements AutoCloseable {
  /** Whether the thread has read guarded data that no work remembers. */
  private final ThreadLocal<Boolean> unrecorded = ThreadLocal.withInitial(() -> false);

  /** It runs initializers, runners and tests, and no other work waits for its results. */
  private final Thread startingThread = Thread.currentThread();

  private final Guard guard;
  private final Permit.Scope watch;

  /** Whether the starting thread has run an effect outside all work. Only that thread sets it. */
  private volatile boolean hasStartedEffect;

  Reads(Guard guard) {
    this.guard = guard;
    watch =
        Permit.watch(permit -> {
          if (!(permit instanceof UnitOfWork) && Work.orNull() == null) {
            hasStartedEffect = true;
          }
        });
  }

  @Override
  public void close() {
    watch.close();
  }

  CacheVerdict standingOf(List<Ticket> tickets) {
    return tickets.isEmpty() ? CacheVerdict.PLAUSIBLE : CacheVerdict.of(guard, tickets);
  }

  /** The thread keeps what a transaction has handled, though no work around it remembers that. */
  void transactionEnded(Work transaction) {
    if (transaction.isStandaloneTransaction()
        && !Tickets.withCurrent(List.of()).containsAll(transaction.holdings().ticketsOfData())) {
      unrecorded.set(true);
    }
  }

  /** For a row that was checked as it was fetched. */
  void fetched(List<Ticket> tickets) throws Refused {
    Work work = Work.orNull();
    if (work != null) {
      work.read(tickets);
    } else if (!isStartingThread() && !Work.isInEffect()) {
      throw Work.unknownThread();
    }
    if (work == null || work.isStandaloneTransaction()) {
      unrecorded.set(true);
      // The effect came with a task, whose result may go back to the work that gave it.
      Work giver = Work.behindEffect();
      if (giver != null) {
        giver.read(tickets);
      } else {
        requireNamedByEffect(tickets);
      }
    }
  }

  /** With no work around it, an effect's outputs are checked under no tickets but its own. */
  private static void requireNamedByEffect(List<Ticket> tickets) {
    if (Work.isInEffect() && !Tickets.withCurrent(List.of()).containsAll(tickets)) {
      throw Work.unknownThread();
    }
  }

  /** For a value that was found with no query, and came under just these tickets. */
  void found(List<Ticket> tickets) throws Refused {
    check(tickets);
    fetched(tickets);
  }

  /** For a value whose sources are known only in part. */
  void found(Sources.Origin origin) throws Refused {
    fetched(List.of());
    for (Set<Ticket> source : origin.exact()) {
      fetched(List.copyOf(source));
    }
    Work work = Work.orNull();
    Work holder = work == null || work.isStandaloneTransaction() ? Work.behindEffect() : null;
    List<Ticket> guessed = List.copyOf(origin.guessed());
    if (holder == null && (work == null || work.isStandaloneTransaction())) {
      requireNamedByEffect(guessed);
    }
    for (Work each : new Work[] {work, holder}) {
      if (each != null && !guessed.isEmpty()) {
        each.holdings().mayHaveRead(guessed);
      }
      if (each != null && !origin.askers().isEmpty()) {
        each.foundAnswerFor(origin.askers());
      }
    }
  }

  /** A missing lease is noted in the work, since a cache's caller may catch it. */
  void check(List<Ticket> tickets) throws Refused {
    Work work = Work.orNull();
    if (work == null) {
      guard.check(tickets);
    } else {
      work.check(tickets);
    }
  }

  /** Whether the thread may hold guarded data whose tickets are not known. */
  boolean hasLostTrack() {
    Work work = Work.orNull();
    return (work == null || work.isStandaloneTransaction())
        && (unrecorded.get() || isUnfollowed() || (hasStartedEffect && !Work.isInEffect()));
  }

  /** Whether the thread may run a task of some work, without knowing that work's tickets. */
  boolean isUnfollowed() {
    Work work = Work.orNull();
    return (work == null || work.isStandaloneTransaction())
        && Permit.current() == null
        && !isStartingThread();
  }

  boolean isStartingThread() {
    return Thread.currentThread().equals(startingThread);
  }
}
