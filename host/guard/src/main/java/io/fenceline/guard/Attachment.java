package io.fenceline.guard;

import io.fenceline.guard.host.Bell;
import io.fenceline.guard.host.Daemons;
import io.fenceline.guard.host.DamagedFileException;
import io.fenceline.guard.host.GuardCore;
import io.fenceline.guard.host.GuardSlot;
import io.fenceline.guard.host.HostDirectory;
import io.fenceline.guard.host.KernelTimer;
import io.fenceline.guard.host.SharedMemory;
import io.fenceline.guard.host.Table;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** One incarnation of a component: its slot, its view of one table generation, and its timer. */
final class Attachment implements AutoCloseable {
  /** Has no thread until there is something to abort. */
  private static final Executor HOOKS =
      Executors.newCachedThreadPool(Daemons.named("fenceline-abort"));

  final Table table;
  final Bell bell;
  final GuardCore core;

  private final Lodging lodging;
  private final KernelTimer timer;

  private Attachment(GuardOptions options, Lodging lodging) throws IOException {
    this.lodging = lodging;
    SharedMemory tableFile = lodging.table();
    SharedMemory slotFile = lodging.slot();
    long id = lodging.slotId();
    table = new Table(tableFile.memory());
    if (!table.servesThisRelease()) {
      throw new ConnectException(
          "the agent in %s is of another release; start this release's agent beside it"
              .formatted(options.directory()));
    }
    if (table.state() == Table.State.RETIRED || table.position() < 0 || table.leaseSerial() < 0) {
      throw new DamagedFileException("the host's table is being replaced");
    }
    bell = new Bell(slotFile.memory());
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
  }

  static Attachment open(GuardOptions options) throws IOException {
    Lodging lodging = Lodging.open(HostDirectory.find(options.directory()));
    try {
      return new Attachment(options, lodging);
    } catch (IOException e) {
      lodging.close();
      throw e;
    } catch (UncheckedIOException e) {
      lodging.close();
      throw e.getCause();
    }
  }

  boolean isDismissed() {
    return lodging.isDismissed(table.generation());
  }

  void bequeath() {
    lodging.bequeath();
  }

  /** Only once the core is drained. */
  @Override
  public void close() {
    timer.close();
    lodging.close();
  }
}
