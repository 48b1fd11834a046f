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

  private static final Set<String> SYNCED_FUSE =
      Set.of("fuse.glusterfs", "fuse.ceph-fuse", "fuse.sshfs");

  /** They lead to a disk, to another directory, or to a virtual machine's own host. */
  private static final Set<String> LOCAL_FUSE =
      Set.of(
          "fuseblk",
          "virtiofs",
          "fuse.grpcfuse",
          "fuse.fuse-overlayfs",
          "fuse.bindfs",
          "fuse.mergerfs",
          "fuse.gocryptfs",
          "fuse.encfs");

  /** When a file's bytes are where they will stay. */
  public enum Landing {
    AT_WRITE,
    AT_SYNC,
    /** A mount of an object store uploads when it likes, and a sync may end or repeat that. */
    UNKNOWN
  }

  private static final int STATFS_BYTES = 120;

  private NetworkFileSystems() {}

  public static Landing landingOf(Path file) {
    try (NativeBuffer name = NativeBuffer.of(file.toString());
        NativeBuffer answer = new NativeBuffer(STATFS_BYTES)) {
      Linux.STATFS.call(name.address(), answer.address(), 0, 0);
      return switch (answer.bytes.getInt(0)) {
        case NFS, CIFS, SMB2, CEPH -> Landing.AT_SYNC;
        case FUSE -> ofFuse(Files.getFileStore(file).type());
        default -> Landing.AT_WRITE;
      };
    } catch (IOException gone) {
      return Landing.AT_WRITE;
    }
  }

  private static Landing ofFuse(String type) {
    if (LOCAL_FUSE.contains(type)) {
      return Landing.AT_WRITE;
    }
    return SYNCED_FUSE.contains(type) ? Landing.AT_SYNC : Landing.UNKNOWN;
  }
}
