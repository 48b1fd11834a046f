package io.fenceline.export;

import io.netty.channel.Channel;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The body of a service's answer, which an event loop fills no faster than its one reader reads.
 */
final class ServiceBody extends InputStream {
  private final Channel channel;
  private final Queue<ByteBuffer> parts = new ArrayDeque<>(1);
  private int waitingBytes;
  private boolean hasEnded;
  private @Nullable IOException failure;

  ServiceBody(Channel channel) {
    this.channel = channel;
  }

  synchronized void add(byte[] part) {
    if (part.length > 0) {
      parts.add(ByteBuffer.wrap(part));
      count(part.length);
      notifyAll();
    }
  }

  synchronized void end() {
    hasEnded = true;
    channel.config().setAutoRead(true);
    notifyAll();
  }

  /** The reader first gets what has arrived. */
  synchronized void fail(IOException why) {
    failure = failure == null ? why : failure;
    notifyAll();
  }

  private void count(int bytes) {
    boolean hadRoom = waitingBytes < Export.CHUNK_BYTES;
    waitingBytes += bytes;
    if (!hasEnded && hadRoom != (waitingBytes < Export.CHUNK_BYTES)) {
      channel.config().setAutoRead(!hadRoom);
    }
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
  }

  @Override
  public synchronized int read(byte[] into, int offset, int most) throws IOException {
    try {
      while (most > 0 && parts.isEmpty() && !hasEnded && failure == null) {
        wait();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
    ByteBuffer part = parts.peek();
    if (part == null && failure != null) {
      throw failure;
    }
    if (part == null) {
      return most == 0 ? 0 : -1;
    }
    int length = Math.min(most, part.remaining());
    part.get(into, offset, length);
    if (!part.hasRemaining()) {
      parts.remove();
    }
    count(-length);
    return length;
  }

  @Override
  public synchronized int available() {
    return waitingBytes;
  }

  /** Any thread may call it, which ends a read that is waiting. */
  @Override
  public synchronized void close() {
    if (!hasEnded) {
      fail(new IOException("the answer was abandoned"));
      var unused = channel.close();
    }
  }
}
