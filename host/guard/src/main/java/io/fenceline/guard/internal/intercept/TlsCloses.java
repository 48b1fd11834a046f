package io.fenceline.guard.internal.intercept;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A TLS socket ignores any failure to close its connection, so the guard's is thrown afterwards.
 */
final class TlsCloses {
  private static final String SOCKET = "sun/security/ssl/SSLSocketImpl";

  static final List<String> OWNERS =
      List.of(SOCKET, SOCKET + "$AppOutputStream", SOCKET + "$AppInputStream");

  private static final ThreadLocal<TlsCloses> OWN = ThreadLocal.withInitial(TlsCloses::new);

  private int depth;
  private @Nullable IOException ignored;

  private TlsCloses() {}

  static void entering(@Nullable Object subject) {
    OWN.get().depth++;
  }

  /** Call it before throwing from a socket's {@code close}. */
  static IOException remember(IOException failure) {
    TlsCloses own = OWN.get();
    own.ignored = own.depth > 0 ? failure : null;
    return failure;
  }

  static void leaving(@Nullable Object result) throws IOException {
    TlsCloses own = OWN.get();
    IOException failure = own.ignored;
    if (--own.depth == 0 && failure != null) {
      own.ignored = null;
      throw failure;
    }
  }
}
