package io.fenceline.raft;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;

/**
 * A loopback proxy that can be cut silently: nothing passes, and no close is passed on. As after a
 * long split on a real network, connections that lost bytes never recover.
 */
public final class Wire implements AutoCloseable {
  /**
   * A delay each way. As under TCP, a lost packet is sent again late, and the rest waits for it.
   */
  public record Lag(int leastMillis, int mostMillis, double lossShare) {
    static final Lag NONE = new Lag(0, 0, 0);

    public int drawMillis(Random random) {
      int resendMillis = random.nextDouble() < lossShare ? 200 + 2 * mostMillis : 0;
      return random.nextInt(leastMillis, mostMillis + 1) + resendMillis;
    }
  }

  private final ServerSocket listener;
  private final int targetPort;
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  volatile boolean cut;
  volatile Lag lag = Lag.NONE;

  Wire(int targetPort) throws IOException {
    this.targetPort = targetPort;
    listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    Thread.ofVirtual().start(this::accept);
  }

  String address() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  private void accept() {
    while (!listener.isClosed()) {
      try {
        connect(listener.accept());
      } catch (IOException e) {
        // The target is down, or the wire has been closed.
      }
    }
  }

  private void connect(Socket near) throws IOException {
    try {
      Socket far = new Socket(InetAddress.getLoopbackAddress(), targetPort);
      Thread.ofVirtual().start(() -> pump(near, far));
      Thread.ofVirtual().start(() -> pump(far, near));
    } catch (IOException e) {
      near.close();
      throw e;
    }
  }

  private void pump(Socket from, Socket to) {
    sockets.add(from);
    boolean dead = false;
    Random random = new Random(from.getPort());
    try (from;
        var later = Executors.newSingleThreadExecutor(Thread.ofVirtual().factory())) {
      from.setTcpNoDelay(true);
      byte[] buffer = new byte[1 << 16];
      for (int n; (n = from.getInputStream().read(buffer)) >= 0; ) {
        dead |= cut;
        if (!dead && lag.equals(Lag.NONE)) {
          to.getOutputStream().write(buffer, 0, n);
        } else if (!dead) {
          byte[] bytes = Arrays.copyOf(buffer, n);
          Instant due = Instant.now().plusMillis(lag.drawMillis(random));
          var _ = later.submit(() -> deliver(bytes, due, to));
        }
      }
    } catch (IOException e) {
      // Either end has gone.
    }
    sockets.remove(from);
    if (!dead && !cut) {
      closeQuietly(to);
    }
  }

  private static Void deliver(byte[] bytes, Instant due, Socket to) throws Exception {
    Thread.sleep(Duration.between(Instant.now(), due));
    to.getOutputStream().write(bytes);
    return null;
  }

  private static void closeQuietly(Socket socket) {
    try {
      socket.close();
    } catch (IOException e) {
      // It is closed either way.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    sockets.forEach(Wire::closeQuietly);
  }
}
