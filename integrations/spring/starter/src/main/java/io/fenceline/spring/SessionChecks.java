package io.fenceline.spring;

import io.fenceline.base.Ticket;
import io.fenceline.data.Tickets;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletRequestWrapper;
import jakarta.servlet.http.HttpSession;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import org.aopalliance.intercept.MethodInterceptor;
import org.aopalliance.intercept.MethodInvocation;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.framework.ProxyFactory;

/**
 * A request whose session's attributes keep the tickets of the data that had been read when they
 * were set. A revoked attribute is removed when it is asked for.
 */
final class SessionChecks extends HttpServletRequestWrapper {
  private static final String TICKETS_OF = "io.fenceline.tickets.";

  private final Guard guard;
  private final Work work;

  SessionChecks(HttpServletRequest request, Guard guard, Work work) {
    super(request);
    this.guard = guard;
    this.work = work;
  }

  @Override
  public HttpSession getSession() {
    return checked(super.getSession());
  }

  @Override
  public @Nullable HttpSession getSession(boolean create) {
    HttpSession session = super.getSession(create);
    return session == null ? null : checked(session);
  }

  private HttpSession checked(HttpSession session) {
    var proxy = new ProxyFactory(HttpSession.class, (MethodInterceptor) c -> handle(session, c));
    proxy.setTarget(session);
    return (HttpSession) proxy.getProxy(HttpSession.class.getClassLoader());
  }

  private @Nullable Object handle(HttpSession session, MethodInvocation call) throws Throwable {
    Object[] arguments = call.getArguments();
    switch (call.getMethod().getName()) {
      case "getAttribute" -> check(session, (String) arguments[0]);
      case "setAttribute" -> noteTickets(session, (String) arguments[0]);
      case "removeAttribute" -> session.removeAttribute(TICKETS_OF + arguments[0]);
      case "getAttributeNames" -> {
        List<String> names = Collections.list(session.getAttributeNames());
        names.removeIf(name -> name.startsWith(TICKETS_OF));
        return Collections.enumeration(names);
      }
      default -> {}
    }
    return call.proceed();
  }

  private void noteTickets(HttpSession session, String name) {
    String tickets =
        work.ticketsOfData().stream().map(Ticket::toString).collect(Collectors.joining(","));
    session.setAttribute(TICKETS_OF + name, tickets.isEmpty() ? null : tickets);
  }

  private void check(HttpSession session, String name) {
    if (!(session.getAttribute(TICKETS_OF + name) instanceof String text)) {
      return;
    }
    List<Ticket> tickets = Tickets.parse(text);
    try {
      guard.check(tickets);
      work.mayHaveRead(tickets);
    } catch (Refused refused) {
      if (refused.reason() != Refused.Reason.REVOKED) {
        throw refused.unchecked();
      }
      session.removeAttribute(name);
      session.removeAttribute(TICKETS_OF + name);
    }
  }
}
