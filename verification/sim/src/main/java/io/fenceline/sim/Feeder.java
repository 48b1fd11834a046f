package io.fenceline.sim;

/** A feeder's machine. */
final class Feeder {
  final Machine machine;

  private final World world;
  private FeederRun run;

  Feeder(String name, World world) {
    this.world = world;
    machine = new Machine(name, world.time);
    run = new FeederRun(machine, world);
  }

  /** The latest run, which may have been killed. */
  FeederRun run() {
    return run;
  }

  void restartAfter(long nanos) {
    FeederRun old = run;
    old.kill();
    world.time.after(nanos, () -> run = run.equals(old) ? new FeederRun(machine, world) : run);
  }
}
