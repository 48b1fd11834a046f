package io.fenceline.guard.internal.linux;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A file that no directory lists until it is linked, and that goes with its process till then. */
public final class UnnamedFile implements AutoCloseable {
  private static final int AT_FDCWD = -100;
  private static final int AT_SYMLINK_FOLLOW = 0x400;
  private static final int O_RDWR = 2;
  private static final int O_TMPFILE = 0x400000 | (Linux.isArm() ? 0x4000 : 0x10000);

  private final Descriptor descriptor;

  private UnnamedFile(Descriptor descriptor) {
    this.descriptor = descriptor;
  }

  /** One for this user alone. Null if the directory or its file system does not allow it. */
  public static @Nullable UnnamedFile in(Path directory) {
    try (NativeBuffer name = NativeBuffer.of(directory.toString())) {
      int flags = O_TMPFILE | O_RDWR | Descriptor.O_CLOEXEC;
      long result = Linux.OPENAT.call(AT_FDCWD, name.address(), flags, 0600);
      return result < 0 ? null : new UnnamedFile(new Descriptor((int) result));
    }
  }

  /** A name by which this process opens it. */
  public Path path() {
    return descriptor.path();
  }

  /** Gives it a name, which must be free. */
  public void link(Path target) throws IOException {
    try (NativeBuffer from = NativeBuffer.of(path().toString());
        NativeBuffer to = NativeBuffer.of(target.toString())) {
      if (Linux.LINKAT.call(AT_FDCWD, from.address(), AT_FDCWD, to.address(), AT_SYMLINK_FOLLOW, 0)
          != 0) {
        throw Files.exists(target, LinkOption.NOFOLLOW_LINKS)
            ? new FileAlreadyExistsException(target.toString())
            : new IOException("cannot create " + target + "; check its directory and free space");
      }
    }
  }

  @Override
  public void close() {
    descriptor.close();
  }
}
