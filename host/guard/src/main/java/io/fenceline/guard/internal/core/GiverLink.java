package io.fenceline.guard.internal.core;

import io.fenceline.guard.Permit;
import io.fenceline.guard.UnitOfWork;
import io.fenceline.guard.spi.TaskGiver;
import io.fenceline.guard.spi.TaskOwner;
import io.fenceline.guard.spi.TaskOwner.Task;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Ties a task to the work that gave it, wherever it comes to run. It is made at the hand-off. */
public final class GiverLink {
  private static final ThreadLocal<@Nullable GiverLink> REPORTING = new ThreadLocal<>();

  private final @Nullable Permit bare;
  private final @Nullable TaskGiver giver;

  /** A bare task's permits have no owner, so its own tasks report to the same work as it does. */
  private final @Nullable TaskGiver hearer;

  /** Takes the current permit if the task will be no work of its own, and otherwise null. */
  public GiverLink(@Nullable Permit bare) {
    this.bare = bare;
    TaskOwner owner = TaskOwner.of(Permit.current());
    if (owner == null) {
      giver = null;
      hearer = hearer();
    } else {
      giver = owner.giver();
      hearer = bare == null ? null : giver;
    }
  }

  /** Tells the work that this thread is in, or whose task it runs, of a call to another service. */
  public static void callingService() {
    TaskOwner owner = TaskOwner.of(Permit.current());
    TaskGiver giver = hearer();
    if (owner != null) {
      owner.callingService();
    }
    if (giver != null) {
      giver.callingService();
    }
  }

  /** As {@link TaskGiver#ofThisThread}. */
  public static @Nullable TaskGiver hearer() {
    GiverLink task = REPORTING.get();
    return task == null ? null : task.hearer;
  }

  /** As {@link TaskGiver#leave}. */
  public static Permit.Scope leave() {
    GiverLink before = REPORTING.get();
    REPORTING.set(null);
    return () -> REPORTING.set(before);
  }

  /** Stands for the work that gave the task, if there is one. */
  public @Nullable Object work() {
    return giver == null ? null : giver.workIdentity();
  }

  /** Whether {@link #run} would keep the task out of all other work, if it is given no value. */
  public boolean wouldRunAlone() {
    return giver != null && (giver.hasThread() || (mayLeave() && giver.mayTakeThread(false)));
  }

  private static boolean mayLeave() {
    NestedPermit found = NestedPermit.current();
    return found == null || (found instanceof UnitOfWork && found.enclosing() == null);
  }

  public boolean isHeard() {
    return hearer != null;
  }

  /**
   * Runs the task outside any other work that an executor has carried to this thread. It never
   * leaves an effect, nor a unit of work that is nested in another.
   */
  public <T extends @Nullable Object, X extends Exception> T run(
      boolean isGivenValue, Task<T, X> task) throws X {
    if (giver == null) {
      return this.<T, X>report(task);
    }
    if (!mayLeave() || !giver.mayTakeThread(isGivenValue)) {
      try (Permit.Scope shared = giver.shareThread()) {
        return this.<T, X>report(task);
      }
    }
    try (Permit.Scope alone = NestedPermit.outside();
        Permit.Scope work = giver.takeThread(bare)) {
      return task.run();
    }
  }

  /** As {@link #run} on a thread that is in other work. Anywhere else it only runs the task. */
  public @Nullable Object runApart(boolean isGivenValue, Supplier<@Nullable Object> task) {
    return giver == null || giver.hasThread()
        ? task.get()
        : this.<@Nullable Object, RuntimeException>run(isGivenValue, task::get);
  }

  /** Runs the task where it is, and tells its giver of its effects. */
  public <T extends @Nullable Object, X extends Exception> T report(Task<T, X> task) throws X {
    if (hearer == null) {
      return task.run();
    }
    GiverLink before = REPORTING.get();
    REPORTING.set(this);
    try (Permit.Scope watch = Permit.watch(this::tell)) {
      return task.run();
    } finally {
      REPORTING.set(before);
    }
  }

  private void tell(Permit permit) {
    if (hearer != null && !(permit instanceof UnitOfWork) && equals(REPORTING.get())) {
      hearer.effectBegan(permit);
    }
  }
}
