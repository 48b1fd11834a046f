package io.fenceline.drill.component;

import io.fenceline.guard.Gate;
import java.io.EOFException;
import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** A component's connection to its queue and its sink. It needs no thread of its own. */
final class Socket {
  private final SocketChannel channel;
  private final Selector selector = Selector.open();
  private final ByteBuffer input = ByteBuffer.allocateDirect(16 * Message.BYTES).flip();

  Socket(Path path) throws IOException {
    channel = SocketChannel.open(UnixDomainSocketAddress.of(path));
    channel.configureBlocking(false).register(selector, SelectionKey.OP_READ);
  }

  /** For use under a permit: the write gate refuses it otherwise. */
  void send(Message message) throws IOException {
    ByteBuffer bytes = message.toBytes();
    while (channel.write(bytes) == 0 || bytes.hasRemaining()) {
      LockSupport.parkNanos(1_000_000);
    }
  }

  /** Sends news that holds no patient's data, and so needs no permit. */
  void tell(Message news) throws IOException {
    try (var _ = Gate.exempt()) {
      send(news);
    }
  }

  /** Returns null if no whole message has come after about that long. */
  @Nullable Message receive(long timeoutMicros) throws IOException {
    if (input.remaining() < Message.BYTES
        && selector.select(key -> {}, Math.max(1, timeoutMicros / 1000)) > 0) {
      if (channel.read(input.compact()) < 0) {
        throw new EOFException("the drill has closed this component's connection");
      }
      input.flip();
    }
    return input.remaining() < Message.BYTES ? null : Message.read(input);
  }
}
