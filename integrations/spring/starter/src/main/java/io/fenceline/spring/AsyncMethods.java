package io.fenceline.spring;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.spi.ResultHolder;
import java.util.Set;
import java.util.function.Supplier;
import org.aopalliance.intercept.MethodInterceptor;
import org.aopalliance.intercept.MethodInvocation;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.Advisor;
import org.springframework.aop.PointcutAdvisor;
import org.springframework.aop.ProxyMethodInvocation;
import org.springframework.aop.framework.Advised;
import org.springframework.aop.interceptor.AsyncExecutionInterceptor;
import org.springframework.aop.support.DefaultPointcutAdvisor;

/** Carries a caller's work into an {@code @Async} method, if its executor does not. */
record AsyncMethods(Supplier<Guard> guard) {
  private static final String CALLER = Caller.class.getName();

  private record Caller(Work work, @Nullable Permit permit, @Nullable Set<Ticket> limit) {}

  /** Puts advice on both sides of the one that changes threads. */
  void follow(Advised bean) {
    for (Advisor advisor : bean.getAdvisors()) {
      if (advisor instanceof PointcutAdvisor async
          && advisor.getAdvice() instanceof AsyncExecutionInterceptor) {
        MethodInterceptor before = AsyncMethods::leave;
        MethodInterceptor after = this::arrive;
        int place = bean.indexOf(advisor);
        bean.addAdvisor(place + 1, new DefaultPointcutAdvisor(async.getPointcut(), after));
        bean.addAdvisor(place, new DefaultPointcutAdvisor(async.getPointcut(), before));
      }
    }
  }

  private static @Nullable Object leave(MethodInvocation call) throws Throwable {
    Work work = Work.orNull();
    if (work != null) {
      var caller = new Caller(work, Permit.current(), Giver.limitOnThisThread());
      ((ProxyMethodInvocation) call).setUserAttribute(CALLER, caller);
    }
    return call.proceed();
  }

  private @Nullable Object arrive(MethodInvocation call) throws Throwable {
    Work here = Work.orNull();
    if (!(((ProxyMethodInvocation) call).getUserAttribute(CALLER) instanceof Caller caller)
        || (here != null && here.outermost().equals(caller.work().outermost()))) {
      return ResultHolder.passedOn(call.proceed());
    }
    Work task = Work.ofTask(guard.get(), caller.work(), caller.permit());
    try (Permit.Scope work = task.limitedTo(caller.limit()).enterUntilEnd()) {
      return ResultHolder.passedOn(call.proceed());
    }
  }
}
