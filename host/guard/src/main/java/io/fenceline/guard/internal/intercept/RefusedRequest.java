package io.fenceline.guard.internal.intercept;

import io.fenceline.guard.Permit;
import java.io.FileDescriptor;
import java.io.IOException;
import java.lang.ref.WeakReference;
import org.jspecify.annotations.Nullable;

/**
 * A unit of work's last write, if the gate refused it. Some clients go on to read in case their
 * server has answered early, and would wait for the answer to what they have not sent. The socket
 * cannot be shut down, as others may share it.
 */
final class RefusedRequest {
  private static final ThreadLocal<@Nullable RefusedRequest> LAST = new ThreadLocal<>();

  private final FileDescriptor descriptor;
  private final IOException refusal;
  private final WeakReference<@Nullable Permit> unit = new WeakReference<>(Permit.current());

  private RefusedRequest(FileDescriptor descriptor, IOException refusal) {
    this.descriptor = descriptor;
    this.refusal = refusal;
  }

  static void record(FileDescriptor descriptor, IOException refusal) {
    LAST.set(new RefusedRequest(descriptor, refusal));
  }

  /** This thread is writing there again. */
  static void forget(FileDescriptor descriptor) {
    RefusedRequest last = LAST.get();
    if (last != null && last.descriptor.equals(descriptor)) {
      LAST.set(null);
    }
  }

  /** Fails the same unit's next read of that socket. */
  static void requireSent(@Nullable Object socket) throws IOException {
    RefusedRequest last = LAST.get();
    if (last != null && last.descriptor.equals(Descriptors.beneath(socket))) {
      LAST.set(null);
      Permit current = Permit.current();
      if (current != null && last.unit.refersTo(current)) {
        throw new IOException(
            "the request was not sent: " + last.refusal.getMessage(), last.refusal);
      }
    }
  }
}
