package io.fenceline.guard.host;

import java.lang.foreign.MemorySegment;
import java.util.concurrent.locks.LockSupport;

/**
 * A guard's second thread, which acknowledges when the agent finds the first one late. A woken
 * thread can sit for many milliseconds behind a processor that is busy or that the hypervisor has
 * taken away, and a receipt waits for the last of thousands. This one is woken on another.
 */
public final class Standin implements AutoCloseable {
  private static final long STACK_BYTES = 128 * 1024;
  private static final int FUTEX_WAIT = 0;

  private final Table table;
  private final GuardSlot slot;
  private final MemorySegment memory;
  private final Thread thread;
  private volatile boolean closed;

  public Standin(Table table, GuardSlot slot, MemorySegment memory) {
    this.table = table;
    this.slot = slot;
    this.memory = memory;
    thread =
        Thread.ofPlatform()
            .name("fenceline-standin")
            .daemon()
            .stackSize(STACK_BYTES)
            .start(this::run);
  }

  /** Wakes the stand-in of the guard that owns this slot. */
  static void call(MemorySegment memory) {
    Linux.FUTEX.call(memory.address() + SlotLayout.STANDIN_BELL, 1, 1, 0);
  }

  private void run() {
    try {
      while (!closed) {
        answer();
      }
    } catch (InternalError truncated) {
      // The first thread meets the same fault, and registers again.
    }
  }

  private void answer() {
    Linux.FUTEX.call(memory.address() + SlotLayout.STANDIN_BELL, FUTEX_WAIT, 0, 0);
    slot.acknowledge(table.position());
  }

  @Override
  public void close() {
    closed = true;
    while (thread.isAlive()) {
      call(memory);
      LockSupport.parkNanos(100_000);
    }
  }
}
