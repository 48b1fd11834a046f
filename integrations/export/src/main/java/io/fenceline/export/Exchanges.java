package io.fenceline.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.timeout.IdleStateEvent;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.RejectedExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers one connection's requests in turn. Its state belongs to the event loop. */
final class Exchanges extends SimpleChannelInboundHandler<FullHttpRequest> {
  private static final Logger LOG = LoggerFactory.getLogger(ExportServer.class);
  private static final int MAX_PIPELINED = 4;
  private static final int LOGGED_FRAMES = 8;

  private final Guard guard;
  private final GuardedSocket socket;
  private final ExportServer.Handler handler;

  /** The first is being answered. */
  private final Queue<Runnable> unanswered = new ArrayDeque<>();

  Exchanges(Guard guard, GuardedSocket socket, ExportServer.Handler handler) {
    this.guard = guard;
    this.socket = socket;
    this.handler = handler;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpRequest message) {
    if (unanswered.size() == MAX_PIPELINED) {
      socket.reset();
      return;
    }
    String body = message.content().toString(UTF_8);
    var request = new Request(message.method().name(), message.uri(), message.headers(), body);
    // HTTP/1.0 has no chunks, so its reader could not tell a cut from the end.
    boolean valid =
        message.decoderResult().isSuccess()
            && message.protocolVersion().equals(HttpVersion.HTTP_1_1);
    boolean keepAlive = valid && HttpUtil.isKeepAlive(message);
    unanswered.add(() -> {
      answer(request, valid ? handler : Exchanges::rejectMalformed);
      try {
        if (socket.isOpen()) {
          context.executor().execute(keepAlive ? this::answerNext : socket::close);
        }
      } catch (RejectedExecutionException stopped) {
        LOG.debug("the server stopped, which closes its connections", stopped);
      }
    });
    if (unanswered.size() == 1) {
      Thread.startVirtualThread(unanswered.element());
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent && unanswered.isEmpty()) {
      socket.close();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("a reader's connection failed", cause);
    socket.reset();
  }

  private void answerNext() {
    unanswered.remove();
    if (!unanswered.isEmpty()) {
      Thread.startVirtualThread(unanswered.element());
    }
  }

  private void answer(Request request, ExportServer.Handler chosen) {
    HttpExport response = new HttpExport(guard, socket);
    try {
      chosen.handle(request, response);
      response.finish();
    } catch (Refused refused) {
      switch (refused.reason()) {
        case REVOKED -> response.fail(403, "revoked", "the grant has been revoked");
        case LEASE_EXPIRED -> response.fail(503, "lease-expired", "cannot confirm the grant now");
      }
    } catch (Exception | Error failure) {
      log(failure);
      response.fail(500, "internal", "the response failed; the server's log has the cause");
    }
  }

  /** A message may quote the request or the data, so only the debug level shows it. */
  private void log(Throwable failure) {
    if (socket.isOpen()) {
      var where = Arrays.stream(failure.getStackTrace()).limit(LOGGED_FRAMES).toList();
      LOG.warn("a response failed with {} at {}", failure.getClass().getName(), where);
    }
    LOG.debug("a response failed, or its reader left", failure);
  }

  private static void rejectMalformed(Request request, HttpExport response) {
    response.fail(400, "invalid", "the request is not valid HTTP/1.1");
  }
}
