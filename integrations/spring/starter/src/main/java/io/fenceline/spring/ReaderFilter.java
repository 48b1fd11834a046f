package io.fenceline.spring;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.ServletResponseWrapper;
import jakarta.servlet.http.HttpFilter;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.springframework.core.NestedExceptionUtils;
import org.springframework.util.ClassUtils;
import org.springframework.util.StringUtils;

/** Checks a request's reader before its handler runs, and answers refusals with 403 or 503. */
final class ReaderFilter extends HttpFilter {
  private static final Pattern PASSING =
      Pattern.compile(
          "org\\.springframework\\.(security|session|web\\.context\\.request\\.async)\\.");

  private static final ClassValue<Boolean> MAY_BUFFER =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> wrapper) {
          Class<?> maker = ClassUtils.getMethod(wrapper, "getOutputStream").getDeclaringClass();
          return maker != ServletResponseWrapper.class
              && !PASSING.matcher(maker.getName()).lookingAt();
        }
      };

  private final Guard guard;
  private final ReaderResolver readers;

  ReaderFilter(Guard guard, ReaderResolver readers) {
    this.guard = guard;
    this.readers = readers;
  }

  @Override
  protected void doFilter(
      HttpServletRequest request, HttpServletResponse response, FilterChain chain)
      throws IOException, ServletException {
    Exchange exchange = (Exchange) request.getAttribute(Exchange.ATTRIBUTE);
    // Under MockMvc there is no server, and so no exchange.
    Work work = exchange == null ? Work.ofRequest(guard) : exchange.work();
    if (exchange != null && mayBuffer(response)) {
      exchange.mayBeBuffered();
    }
    try (Permit.Scope entered = exchange == null ? work.enterUntilEnd() : () -> {}) {
      if (request.getDispatcherType() != DispatcherType.REQUEST || nameReader(request, response)) {
        SessionChecks checked = new SessionChecks(request, guard, work);
        try {
          chain.doFilter(checked, response);
        } finally {
          checked.finish();
        }
      }
    } catch (Refused | IOException | ServletException | RuntimeException failure) {
      Refused refused = work.refusalBehind(failure);
      if (refused == null && hasToken(request) && lacksReader(failure) && !response.isCommitted()) {
        response.reset();
        challenge(
            response,
            HttpServletResponse.SC_FORBIDDEN,
            "insufficient_scope",
            "The token carries no ticket");
      } else if (refused == null) {
        throw rethrow(failure);
      } else if (exchange == null) {
        Exchange.answer(response, refused);
      } else {
        exchange.refuse(refused);
      }
    }
  }

  /** Returns false if the request has been answered. */
  private boolean nameReader(HttpServletRequest request, HttpServletResponse response)
      throws Refused, IOException {
    try {
      Optional<List<Ticket>> reader = readers.resolve(request);
      if (reader.isPresent()) {
        Work.current().readFor(reader.get());
      }
      return true;
    } catch (IllegalArgumentException badTicket) {
      response.sendError(HttpServletResponse.SC_BAD_REQUEST, badTicket.getMessage());
      return false;
    } catch (Refused refused) {
      if (refused.reason() != Refused.Reason.REVOKED || !hasToken(request)) {
        throw refused;
      }
      challenge(
          response,
          HttpServletResponse.SC_UNAUTHORIZED,
          "invalid_token",
          "The grant has been revoked");
      return false;
    }
  }

  /**
   * Whether a filter has put a stream of its own before Tomcat's. Spring Security's keeps nothing.
   */
  private static boolean mayBuffer(ServletResponse response) {
    if (response instanceof GuardedResponse
        || !(response instanceof ServletResponseWrapper wrapper)) {
      return false;
    }
    return MAY_BUFFER.get(wrapper.getClass()) || mayBuffer(wrapper.getResponse());
  }

  private static boolean hasToken(HttpServletRequest request) {
    return StringUtils.startsWithIgnoreCase(request.getHeader("Authorization"), "Bearer ");
  }

  private static boolean lacksReader(Throwable failure) {
    return NestedExceptionUtils.getMostSpecificCause(failure) instanceof NoReaderException;
  }

  /** As RFC 6750 has it, so that an app knows to ask for a new token. */
  private static void challenge(
      HttpServletResponse response, int status, String error, String why) {
    response.setStatus(status);
    response.setHeader(
        "WWW-Authenticate", "Bearer error=\"%s\", error_description=\"%s\"".formatted(error, why));
  }

  private static ServletException rethrow(Exception failure) throws IOException {
    if (failure instanceof IOException io) {
      throw io;
    }
    if (failure instanceof RuntimeException unchecked) {
      throw unchecked;
    }
    return failure instanceof ServletException servlet ? servlet : new ServletException(failure);
  }
}
