package io.fenceline.guard.internal.core;

import io.fenceline.agent.shm.AgentSlot;
import io.fenceline.agent.shm.TableWriter;
import io.fenceline.base.Clock;
import io.fenceline.base.Ticket;
import io.fenceline.guard.GuardOptions;
import io.fenceline.guard.internal.linux.Memory;
import io.fenceline.guard.internal.shm.SlotLayout;
import io.fenceline.guard.internal.shm.Storage;
import io.fenceline.guard.internal.shm.Table;
import io.fenceline.guard.internal.shm.TableLayout;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;

/** A table and one guard in plain memory, with the test as their agent, clock and kernel. */
final class MemoryHost implements Clock, KillTimer {
  static final long MILLIS = 1_000_000;
  static final long CLUSTER = 77;
  static final int GRANTS = 4_096;
  static final long UNARMED = -1;
  static final Storage ANY_SIZE = (unused, ignored) -> {};

  final Memory tableMemory = Memory.allocate(TableLayout.bytesFor(2 * GRANTS));
  final Memory slotMemory = Memory.allocate(SlotLayout.MAPPED_BYTES);
  final AtomicLong slotLength = new AtomicLong();
  final TableWriter writer = TableWriter.create(tableMemory, ANY_SIZE, 0x1234_5678_9abcL);
  final Table table = writer.table();
  final GuardCore guard;
  final AgentSlot slot;

  long nowNanos = 1_000 * MILLIS;
  long killAtNanos = UNARMED;
  long exitNanos;
  Runnable onArm = () -> {};
  Runnable onClock = () -> {};

  MemoryHost() throws IOException {
    this(GuardOptions.DEFAULT_ABORT_LEAD);
  }

  MemoryHost(Duration abortLead) throws IOException {
    writer.setCluster(CLUSTER);
    writer.grow(GRANTS, 2);
    GuardOptions options =
        GuardOptions.of(Path.of(""), "name", "kind", "owner").withAbortLead(abortLead);
    GuardSlot own =
        new GuardSlot(slotMemory, ANY_SIZE, slotLength::set, 9, table.generation(), options);
    guard = new GuardCore(table, own, this, this, options.abortLead(), Runnable::run);
    slot = new AgentSlot(slotMemory, slotLength::get, 9, table.generation());
  }

  static Ticket ticket(int grant, int stamp) {
    return new Ticket(CLUSTER, grant, 0, stamp);
  }

  void ask() throws IOException {
    writer.raiseLeaseSerial();
    guard.wake();
  }

  void answer(long serial, long millis) {
    slot.answer(serial, writer.position(), millis * MILLIS);
  }

  void lease(long millis) throws IOException {
    ask();
    answer(writer.leaseSerial(), millis);
    guard.wake();
  }

  void revoke(int cell) {
    try {
      writer.raise(cell, table.epoch(cell) + 1);
      writer.advance(writer.position() + 1, 31 * writer.position());
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  List<Integer> openGrants() throws IOException {
    List<AgentSlot.Entry> entries = new ArrayList<>();
    for (int i = 0; i < slot.entriesUsed(); i++) {
      entries.add(slot.entry(i));
    }
    return entries.stream().filter(Objects::nonNull).map(AgentSlot.Entry::grant).toList();
  }

  @Override
  public long bootNanos() {
    onClock.run();
    return nowNanos;
  }

  @Override
  public long wallMicros() {
    throw new AssertionError("a guard must not read the wall clock");
  }

  @Override
  public long kernelNanosAt(long bootNanos) {
    return bootNanos;
  }

  @Override
  public void arm(long deadlineNanos) {
    killAtNanos = deadlineNanos;
    onArm.run();
  }

  @Override
  public long exitNanos() {
    return exitNanos;
  }

  @Override
  public void disarm() {
    killAtNanos = UNARMED;
  }
}
