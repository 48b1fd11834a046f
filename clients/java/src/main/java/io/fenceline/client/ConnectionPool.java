package io.fenceline.client;

import io.vertx.core.Future;
import io.vertx.core.http.HttpClientConnection;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * The connections to one node. There is one, until so many calls wait that it would be full: HTTP/2
 * costs time in proportion to a connection's open streams, so nodes limit them.
 */
final class ConnectionPool {
  /** Leaves room for probes. */
  private static final int FULL = ApiProtocol.MAX_STREAMS - 24;

  private static final int HALF_FULL = FULL / 2;

  private final HttpClientConnection first;
  private final Supplier<Future<HttpClientConnection>> dial;
  private final List<HttpClientConnection> spares = new ArrayList<>();
  private boolean dialling;
  private boolean closed;

  ConnectionPool(HttpClientConnection first, Supplier<Future<HttpClientConnection>> dial) {
    this.first = first;
    this.dial = dial;
  }

  /** Carries the probes. When it is lost, so are the rest. */
  HttpClientConnection first() {
    return first;
  }

  /** Keeps to the earliest connections, so that later ones fall idle. */
  HttpClientConnection pick() {
    return first.activeStreams() < FULL
        ? first
        : spares.stream().filter(spare -> spare.activeStreams() < FULL).findFirst().orElse(first);
  }

  boolean hasRoom() {
    return pick().activeStreams() < FULL;
  }

  /** Opens a spare before it is needed, and closes one that no longer is. */
  void tick() {
    long streams = first.activeStreams();
    for (HttpClientConnection spare : spares) {
      streams += spare.activeStreams();
    }
    long room = (long) FULL * (1 + spares.size()) - streams;
    if (room < HALF_FULL && !dialling) {
      dialling = true;
      dial.get().onSuccess(this::adopt).onComplete(unused -> dialling = false);
    } else if (room > 2L * FULL - HALF_FULL / 2
        && spares.get(spares.size() - 1).activeStreams() == 0) {
      var unused = spares.remove(spares.size() - 1).close();
    }
  }

  void close() {
    closed = true;
    var unused = first.close();
    List.copyOf(spares).forEach(HttpClientConnection::close);
  }

  private void adopt(HttpClientConnection spare) {
    if (closed) {
      var unused = spare.close();
    } else {
      spares.add(spare);
      spare.closeHandler(unused -> spares.remove(spare));
    }
  }
}
