package io.fenceline.guard.internal.linux;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Ties another process's life to this one's: if this one ends, the kernel sends the other SIGKILL.
 * It is a pipe whose ends both signal that process when the opposite end closes. The kernel keeps
 * the process and not its number, so a number that is used again is safe.
 *
 * <p>There are two such pipes, one of them in the {@link SecondTable}, since either table may be
 * the one that stays open while this process dies.
 */
public final class DeathSignal {
  public static final String NEEDS =
      "this kernel cannot end another process if this one is killed while stuck in the kernel."
          + " Use Linux 5.9 or later, and allow close_range in any seccomp profile";

  private static final int F_SETFL = 4;
  private static final int F_SETOWN = 8;
  private static final int F_SETSIG = 10;
  private static final int O_ASYNC = 0x2000;
  private static final int SIGKILL = 9;

  private final List<Descriptor> ends = new ArrayList<>();
  private final List<EarlyPipeEnd> earlyEnds = new ArrayList<>();

  /** Whether it works even while this process cannot die. If not, say what it {@link #NEEDS}. */
  public static boolean isSure() {
    return SecondTable.isSeparate();
  }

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
    try {
      openPipes();
      if (pid <= 1
          || !SystemCalls.canSignal(pid)
          || !set(F_SETOWN, owner)
          || !set(F_SETSIG, SIGKILL)
          || !set(F_SETFL, O_ASYNC)) {
        throw new IOException(
            "cannot send signals to process " + pid + ": it must be this user's, and not PID 1");
      }
    } catch (IOException e) {
      release();
      throw e;
    }
  }

  private void openPipes() throws IOException {
    int[] early = SystemCalls.pipe();
    try (var read = new Descriptor(early[0]);
        var write = new Descriptor(early[1])) {
      earlyEnds.add(new EarlyPipeEnd(read, Descriptor.Access.READ));
      earlyEnds.add(new EarlyPipeEnd(write, Descriptor.Access.WRITE_ONLY));
    }
    for (int end : SystemCalls.pipe()) {
      ends.add(new Descriptor(end));
    }
  }

  /** Kills the process now. */
  public synchronized void kill() {
    ends.forEach(Descriptor::close);
    earlyEnds.forEach(EarlyPipeEnd::close);
  }

  /** Lets the process go, unless it has been killed. */
  public synchronized void release() {
    set(F_SETFL, 0);
    kill();
  }

  private boolean set(int command, long value) {
    return ends.stream().allMatch(end -> Linux.FCNTL.call(end.number(), command, value, 0) == 0)
        && earlyEnds.stream().allMatch(end -> end.control(command, value));
  }
}
