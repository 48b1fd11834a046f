package io.fenceline.sim;

import java.util.function.LongSupplier;

/** A log node's machine and disk. */
final class Node {
  /**
   * What a node saves. As in production, the rows may hold entries after the index from which the
   * log is replayed.
   */
  record Snapshot(int index, MemoryStore rows) {}

  final Machine machine;
  Snapshot snapshot = empty();

  /** Until then the messages between cores that it is sent, or that it sends, are lost. */
  long deafUntilNanos;

  long muteUntilNanos;

  /** As a follower, it applies no entry that is younger than this. */
  LongSupplier lagNanos = () -> 0;

  private final World world;
  private NodeRun run;

  Node(String name, World world) {
    this.world = world;
    machine = new Machine(name, world.time);
    run = new NodeRun(this, world);
  }

  /** The latest run, which may have been killed. */
  NodeRun run() {
    return run;
  }

  /** Kills it, and starts it again from its snapshot after a while. */
  void restartAfter(long nanos) {
    NodeRun old = run;
    old.kill();
    world.time.after(nanos, () -> run = run.equals(old) ? new NodeRun(this, world) : run);
  }

  void loseSnapshot() {
    snapshot = empty();
  }

  private static Snapshot empty() {
    return new Snapshot(0, new MemoryStore());
  }

  @Override
  public String toString() {
    return machine.name;
  }
}
