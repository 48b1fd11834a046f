package io.fenceline.guard.sink;

import io.fenceline.base.Ticket;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.UnitOfWork;
import io.fenceline.guard.internal.core.Fetched;
import io.fenceline.guard.internal.core.GiverLink;
import io.fenceline.guard.internal.core.NestedPermit;
import io.fenceline.guard.internal.core.OpenEffect;
import io.fenceline.guard.internal.core.Origin;
import io.fenceline.guard.internal.core.TaskRuns;
import io.fenceline.guard.spi.Integration;
import io.fenceline.guard.spi.TaskOwner;
import io.fenceline.guard.spi.TaskOwner.Task;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries the current permit's tickets to another thread, with any executor, future or queue. The
 * task then runs as an effect of its own. Nothing is held open while it is queued, so it delays no
 * receipt. It waits for a lease before it starts, and throws {@code UncheckedRefused} if a ticket
 * has been revoked, or if it is aborted.
 *
 * {@snippet :
 * guard.run(ticket, permit -> executor.submit(HandOff.runnable(() -> index.add(record))));
 * }
 */
public final class HandOff {
  private static final Duration LEASE_WAIT = Duration.ofMillis(50);

  private final Guard guard;
  private final List<Ticket> tickets;
  private final List<Ticket> doubted;
  private final List<Ticket> readers;
  private final @Nullable Object owner;
  private final @Nullable OpenEffect parent = OpenEffect.inProgress();
  private final Origin origin;
  private final boolean isFromUnit;
  private final GiverLink link = new GiverLink();

  private final Runnable atEnd;

  /** A function may never be called, so its owner cannot wait for it. */
  private HandOff(boolean isAwaited) {
    Permit permit = Sinks.currentPermit("a hand-off");
    origin = Origin.ofTask(permit);
    isFromUnit = permit instanceof UnitOfWork;
    guard = permit.guard();
    tickets = Integration.undoubtedTickets(permit);
    doubted = Integration.doubtedTickets(permit);
    readers = permit.readers();
    Object giver = permit instanceof NestedPermit nested ? nested.owner() : null;
    owner = giver instanceof TaskOwner ? link.owner() : giver;
    atEnd = isAwaited ? TaskOwner.announceTask() : TaskOwner.UNAWAITED;
  }

  public static Runnable runnable(Runnable task) {
    Supplier<Boolean> carried =
        supplier(() -> {
          task.run();
          return true;
        });
    var runs = new TaskRuns();
    return () -> {
      try (Permit.Scope run = runs.begin()) {
        var unused = carried.get();
      }
    };
  }

  public static <T extends @Nullable Object> Supplier<T> supplier(Supplier<T> task) {
    HandOff handOff = new HandOff(true);
    return () -> handOff.<T, RuntimeException>perform(false, task::get);
  }

  public static <T extends @Nullable Object> Callable<T> callable(Callable<T> task) {
    HandOff handOff = new HandOff(true);
    return () -> handOff.<T, Exception>perform(false, task::call);
  }

  public static <A extends @Nullable Object, T extends @Nullable Object> Function<A, T> function(
      Function<A, T> task) {
    HandOff handOff = new HandOff(false);
    return argument -> handOff.<T, RuntimeException>perform(true, () -> task.apply(argument));
  }

  private <T extends @Nullable Object, X extends Exception> T perform(
      boolean isGivenValue, Task<T, X> task) throws X {
    Object ofRun = owner instanceof TaskOwner ofTask ? TaskRuns.ownerOfRun(ofTask) : owner;
    Runnable atEndOfRun =
        ofRun instanceof TaskOwner answerable ? answerable.taskGiven() : TaskOwner.UNAWAITED;
    try {
      return link.<T, X>run(isGivenValue, () -> this.<T, X>performAsEffect(ofRun, task));
    } finally {
      atEndOfRun.run();
      atEnd.run();
    }
  }

  private <T extends @Nullable Object, X extends Exception> T performAsEffect(
      @Nullable Object owner, Task<T, X> task) throws X {
    if (tickets.isEmpty()) {
      return owner instanceof TaskOwner answerable
          ? answerable.<T, X>runTask(tickets, task)
          : task.run();
    }
    AtomicBoolean started = new AtomicBoolean();
    while (true) {
      try (Permit.Scope working = origin.enter();
          Permit.Scope aroundEffect = enterOwnerIf(!isFromUnit, owner)) {
        return guard.<T, X>call(
            tickets,
            EffectOptions.DEFAULT,
            permit -> {
              started.set(true);
              if (permit instanceof OpenEffect effect) {
                effect.markReaders(readers);
                effect.setOwner(owner);
                link.addGivenTo(effect);
                Fetched.doubt(effect, doubted);
              }
              try (Permit.Scope inEffect = enterOwnerIf(isFromUnit, owner)) {
                return task.run();
              } catch (Exception failure) {
                if (owner instanceof TaskOwner answerable) {
                  answerable.taskFailed(failure);
                }
                throw failure;
              } finally {
                tell(owner, permit.abortedBy());
              }
            });
      } catch (Refused refused) {
        // A thread that is inside an effect must not wait, as that effect's deadline is near too.
        boolean isAlone = Permit.current() == null && !GiverLink.isThreadBorrowed();
        boolean mayWait = !started.get() && isAlone && !isParentStuck();
        if (!mayWait
            || refused.reason() == Refused.Reason.REVOKED
            || isKeptBy(owner, refused)
            || !awaitLease()) {
          tell(owner, refused);
          if (!started.get() && owner instanceof TaskOwner answerable) {
            answerable.taskNeverStarted();
          }
          throw refused.unchecked();
        }
      }
    }
  }

  /**
   * The owner's work and the effect are nested as they were for the giver. Only a unit of work that
   * is inside the effect can hold the task's writes to what it goes on to read.
   */
  private Permit.Scope enterOwnerIf(boolean isTime, @Nullable Object owner) {
    return isTime && owner instanceof TaskOwner answerable
        ? answerable.enterTask(tickets, true)
        : () -> {};
  }

  /** A hold may last for days, so a task whose job will run again does not keep its thread. */
  private boolean isKeptBy(@Nullable Object ofRun, Refused why) {
    return why.isHeld()
        && ofRun instanceof TaskOwner answerable
        && answerable.equals(owner)
        && answerable.answersForEveryTask();
  }

  private static void tell(@Nullable Object owner, @Nullable Refused why) {
    if (why != null && owner instanceof TaskOwner answerable) {
      answerable.taskRefused(why);
    }
  }

  /** An aborted effect may be joining this task, which no interrupt ends, and would be killed. */
  private boolean isParentStuck() {
    return parent != null
        && parent.abortedForNanos() >= parent.graceNanos() / 2
        && !parent.remaining().isZero();
  }

  /** False if the thread was interrupted. */
  private boolean awaitLease() {
    try {
      // A fault that leaves the lease standing must not make this spin.
      Thread.sleep(10);
      guard.awaitLease(LEASE_WAIT);
      return true;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }
}
