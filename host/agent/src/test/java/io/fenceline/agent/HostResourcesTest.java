package io.fenceline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.guard.internal.linux.Descriptor;
import io.fenceline.guard.internal.shm.HostDirectory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HostResourcesTest {
  private static final int ROUNDS = 1_000;

  /** A standby waits on a directory that is in use, and gives up on any other failure. */
  @Test
  void ofTwoAgentsThatMakeTheLockFileAtOnceOneFindsTheDirectoryInUse(@TempDir Path root)
      throws Exception {
    var directory = new HostDirectory(root);
    var together = new CyclicBarrier(2);
    Callable<List<Descriptor>> agent =
        () -> {
          together.await();
          try {
            return List.of(HostResources.lock(directory));
          } catch (DirectoryInUseException inUse) {
            return List.of();
          }
        };
    try (var threads = Executors.newFixedThreadPool(2)) {
      for (int round = 0; round < ROUNDS; round++) {
        int holders = 0;
        for (Future<List<Descriptor>> locks : threads.invokeAll(List.of(agent, agent))) {
          holders += locks.get().size();
          locks.get().forEach(Descriptor::close);
        }
        assertThat(holders).isOne();
        Files.delete(directory.lock());
      }
    }
  }
}
