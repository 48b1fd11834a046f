package io.fenceline.guard.host;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;

/**
 * A mapped file with a lock that the kernel drops when its holder exits.
 *
 * <p>{@code FileChannel} will not do. Its locks belong to the process, so an embedded agent would
 * take its own guards for dead. And it cannot map beyond a file's end, which is how the table grows
 * under its readers. Touching a page that truncation removed raises an {@link InternalError}.
 */
public final class SharedFile implements AutoCloseable {
  private static final int AT_FDCWD = -100;
  private static final int O_RDWR = 2;
  private static final int O_NONBLOCK = 0x800;
  private static final int O_CLOEXEC = 0x80000;
  private static final int O_NOFOLLOW = Linux.isArm() ? 0x8000 : 0x20000;
  private static final int PROT_READ = 1;
  private static final int PROT_WRITE = 2;
  private static final int MAP_SHARED = 1;
  private static final int SEEK_END = 2;
  private static final int LOCK_EX_NB = 2 | 4;

  private final Path path;
  private final long descriptor;
  private final long inode;
  private final Arena arena = Arena.ofShared();
  private final MemorySegment memory;

  private SharedFile(Path path, long mappedBytes, boolean writable) throws IOException {
    if (!Files.readAttributes(path, BasicFileAttributes.class, NOFOLLOW_LINKS).isRegularFile()) {
      throw new IOException(path + " is not a regular file");
    }
    this.path = path;
    inode = (long) Files.getAttribute(path, "unix:ino", NOFOLLOW_LINKS);
    descriptor = openDescriptor(path, writable);
    int protection = writable ? PROT_READ | PROT_WRITE : PROT_READ;
    long address = Linux.MMAP.call(0, mappedBytes, protection, MAP_SHARED, descriptor, 0);
    if (address == -1) {
      Linux.CLOSE.call(descriptor, 0, 0, 0);
      throw new IOException(
          "cannot map %d bytes of %s; check ulimit -v and vm.max_map_count"
              .formatted(mappedBytes, path));
    }
    MemorySegment mapped = MemorySegment.ofAddress(address).reinterpret(mappedBytes, arena, null);
    memory = writable ? mapped : mapped.asReadOnly();
  }

  /** Maps a file that exists. The mapping may be longer than the file. */
  public static SharedFile open(Path path, long mappedBytes, boolean writable) throws IOException {
    return new SharedFile(path, mappedBytes, writable);
  }

  /** Creates an empty file with exactly that mode, and maps it for writing. */
  public static SharedFile create(Path path, long mappedBytes, int mode) throws IOException {
    Files.createFile(path, HostDirectory.ownerOnly("rw-------"));
    Files.setAttribute(path, "unix:mode", mode);
    return new SharedFile(path, mappedBytes, true);
  }

  private static long openDescriptor(Path path, boolean writable) throws IOException {
    try (Arena scratch = Arena.ofConfined()) {
      long name = scratch.allocateFrom(path.toString()).address();
      int flags = (writable ? O_RDWR : 0) | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK;
      long descriptor = Linux.OPENAT.call(AT_FDCWD, name, flags, 0);
      if (descriptor < 0) {
        throw new IOException(
            "cannot open %s for %s; check its permissions and ulimit -n"
                .formatted(path, writable ? "writing" : "reading"));
      }
      return descriptor;
    }
  }

  public MemorySegment memory() {
    return memory;
  }

  public long inode() {
    return inode;
  }

  /** Takes the exclusive lock until {@link #close}, unless another opening of the file has it. */
  public boolean tryLock() {
    return Linux.FLOCK.call(descriptor, LOCK_EX_NB, 0, 0) == 0;
  }

  /** Whether the file is at least that long now. */
  public boolean isBacked(long bytes) {
    return Linux.LSEEK.call(descriptor, 0, SEEK_END, 0) >= bytes;
  }

  /** Backs a range with storage, so that a full disk is an error here and not a later fault. */
  public void allocate(long offset, long bytes) throws IOException {
    if (Linux.FALLOCATE.call(descriptor, 0, offset, bytes) != 0) {
      throw new IOException(
          "cannot allocate %d bytes in %s; is its file system full?".formatted(bytes, path));
    }
  }

  @Override
  public void close() {
    arena.close();
    Linux.MUNMAP.call(memory.address(), memory.byteSize(), 0, 0);
    Linux.CLOSE.call(descriptor, 0, 0, 0);
  }
}
