package io.fenceline.guard.host;

import java.util.concurrent.ThreadFactory;

/** Makes the guard's helper threads, which never keep a process alive. */
public final class Daemons {
  private Daemons() {}

  public static ThreadFactory named(String name) {
    return task -> {
      Thread thread = new Thread(task, name);
      thread.setDaemon(true);
      return thread;
    };
  }
}
