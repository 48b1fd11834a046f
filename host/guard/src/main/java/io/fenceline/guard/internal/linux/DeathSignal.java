package io.fenceline.guard.internal.linux;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/**
 * Ties another process's life to this one's: if this one ends, the kernel sends the other SIGKILL.
 * It is a pipe whose ends both signal that process when the opposite end closes. The kernel keeps
 * the process and not its number, so a number that is used again is safe.
 */
public final class DeathSignal {
  private static final int F_SETFL = 4;
  private static final int F_SETOWN = 8;
  private static final int F_SETSIG = 10;
  private static final int O_ASYNC = 0x2000;
  private static final int SIGKILL = 9;

  private final List<Descriptor> ends;

  /** Throws unless this process may kill that one. */
  public DeathSignal(long pid) throws IOException {
    this(pid, pid);
  }

  /**
   * The same for each process that is in the group by then. Its leader need not have made it yet.
   */
  public static DeathSignal ofGroup(long member, long group) throws IOException {
    return new DeathSignal(member, -group);
  }

  private DeathSignal(long pid, long owner) throws IOException {
    ends = Arrays.stream(SystemCalls.pipe()).mapToObj(Descriptor::new).toList();
    if (pid <= 1
        || !SystemCalls.canSignal(pid)
        || !set(F_SETOWN, owner)
        || !set(F_SETSIG, SIGKILL)
        || !set(F_SETFL, O_ASYNC)) {
      release();
      throw new IOException(
          "cannot send signals to process " + pid + ": it must be this user's, and not PID 1");
    }
  }

  /** Kills the process now. */
  public synchronized void kill() {
    ends.forEach(Descriptor::close);
  }

  /** Lets the process go, unless it has been killed. */
  public synchronized void release() {
    set(F_SETFL, 0);
    ends.forEach(Descriptor::close);
  }

  private boolean set(int command, long value) {
    return ends.stream().allMatch(end -> Linux.FCNTL.call(end.number(), command, value, 0) == 0);
  }
}
