package io.fenceline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.harness.FreePorts;
import io.fenceline.harness.Threads;
import io.fenceline.protocol.Authority;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClosingNodeIT {
  /**
   * So does a proxy in front of a dead node. Thirty attempts take under 4 s, and took 18 s when
   * each close was taken for the start of an answer.
   */
  @Test
  void aNodeThatAcceptsAndClosesDoesNotSlowTheSearch(@TempDir Path directory) throws Exception {
    Semaphore attempts = new Semaphore(0);
    try (ServerSocket node =
        new ServerSocket(FreePorts.one(), 50, InetAddress.getLoopbackAddress())) {
      Threads.start(
          new FutureTask<Void>(() -> {
            while (true) {
              Socket caller = node.accept();
              try (caller) {
                caller.shutdownOutput();
                caller.getInputStream().readAllBytes();
              } catch (SocketException reset) {
                // The caller may close with a reset.
              }
              attempts.release();
            }
          }));
      var logs = Collections.nCopies(3, (InetSocketAddress) node.getLocalSocketAddress());
      var options = AgentOptions.of(directory, logs, Authority.create().issueHost("h1"));
      try (Agent agent = Agent.start(options)) {
        assertThat(attempts.tryAcquire(3 + 30, 12, TimeUnit.SECONDS)).isTrue();
      }
    }
  }
}
