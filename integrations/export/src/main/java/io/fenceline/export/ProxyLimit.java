package io.fenceline.export;

import io.fenceline.guard.spi.Observing;
import java.io.IOException;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * Limits what a response gives to a proxy. A proxy acknowledges bytes as a fast reader does, and
 * nothing takes them back out of its sockets, which by default hold several megabytes.
 */
final class ProxyLimit {
  static final int MAX_BYTES = 1 << 20;

  private static final String HEADER = "fenceline-proxy";
  private static final String WHY =
      "a download of over 1 MiB through a proxy, which could deliver it after a revoke; connect directly, or limit the proxy's buffers and have it send 'Fenceline-Proxy: bounded'";

  /** Its message is for the reader. */
  static final class Exceeded extends IOException {
    Exceeded() {
      super("refused " + WHY);
    }
  }

  private boolean applies;

  /** A reader's own HTTP/1.0 has no need to ask that the connection be closed, but nginx's does. */
  ProxyLimit(Headers asked, boolean isHttp10) {
    boolean isForwarded =
        Stream.of("forwarded", "via", "x-forwarded-for", "x-real-ip")
                .anyMatch(name -> asked.get(name) != null)
            || (isHttp10 && asked.get("connection", "").equalsIgnoreCase("close"));
    applies = isForwarded && !asked.get(HEADER, "").equalsIgnoreCase("bounded");
  }

  /** Throws unless the body may have so many guarded bytes in all. */
  void require(long bytes) throws Exceeded {
    if (applies && bytes > MAX_BYTES) {
      var log = LoggerFactory.getLogger(ExportServer.class);
      applies = Observing.refuses(WHY, log::warn);
      if (applies) {
        log.warn("refused {}", WHY);
        throw new Exceeded();
      }
    }
  }
}
