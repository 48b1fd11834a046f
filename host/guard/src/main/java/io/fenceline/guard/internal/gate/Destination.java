package io.fenceline.guard.internal.gate;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;

/** Where a write goes. */
public sealed interface Destination {
  /** The declaration that would let writes to it pass. */
  String declaration();

  /** What declarations are matched with: a path, an address, a port or a program's name. */
  Object key();

  /** A file, a device or a Unix socket, by its real path. */
  record File(Path path) implements Destination {
    /** Resolves the links in as much of the path as exists, as the kernel would. */
    public static File at(Path path) {
      Path whole = path.toAbsolutePath();
      try {
        return new File(whole.toRealPath());
      } catch (IOException missing) {
        Path parent = whole.getParent();
        return new File(
            parent == null ? whole : at(parent).path().resolve(whole.getFileName()).normalize());
      }
    }

    @Override
    public String declaration() {
      return "file:" + path;
    }

    @Override
    public Object key() {
      return path;
    }
  }

  /** A peer that this process has connected or sent to. */
  record Address(InetSocketAddress peer) implements Destination {
    @Override
    public String declaration() {
      return "address:" + peer.getHostString() + ":" + peer.getPort();
    }

    @Override
    public Object key() {
      return peer;
    }
  }

  /** A connection that was accepted on a local port. */
  record Listener(int port) implements Destination {
    @Override
    public String declaration() {
      return "listener:" + port;
    }

    @Override
    public Object key() {
      return port;
    }
  }

  /** A child's command line or input. */
  record Program(String name) implements Destination {
    @Override
    public String declaration() {
      return "program:" + name;
    }

    @Override
    public Object key() {
      return name;
    }
  }

  /** One that has no name, such as an inherited pipe, and so is known by the class that writes. */
  record Unnamed(String writer) implements Destination {
    public Unnamed() {
      this(Callers.writer());
    }

    @Override
    public String declaration() {
      return "code:" + writer;
    }

    @Override
    public Object key() {
      return "";
    }
  }
}
