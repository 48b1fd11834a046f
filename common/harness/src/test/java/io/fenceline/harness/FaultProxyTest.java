package io.fenceline.harness;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FaultProxyTest {
  private static final int QUIET_MILLIS = 150;
  private static final int PATIENT_MILLIS = 30_000;

  private ServerSocket server;
  private FaultProxy proxy;
  private Socket near;
  private Socket far;

  @BeforeEach
  void open() throws IOException {
    server = new ServerSocket(FreePorts.one(), 5, InetAddress.getLoopbackAddress());
    server.setSoTimeout(PATIENT_MILLIS);
    proxy = new FaultProxy(server.getLocalPort());
    connect();
  }

  @AfterEach
  void close() throws IOException {
    near.close();
    far.close();
    proxy.close();
    server.close();
  }

  @Test
  void heldBytesAndAHeldCloseArriveOnHealing() throws IOException {
    proxy.hold();
    write(near, "late");
    near.close();
    assertSilent(far);
    proxy.heal();
    assertThat(far.getInputStream()).hasContent("late");
  }

  @Test
  void aHoldBeginsExactlyAtThePatternsEndAndCoversTheReply() throws IOException {
    // Short messages must not shrink the reads until one ends inside the pattern.
    for (int i = 0; i < 50; i++) {
      write(near, ".");
      assertThat(read(far, 1)).isEqualTo(".");
    }
    proxy.holdAfter("BEGIN x+ COMM");
    String passed = "BEGIN " + "x".repeat(5_000) + " COMM";
    write(near, passed + "IT");
    assertThat(read(far, passed.length())).isEqualTo(passed);
    write(far, "reply");
    assertSilent(far);
    assertSilent(near);
    assertThat(proxy.isHolding()).isTrue();
    proxy.heal();
    assertThat(read(far, 2)).isEqualTo("IT");
    assertThat(read(near, 5)).isEqualTo("reply");
  }

  @Test
  void aConnectionThatLostBytesStaysDeadButANewOneWorks() throws IOException {
    proxy.drop();
    write(near, "lost");
    assertSilent(far);
    proxy.heal();
    write(near, "lost too");
    near.close();
    assertSilent(far);
    far.close();
    connect();
    write(near, "new");
    assertThat(read(far, 3)).isEqualTo("new");
  }

  @Test
  void aDelayAppliesEachWay() throws IOException {
    proxy.delay(new Latency(100, 100, 0));
    long sentNanos = System.nanoTime();
    write(near, "a");
    write(far, read(far, 1));
    assertThat(read(near, 1)).isEqualTo("a");
    assertThat(System.nanoTime() - sentNanos).isGreaterThanOrEqualTo(200_000_000L);
  }

  @Test
  void closingItEndsItsConnections() throws IOException {
    write(near, "a");
    assertThat(read(far, 1)).isEqualTo("a");
    proxy.close();
    assertThat(near.getInputStream().read()).isEqualTo(-1);
    assertThat(far.getInputStream().read()).isEqualTo(-1);
  }

  private void connect() throws IOException {
    near = new Socket(InetAddress.getLoopbackAddress(), proxy.port());
    far = server.accept();
    near.setSoTimeout(PATIENT_MILLIS);
    far.setSoTimeout(PATIENT_MILLIS);
  }

  private static void write(Socket socket, String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(US_ASCII));
  }

  private static String read(Socket socket, int length) throws IOException {
    return new String(socket.getInputStream().readNBytes(length), US_ASCII);
  }

  private static void assertSilent(Socket socket) throws IOException {
    socket.setSoTimeout(QUIET_MILLIS);
    assertThatExceptionOfType(SocketTimeoutException.class)
        .isThrownBy(() -> socket.getInputStream().read());
    socket.setSoTimeout(PATIENT_MILLIS);
  }
}
