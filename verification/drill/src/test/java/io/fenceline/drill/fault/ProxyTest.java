package io.fenceline.drill.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.fenceline.drill.workload.ScheduledFault;
import io.fenceline.drill.workload.Sites;
import io.fenceline.drill.workload.Workloads;
import io.fenceline.harness.FreePorts;
import io.fenceline.harness.TcpProxy;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A proxy from an agent to log node 0. */
class ProxyTest {
  private static final int QUIET_MILLIS = 150;
  private static final int PATIENT_MILLIS = 30_000;

  private final EventLoopGroup threads = TcpProxy.threads("proxy", 1);
  private final Network network = new Network(0, Sites.NONE);
  private ServerSocket node;
  private InetSocketAddress proxy;

  @BeforeEach
  void open() throws IOException {
    node = new ServerSocket(FreePorts.one(), 5, InetAddress.getLoopbackAddress());
    InetSocketAddress target = (InetSocketAddress) node.getLocalSocketAddress();
    proxy = network.proxy(threads, Place.agent(0), Place.logNode(0), target);
  }

  @AfterEach
  void close() throws IOException {
    node.close();
    threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  @Test
  void aSplitHoldsBytesAndClosesUntilItHeals() throws IOException {
    try (Socket near = dial();
        Socket far = accept()) {
      Runnable heal = hitNode("'kind': 'split'");
      near.getOutputStream().write(new byte[] {1, 2});
      near.close();
      assertSilent(far);

      heal.run();
      assertThat(far.getInputStream().readAllBytes()).containsExactly(1, 2);
    }
  }

  @Test
  void aNewConnectionHangsWithoutReachingTheNode() throws IOException {
    Runnable heal = hitNode("'kind': 'split', 'one_way': 'out'");
    try (Socket near = dial()) {
      near.getOutputStream().write(7);
      node.setSoTimeout(QUIET_MILLIS);
      assertThatExceptionOfType(SocketTimeoutException.class).isThrownBy(node::accept);
      assertSilent(near);

      heal.run();
      try (Socket far = accept()) {
        assertThat(far.getInputStream().read()).isEqualTo(7);
      }
    }
  }

  @Test
  void aNodeThatCannotHearCanStillSend() throws IOException {
    try (Socket near = dial();
        Socket far = accept()) {
      hitNode("'kind': 'split', 'one_way': 'in'");
      near.getOutputStream().write(1);
      far.getOutputStream().write(2);

      assertThat(near.getInputStream().read()).isEqualTo(2);
      assertSilent(far);
    }
  }

  @Test
  void onlyAFaultOnTheLinksThatTheFleetDialsCutsThisOne() throws IOException {
    try (Socket near = dial();
        Socket far = accept()) {
      hitNode("'kind': 'split', 'one_way': 'dialling'");
      hitNode("'kind': 'split', 'links': 'log'");
      far.getOutputStream().write(1);
      assertThat(near.getInputStream().read()).isEqualTo(1);

      hitNode("'kind': 'split', 'one_way': 'dialled', 'links': 'fleet'");
      far.getOutputStream().write(2);
      assertSilent(near);
    }
  }

  @Test
  void delayedBytesArriveLateAndInOrder() throws IOException {
    try (Socket near = dial();
        Socket far = accept()) {
      Runnable lift = hitNode("'kind': 'delay', 'ms': 300");
      long sentNanos = System.nanoTime();
      near.getOutputStream().write(1);
      assertThat(far.getInputStream().read()).isEqualTo(1);
      assertThat(System.nanoTime() - sentNanos).isGreaterThanOrEqualTo(300_000_000L);

      near.getOutputStream().write(2);
      lift.run();
      near.getOutputStream().write(3);
      assertThat(far.getInputStream().readNBytes(2)).containsExactly(2, 3);
    }
  }

  @Test
  void victimsStayInTouchAndTheClientStaysWithAWholeLog() {
    List<ScheduledFault> strikes =
        Workloads.faults(
                """
                {'at_s': 1, 'kind': 'split', 'target': 'follower', 'count': 2},
                {'at_s': 2, 'kind': 'split', 'target': 'log'}
                """)
            .strikes();

    Runnable heal = network.impose(strikes.get(0), List.of(1, 2));
    assertThat(network.path(Place.logNode(1), Place.logNode(2)).isCut()).isFalse();
    assertThat(network.path(Place.logNode(1), Place.logNode(0)).isCut()).isTrue();
    assertThat(network.path(Place.CLIENT, Place.logNode(2)).isCut()).isTrue();
    heal.run();

    network.impose(strikes.get(1), List.of(0, 1, 2, 3, 4));
    assertThat(network.path(Place.CLIENT, Place.logNode(2)).isCut()).isFalse();
    assertThat(network.path(Place.agent(0), Place.logNode(2)).isCut()).isTrue();
    assertThat(network.path(Place.member(0), Place.SINK).isCut()).isFalse();
  }

  private Runnable hitNode(String fields) {
    String fault = "{'at_s': 1, 'target': 'leader', " + fields + "}";
    return network.impose(Workloads.faults(fault).strikes().getFirst(), List.of(0));
  }

  private Socket dial() throws IOException {
    Socket socket = new Socket(proxy.getAddress(), proxy.getPort());
    socket.setSoTimeout(PATIENT_MILLIS);
    return socket;
  }

  private Socket accept() throws IOException {
    node.setSoTimeout(PATIENT_MILLIS);
    Socket socket = node.accept();
    socket.setSoTimeout(PATIENT_MILLIS);
    return socket;
  }

  private static void assertSilent(Socket socket) throws IOException {
    socket.setSoTimeout(QUIET_MILLIS);
    assertThatExceptionOfType(SocketTimeoutException.class)
        .isThrownBy(() -> socket.getInputStream().read());
    socket.setSoTimeout(PATIENT_MILLIS);
  }
}
