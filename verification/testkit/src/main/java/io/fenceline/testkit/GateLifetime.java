package io.fenceline.testkit;

import io.fenceline.guard.internal.core.OpenGuards;
import io.fenceline.guard.internal.gate.WriteGate;
import java.util.HashSet;
import java.util.Set;

/**
 * A gate outlives its guard, and would refuse the writes of a JVM's later tests. So one that was
 * turned on beside a test cluster goes with the last such cluster, unless a guard is still open.
 */
final class GateLifetime {
  private static final Set<TestCluster> OPEN = new HashSet<>();
  private static boolean wasOn;

  private GateLifetime() {}

  static synchronized void opened(TestCluster cluster) {
    if (OPEN.isEmpty()) {
      wasOn = WriteGate.isOn();
    }
    OPEN.add(cluster);
  }

  static synchronized void closed(TestCluster cluster) {
    if (OPEN.remove(cluster) && OPEN.isEmpty() && !wasOn && OpenGuards.isEmpty()) {
      WriteGate.turnOff();
    }
  }
}
