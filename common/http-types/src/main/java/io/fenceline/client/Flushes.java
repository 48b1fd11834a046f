package io.fenceline.client;

import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.impl.UnpooledHttpClientConnection;
import io.vertx.core.net.impl.ConnectionBase;

/** Shared by the client and the server; not for applications. */
public final class Flushes {
  private Flushes() {}

  /**
   * Has all that one turn of the event loop writes leave in one TLS record and one system call.
   * Otherwise each HTTP/2 frame takes its own, and Vert.x has no option for this.
   */
  public static void consolidate(HttpConnection connection) {
    HttpConnection own =
        connection instanceof UnpooledHttpClientConnection wrapper ? wrapper.unwrap() : connection;
    ChannelHandlerContext http = ((ConnectionBase) own).channelHandlerContext();
    http.pipeline().addBefore(http.name(), null, new FlushConsolidationHandler(256, true));
  }
}
