package io.fenceline.effects;

/** A tracing agent's wrapper of a task, once it is on the boot class path. */
public final class Traced implements Runnable {
  private final Runnable task;

  public Traced(Runnable task) {
    this.task = task;
  }

  @Override
  public void run() {
    task.run();
  }
}
