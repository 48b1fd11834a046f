package io.fenceline.guard.internal.linux;

import io.fenceline.base.Libc;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Memory outside the heap, in the host's byte order. It may be longer than a buffer can be. Every
 * access keeps this object reachable, since a mapping is given up once it is not.
 */
@SuppressWarnings("ReachabilityFenceUsage") // An access that throws has touched nothing.
public final class Memory {
  private static final VarHandle LONG =
      MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.nativeOrder());
  private static final VarHandle INT =
      MethodHandles.byteBufferViewVarHandle(int[].class, ByteOrder.nativeOrder());
  private static final int CHUNK_BITS = 30;
  private static final int CHUNK_BYTES = 1 << CHUNK_BITS;

  private final ByteBuffer[] chunks;
  private final ByteBuffer first;
  private final long size;

  private Memory(ByteBuffer[] chunks, long size) {
    this.chunks = chunks;
    this.size = size;
    first = chunks[0];
  }

  /** Zeroed memory of this process alone, up to 1 GiB. */
  public static Memory allocate(long bytes) {
    if (bytes > CHUNK_BYTES) {
      throw new IllegalArgumentException("cannot allocate " + bytes + " bytes in one piece");
    }
    return new Memory(new ByteBuffer[] {ByteBuffer.allocateDirect((int) bytes)}, bytes);
  }

  static Memory at(long address, long bytes, boolean writable) {
    ByteBuffer[] chunks = new ByteBuffer[(int) ((bytes - 1) >>> CHUNK_BITS) + 1];
    for (int i = 0; i < chunks.length; i++) {
      long start = (long) i << CHUNK_BITS;
      ByteBuffer chunk = Libc.bufferAt(address + start, (int) Math.min(CHUNK_BYTES, bytes - start));
      chunks[i] = writable ? chunk : chunk.asReadOnlyBuffer();
    }
    return new Memory(chunks, bytes);
  }

  public long byteSize() {
    return size;
  }

  public long address() {
    return Libc.addressOf(first);
  }

  public long getLongVolatile(long offset) {
    long value = (long) LONG.getVolatile(chunk(offset), within(offset));
    Reference.reachabilityFence(this);
    return value;
  }

  public void setLongRelease(long offset, long value) {
    LONG.setRelease(chunk(offset), within(offset), value);
    Reference.reachabilityFence(this);
  }

  public boolean compareAndSetLong(long offset, long expected, long value) {
    boolean done = LONG.compareAndSet(chunk(offset), within(offset), expected, value);
    Reference.reachabilityFence(this);
    return done;
  }

  public void incrementLong(long offset) {
    long unused = (long) LONG.getAndAdd(chunk(offset), within(offset), 1L);
    Reference.reachabilityFence(this);
  }

  public int getIntVolatile(long offset) {
    int value = (int) INT.getVolatile(chunk(offset), within(offset));
    Reference.reachabilityFence(this);
    return value;
  }

  public int getInt(long offset) {
    int value = (int) INT.get(chunk(offset), within(offset));
    Reference.reachabilityFence(this);
    return value;
  }

  public void setInt(long offset, int value) {
    INT.set(chunk(offset), within(offset), value);
    Reference.reachabilityFence(this);
  }

  /**
   * Copies up to so many words, not each in one step, and returns how many. That is at least one.
   */
  public int getLongs(long offset, long[] into, int most) {
    int count = Math.min(most, (CHUNK_BYTES - within(offset)) / Long.BYTES);
    chunk(offset)
        .slice(within(offset), count * Long.BYTES)
        .order(ByteOrder.nativeOrder())
        .asLongBuffer()
        .get(into, 0, count);
    Reference.reachabilityFence(this);
    return count;
  }

  /** Copies bytes out of the first GiB. */
  public byte[] getBytes(long offset, int length) {
    byte[] bytes = new byte[length];
    first.get(Math.toIntExact(offset), bytes);
    Reference.reachabilityFence(this);
    return bytes;
  }

  /** Copies bytes into the first GiB. */
  public void setBytes(long offset, byte[] bytes) {
    first.put(Math.toIntExact(offset), bytes);
    Reference.reachabilityFence(this);
  }

  public byte[] toArray() {
    return getBytes(0, Math.toIntExact(size));
  }

  private ByteBuffer chunk(long offset) {
    long index = offset >>> CHUNK_BITS;
    return index == 0 ? first : chunks[Math.toIntExact(index)];
  }

  private static int within(long offset) {
    return (int) offset & (CHUNK_BYTES - 1);
  }
}
