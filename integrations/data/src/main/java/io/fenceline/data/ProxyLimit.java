package io.fenceline.data;

import io.fenceline.guard.spi.Observing;
import java.io.IOException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Limits what a response gives to a proxy. A proxy acknowledges bytes as a fast reader does, and
 * nothing takes them back out of its sockets, which by default hold several megabytes. A request
 * need show no sign of a proxy, so one is assumed unless the deployment says otherwise.
 */
public final class ProxyLimit {
  public static final int MAX_BYTES = 1 << 20;

  private static final String HEADER = "fenceline-proxy";
  private static final String WHY =
      "a download of over 1 MiB that may go through a proxy, which could deliver it after a revoke; if readers connect directly, say so with fenceline.web.direct=true, the sidecar's --direct or ExportServer.direct(), or else limit the proxy's buffers and have it send 'Fenceline-Proxy: bounded'";

  /** Its message is for the reader. */
  public static final class Exceeded extends IOException {
    Exceeded() {
      super("refused " + WHY);
    }
  }

  private final Consumer<String> warn;
  private boolean applies;

  /**
   * A request that names a proxy is limited whatever the deployment has said.
   *
   * @param asked gives the request's header of a name in lower case, or null
   * @param isDirect whether the deployment has said that no proxy is in front
   */
  public ProxyLimit(
      Function<String, @Nullable String> asked, boolean isDirect, Consumer<String> warn) {
    this.warn = warn;
    boolean mayBeForwarded =
        !isDirect
            || Stream.of("forwarded", "via", "x-forwarded-for", "x-real-ip")
                .anyMatch(name -> asked.apply(name) != null);
    applies = mayBeForwarded && !"bounded".equalsIgnoreCase(asked.apply(HEADER));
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
