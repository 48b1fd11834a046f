package io.fenceline.guard;

import io.fenceline.guard.host.Bell;
import io.fenceline.guard.host.DamagedFileException;
import io.fenceline.guard.host.Doze;
import io.fenceline.guard.host.GuardCore;
import io.fenceline.guard.host.GuardSlot;
import io.fenceline.guard.host.HostDirectory;
import io.fenceline.guard.host.KernelTimer;
import io.fenceline.guard.host.SharedFile;
import io.fenceline.guard.host.SlotLayout;
import io.fenceline.guard.host.Table;
import io.fenceline.guard.host.TableLayout;
import java.io.DataInputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;

/** One incarnation of a component: its slot, its view of one table generation, and its timer. */
final class Attachment implements AutoCloseable {
  /** The slot directory hands on the agent's group, so this admits the agent and no one else. */
  private static final int SLOT_MODE = 0660;

  /** Has no thread until there is something to abort. */
  private static final Executor HOOKS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("fenceline-abort").daemon().factory());

  final Table table;
  final Bell bell;
  final Doze doze;
  final GuardCore core;

  private final SharedFile tableFile;
  private final SharedFile slotFile;
  private final Path slotPath;
  private final KernelTimer timer;

  private Attachment(
      GuardOptions options, HostDirectory directory, SharedFile tableFile, AtomicInteger waiters)
      throws IOException {
    if (!tableFile.isBacked(TableLayout.HEADER_BYTES)) {
      throw new DamagedFileException("the table is truncated");
    }
    this.tableFile = tableFile;
    table = new Table(tableFile.memory());
    if (table.state() == Table.State.RETIRED || table.position() < 0 || table.leaseSerial() < 0) {
      throw new DamagedFileException("the host's table is being replaced");
    }
    bell = new Bell(tableFile.memory());
    timer = new KernelTimer(options.clock());
    long id = randomId();
    slotPath = directory.slot(id);
    Path draft = HostDirectory.draft(slotPath);
    slotFile = SharedFile.create(draft, SlotLayout.MAPPED_BYTES, SLOT_MODE);
    try {
      // The agent takes a slot without a lock for that of a process that has exited.
      if (!slotFile.tryLock()) {
        throw new IOException("cannot lock " + draft + "; the host directory must be local");
      }
      GuardSlot slot =
          new GuardSlot(
              slotFile.memory(),
              slotFile::allocate,
              id,
              table.generation(),
              slotFile.inode(),
              options);
      core = new GuardCore(table, slot, timer, options.clock(), options.abortLead(), HOOKS);
      doze = new Doze(tableFile.memory(), table.generation(), slotFile.memory(), id, waiters);
      Files.move(draft, slotPath, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException | InternalError e) {
      slotFile.close();
      Files.deleteIfExists(draft);
      throw e;
    }
  }

  static Attachment open(GuardOptions options, AtomicInteger waiters) throws IOException {
    HostDirectory directory = new HostDirectory(options.directory());
    SharedFile tableFile = SharedFile.open(directory.table(), TableLayout.MAPPED_BYTES, false);
    try {
      return new Attachment(options, directory, tableFile, waiters);
    } catch (IOException | InternalError e) {
      tableFile.close();
      throw e;
    }
  }

  /** {@code SecureRandom} would load the security providers into every component. */
  private static long randomId() throws IOException {
    try (DataInputStream random = new DataInputStream(new FileInputStream("/dev/urandom"))) {
      return random.readLong();
    }
  }

  /** An agent removes a slot that it will never lease to, such as one of an old generation. */
  boolean isDismissed() {
    return Files.notExists(slotPath);
  }

  /** Only once the core is drained. The slot's file stays for the agent to read and remove. */
  @Override
  public void close() {
    timer.close();
    slotFile.close();
    tableFile.close();
  }
}
