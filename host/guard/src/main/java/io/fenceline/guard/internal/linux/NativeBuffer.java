package io.fenceline.guard.internal.linux;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.base.Libc;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Zeroed memory for a system call's arguments. It stays in place until it is closed. */
public final class NativeBuffer implements AutoCloseable {
  public final ByteBuffer bytes;
  private final long address;

  public NativeBuffer(int size) {
    bytes = ByteBuffer.allocateDirect(size).order(ByteOrder.nativeOrder());
    address = Libc.addressOf(bytes);
  }

  /** A string that ends in a zero byte. */
  static NativeBuffer of(String text) {
    byte[] encoded = text.getBytes(UTF_8);
    NativeBuffer scratch = new NativeBuffer(encoded.length + 1);
    scratch.bytes.put(0, encoded);
    return scratch;
  }

  public void putTimespec(int offset, long nanos) {
    bytes.putLong(offset, nanos / 1_000_000_000L).putLong(offset + 8, nanos % 1_000_000_000L);
  }

  public long address() {
    return address;
  }

  @Override
  @SuppressWarnings("ReachabilityFenceUsage") // A try-with-resources calls this as its finally.
  public void close() {
    Reference.reachabilityFence(bytes);
  }
}
