package io.fenceline.spring;

import io.fenceline.base.Ticket;
import io.fenceline.data.Tickets;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.spi.TaskGiver;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The work whose code gave a task. Another may pass that task to its executor, as when it completes
 * the future that the task is a stage of.
 *
 * @param whole the work that the task reports to
 * @param work the innermost that was part of it at the hand-off
 * @param limit all that it could read then, or null
 */
record Submitter(Guard guard, Work whole, Work work, @Nullable Set<Ticket> limit)
    implements TaskGiver {
  private static final ThreadLocal<Boolean> SHARED = ThreadLocal.withInitial(() -> false);

  /**
   * The work that this thread's tasks become part of: its own, or else the one whose task or stream
   * it runs.
   */
  static @Nullable Work ofThisThread() {
    Work here = Work.orNull();
    return here == null ? behindThisThread() : here;
  }

  /** The work whose task or stream this thread runs, if that is no work of its own. */
  static @Nullable Work behindThisThread() {
    return TaskGiver.ofThisThread() instanceof Submitter giver ? giver.work : null;
  }

  /** All that those may read, or null. An effect with no work has no tickets but its own. */
  static @Nullable Set<Ticket> limitOnThisThread() {
    Work submitter = ofThisThread();
    Set<Ticket> limit = submitter == null ? null : submitter.holdings().readableNow();
    return Work.orNull() == null && Work.isInEffect()
        ? Holdings.narrowed(limit, Tickets.withCurrent(List.of()))
        : limit;
  }

  /** For a task that runs everyone's tasks, each of which then brings its own work. */
  static Runnable forEveryone(Runnable worker) {
    return () -> {
      boolean before = SHARED.get();
      SHARED.set(true);
      try {
        worker.run();
      } finally {
        SHARED.set(before);
      }
    };
  }

  @Override
  public void effectBegan(Permit effect) {
    Work here = Work.orNull();
    if (here == null || here.isStandaloneTransaction()) {
      work.holdings().addEffect(effect, false);
    }
  }

  @Override
  public void callingService() {
    Work here = Work.orNull();
    if (here == null || here.isStandaloneTransaction()) {
      work.holdings().addOwnAskers();
    }
  }

  @Override
  public Object workIdentity() {
    return whole.identity();
  }

  @Override
  public boolean hasThread() {
    Work here = Work.orNull();
    return here == null ? Permit.current() == null : here.isWithin(whole);
  }

  @Override
  public boolean mayTakeThread(boolean isGivenValue) {
    Work here = Work.orNull();
    return here == null
        ? SHARED.get() && Permit.current() == null
        : here.isTaskOutside(whole) && (!isGivenValue || here.tickets().isEmpty());
  }

  @Override
  public Permit.Scope takeThread(@Nullable Permit bare) {
    Permit.Scope noVisit = Visit.enter(null);
    Permit.Scope own =
        bare == null
            ? Work.unheard()
            : Work.ofTask(guard, work, bare, true).limitedTo(limit).enterUntilEnd();
    return () -> {
      try (noVisit) {
        own.close();
      }
    };
  }

  @Override
  public Permit.Scope shareThread() {
    return Visit.begin(work);
  }
}
