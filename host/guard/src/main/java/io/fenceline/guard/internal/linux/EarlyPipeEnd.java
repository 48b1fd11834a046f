package io.fenceline.guard.internal.linux;

import java.io.IOException;

/**
 * An end of a pipe in the {@link SecondTable}, by which another process learns of this one's death.
 */
public final class EarlyPipeEnd implements AutoCloseable {
  private int number;

  /** Opens that pipe once more. Its descriptor stays the caller's. */
  public EarlyPipeEnd(Descriptor pipe, Descriptor.Access access) throws IOException {
    number = Descriptor.open(pipe.path(), access, SecondTable::call);
  }

  /** A thread under whose name in /proc other processes find the {@link #number}. */
  public static long holder() {
    return SecondTable.call(Linux.GETTID, 0, 0, 0, 0);
  }

  /** It is -1 once this is closed, and means nothing to this process's other threads. */
  public synchronized int number() {
    return number;
  }

  synchronized boolean control(int command, long value) {
    return SecondTable.call(Linux.FCNTL, number, command, value, 0) == 0;
  }

  /** Writes an empty line to a pipe that has room for it. */
  public synchronized void writeLine() {
    try (NativeBuffer line = NativeBuffer.of("\n")) {
      SecondTable.call(Linux.WRITE, number, line.address(), 1, 0);
    }
  }

  /** Whether this is an open write end, and any process has the read end. */
  public synchronized boolean hasReader() {
    // A pollfd that asks for nothing, as errors are always given, and then a timeout of zero.
    try (NativeBuffer poll = new NativeBuffer(24)) {
      poll.bytes.putInt(0, number);
      return number >= 0
          && SecondTable.call(Linux.PPOLL, poll.address(), 1, poll.address() + 8, 0) <= 0;
    }
  }

  @Override
  public synchronized void close() {
    if (number >= 0) {
      SecondTable.call(Linux.CLOSE, number, 0, 0, 0);
      number = -1;
    }
  }
}
