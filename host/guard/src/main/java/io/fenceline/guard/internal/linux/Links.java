package io.fenceline.guard.internal.linux;

import java.io.IOException;
import java.nio.file.AccessMode;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;

/** Makes a file that has no name, and gives it one later. */
public final class Links {
  private static final int AT_FDCWD = -100;
  private static final int AT_SYMLINK_FOLLOW = 0x400;
  private static final int O_RDWR = 2;
  private static final int O_TMPFILE = 0x400000 | (Linux.isArm() ? 0x4000 : 0x10000);

  private Links() {}

  public static Descriptor openUnlinked(Path directory) throws IOException {
    try (NativeBuffer name = NativeBuffer.of(directory.toString())) {
      int flags = O_TMPFILE | O_RDWR | Descriptor.O_CLOEXEC;
      long result = Linux.OPENAT.call(AT_FDCWD, name.address(), flags, 0600);
      if (result < 0) {
        directory.getFileSystem().provider().checkAccess(directory, AccessMode.WRITE);
        throw new IOException(
            "cannot make a file without a name in %s. It needs free space on a file system with O_TMPFILE, such as a local ext4 or XFS volume, as a crash would leave any other file behind"
                .formatted(directory));
      }
      return new Descriptor((int) result);
    }
  }

  public static void link(Path open, Path target) throws IOException {
    try (NativeBuffer from = NativeBuffer.of(open.toString());
        NativeBuffer to = NativeBuffer.of(target.toString())) {
      if (Linux.LINKAT.call(AT_FDCWD, from.address(), AT_FDCWD, to.address(), AT_SYMLINK_FOLLOW, 0)
          != 0) {
        throw Files.exists(target, LinkOption.NOFOLLOW_LINKS)
            ? new FileAlreadyExistsException(target.toString())
            : new IOException("cannot create " + target + "; check its directory and free space");
      }
    }
  }
}
