package io.fenceline.spring;

import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.springframework.web.context.request.NativeWebRequest;
import org.springframework.web.context.request.RequestAttributes;
import org.springframework.web.context.request.async.CallableProcessingInterceptor;
import org.springframework.web.context.request.async.DeferredResult;
import org.springframework.web.context.request.async.DeferredResultProcessingInterceptor;
import org.springframework.web.servlet.HandlerExceptionResolver;
import org.springframework.web.servlet.ModelAndView;

/** Ties the results and refusals that MVC gets, on whichever thread, to their request. */
final class AsyncWork
    implements CallableProcessingInterceptor,
        DeferredResultProcessingInterceptor,
        HandlerExceptionResolver {
  private static final ThreadLocal<Permit.@Nullable Scope> ENTERED = new ThreadLocal<>();

  @Override
  public <T> void preProcess(NativeWebRequest request, Callable<T> task) {
    Exchange exchange = exchange(request);
    if (exchange != null && Work.orNull() == null) {
      ENTERED.set(exchange.work().enter());
    }
  }

  @Override
  public <T> void postProcess(NativeWebRequest request, Callable<T> task, @Nullable Object result) {
    Permit.Scope scope = ENTERED.get();
    if (scope != null) {
      ENTERED.remove();
      scope.close();
    }
  }

  /** This runs on the thread that set the result, which may be a listener's. */
  @Override
  public <T> void postProcess(
      NativeWebRequest request, DeferredResult<T> deferred, @Nullable Object result) {
    Exchange exchange = exchange(request);
    if (exchange != null) {
      exchange.resultGivenBy(EarlyResults.Giver.onThisThread());
    }
  }

  /**
   * It comes before the application's handlers, after which half a body would end as a whole one.
   */
  @Override
  public @Nullable ModelAndView resolveException(
      HttpServletRequest request,
      HttpServletResponse response,
      @Nullable Object handler,
      Exception failure) {
    Refused refused = Refused.find(failure);
    if (refused != null
        && response.isCommitted()
        && request.getAttribute(Exchange.ATTRIBUTE) instanceof Exchange exchange) {
      exchange.refuse(refused);
    }
    return null;
  }

  private static @Nullable Exchange exchange(NativeWebRequest request) {
    return (Exchange) request.getAttribute(Exchange.ATTRIBUTE, RequestAttributes.SCOPE_REQUEST);
  }
}
