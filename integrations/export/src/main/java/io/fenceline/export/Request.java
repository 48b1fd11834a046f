package io.fenceline.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.net.InetSocketAddress;

/** An HTTP request. */
public final class Request {
  final EventLoop loop;
  final byte[] content;

  private final String method;
  private final String target;
  private final Headers headers;
  private final InetSocketAddress local;
  private final InetSocketAddress remote;

  Request(
      EventLoop loop,
      String method,
      String target,
      HttpHeaders headers,
      byte[] content,
      InetSocketAddress local,
      InetSocketAddress remote) {
    this.loop = loop;
    this.method = method;
    this.target = target;
    this.headers = new Headers(headers);
    this.content = content;
    this.local = local;
    this.remote = remote;
  }

  public String method() {
    return method;
  }

  /** The path and query as they were sent. */
  public String target() {
    return target;
  }

  /** The decoded path. */
  public String path() {
    return new QueryStringDecoder(target).path();
  }

  public Headers headers() {
    return headers;
  }

  /** The body, read as UTF-8. */
  public String body() {
    return new String(content, UTF_8);
  }

  /** The body as it was sent. */
  public byte[] bodyBytes() {
    return content.clone();
  }

  /** This server's end of the connection. */
  public InetSocketAddress localAddress() {
    return local;
  }

  public InetSocketAddress remoteAddress() {
    return remote;
  }
}
