package io.fenceline.spring;

import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import jakarta.servlet.AsyncEvent;
import jakarta.servlet.AsyncListener;
import jakarta.servlet.ServletContext;
import jakarta.servlet.ServletException;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.catalina.Container;
import org.apache.catalina.Context;
import org.apache.catalina.Engine;
import org.apache.catalina.Globals;
import org.apache.catalina.WebResourceRoot;
import org.apache.catalina.connector.Connector;
import org.apache.catalina.connector.Request;
import org.apache.catalina.connector.Response;
import org.apache.catalina.valves.ValveBase;
import org.apache.coyote.ActionCode;
import org.apache.coyote.http11.Http11NioProtocol;

/**
 * Runs each request as work of its own, and ends its response under that work's tickets. A filter
 * would not do: Tomcat renders error pages, and writes what it has buffered, after the last one.
 */
final class ExchangeValve extends ValveBase {
  private static final String NOTE = ExchangeValve.class.getName();

  /** The declaration that lets a connection change to another protocol, such as WebSocket. */
  private static final String UPGRADES = "code:org.apache.tomcat.websocket.";

  private final AtomicBoolean upgradeReported = new AtomicBoolean();
  private final TicketBudget budget = new TicketBudget();
  private final Guard guard;
  private final FencelineProperties.Gate gate;
  private final boolean isDirect;
  private final Context application;

  private ExchangeValve(Guard guard, FencelineProperties properties, Context application) {
    super(true);
    this.guard = guard;
    gate = properties.gate();
    isDirect = properties.web().direct();
    this.application = application;
  }

  /** Returns false if the server is not Tomcat. */
  static boolean install(
      Guard guard, FencelineProperties properties, ServletContext servletContext) {
    if (!(servletContext.getAttribute(Globals.RESOURCES_ATTR) instanceof WebResourceRoot root)) {
      return false;
    }
    Container host = root.getContext().getParent();
    Engine engine = (Engine) host.getParent();
    for (Connector connector : engine.getService().findConnectors()) {
      requireGuardable(connector);
    }
    // Inside the host's ErrorReportValve, which writes to the connector directly.
    host.getPipeline().addValve(new ExchangeValve(guard, properties, root.getContext()));
    return true;
  }

  static void requireGuardable(Connector connector) {
    if (connector.findUpgradeProtocols().length > 0) {
      throw new UnsafeWiringException(
          "HTTP/2 puts many responses on one connection, so stopping one patient's would stop the others",
          "Set server.http2.enabled to false, and end HTTP/2 at the proxy.");
    }
    if (!(connector.getProtocolHandler() instanceof Http11NioProtocol)
        || connector.getProperty("unixDomainSocketPath") != null) {
      throw new UnsafeWiringException(
          connector
              + " is not HTTP/1.1 over TCP with blocking writes, so its send queue cannot be held",
          "Use Tomcat's default connector.");
    }
  }

  @Override
  public void invoke(Request request, Response response) throws IOException, ServletException {
    if (!application.equals(request.getContext())) {
      getNext().invoke(request, response);
      return;
    }
    Progress progress = (Progress) request.getNote(NOTE);
    if (progress == null) {
      progress = new Progress(new Exchange(guard, budget, isDirect, request, response));
      request.setNote(NOTE, progress);
    }
    progress.dispatching = true;
    try (Permit.Scope work = progress.exchange.work().enter()) {
      getNext().invoke(request, response);
      if (response.getStatus() == Response.SC_SWITCHING_PROTOCOLS) {
        judgeUpgrade(response);
      }
    } finally {
      progress.dispatching = false;
      if (progress.complete || !request.isAsync()) {
        progress.exchange.finish();
      } else if (!progress.listening) {
        progress.listening = true;
        request.getAsyncContextInternal().addListener(progress);
      }
    }
  }

  /** The gate leaves Tomcat's sockets to their exchanges, and an upgraded one has none. */
  private void judgeUpgrade(Response response) throws IOException {
    if (gate.declare().contains(UPGRADES)) {
      return;
    }
    if (!upgradeReported.getAndSet(true)) {
      Destinations.log(UPGRADES, !gate.observe(), null);
    }
    if (!gate.observe()) {
      if (!response.isCommitted()) {
        response.reset();
        response.setStatus(Response.SC_NOT_IMPLEMENTED);
        response.setContentLength(0);
        response.flushBuffer();
      }
      response.getCoyoteResponse().action(ActionCode.CLOSE_NOW, null);
    }
  }

  /** Follows a request through its dispatches, which Tomcat makes one at a time. */
  private static final class Progress implements AsyncListener {
    final Exchange exchange;
    volatile boolean dispatching;
    volatile boolean listening;
    volatile boolean complete;

    Progress(Exchange exchange) {
      this.exchange = exchange;
    }

    /** Within a dispatch this comes before the error page, so the valve finishes instead. */
    @Override
    public void onComplete(AsyncEvent event) {
      complete = true;
      if (!dispatching) {
        exchange.finish();
      }
    }

    @Override
    public void onStartAsync(AsyncEvent event) {
      event.getAsyncContext().addListener(this);
    }

    @Override
    public void onTimeout(AsyncEvent event) {}

    @Override
    public void onError(AsyncEvent event) {}
  }
}
