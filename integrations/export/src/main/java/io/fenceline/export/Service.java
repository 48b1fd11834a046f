package io.fenceline.export;

import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_LENGTH;
import static io.netty.handler.codec.http.HttpHeaderNames.HOST;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * An HTTP service on loopback, to which a {@link Relay} passes requests. Each goes out on the event
 * loop that it came in on, so a small answer needs no change of thread.
 */
public final class Service {
  /**
   * A write is never repeated, so it avoids a connection that the service may be about to close.
   */
  private static final Duration FRESH = Duration.ofMillis(500);

  private static final Duration USABLE = Duration.ofMinutes(1);

  private final InetSocketAddress address;

  /** Each belongs to its loop, and has the connection that was used last at its front. */
  private final Map<EventLoop, Deque<ServiceLink>> idle = new ConcurrentHashMap<>();

  /**
   * The service's response. The caller closes its body.
   *
   * @param isWhole whether all of the body has arrived, so that reading it never waits
   */
  public record Answer(int status, Headers headers, InputStream body, boolean isWhole) {}

  /** The service may have carried the write out, though it did not answer. */
  public static final class OutcomeUnknown extends IOException {
    private OutcomeUnknown(Throwable cause) {
      super(cause);
    }
  }

  public Service(int port) {
    address = new InetSocketAddress(NetUtil.LOCALHOST4, port);
  }

  /**
   * Passes on a request that changes nothing, with the headers of those names.
   *
   * @throws IllegalArgumentException if its target is no path
   */
  public CompletableFuture<Answer> read(Request request, Predicate<String> passes) {
    FullHttpRequest message = copyOf(request, passes);
    return (request.loop.inEventLoop()
            ? link(request.loop, USABLE)
            : linkFromAfar(request.loop, USABLE))
        .thenCompose(link ->
            link.ask(message)
                .exceptionallyCompose(failure ->
                    link.wasStale()
                        ? link(request.loop, Duration.ZERO)
                            .thenCompose(fresh -> fresh.ask(copyOf(request, passes)))
                        : CompletableFuture.failedFuture(failure)));
  }

  /** Passes on a request under those tickets, and waits for the answer's head. */
  public Answer write(Guard guard, List<Ticket> tickets, Request request, Predicate<String> passes)
      throws Refused, IOException {
    FullHttpRequest message = copyOf(request, passes);
    guard.check(tickets);
    ServiceLink link;
    try {
      link = linkFromAfar(request.loop, FRESH).join();
    } catch (CompletionException unreached) {
      throw new IOException(unreached.getCause());
    }
    try {
      return link.askUnder(guard, tickets, message).join();
    } catch (CompletionException unanswered) {
      throw new OutcomeUnknown(unanswered);
    }
  }

  private CompletableFuture<ServiceLink> linkFromAfar(EventLoop loop, Duration mostIdle) {
    return CompletableFuture.completedFuture(loop)
        .thenComposeAsync(own -> link(own, mostIdle), loop);
  }

  private CompletableFuture<ServiceLink> link(EventLoop loop, Duration mostIdle) {
    Deque<ServiceLink> own = idle.computeIfAbsent(loop, unused -> new ArrayDeque<>());
    ServiceLink last = own.peekFirst();
    return last != null && last.idleNanos() < mostIdle.toNanos()
        ? CompletableFuture.completedFuture(own.removeFirst())
        : ServiceLink.connect(loop, address, own);
  }

  private static FullHttpRequest copyOf(Request request, Predicate<String> passes) {
    byte[] body = request.content;
    HttpMethod method = HttpMethod.valueOf(request.method());
    var copy =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1, method, escaped(request.target()), Unpooled.wrappedBuffer(body));
    // Links that the service builds from its own address would lead the reader past the sidecar.
    String host = request.headers().get("host");
    copy.headers().add(HOST, host != null ? host : "localhost:" + request.localAddress().getPort());
    for (var header : request.headers()) {
      if (passes.test(header.getKey())) {
        copy.headers().add(header.getKey(), header.getValue());
      }
    }
    // With its length in front, a request that is cut short never looks whole.
    if (body.length > 0 || !(method.equals(HttpMethod.GET) || method.equals(HttpMethod.HEAD))) {
      copy.headers().setInt(CONTENT_LENGTH, body.length);
    }
    return copy;
  }

  /** Each of the target's characters stands for one byte, which Netty would send as UTF-8. */
  private static String escaped(String target) {
    if (!target.startsWith("/")) {
      throw new IllegalArgumentException("not a path");
    }
    var ascii = new StringBuilder(target.length());
    for (int i = 0; i < target.length(); i++) {
      char each = target.charAt(i);
      if (each > ' ' && each <= '~') {
        ascii.append(each);
      } else {
        ascii.append("%%%02X".formatted((int) each));
      }
    }
    return ascii.toString();
  }
}
