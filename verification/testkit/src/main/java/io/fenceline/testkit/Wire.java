package io.fenceline.testkit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A loopback TCP relay that can hold traffic as a broken network does: nothing is lost or refused,
 * and it all arrives when the network heals.
 */
public final class Wire implements AutoCloseable {
  private final ServerSocket listener;
  private final int targetPort;
  private boolean holding;
  private @Nullable Pattern trigger;

  /** Relays from a new port to a loopback port. */
  public Wire(int targetPort) throws IOException {
    this.targetPort = targetPort;
    listener = new ServerSocket(0, 128, InetAddress.getLoopbackAddress());
    Threads.start(this::accept);
  }

  public int port() {
    return listener.getLocalPort();
  }

  /** Holds all traffic from now on. */
  public synchronized void hold() {
    holding = true;
  }

  /** Passes traffic up to the end of the pattern's next match, and holds what follows. */
  public synchronized void holdAfter(String pattern) {
    trigger = Pattern.compile(pattern);
  }

  public synchronized boolean isHolding() {
    return holding;
  }

  /** Delivers what was held, and passes traffic again. */
  public synchronized void heal() {
    holding = false;
    trigger = null;
    notifyAll();
  }

  @Override
  public void close() throws IOException {
    heal();
    listener.close();
  }

  private void accept() {
    while (!listener.isClosed()) {
      try {
        connect(listener.accept());
      } catch (IOException closedOrRefused) {
        // The client sees its connection close.
      }
    }
  }

  private void connect(Socket client) throws IOException {
    try {
      Socket server = new Socket(InetAddress.getLoopbackAddress(), targetPort);
      Threads.start(() -> relay(client, server));
      Threads.start(() -> relay(server, client));
    } catch (IOException e) {
      client.close();
      throw e;
    }
  }

  private void relay(Socket from, Socket to) {
    try (from;
        to) {
      to.setTcpNoDelay(true);
      InputStream in = from.getInputStream();
      OutputStream out = to.getOutputStream();
      byte[] buffer = new byte[65_536];
      for (int length = in.read(buffer); length >= 0; length = in.read(buffer)) {
        int early = passable(buffer, length);
        out.write(buffer, 0, early);
        awaitHealed();
        out.write(buffer, early, length - early);
      }
    } catch (IOException | InterruptedException ended) {
      // Closing both sockets tells the peers.
    }
  }

  /** How many of these bytes pass without waiting. */
  private synchronized int passable(byte[] buffer, int length) {
    if (trigger == null || holding) {
      return 0;
    }
    Matcher match = trigger.matcher(new String(buffer, 0, length, ISO_8859_1));
    holding = match.find();
    return holding ? match.end() : 0;
  }

  private synchronized void awaitHealed() throws InterruptedException {
    while (holding) {
      wait();
    }
  }
}
