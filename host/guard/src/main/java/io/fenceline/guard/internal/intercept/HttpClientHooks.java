package io.fenceline.guard.internal.intercept;

import static java.util.Objects.requireNonNull;

import io.fenceline.guard.Permit;
import io.fenceline.guard.UnitOfWork;
import io.fenceline.guard.internal.core.GiverLink;
import io.fenceline.guard.internal.core.OpenEffect;
import io.fenceline.guard.internal.gate.WriteGate;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import org.jspecify.annotations.Nullable;

/**
 * Follows each request of an effect, a unit of work or an exempt scope through the JDK's {@code
 * HttpClient}, whose own threads write them, to the connections that carry them.
 */
final class HttpClientHooks {
  private static final WeakIdentityMap<SocketHooks.Sender> SENDERS = new WeakIdentityMap<>();

  private static volatile boolean anySent;

  private HttpClientHooks() {}

  static @Nullable Object sending(@Nullable Object client, @Nullable Object request) {
    SocketHooks.Sender sender = request == null || SENDERS.get(request) != null ? null : sender();
    // A WebSocket outlives its sender, so the gate decides on each of its writes.
    if (request == null || sender == null || Client.opensWebSocket(request)) {
      return request;
    }
    Object own = Client.copy(request);
    SENDERS.put(own, sender);
    anySent = true;
    return own;
  }

  private static SocketHooks.@Nullable Sender sender() {
    OpenEffect effect = OpenEffect.inProgress();
    boolean passes = WriteGate.passesThread();
    if (effect != null && effect.isDirect() && (passes || !WriteGate.isEnforcing())) {
      return new SocketHooks.Sender(effect);
    }
    if (passes) {
      return new SocketHooks.Sender(null);
    }
    Permit current = Permit.current();
    if (current == null || WriteGate.tickets().isEmpty()) {
      return null;
    }
    GiverLink.callingService();
    UnitOfWork unit = new UnitOfWork(current.guard());
    unit.add(WriteGate.tickets());
    return new SocketHooks.Sender(unit);
  }

  /** Runs before a new connection's TLS handshake, or its request to a proxy. */
  static @Nullable Object connecting(@Nullable Object connection, @Nullable Object arguments)
      throws ReflectiveOperationException {
    if (anySent && connection != null && arguments instanceof Object[] exchange) {
      serve(connection, exchange[0]);
    }
    return null;
  }

  /**
   * Puts off an abort's interrupt, as any sink's hook does. One that meets the answer can make the
   * client close a connection that it has already given to another request.
   */
  static void waiting(@Nullable Object client) {
    EffectIo io = EffectIo.current();
    if (io != null && io.request == null) {
      io.request = io.effect.onAbort(() -> {});
    }
  }

  static void answered(@Nullable Object response) {
    EffectIo io = EffectIo.existing();
    if (io != null && io.request != null) {
      io.request.close();
      io.request = null;
    }
  }

  /** Runs before a request's first byte, on each connection that a retry or redirect uses. */
  static void exchanging(@Nullable Object exchange) throws ReflectiveOperationException {
    if (anySent && exchange != null) {
      serve(Client.CONNECTION.get(exchange), Client.EXCHANGE.get(exchange));
    }
  }

  static @Nullable Object receiving(@Nullable Object exchange, @Nullable Object handler)
      throws IllegalAccessException {
    Object request = anySent && exchange != null ? Client.request(exchange) : null;
    SocketHooks.Sender sender = request == null ? null : SENDERS.get(request);
    Permit permit = sender == null ? null : sender.permit();
    return permit == null || handler == null ? handler : Download.around(handler, permit);
  }

  private static void serve(Object connection, Object exchange)
      throws ReflectiveOperationException {
    Object request = Client.request(exchange);
    // A proxy's CONNECT has none, and is on the connection of the request that it serves.
    if (request != null) {
      SocketHooks.serve(Client.channel(connection), SENDERS.get(request));
    }
  }

  /** Loaded on first use, as a runtime may lack the client's module. */
  private static final class Client {
    private static final Field EXCHANGE = Interception.field(type("ExchangeImpl"), "exchange");
    private static final Field MULTI = Interception.field(type("Exchange"), "multi");
    private static final Field REQUEST = Interception.field(type("MultiExchange"), "userRequest");
    private static final Field CONNECTION = Interception.field(type("Http1Exchange"), "connection");

    private static final Field WEB_SOCKET =
        Interception.field(type("HttpRequestImpl"), "isWebSocket");

    static boolean opensWebSocket(Object request) {
      return WEB_SOCKET.getDeclaringClass().isInstance(request)
          && Boolean.TRUE.equals(Interception.read(WEB_SOCKET, request));
    }

    /** Under HTTP/2 it would share its connection with other patients, and a reset hit them too. */
    static Object copy(Object request) {
      return HttpRequest.newBuilder((HttpRequest) request, (name, value) -> true)
          .version(HttpClient.Version.HTTP_1_1)
          .build();
    }

    static @Nullable Object request(Object exchange) throws IllegalAccessException {
      return REQUEST.get(MULTI.get(exchange));
    }

    static Object channel(Object connection) throws ReflectiveOperationException {
      Method channel = CONNECTION.getType().getDeclaredMethod("channel");
      channel.setAccessible(true);
      return requireNonNull(channel.invoke(connection));
    }

    private static Class<?> type(String name) {
      String full = HookPoint.HTTP.replace('/', '.') + name;
      return requireNonNull(Class.forName(HttpClient.class.getModule(), full), full);
    }
  }
}
