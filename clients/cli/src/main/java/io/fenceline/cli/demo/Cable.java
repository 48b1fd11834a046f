package io.fenceline.cli.demo;

import io.fenceline.protocol.Addresses;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;

/** A host's network connection, which can be pulled: bytes stop, and no connection is reset. */
final class Cable implements AutoCloseable {
  private final List<ServerSocket> listeners = new ArrayList<>();
  private boolean pulled;

  /** Returns an address on loopback that leads through the cable to {@code address}. */
  String routeTo(String address) throws IOException {
    InetSocketAddress target = Addresses.resolve(address);
    ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    listeners.add(listener);
    Thread.startVirtualThread(() -> accept(listener, target));
    return Addresses.format((InetSocketAddress) listener.getLocalSocketAddress());
  }

  synchronized void setPulled(boolean value) {
    pulled = value;
    notifyAll();
  }

  private synchronized void awaitPluggedIn() throws InterruptedException {
    while (pulled) {
      wait();
    }
  }

  private void accept(ServerSocket listener, InetSocketAddress target) {
    try {
      while (true) {
        Socket near = listener.accept();
        Thread.startVirtualThread(() -> connect(near, target));
      }
    } catch (IOException _) {
      // The cable has been closed.
    }
  }

  private void connect(Socket near, InetSocketAddress target) {
    try (near;
        Socket far = new Socket(target.getAddress(), target.getPort())) {
      Thread.startVirtualThread(() -> carry(far, near));
      carry(near, far);
    } catch (IOException _) {
      // The log node is not up yet, and the agent will dial again.
    }
  }

  private void carry(Socket from, Socket to) {
    byte[] bytes = new byte[16_384];
    try (from;
        to) {
      to.setTcpNoDelay(true);
      for (int length; (length = from.getInputStream().read(bytes)) >= 0; ) {
        awaitPluggedIn();
        to.getOutputStream().write(bytes, 0, length);
      }
      awaitPluggedIn();
    } catch (IOException | InterruptedException _) {
      // One end has gone, and closing the other passes that on.
    }
  }

  @Override
  public void close() throws IOException {
    for (ServerSocket listener : listeners) {
      listener.close();
    }
  }
}
