package io.fenceline.drill.fault;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** The Linux signals that the JDK cannot send. */
public final class Signals {
  /** Holds the id of the process that started this one. */
  public static final String PARENT_PROPERTY = "fenceline.drill.parent";

  private static final int SIGKILL = 9;
  private static final int SIGCONT = 18;
  private static final int SIGSTOP = 19;
  private static final int PR_SET_PDEATHSIG = 1;

  private Signals() {}

  public static void stop(Process process) {
    send(process, SIGSTOP);
  }

  public static void resume(Process process) {
    send(process, SIGCONT);
  }

  /**
   * If the drill started this process, has the kernel kill it, even if it is stopped, when the
   * thread that started it ends. The calling thread must live as long as the process.
   */
  public static void dieWithParent() {
    Long parent = Long.getLong(PARENT_PROPERTY);
    if (parent != null) {
      call("prctl", PR_SET_PDEATHSIG, SIGKILL);
      if (ProcessHandle.current().parent().filter(now -> now.pid() == parent).isEmpty()) {
        Runtime.getRuntime().halt(1);
      }
    }
  }

  private static void send(Process process, int signal) {
    if (process.isAlive()) {
      call("kill", (int) process.pid(), signal);
    }
  }

  /** These calls fail only for a process that has just ended, which needs no signal. */
  private static void call(String function, int first, long second) {
    Linker linker = Linker.nativeLinker();
    MethodHandle handle =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow(function),
            FunctionDescriptor.ofVoid(JAVA_INT, JAVA_LONG));
    try {
      handle.invokeExact(first, second);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call " + function, e);
    }
  }
}
