package io.fenceline.spring;

import io.fenceline.base.Ticket;
import io.fenceline.data.Tickets;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.spi.Integration;
import io.fenceline.guard.spi.TaskOwner;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Stands for a work in the guard, which asks it to make a work of each task that it follows. That
 * work starts from the giver's tickets and reports to the giver, on whichever thread it runs.
 *
 * @param whole the work that answers for the task
 * @param work the innermost that was part of it at the hand-off
 * @param limit all that it could read then, or null
 * @param recurs whether the task is, or comes from, a later run on a JDK scheduler
 * @param known the tickets that the giver had at the hand-off, unless it is a listener's
 * @param isStreamPart whether the giver waits for the task as a part of its stream
 */
record Giver(
    Work whole,
    Work work,
    @Nullable Set<Ticket> limit,
    boolean recurs,
    List<Ticket> known,
    boolean isStreamPart)
    implements TaskOwner {
  private static final ThreadLocal<Boolean> SHARED = ThreadLocal.withInitial(() -> false);

  Giver(Work whole, boolean recurs) {
    this(whole, whole, null, recurs, List.of(), false);
  }

  /** For a task on Spring's executor that has no work, but may run tasks that bring theirs. */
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

  /** All that a task which this thread gives may read, or null. */
  static @Nullable Set<Ticket> limitOnThisThread() {
    Work here = Work.orNull();
    if (here != null) {
      return here.holdings().readableNow();
    }
    // An effect with no work has no tickets but its own.
    return Work.isInEffect() ? Set.copyOf(Tickets.withCurrent(List.of())) : null;
  }

  @Override
  public TaskOwner atHandOff() {
    Work here = Work.orNull();
    if (here == null) {
      return this;
    }
    Work inner = here.isWithin(whole) ? here : whole;
    List<Ticket> now = whole.isForListener() ? List.of() : Tickets.withCurrent(inner.tickets());
    return new Giver(whole, inner, limitOnThisThread(), recurs, now, false);
  }

  @Override
  public TaskOwner ofRepeats() {
    return new Giver(whole, work, limit, true, known, false);
  }

  @Override
  public TaskOwner ofStreamPart() {
    return new Giver(whole, work, limit, recurs, known, true);
  }

  @Override
  public Runnable expectResult() {
    Work here = Work.orNull();
    return new TaskResult(here == null ? work : here)::taken;
  }

  @Override
  public Object workIdentity() {
    return whole.lastReportedTo().identity();
  }

  @Override
  public boolean hasThread() {
    Work here = Work.orNull();
    return here == null ? Permit.current() == null : here.isThreadOf(work);
  }

  @Override
  public boolean hasThreadInWhole() {
    Work here = Work.orNull();
    return here != null && here.lastReportedTo().equals(whole.lastReportedTo());
  }

  @Override
  public List<Ticket> tickets() {
    return work.tickets();
  }

  @Override
  public List<Ticket> ticketsOfOthers() {
    return work.holdings().allSources().stream().flatMap(each -> each.guessed().stream()).toList();
  }

  /** Nothing says which of another's data is in a value, so no row may inherit from it. */
  @Override
  public void mayBeGiven(List<Ticket> tickets) {
    Set<Ticket> others = new HashSet<>(tickets);
    work.tickets().forEach(others::remove);
    if (!others.isEmpty()) {
      work.holdings().mayBeGiven(List.copyOf(others));
    }
  }

  @Override
  public Permit.Scope takeThread(boolean isGivenValue) {
    flushEntities();
    if (isGivenValue) {
      Work host = Work.orNull();
      mayBeGiven(Tickets.withCurrent(host == null ? List.of() : host.tickets()));
    }
    return Work.unheard();
  }

  @Override
  public Permit.Scope enterTask(List<Ticket> tickets, boolean isEffect) {
    if (!recurs) {
      whole.requireWanted();
    }
    Work here = Work.orNull();
    Work task = Work.ofTask(whole.guard(), here == null ? work : here, null, recurs);
    boolean isPlain = !isEffect && isOnPlainThread(here);
    // A scheduler's runs outlast their giver, whose later reads are none of their jobs'.
    boolean isRun = isPlain && here == null && Integration.mayBeRepeated();
    task.holdings()
        .depend(isRun ? tickets.stream().filter(Set.copyOf(known)::contains).toList() : tickets);
    if (isEffect) {
      task.nameByEffect();
    } else if (isPlain) {
      task.becomePlainTask(isRun ? known : task.tickets());
    }
    task.setMayServeOthers(
        isStreamPart ? work.mayServeOthers() : isPlain && (here == null || here.mayServeOthers()));
    return enter(task);
  }

  private boolean isOnPlainThread(@Nullable Work here) {
    return !whole.isForListener()
        && (here == null ? !Integration.isThreadBorrowed() && !SHARED.get() : here.isPlainTask());
  }

  @Override
  public Permit.Scope enterStage(Permit addedUnder) {
    return enter(Work.ofTask(whole.guard(), work, addedUnder));
  }

  /** It may be running inside another work's transaction, whose commit would flush its changes. */
  private Permit.Scope enter(Work task) {
    boolean isApart = Work.orNull() == null;
    Permit.Scope scope = task.limitedTo(limit).enterUntilEnd();
    return () -> {
      try (scope) {
        if (isApart) {
          flushEntities();
        }
      }
    };
  }

  private static void flushEntities() {
    if (Libraries.HIBERNATE) {
      Contexts.flushBound();
    }
  }

  @Override
  public boolean answersForEveryTask() {
    return whole.isForListener();
  }

  @Override
  public Runnable taskGiven() {
    return recurs ? UNAWAITED : whole.taskGiven();
  }

  @Override
  public void taskRefused(Refused why) {
    if (whole.isForListener() && !recurs) {
      whole.refused(why);
    }
  }

  @Override
  public void taskNeverStarted() {
    if (!recurs) {
      whole.refuseFuturesIfSpoiled();
    }
  }

  @Override
  public void futureMade(Runnable future) {
    if (!recurs && whole.isPartOfJob()) {
      whole.outermost().tasks().addFuture(future);
    }
  }

  @Override
  public void taskFailed(Exception failure) {
    TaskOwner.super.taskFailed(failure);
    if (!recurs) {
      whole.failed(failure);
    }
  }

  @Override
  public void dataHandedOver(List<Ticket> tickets) {
    Work user = Work.orNull();
    if (user != null) {
      user.holdings().addHandedOver(tickets);
    }
  }

  @Override
  public void valueReturned(List<Ticket> tickets) {
    Work caller = Work.orNull();
    if (caller != null) {
      caller.holdings().addReturned(tickets);
    }
  }

  @Override
  public void callingService() {
    Work caller = Work.orNull();
    if (caller != null) {
      caller.holdings().addOwnAskers();
    }
  }
}
