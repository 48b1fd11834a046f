package io.fenceline.agent;

import io.fenceline.guard.internal.linux.LocalSocket;
import io.fenceline.guard.internal.shm.HostDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** The socket that guards connect to. It has a thread, so that a busy agent delays no guard. */
final class GuardListener implements AutoCloseable {
  private static final long STACK_BYTES = 256 * 1024;
  private static final long RETRY_NANOS = 1_000_000;

  /** Closing ends the wait, so a shorter one would only wake the thread for nothing. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private final InodeWatch name;
  private final LocalSocket socket;
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private volatile boolean closed;

  GuardListener(HostDirectory directory, Consumer<LocalSocket> serveGuard) throws IOException {
    socket = listen(directory, directory.listener());
    socket.setPatience(PATIENCE);
    name = new InodeWatch(directory.listener());
    Thread.ofPlatform()
        .name("fenceline-door")
        .daemon()
        .stackSize(STACK_BYTES)
        .start(() -> serve(serveGuard));
  }

  /** Admits other users only if the host directory says which: not if it is open to all. */
  static LocalSocket listen(HostDirectory directory, Path path) throws IOException {
    return LocalSocket.listen(path, mode(directory));
  }

  static int mode(HostDirectory directory) throws IOException {
    boolean openToAll =
        Files.getPosixFilePermissions(directory.root())
            .contains(PosixFilePermission.OTHERS_EXECUTE);
    return openToAll ? 0644 : 0666;
  }

  private void serve(Consumer<LocalSocket> serveGuard) {
    try {
      while (!closed) {
        try (LocalSocket guard = socket.accept()) {
          if (guard != null) {
            serveGuard.accept(guard);
          } else {
            // Out of descriptors, accepting fails at once.
            LockSupport.parkNanos(RETRY_NANOS);
          }
        }
      }
    } finally {
      ended.complete(null);
    }
  }

  /** Whether guards that connect reach it. */
  boolean isOpen() throws IOException {
    return !ended.isDone() && name.isInPlace();
  }

  @Override
  public void close() {
    closed = true;
    socket.stopListening();
    ended.join();
    name.remove();
    socket.close();
  }
}
