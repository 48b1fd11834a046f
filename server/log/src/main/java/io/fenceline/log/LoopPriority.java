package io.fenceline.log;

import io.fenceline.base.Libc;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Puts the core's loop ahead of the node's other threads. Every call and lease passes through that
 * one thread, and on full cores it would get no more time than each of those that only add to its
 * queue.
 */
final class LoopPriority {
  private static final Logger LOG = LoggerFactory.getLogger(LoopPriority.class);

  /** About nine times an ordinary thread's share, and a ninth of an agent's. */
  static final int NICE = -10;

  private static final long SCHED_SETATTR =
      "aarch64".equals(System.getProperty("os.arch")) ? 274 : 314;

  /** Or the threads that the loop starts for slow work would have its priority too. */
  private static final long RESET_ON_FORK = 1;

  /** The kernel's {@code sched_attr}: its size, a policy, flags, the nice value, and zeros. */
  private static final int ATTRIBUTE_BYTES = 48;

  private LoopPriority() {}

  /** For the calling thread. */
  static void raise() {
    if (!raise(0)) {
      LOG.info("this process may not raise its loop's priority, so full cores will slow it more");
    }
  }

  /** Takes the kernel's id of a thread. False if that is not allowed, or the thread has ended. */
  static boolean raise(long thread) {
    ByteBuffer attributes =
        ByteBuffer.allocateDirect(ATTRIBUTE_BYTES).order(ByteOrder.nativeOrder());
    attributes.putInt(0, ATTRIBUTE_BYTES).putLong(8, RESET_ON_FORK).putInt(16, NICE);
    try {
      return Libc.syscall(SCHED_SETATTR, thread, Libc.addressOf(attributes), 0, 0, 0) == 0;
    } finally {
      Reference.reachabilityFence(attributes);
    }
  }
}
