package org.example;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;

/** An application's code. The guard takes a write from the agent's package for Fenceline's own. */
public final class Asker {
  private Asker() {}

  /** Sends a byte, and waits for one. */
  public static void ask(SocketChannel socket) throws IOException {
    socket.write(ByteBuffer.allocate(1));
    socket.read(ByteBuffer.allocate(1));
  }
}
