package io.fenceline.data;

import io.fenceline.guard.spi.Observing;
import java.io.IOException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Limits what a response gives to a proxy. A proxy acknowledges bytes as a fast reader does, and
 * nothing takes them back out of its sockets, which by default hold several megabytes.
 */
public final class ProxyLimit {
  public static final int MAX_BYTES = 1 << 20;

  private static final String HEADER = "fenceline-proxy";
  private static final String WHY =
      "a download of over 1 MiB through a proxy, which could deliver it after a revoke; connect directly, or limit the proxy's buffers and have it send 'Fenceline-Proxy: bounded'";

  /** Its message is for the reader. */
  public static final class Exceeded extends IOException {
    Exceeded() {
      super("refused " + WHY);
    }
  }

  private final Consumer<String> warn;
  private boolean applies;

  /**
   * A reader's own HTTP/1.0 has no need to ask that the connection be closed, but nginx's does.
   *
   * @param asked gives the request's header of a name in lower case, or null
   */
  public ProxyLimit(
      Function<String, @Nullable String> asked, boolean isHttp10, Consumer<String> warn) {
    this.warn = warn;
    boolean isForwarded =
        Stream.of("forwarded", "via", "x-forwarded-for", "x-real-ip")
                .anyMatch(name -> asked.apply(name) != null)
            || (isHttp10 && "close".equalsIgnoreCase(asked.apply("connection")));
    applies = isForwarded && !"bounded".equalsIgnoreCase(asked.apply(HEADER));
  }

  /** Throws unless the body may have so many guarded bytes in all. */
  public void require(long bytes) throws Exceeded {
    if (applies && bytes > MAX_BYTES) {
      applies = Observing.refuses(WHY, warn);
      if (applies) {
        warn.accept("refused " + WHY);
        throw new Exceeded();
      }
    }
  }
}
