package io.fenceline.harness;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A scratch file system whose writers can be made to wait in the kernel, where no signal helps. */
public final class StalledDisk implements AutoCloseable {
  /** It stalls the disk at the first line of input, and frees it when the input ends. */
  private static final String SCRIPT =
      """
      set -e
      truncate -s 16M image && mkfs.ext4 -q image && mount -o loop image disk
      trap 'fsfreeze -u disk || true; umount -l disk' EXIT
      echo mounted; read -r line || exit 0; fsfreeze -f disk; echo stalled; cat
      """;

  /** The second word of a thread's system call is its first argument: in a write, the file. */
  private static final String FIND_THREAD =
      """
      for status in $(grep -ls '^State:.D' /proc/$0/task/*/status); do
        read -r call file rest <"${status%/*}/syscall" || continue
        case $(readlink "${status%/*}/fd/$((file))") in "$1"/*) exit 0 ;; esac
      done
      exit 1
      """;

  private final Path path;
  private final Child mount;

  /** Mounts it in that directory, which needs root. It works until {@link #stall}. */
  public StalledDisk(Path directory) throws Exception {
    path = Files.createDirectory(directory.resolve("disk"));
    mount = Child.start(directory.resolve("mount"), List.of("sh", "-c", SCRIPT));
    mount.awaitOutput("mounted");
  }

  public Path path() {
    return path;
  }

  public void stall() throws Exception {
    mount.tell("");
    mount.awaitOutput("stalled");
  }

  /** What to put before a JVM's command, so that it keeps a log here and can {@link #trap}. */
  public List<String> launcher() {
    return List.of("env", "JAVA_TOOL_OPTIONS=-Xlog:safepoint:file=" + path.resolve("jvm.log"));
  }

  /** Stops that JVM with a thread in a write, so that it cannot die until the disk is freed. */
  public void trap(Child jvm) throws Exception {
    stall();
    jvm.signal("QUIT");
    jvm.await("a thread that waits for the disk", () -> holdsThreadOf(jvm));
    // Child.signal would wait for that thread to stop too.
    new ProcessBuilder("sh", "-c", "kill -STOP $0", "" + jvm.process().pid()).start().waitFor();
  }

  /** Whether a thread waits in a call on a file here. Any page fault shows state D for a moment. */
  public boolean holdsThreadOf(Child child) throws IOException, InterruptedException {
    String pid = "" + child.process().pid();
    String disk = path.toRealPath().toString();
    return new ProcessBuilder("sh", "-c", FIND_THREAD, pid, disk).start().waitFor() == 0;
  }

  /** Lets the writers go on. A process that is stuck cannot be closed before this. */
  public void free() {
    mount.endInput();
  }

  @Override
  @SuppressWarnings("try")
  public void close() throws IOException, InterruptedException {
    try (mount) {
      free();
      mount.finish();
    }
  }
}
