package io.fenceline.guard.internal.linux;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/**
 * A Linux file descriptor. Java's own cannot be sent to another process, and its locks belong to
 * the process, so that an embedded agent would take its own guards for dead.
 */
public final class Descriptor implements AutoCloseable {
  /** What a descriptor allows. */
  public enum Access {
    READ(0),
    WRITE(2),
    WRITE_ONLY(1),
    /** It keeps the file alive, and gives no right that the file's mode does not. */
    NONE(0x200000);

    private final int flags;

    Access(int flags) {
      this.flags = flags;
    }
  }

  static final int O_CLOEXEC = 0x80000;

  private static final int AT_FDCWD = -100;
  private static final int O_NONBLOCK = 0x800;
  private static final int LOCK_SH_NB = 1 | 4;
  private static final int LOCK_EX_NB = 2 | 4;
  private static final int LOCK_UN = 8;
  private static final int MFD_CLOEXEC_SEALABLE = 1 | 2;
  private static final int RLIMIT_NOFILE = 7;
  private static final int F_ADD_SEALS = 1033;
  private static final int F_SEAL_SEAL_SHRINK = 1 | 2;

  private int number;

  public Descriptor(int number) {
    this.number = number;
  }

  /** Takes what a system call returned. */
  static Descriptor from(long result, String attempt) throws IOException {
    if (result < 0) {
      throw new IOException("cannot " + attempt + "; check permissions and ulimit -n");
    }
    return new Descriptor((int) result);
  }

  /** Each opening has locks of its own. */
  public static Descriptor open(Path path, Access access) throws IOException {
    return new Descriptor(open(path, access, Linux::call));
  }

  /** The thread that makes a system call, and so the table that its descriptors are in. */
  interface Table {
    long call(Linux call, long a, long b, long c, long d);
  }

  static int open(Path path, Access access, Table table) throws IOException {
    try (NativeBuffer name = NativeBuffer.of(path.toString())) {
      long result =
          table.call(
              Linux.OPENAT, AT_FDCWD, name.address(), access.flags | O_CLOEXEC | O_NONBLOCK, 0);
      if (result < 0 && Files.notExists(path)) {
        throw new NoSuchFileException(path.toString());
      }
      return from(result, "open ".concat(path.toString())).number;
    }
  }

  /** Empty memory that is in no directory, cannot shrink, and only this user can open again. */
  public static Descriptor anonymous(String label) throws IOException {
    try (NativeBuffer name = NativeBuffer.of(label)) {
      Descriptor memory =
          from(
              Linux.MEMFD_CREATE.call(name.address(), MFD_CLOEXEC_SEALABLE, 0, 0), "make " + label);
      Linux.FCNTL.call(memory.number, F_ADD_SEALS, F_SEAL_SEAL_SHRINK, 0);
      Files.setAttribute(memory.path(), "unix:mode", 0600);
      return memory;
    }
  }

  /** What {@link #anonymous} was given, which nobody can change. Empty for any other file. */
  public String label() throws IOException {
    String target = Files.readSymbolicLink(path()).toString();
    String start = "/memfd:";
    int end = target.lastIndexOf(" (deleted)");
    return target.startsWith(start) && end > 0 ? target.substring(start.length(), end) : "";
  }

  public Descriptor reopen(Access access) throws IOException {
    return open(path(), access);
  }

  /** A name by which this process reaches the file. */
  public Path path() {
    return Path.of("/proc/self/fd", Integer.toString(number));
  }

  /** The lock lasts until every copy of this descriptor is closed, in whichever process. */
  public boolean tryLock() {
    return Linux.FLOCK.call(number, LOCK_EX_NB, 0, 0) == 0;
  }

  public boolean tryLockShared() {
    return Linux.FLOCK.call(number, LOCK_SH_NB, 0, 0) == 0;
  }

  /** Whether some other opening of the file has a lock on it. */
  public boolean isLockedByOthers() {
    return !tryLock() || Linux.FLOCK.call(number, LOCK_UN, 0, 0) != 0;
  }

  /** How many more descriptors this process could open at most, as the lowest is taken first. */
  public long numbersAbove() {
    try (NativeBuffer limits = new NativeBuffer(16)) {
      Linux.PRLIMIT64.call(0, RLIMIT_NOFILE, 0, limits.address());
      return limits.bytes.getLong(0) - 1 - number;
    }
  }

  public int number() {
    return number;
  }

  @Override
  public void close() {
    if (number >= 0) {
      Linux.CLOSE.call(number, 0, 0, 0);
      number = -1;
    }
  }
}
