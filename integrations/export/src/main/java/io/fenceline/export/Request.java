package io.fenceline.export;

import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.QueryStringDecoder;

/**
 * An HTTP request.
 *
 * @param target the path and query as they were sent
 * @param body read as UTF-8
 */
public record Request(String method, String target, HttpHeaders headers, String body) {
  /** The decoded path. */
  public String path() {
    return new QueryStringDecoder(target).path();
  }
}
