package io.fenceline.guard.internal.linux;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;

/** Knows the file systems whose clients keep written bytes, and send them to a server later. */
public final class NetworkFileSystems {
  private static final int NFS = 0x6969;
  private static final int CIFS = 0xff534d42;
  private static final int SMB2 = 0xfe534d42;
  private static final int CEPH = 0xc36400;
  private static final int FUSE = 0x65735546;

  /** Mounts of object stores are left out, since a sync may end or repeat their whole upload. */
  private static final Set<String> BY_FUSE = Set.of("fuse.glusterfs", "fuse.ceph-fuse");

  private static final int STATFS_BYTES = 120;

  private NetworkFileSystems() {}

  /** Whether the file is on one. */
  public static boolean have(Path file) {
    try (NativeBuffer name = NativeBuffer.of(file.toString());
        NativeBuffer answer = new NativeBuffer(STATFS_BYTES)) {
      Linux.STATFS.call(name.address(), answer.address(), 0, 0);
      return switch (answer.bytes.getInt(0)) {
        case NFS, CIFS, SMB2, CEPH -> true;
        case FUSE -> BY_FUSE.contains(Files.getFileStore(file).type());
        default -> false;
      };
    } catch (IOException gone) {
      return false;
    }
  }
}
