package io.fenceline.guard.internal.linux;

import io.fenceline.guard.spi.Daemons;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.Cleaner;

/**
 * A mapped table or slot. The mapping is longer than what is allocated, which is how it grows under
 * its readers; {@code FileChannel} cannot do that. Touching the rest raises an {@link
 * InternalError}.
 */
public final class SharedMemory implements AutoCloseable {
  private static final int PROT_READ = 1;
  private static final int PROT_WRITE = 2;
  private static final int MAP_SHARED = 1;
  private static final int MAP_PRIVATE_FIXED_ANONYMOUS_NORESERVE = 0x2 | 0x10 | 0x20 | 0x4000;
  private static final int SEEK_END = 2;
  private static final int PUNCH_HOLE_KEEP_SIZE = 0x2 | 0x1;

  private final Descriptor descriptor;
  private final int protection;
  private final Memory memory;
  private boolean closed;

  /** It closes the descriptor in the end, or at once if it fails. */
  public SharedMemory(Descriptor descriptor, long mappedBytes, boolean writable)
      throws IOException {
    this.descriptor = descriptor;
    protection = writable ? PROT_READ | PROT_WRITE : PROT_READ;
    long address = Linux.MMAP.call(0, mappedBytes, protection, MAP_SHARED, descriptor.number(), 0);
    if (address == -1) {
      descriptor.close();
      throw new IOException(
          "cannot map %d bytes; check ulimit -v and vm.max_map_count".formatted(mappedBytes));
    }
    memory = Memory.at(address, mappedBytes, writable);
  }

  public Memory memory() {
    return memory;
  }

  public Descriptor descriptor() {
    return descriptor;
  }

  public long length() {
    return Linux.LSEEK.call(descriptor.number(), 0, SEEK_END, 0);
  }

  /** Makes the file at least so long, without taking any memory. */
  public void lengthen(long bytes) {
    if (Linux.FTRUNCATE.call(descriptor.number(), bytes, 0, 0) != 0 && length() < bytes) {
      throw new UncheckedIOException(
          new IOException("cannot lengthen shared memory; check ulimit -f"));
    }
  }

  /** Backs a range, so that a lack of memory is an error here and not a later fault. */
  public void allocate(long offset, long bytes) throws IOException {
    if (Linux.FALLOCATE.call(descriptor.number(), 0, offset, bytes) != 0) {
      throw new IOException("cannot allocate %d bytes of shared memory".formatted(bytes));
    }
  }

  /** Frees a range, which then reads as zeroes. A kernel that cannot do so leaves it as it is. */
  public void release(long offset, long bytes) {
    Linux.FALLOCATE.call(descriptor.number(), PUNCH_HOLE_KEEP_SIZE, offset, bytes);
  }

  /**
   * Lets go of the file at once. A thread that is still reading finds zeroes in its place, which
   * count as damage, and the addresses are given up when no thread can reach them.
   */
  @Override
  public void close() {
    if (!closed) {
      closed = true;
      long address = memory.address();
      long bytes = memory.byteSize();
      Linux.MMAP.call(address, bytes, protection, MAP_PRIVATE_FIXED_ANONYMOUS_NORESERVE, -1, 0);
      Unmapper.CLEANER.register(memory, () -> Linux.MUNMAP.call(address, bytes, 0, 0));
      descriptor.close();
    }
  }

  /** Its thread starts with the first close. */
  private static final class Unmapper {
    static final Cleaner CLEANER = Cleaner.create(Daemons.named("fenceline-unmap"));
  }
}
