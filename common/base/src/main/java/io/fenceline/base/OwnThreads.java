package io.fenceline.base;

import java.util.concurrent.ThreadFactory;

/**
 * The event loops of Fenceline's own connections. Netty writes a channel on that channel's loop, so
 * this is how a guard in the same JVM tells those writes from the application's.
 */
public final class OwnThreads {
  private static final ThreadLocal<Boolean> OWN = ThreadLocal.withInitial(() -> false);

  private OwnThreads() {}

  /** Makes the factory's threads, and adds each as it starts. */
  public static ThreadFactory of(ThreadFactory factory) {
    return loop ->
        factory.newThread(() -> {
          addCurrent();
          loop.run();
        });
  }

  public static void addCurrent() {
    OWN.set(true);
  }

  /** For a thread that stands in for such a loop. */
  public static void includingCurrent(Runnable task) {
    boolean before = OWN.get();
    OWN.set(true);
    try {
      task.run();
    } finally {
      OWN.set(before);
    }
  }

  public static boolean includeCurrent() {
    return OWN.get();
  }
}
