package io.fenceline.spring;

import io.fenceline.guard.sink.SocketSink;
import io.fenceline.guard.sink.TcpSocket;
import io.fenceline.guard.spi.Daemons;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.catalina.connector.Request;
import org.apache.catalina.connector.Response;
import org.apache.commons.logging.LogFactory;
import org.apache.coyote.ActionCode;

/**
 * The sink of one of Tomcat's connections. Finding the socket and handing it to the watchdog cost
 * more than a small response does, so a sink waits a moment for its connection's next request.
 *
 * <p>A sink keeps its connection from ending, so none waits on one that is to be closed.
 */
final class ConnectionSink {
  private static final long IDLE_NANOS = Duration.ofMillis(50).toNanos();

  /** Those that no response is using, by Tomcat's id of the connection. */
  private static final Map<String, ConnectionSink> IDLE = new ConcurrentHashMap<>();

  private static final AtomicBoolean IS_SWEEP_DUE = new AtomicBoolean();

  final TcpSocket socket;
  final SocketSink sink;

  private final String id;
  private volatile long idleSinceNanos;

  private ConnectionSink(String id, TcpSocket socket) {
    this.id = id;
    this.socket = socket;
    sink = new SocketSink(socket);
  }

  /**
   * Valves may have put a proxy's headers in place of the addresses, so this asks the connector.
   */
  static ConnectionSink take(Request request) throws IOException {
    String id = request.getServletConnection().getConnectionId();
    ConnectionSink idle = IDLE.remove(id);
    if (idle != null) {
      return idle;
    }
    var raw = request.getCoyoteRequest();
    raw.action(ActionCode.REQ_LOCAL_ADDR_ATTRIBUTE, raw);
    raw.action(ActionCode.REQ_LOCALPORT_ATTRIBUTE, raw);
    raw.action(ActionCode.REQ_PEER_ADDR_ATTRIBUTE, raw);
    raw.action(ActionCode.REQ_REMOTEPORT_ATTRIBUTE, raw);
    return new ConnectionSink(
        id,
        TcpSocket.find(
            new InetSocketAddress(raw.localAddr().toString(), raw.getLocalPort()),
            new InetSocketAddress(raw.peerAddr().toString(), raw.getRemotePort())));
  }

  /** Whether Tomcat will wait for another request after this finished response. */
  static boolean staysOpenAfter(Response response) {
    var raw = response.getCoyoteResponse();
    var hasFailed = new AtomicBoolean();
    raw.action(ActionCode.IS_ERROR, hasFailed);
    return raw.isCommitted()
        && !hasFailed.get()
        && response.getStatus() != Response.SC_SWITCHING_PROTOCOLS
        && response.getHeaders("Connection").stream()
            .noneMatch(value -> value.toLowerCase(Locale.ROOT).contains("close"));
  }

  void keep() {
    idleSinceNanos = System.nanoTime();
    IDLE.put(id, this);
    sweepSoon();
  }

  void close() {
    try {
      sink.close();
    } catch (IOException e) {
      LogFactory.getLog(Exchange.class).warn("cannot release a connection", e);
    }
  }

  private static void sweepSoon() {
    if (!IS_SWEEP_DUE.get() && !IDLE.isEmpty() && IS_SWEEP_DUE.compareAndSet(false, true)) {
      Daemons.schedule(ConnectionSink::sweep, IDLE_NANOS);
    }
  }

  private static void sweep() {
    IS_SWEEP_DUE.set(false);
    sweepSoon();
    for (ConnectionSink idle : List.copyOf(IDLE.values())) {
      if (System.nanoTime() - idle.idleSinceNanos >= IDLE_NANOS && IDLE.remove(idle.id, idle)) {
        idle.close();
      }
    }
  }
}
