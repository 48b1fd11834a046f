package io.fenceline.encryption;

import io.fenceline.data.Ticketed;
import io.fenceline.testkit.TestCluster;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Prints one thread's processor time for a value, with the guard's check. No build runs it. */
class CostBench {
  private static final int ROUNDS = 7;

  @Test
  void measure(@TempDir Path directory) throws Exception {
    try (var cluster = new TestCluster(directory, 1)) {
      var guard = cluster.addHost("host").guard("bench");
      var values = new EncryptedValues(guard, KeyRing.following(cluster.keyRing()));
      byte[] context = new byte[16];
      for (int size : new int[] {100, 1_000, 16_000, 1_000_000}) {
        var value = Ticketed.of(cluster.grant("ann", "labs"), new byte[size]);
        byte[] stored = values.encrypt(value, context).uncheckedValue();
        int calls = Math.min(100_000, 200_000_000 / size);
        System.out.printf(
            "%d B: %d B more, %.1f us to encrypt, %.1f us to open%n",
            size,
            stored.length - size,
            medianMicros(calls, () -> values.encrypt(value, context)),
            medianMicros(calls, () -> values.open(stored, context)));
      }
    }
  }

  private static double medianMicros(int calls, Callable<?> call) throws Exception {
    var threads = ManagementFactory.getThreadMXBean();
    double[] micros = new double[ROUNDS];
    for (int round = 0; round < ROUNDS; round++) {
      long start = threads.getCurrentThreadCpuTime();
      for (int i = 0; i < calls; i++) {
        call.call();
      }
      micros[round] = (threads.getCurrentThreadCpuTime() - start) / 1e3 / calls;
    }
    Arrays.sort(micros);
    return micros[ROUNDS / 2];
  }
}
