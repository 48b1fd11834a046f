package io.fenceline.guard.internal.gate;

import java.net.InetSocketAddress;
import java.nio.file.Path;

/** Where a write goes. */
sealed interface Destination {
  /** The declaration that would let writes to it pass. */
  String declaration();

  /** A file, a device or a Unix socket, by its real path. */
  record File(Path path) implements Destination {
    @Override
    public String declaration() {
      return "file:" + path;
    }
  }

  /** A peer that this process has connected or sent to. */
  record Address(InetSocketAddress peer) implements Destination {
    @Override
    public String declaration() {
      return "address:" + peer.getHostString() + ":" + peer.getPort();
    }
  }

  /** A connection that was accepted on a local port. */
  record Listener(int port) implements Destination {
    @Override
    public String declaration() {
      return "listener:" + port;
    }
  }

  /** A child's command line or input. */
  record Program(String name) implements Destination {
    @Override
    public String declaration() {
      return "program:" + name;
    }
  }

  /** One that has no name, such as an inherited pipe, and so is known by the class that writes. */
  record Unnamed(String writer) implements Destination {
    @Override
    public String declaration() {
      return "code:" + writer;
    }
  }
}
