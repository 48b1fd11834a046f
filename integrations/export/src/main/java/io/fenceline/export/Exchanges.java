package io.fenceline.export;

import io.fenceline.data.ProxyLimit;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import io.fenceline.guard.spi.Daemons;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.timeout.IdleStateEvent;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers one connection's requests in turn. Its state belongs to the event loop. */
final class Exchanges extends SimpleChannelInboundHandler<FullHttpRequest> {
  private static final Logger LOG = LoggerFactory.getLogger(ExportServer.class);
  private static final int MAX_PIPELINED = 4;
  private static final int LOGGED_FRAMES = 8;
  private static final Executor HANDLERS =
      Executors.newCachedThreadPool(Daemons.named("fenceline-export"));
  private static final ExportServer.Handler OVERLOADED =
      (request, response) ->
          response.fail(429, "overloaded", "too many large requests are under way; try again");

  private final Guard guard;
  private final GuardedSocket socket;
  private final RequestRoom bodies;
  private final ExportServer.Handler handler;
  private final BooleanSupplier isDirect;

  private record Exchange(Room.Share body, Runnable start) {}

  /** The first is being answered. */
  private final Queue<Exchange> unanswered = new ArrayDeque<>();

  Exchanges(
      Guard guard,
      GuardedSocket socket,
      RequestRoom bodies,
      ExportServer.Handler handler,
      BooleanSupplier isDirect) {
    this.isDirect = isDirect;
    this.bodies = bodies;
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
    var request =
        new Request(
            context.channel().eventLoop(),
            message.method().name(),
            message.uri(),
            message.headers(),
            ByteBufUtil.getBytes(message.content()),
            (InetSocketAddress) context.channel().localAddress(),
            (InetSocketAddress) context.channel().remoteAddress());
    boolean valid = message.decoderResult().isSuccess();
    boolean chunked = message.protocolVersion().equals(HttpVersion.HTTP_1_1);
    boolean keepAlive = valid && chunked && HttpUtil.isKeepAlive(message);
    Consumer<ExportServer.Handler> answering =
        chosen -> {
          var response = new HttpExport(guard, socket, request, chunked, isDirect.getAsBoolean());
          if (!keepAlive) {
            response.closesConnection();
          }
          answer(request, response, chosen);
          try {
            if (socket.isOpen()) {
              context.executor().execute(keepAlive ? this::answerNext : socket::close);
            }
          } catch (RejectedExecutionException stopped) {
            LOG.debug("the server stopped, which closes its connections", stopped);
          }
        };
    Room.Share body = bodies.take();
    ExportServer.Handler first =
        !valid
            ? invalid("the request is not valid HTTP")
            : body.wasRefused() ? OVERLOADED : handlerFor(request.headers());
    unanswered.add(new Exchange(body, () -> start(request, body, first, keepAlive, answering)));
    if (unanswered.size() == 1) {
      unanswered.element().start().run();
    }
  }

  private void start(
      Request request,
      Room.Share body,
      ExportServer.Handler first,
      boolean keepAlive,
      Consumer<ExportServer.Handler> answer) {
    Consumer<ExportServer.Handler> answering =
        chosen -> {
          try (body) {
            answer.accept(chosen);
          }
        };
    if (!(first instanceof Relay relay)) {
      HANDLERS.execute(() -> answering.accept(first));
      return;
    }
    var unused =
        CompletableFuture.completedFuture(request)
            .thenCompose(relay::prepare)
            .thenAccept(reply -> {
              // Closing has to wait for the reader.
              if (reply.isQuick() && keepAlive && socket.sendsAtOnce()) {
                answering.accept(reply.handler());
              } else {
                HANDLERS.execute(() -> answering.accept(reply.handler()));
              }
            })
            .exceptionally(failure -> {
              body.close();
              log(failure);
              socket.reset();
              return null;
            });
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent && unanswered.isEmpty()) {
      socket.close();
    }
  }

  /** The first request keeps its share until its handler has returned. */
  @Override
  public void channelInactive(ChannelHandlerContext context) {
    unanswered.stream().skip(1).forEach(waiting -> waiting.body().close());
    unanswered.clear();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("a reader's connection failed", cause);
    socket.reset();
  }

  private void answerNext() {
    unanswered.poll();
    if (!unanswered.isEmpty()) {
      unanswered.element().start().run();
    }
  }

  /** A request that is refused here must not reach a relay, whose answer nobody would read. */
  private ExportServer.Handler handlerFor(Headers headers) {
    String resumeAfter = headers.get(Resumption.HEADER);
    String leaveOut = headers.get(HttpExport.LEAVE_OUT);
    if (leaveOut != null && !leaveOut.equalsIgnoreCase("held")) {
      return invalid(HttpExport.LEAVE_OUT + " can only be 'held'");
    } else if (leaveOut != null && resumeAfter != null) {
      return (request, response) -> {
        throw new Resumption.Impossible(
            "the earlier part may lack records whose hold has been lifted since; start again");
      };
    }
    return resumeAfter == null || Resumption.isValid(resumeAfter)
        ? handler
        : invalid(Resumption.HEADER + " must be a record's SHA-256, in hex");
  }

  private void answer(Request request, HttpExport response, ExportServer.Handler chosen) {
    try {
      chosen.handle(request, response);
      response.finish();
    } catch (Resumption.Impossible impossible) {
      response.fail(409, "cannot-resume", String.valueOf(impossible.getMessage()));
    } catch (ProxyLimit.Exceeded exceeded) {
      response.fail(421, "behind-proxy", String.valueOf(exceeded.getMessage()));
    } catch (HttpExport.Uncountable uncountable) {
      response.fail(406, "cannot-count", String.valueOf(uncountable.getMessage()));
    } catch (Exception | Error failure) {
      Refused refused = Refused.find(failure);
      if (refused == null) {
        log(failure);
        response.fail(500, "internal", "the response failed; the server's log has the cause");
      } else if (refused.reason() == Refused.Reason.REVOKED) {
        response.fail(403, "revoked", "the grant has been revoked");
      } else if (refused.isHeld()) {
        response.fail(503, "held", "the grant is on hold");
      } else {
        response.fail(503, "lease-expired", "cannot confirm the grant now");
      }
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

  private static ExportServer.Handler invalid(String why) {
    return (request, response) -> response.fail(400, "invalid", why);
  }
}
