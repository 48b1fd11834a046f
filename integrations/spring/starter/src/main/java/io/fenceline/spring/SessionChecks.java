package io.fenceline.spring;

import static java.util.Objects.requireNonNullElse;

import io.fenceline.base.Ticket;
import io.fenceline.data.CacheVerdict;
import io.fenceline.data.Tickets;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletRequestWrapper;
import jakarta.servlet.http.HttpSession;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.aopalliance.intercept.MethodInterceptor;
import org.aopalliance.intercept.MethodInvocation;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.util.ClassUtils;
import org.springframework.web.util.WebUtils;

/**
 * A request whose session's attributes keep the tickets of the data that may be in them. A revoked
 * attribute is removed when it is asked for.
 */
final class SessionChecks extends HttpServletRequestWrapper {
  private static final String TICKETS_OF = "io.fenceline.tickets.";

  /** For an attribute's {@link Holdings#askers}. */
  private static final String ASKERS_OF = TICKETS_OF + TICKETS_OF + "askers.";

  /** The attributes that the handler holds and can still fill, such as a list. */
  private final Set<String> mutable = ConcurrentHashMap.newKeySet();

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
      case "removeAttribute" -> forgetTickets(session, (String) arguments[0]);
      case "getAttributeNames" -> {
        List<String> names = Collections.list(session.getAttributeNames());
        names.removeIf(name -> name.startsWith(TICKETS_OF));
        return Collections.enumeration(names);
      }
      default -> {}
    }
    Object result = call.proceed();
    if (call.getMethod().getName().matches("[gs]etAttribute")) {
      Object value = arguments.length == 2 ? arguments[1] : result;
      if (value != null
          && !(value instanceof String || ClassUtils.isPrimitiveWrapper(value.getClass()))) {
        mutable.add((String) arguments[0]);
      }
    }
    return result;
  }

  /** Call it when the handler has returned. */
  void finish() {
    HttpSession session = mutable.isEmpty() ? null : super.getSession(false);
    if (session != null) {
      mutable.forEach(name -> noteTickets(session, name));
    }
  }

  private void noteTickets(HttpSession session, String name) {
    // Two requests of one session must not lose each other's tickets.
    synchronized (WebUtils.getSessionMutex(session)) {
      note(session, ASKERS_OF + name, work.holdings().askers(), mutable.contains(name));
      note(session, TICKETS_OF + name, work.holdings().ticketsOfData(), mutable.contains(name));
    }
  }

  private static void note(HttpSession session, String list, Collection<Ticket> now, boolean adds) {
    List<Ticket> all = Work.union(adds ? noted(session, list) : List.of(), now);
    session.setAttribute(list, all.isEmpty() ? null : Tickets.format(all));
  }

  private static List<Ticket> noted(HttpSession session, String list) {
    return session.getAttribute(list) instanceof String text ? Tickets.parse(text) : List.of();
  }

  private static void forgetTickets(HttpSession session, String name) {
    session.removeAttribute(TICKETS_OF + name);
    session.removeAttribute(ASKERS_OF + name);
  }

  private void check(HttpSession session, String name) {
    List<Ticket> ofData = noted(session, TICKETS_OF + name);
    List<Ticket> askers = noted(session, ASKERS_OF + name);
    List<Ticket> tickets = Work.union(ofData, askers);
    if (tickets.isEmpty()) {
      return;
    }
    if (CacheVerdict.of(guard, tickets) == CacheVerdict.DEAD) {
      session.removeAttribute(name);
      forgetTickets(session, name);
      return;
    }
    if (tickets.size() > Exchange.MAX_TICKETS) {
      throw new IllegalStateException(
          ("the session's attribute '%s' has gathered %d tickets, and a response may depend on %d:"
                  + " replace or remove it, and keep each patient's data in an attribute of its own")
              .formatted(name, tickets.size(), Exchange.MAX_TICKETS));
    }
    try {
      work.check(tickets);
      // The request may have named its reader in a part of its own.
      requireNonNullElse(Work.orNull(), work).read(List.of());
    } catch (Refused refused) {
      throw refused.unchecked();
    }
    work.holdings().mayHaveRead(ofData);
    work.foundAnswerFor(askers);
  }
}
