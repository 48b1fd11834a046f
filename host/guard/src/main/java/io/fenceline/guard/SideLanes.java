package io.fenceline.guard;

import io.fenceline.base.Clock;
import io.fenceline.guard.internal.core.GuardCore;
import io.fenceline.guard.internal.core.KernelTimer;
import io.fenceline.guard.internal.core.OfferedLane;
import io.fenceline.guard.internal.linux.SharedMemory;
import io.fenceline.guard.internal.shm.FdBundle;
import io.fenceline.guard.internal.shm.HostDirectory;
import io.fenceline.guard.internal.shm.SlotLayout;
import io.fenceline.guard.spi.Daemons;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Gets a guard more lanes while its threads wait for each other, and owns their files and timers.
 * Each lane costs the agent two descriptors and a system call for each feed, so others get none.
 */
final class SideLanes implements AutoCloseable {
  private static final long NANOS_A_WAIT = 1_000_000;
  private static final long LEAST_WINDOW_NANOS = 100_000_000;
  private static final long POLL_NANOS = 2_000_000;
  private static final int POLLS = 500;

  private final GuardCore core;
  private final HostDirectory directory;
  private final Clock clock;
  private final int most =
      Math.min(SlotLayout.MAX_SIDE_LANES, Runtime.getRuntime().availableProcessors());
  private final List<Runnable> closers = new ArrayList<>();
  private long waitsSeen;
  private long lookedAtNanos = System.nanoTime();
  private volatile boolean isGrowing;
  private boolean isClosed;

  SideLanes(GuardCore core, HostDirectory directory, Clock clock) {
    this.core = core;
    this.directory = directory;
    this.clock = clock;
  }

  /** For the guard's thread, which must not wait for the agent. */
  void growIfWanted() {
    long windowNanos = System.nanoTime() - lookedAtNanos;
    if (windowNanos < LEAST_WINDOW_NANOS) {
      return;
    }
    long waits = core.waitsForLanes();
    boolean isContended = (waits - waitsSeen) * NANOS_A_WAIT > windowNanos;
    waitsSeen = waits;
    lookedAtNanos += windowNanos;
    if (isContended && !isGrowing && most > 1 && core.sideLanes() < most) {
      isGrowing = true;
      Daemons.named("fenceline-lanes").newThread(this::grow).start();
    }
  }

  private void grow() {
    try {
      int wanted = Math.min(most, Math.max(4, 2 * core.sideLanes()));
      boolean gotOne = true;
      while (gotOne && core.sideLanes() < wanted && !core.isRetired()) {
        gotOne = tryAdd();
      }
    } catch (IOException | UncheckedIOException | IllegalStateException noMoreToBeHad) {
      // The guard works with the lanes that it has, and asks again while its threads wait.
    } finally {
      isGrowing = false;
    }
  }

  private boolean tryAdd() throws IOException {
    SharedMemory file = fetchFile();
    boolean isKept = false;
    try {
      if (file != null) {
        long id = FdBundle.slotId(file.descriptor().label());
        var lane = new OfferedLane(core, file.memory(), file::allocate, file::lengthen, id);
        for (int i = 0; i < POLLS && !lane.isTaken(); i++) {
          LockSupport.parkNanos(POLL_NANOS);
        }
        isKept = lane.isTaken() && keep(lane, file);
      }
      return isKept;
    } finally {
      if (file != null && !isKept) {
        file.close();
      }
    }
  }

  private @Nullable SharedMemory fetchFile() throws IOException {
    FdBundle bundle = FdBundle.fetch(directory);
    if (bundle == null) {
      return null;
    }
    bundle.fdStore().close();
    bundle.table().close();
    return new SharedMemory(bundle.slot(), SlotLayout.FIRST_BYTES, true);
  }

  private synchronized boolean keep(OfferedLane lane, SharedMemory file) {
    if (!isClosed) {
      KernelTimer timer = KernelTimer.createNow(clock);
      closers.add(timer::close);
      closers.add(file::close);
      core.addLane(lane, timer);
    }
    return !isClosed;
  }

  /** Only once the core is drained. */
  @Override
  public synchronized void close() {
    isClosed = true;
    closers.forEach(Runnable::run);
  }
}
