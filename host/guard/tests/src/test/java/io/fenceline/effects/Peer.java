package io.fenceline.effects;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.harness.FreePorts;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Path;
import java.util.concurrent.Future;

/** The far end of one connection. It has a small buffer, and reads only when it is told to. */
final class Peer implements AutoCloseable {
  /** Far more than the peer's buffer, and less than the sender's. */
  static final int BYTES = 200_000;

  private final ServerSocket server = new ServerSocket();
  private Socket accepted;

  Peer() throws IOException {
    server.setReceiveBufferSize(4096);
    server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), FreePorts.one()));
  }

  InetSocketAddress address() {
    return (InetSocketAddress) server.getLocalSocketAddress();
  }

  static Socket connect(int port) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setSendBufferSize(4 * BYTES);
    return socket;
  }

  Socket connect() throws IOException {
    return connect(address().getPort());
  }

  InputStream in() throws IOException {
    if (accepted == null) {
      accepted = server.accept();
      accepted.setSoTimeout(20_000);
    }
    return accepted.getInputStream();
  }

  /** Fails unless the connection is reset, with no more than the bytes that are already here. */
  void assertNothingMoreArrives() throws IOException {
    int held = in().available();
    long read = 0;
    try {
      for (int length = 0; length >= 0 && read <= held; length = in().read(new byte[65_536])) {
        read += length;
      }
    } catch (SocketException reset) {
      assertThat(read).isLessThanOrEqualTo(held);
      return;
    }
    throw new AssertionError("got " + read + " bytes and no reset, with " + held + " here before");
  }

  @Override
  public void close() throws IOException {
    try (server) {
      if (accepted != null) {
        accepted.close();
      }
    }
  }

  /** Closing waits for the peer to take what is queued, so a test that reads later does it so. */
  static Future<?> startClosing(Closeable sender) {
    return OnCluster.inBackground(() -> {
      sender.close();
      return true;
    });
  }

  /** A command that sends far more than this peer has room for, and then runs the rest. */
  ProcessBuilder sender(Path sent, String rest) {
    String send = "exec 3>/dev/tcp/127.0.0.1/$0; head -c 30000 /dev/zero >&3; echo >\"$1\"; ";
    return new ProcessBuilder("bash", "-c", send + rest, "" + address().getPort(), sent.toString());
  }
}
