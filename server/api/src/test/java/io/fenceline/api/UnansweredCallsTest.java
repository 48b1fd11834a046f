package io.fenceline.api;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.Targets;
import io.fenceline.harness.FreePorts;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the client does, and what it tells its caller, when no answer comes. */
class UnansweredCallsTest extends OnThreeNodes {
  /**
   * Linux ignores a request to connect while the listener's queue is full, as a cut network does.
   */
  @Test
  void anAttemptToConnectIsGivenUpBeforeTcpBacksOffAndAHoldNamesItsKey() throws Exception {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (ServerSocket full = new ServerSocket(FreePorts.one(), 1, loopback);
        Socket _ = new Socket(loopback, full.getLocalPort());
        Socket _ = new Socket(loopback, full.getLocalPort());
        FencelineClient cutOff =
            FencelineClient.open(
                cluster
                    .files
                    .profile()
                    .withNodes(List.of("127.0.0.1:" + full.getLocalPort()))
                    .withPatience(Duration.ofSeconds(5)))) {
      assertThatThrownBy(cutOff.hold(Targets.patient("ann"), "case", "why")::join)
          .hasMessageContaining("connection timed out")
          .hasMessageFindingMatch("idempotency key [0-9a-f-]{36}");
    }
  }
}
