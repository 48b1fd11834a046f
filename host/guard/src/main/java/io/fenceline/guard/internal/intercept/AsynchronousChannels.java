package io.fenceline.guard.internal.intercept;

import java.nio.channels.AsynchronousFileChannel;
import org.jspecify.annotations.Nullable;

/** Refuses an effect's writes that the JDK's own threads would make, perhaps after a receipt. */
final class AsynchronousChannels {
  private AsynchronousChannels() {}

  static void publishing(@Nullable Object publisher) {
    if (publisher != null && EffectIo.current() != null) {
      throw new UnsupportedOperationException(
          "an effect cannot publish to a SubmissionPublisher, as subscribers could act after a revoke."
              + " Nothing was published. Give a task to an executor, which the guard holds");
    }
  }

  static void writing(@Nullable Object channel) {
    if (channel == null || EffectIo.current() == null) {
      return;
    }
    String safe = channel instanceof AsynchronousFileChannel ? "FileChannel" : "SocketChannel";
    throw new UnsupportedOperationException(
        ("an effect cannot write to an Asynchronous%s, as the bytes could land after a revoke."
                + " Nothing was written. Use a %s, which the guard holds")
            .formatted(safe, safe));
  }
}
