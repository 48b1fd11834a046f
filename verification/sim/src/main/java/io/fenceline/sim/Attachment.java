package io.fenceline.sim;

import static io.fenceline.sim.Timeline.MICROS;
import static io.fenceline.sim.Timeline.MILLIS;
import static io.fenceline.sim.Timeline.SECONDS;

import io.fenceline.guard.GuardOptions;
import io.fenceline.guard.internal.core.GuardCore;
import io.fenceline.guard.internal.core.GuardSlot;
import io.fenceline.guard.internal.core.KillTimer;
import io.fenceline.guard.internal.core.OfferedLane;
import io.fenceline.guard.internal.shm.Table;
import io.fenceline.sim.Host.SlotFile;
import io.fenceline.sim.Host.TableFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** One incarnation of a component: the product's guard core, its thread and its kernel timer. */
final class Attachment implements Program.Onlooker {
  /** The kernel may take almost all of the 100 ms that the bound allows it. */
  private static final long KILL_NANOS = 99 * MILLIS;

  private static final long NOT_RESUMED = Long.MAX_VALUE;

  /** The name under which receipts list it. */
  final String name;

  final Worker worker;
  final TableFile file;
  final SlotFile slot;
  final GuardCore core;

  /** The positions that it has had the chance to acknowledge. */
  final Milestones seen = new Milestones();

  /** From when it may have told the agent that it starts nothing more. */
  long retiredNanos = Long.MAX_VALUE;

  private final Timeline time;
  private final Program program;
  private final Table table;
  private long recordedAtResume = NOT_RESUMED;
  private int sleeps;
  private boolean signalled;
  private @Nullable OfferedLane offered;

  /** The file that was last offered as a lane, or else the slot. */
  SlotFile newestLane;

  Attachment(String name, Worker worker, TableFile file, Timeline time) throws IOException {
    this.name = name;
    this.worker = worker;
    this.file = file;
    this.time = time;
    program = worker.program;
    table = new Table(file.memory);
    slot = SlotFile.create(time.random.nextLong(), program, this::signal);
    GuardOptions who = GuardOptions.of(Path.of(worker.host.toString()), name, "worker", "sim");
    core =
        new GuardCore(
            table,
            new GuardSlot(
                slot.memory(), (_, _) -> {}, slot::lengthen, slot.id(), table.generation(), who),
            new Timer(),
            program,
            who.abortLead(),
            hook -> program.after(0, hook));
    program.onlookers.add(this);
    worker.host.slots.add(slot);
    newestLane = slot;
    signal();
  }

  /** Asks for a side lane, which new effects use once the agent has taken it. */
  void offerLane() {
    if (offered == null && core.sideLanes() < 3) {
      SlotFile lane = SlotFile.create(time.random.nextLong(), program, () -> {});
      try {
        offered = new OfferedLane(core, lane.memory(), (_, _) -> {}, lane::lengthen, lane.id());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      worker.host.lanes.add(lane);
      newestLane = lane;
    }
  }

  /** Notes what the guard can see, just before it is called. Returns the table's position. */
  long look() {
    long position = table.position();
    seen.reached(position, time.now());
    return position;
  }

  @Override
  public void resumed() {
    recordedAtResume = recorded();
  }

  /**
   * Nothing else has run since it resumed, so only the guard can have raised its slot's position.
   */
  @Override
  public void yields() {
    if (recordedAtResume != NOT_RESUMED && recorded() > recordedAtResume) {
      seen.reached(recorded(), time.now());
    }
    recordedAtResume = NOT_RESUMED;
  }

  private long recorded() {
    try {
      return slot.open(table.generation()).acknowledged(table.position());
    } catch (IOException damaged) {
      return -1;
    }
  }

  private void signal() {
    if (!signalled) {
      signalled = true;
      program.after(time.span(20 * MICROS, 2 * MILLIS), this::wake);
    }
  }

  void retire(String why) {
    retiredNanos = Math.min(retiredNanos, time.now());
    core.retire(why);
  }

  private void wake() {
    signalled = false;
    if (core.isDrained()) {
      return;
    }
    long beganNanos = time.now();
    OfferedLane lane = offered;
    if (lane != null && lane.isTaken()) {
      core.addLane(lane, new Timer());
      offered = null;
    }
    look();
    long sleepNanos = core.isRetired() ? core.sweep() : core.wake();
    if (core.isRetired()) {
      retiredNanos = Math.min(retiredNanos, beganNanos);
    } else if (!worker.host.slots.contains(slot) && !core.renewedWithin(SECONDS)) {
      retire("the agent has dismissed this incarnation");
    }
    int sleep = ++sleeps;
    program.after(
        sleepNanos + time.span(20 * MICROS, 2 * MILLIS),
        () -> {
          if (sleep == sleeps) {
            wake();
          }
        });
  }

  private final class Timer implements KillTimer {
    private int armings;

    @Override
    public void arm(long deadlineNanos) {
      program.mayBeHeldUp();
      int arming = ++armings;
      if (deadlineNanos <= program.machine.bootNanos()) {
        // The signal is delivered on the way back from the system call.
        worker.killAtDeadline(0);
      }
      program.machine.at(deadlineNanos, () -> arming == armings && program.alive(), this::expire);
      program.mayBeHeldUp();
    }

    @Override
    public void disarm() {
      program.mayBeHeldUp();
      armings++;
    }

    private void expire() {
      worker.killAtDeadline(time.chance(0.5) ? 0 : KILL_NANOS);
    }
  }
}
