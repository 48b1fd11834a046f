package io.fenceline.guard.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.base.Libc;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Zeroed memory for a system call's arguments. It stays in place until it is closed. */
final class Scratch implements AutoCloseable {
  final ByteBuffer bytes;
  private final long address;

  Scratch(int size) {
    bytes = ByteBuffer.allocateDirect(size).order(ByteOrder.nativeOrder());
    address = Libc.addressOf(bytes);
  }

  /** A string that ends in a zero byte. */
  static Scratch of(String text) {
    byte[] encoded = text.getBytes(UTF_8);
    Scratch scratch = new Scratch(encoded.length + 1);
    scratch.bytes.put(0, encoded);
    return scratch;
  }

  void putTimespec(int offset, long nanos) {
    bytes.putLong(offset, nanos / 1_000_000_000L).putLong(offset + 8, nanos % 1_000_000_000L);
  }

  long address() {
    return address;
  }

  @Override
  @SuppressWarnings("ReachabilityFenceUsage") // A try-with-resources calls this as its finally.
  public void close() {
    Reference.reachabilityFence(bytes);
  }
}
