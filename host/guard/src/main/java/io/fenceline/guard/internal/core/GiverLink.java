package io.fenceline.guard.internal.core;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Permit;
import io.fenceline.guard.spi.TaskOwner;
import io.fenceline.guard.spi.TaskOwner.Task;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Ties a task to the work that gave it, and keeps it out of whichever work its thread is in. It is
 * made at the hand-off.
 */
public final class GiverLink {
  /**
   * On a thread that a task has taken from other work, the tickets of the value that it is given.
   */
  private static final ThreadLocal<@Nullable List<Ticket>> BORROWED = new ThreadLocal<>();

  private final @Nullable TaskOwner owner;

  public GiverLink() {
    TaskOwner current = TaskOwner.of(Permit.current());
    owner = current == null ? null : current.atHandOff();
  }

  /** Tells the work that this thread is in of a call to another service. */
  public static void callingService() {
    TaskOwner owner = TaskOwner.of(Permit.current());
    if (owner != null) {
      owner.callingService();
    }
  }

  /** Whether other work, which may have a deadline, waits for this thread's task to end. */
  public static boolean isThreadBorrowed() {
    return BORROWED.get() != null;
  }

  /** Has a task's effect need the tickets of the value that other work has given it. */
  public void addGivenTo(OpenEffect effect) {
    // A stage's own thread knows nothing of the work that has completed its future.
    List<Ticket> given =
        NestedPermit.union(
            Objects.requireNonNullElse(BORROWED.get(), List.of()),
            owner == null ? List.of() : owner.ticketsOfOthers());
    if (!given.isEmpty()) {
      var held = effect.heldTickets();
      effect.fetched().add(given.stream().filter(ticket -> !held.contains(ticket)).toList());
    }
  }

  public @Nullable TaskOwner owner() {
    return owner;
  }

  /** Runs a task that enters its giver's work by itself, outside any other's. */
  public <T extends @Nullable Object, X extends Exception> T run(
      boolean isGivenValue, Task<T, X> task) throws X {
    if (owner == null || owner.hasThread()) {
      return task.run();
    }
    Permit host = Permit.current();
    List<Ticket> before = BORROWED.get();
    BORROWED.set(isGivenValue && host != null ? host.tickets() : List.of());
    try (Permit.Scope noWork = owner.takeThread(isGivenValue);
        Permit.Scope noPermit = NestedPermit.outside()) {
      return task.run();
    } finally {
      BORROWED.set(before);
    }
  }

  /** For a library's stage, which enters its giver's work only to stay out of another's. */
  public @Nullable Object runApart(
      Permit addedUnder, boolean isGivenValue, Supplier<@Nullable Object> stage) {
    TaskOwner giver = Objects.requireNonNull(owner);
    if (giver.hasThread() || giver.hasThreadInWhole()) {
      return stage.get();
    }
    return this.<@Nullable Object, RuntimeException>run(
        isGivenValue,
        () -> {
          try (Permit.Scope work = giver.enterStage(addedUnder)) {
            return stage.get();
          }
        });
  }
}
