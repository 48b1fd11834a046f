package io.fenceline.guard;

import io.fenceline.guard.internal.core.GuardCore;
import io.fenceline.guard.internal.core.GuardSlot;
import io.fenceline.guard.internal.core.HookPool;
import io.fenceline.guard.internal.core.KernelTimer;
import io.fenceline.guard.internal.linux.SharedMemory;
import io.fenceline.guard.internal.shm.DamagedFileException;
import io.fenceline.guard.internal.shm.HostDirectory;
import io.fenceline.guard.internal.shm.Table;
import io.fenceline.guard.internal.shm.WakeFutex;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.util.concurrent.Executor;

/** One incarnation of a component: its slot, its view of one table generation, and its timer. */
final class Attachment implements AutoCloseable {
  /** Has no thread until there is something to abort. */
  private static final Executor HOOKS = new HookPool();

  final Table table;
  final WakeFutex futex;
  final GuardCore core;
  final SideLanes sideLanes;

  private final GuardMapping mapping;
  private final KernelTimer timer;

  Attachment(GuardOptions options, GuardMapping mapping) throws IOException {
    this.mapping = mapping;
    SharedMemory tableFile = mapping.table();
    SharedMemory slotFile = mapping.slot();
    long id = mapping.slotId();
    table = new Table(tableFile.memory());
    if (!table.servesThisRelease()) {
      throw new ConnectException(
          "the agent in %s is of another release; replace it with this release's"
              .formatted(options.directory()));
    }
    if (table.state() == Table.State.RETIRED || table.position() < 0 || table.leaseSerial() < 0) {
      throw new DamagedFileException("the host's table is being replaced");
    }
    futex = new WakeFutex(slotFile.memory());
    timer = new KernelTimer(options.clock());
    GuardSlot slot =
        new GuardSlot(
            slotFile.memory(),
            slotFile::allocate,
            slotFile::lengthen,
            id,
            table.generation(),
            options);

    core = new GuardCore(table, slot, timer, options.clock(), options.abortLead(), HOOKS);
    sideLanes = new SideLanes(core, mapping.directory(), options.clock());
  }

  static Attachment open(GuardOptions options) throws IOException {
    GuardMapping mapping = GuardMapping.open(HostDirectory.find(options.directory()));
    try {
      return new Attachment(options, mapping);
    } catch (IOException e) {
      mapping.close();
      throw e;
    } catch (UncheckedIOException e) {
      mapping.close();
      throw e.getCause();
    }
  }

  boolean isDismissed() {
    return mapping.isDismissed(table.generation());
  }

  void sendFdStore() {
    mapping.sendFdStore();
  }

  /** For a rehearsal, which has nothing else to close. */
  void closeTimer() {
    timer.close();
  }

  /** Only once the core is drained. */
  @Override
  public void close() {
    sideLanes.close();
    timer.close();
    mapping.close();
  }
}
