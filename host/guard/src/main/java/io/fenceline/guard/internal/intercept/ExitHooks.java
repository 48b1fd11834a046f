package io.fenceline.guard.internal.intercept;

import io.fenceline.guard.sink.SocketSink;
import org.jspecify.annotations.Nullable;

/** The program's shutdown hooks may let jobs finish, so the sockets are drained after them. */
final class ExitHooks {
  /** Each hook is also called once as it is installed. */
  private static volatile boolean started;

  private ExitHooks() {}

  static @Nullable Object starting(@Nullable Object unused, @Nullable Object arguments) {
    started = arguments != null;
    return null;
  }

  static void ended(@Nullable Object result) {
    if (started) {
      SocketSink.drainAtExit();
      UnreadBytes.endWaitsForWhatIsRead();
    }
  }
}
