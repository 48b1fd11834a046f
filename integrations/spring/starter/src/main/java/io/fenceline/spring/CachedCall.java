package io.fenceline.spring;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.aopalliance.intercept.MethodInterceptor;
import org.aopalliance.intercept.MethodInvocation;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.Advisor;
import org.springframework.aop.PointcutAdvisor;
import org.springframework.aop.framework.Advised;
import org.springframework.aop.support.DefaultPointcutAdvisor;
import org.springframework.cache.interceptor.CacheInterceptor;
import org.springframework.cache.interceptor.SimpleKeyGenerator;

/** One call of a method that has Spring's cache annotations. */
final class CachedCall {
  private static final StackWalker STACK = StackWalker.getInstance();
  private static final ThreadLocal<@Nullable CachedCall> CURRENT = new ThreadLocal<>();

  private final Object[] arguments;
  private final List<Object> missed = new ArrayList<>();

  private CachedCall(Object[] arguments) {
    this.arguments = arguments;
  }

  /** Has the bean's cached methods run as such calls. */
  static void follow(Advised bean) {
    for (Advisor advisor : bean.getAdvisors()) {
      if (advisor instanceof PointcutAdvisor placed
          && advisor.getAdvice() instanceof CacheInterceptor caching) {
        MethodInterceptor followed = call -> invoke(caching, call);
        bean.replaceAdvisor(advisor, new DefaultPointcutAdvisor(placed.getPointcut(), followed));
      }
    }
  }

  private static @Nullable Object invoke(CacheInterceptor caching, MethodInvocation invocation)
      throws Throwable {
    CachedCall outer = CURRENT.get();
    var call = new CachedCall(invocation.getArguments());
    CURRENT.set(call);
    try {
      return caching.invoke(invocation);
    } finally {
      CURRENT.set(outer);
      // A miss that this call has not filled says nothing of a later put.
      Work work = Work.orNull();
      if (work != null) {
        call.missed.forEach(work.holdings()::readSinceMiss);
      }
    }
  }

  static void missed(Object entry) {
    CachedCall call = CURRENT.get();
    if (call != null && isSpringCalling()) {
      call.missed.add(entry);
    }
  }

  /** Whether the value that is being put follows from its key, and from what was read for it. */
  static boolean fillsFromKey(Object entry, Object key) {
    CachedCall call = CURRENT.get();
    return call != null && call.missed.contains(entry) && call.isAllIn(key) && isSpringCalling();
  }

  private boolean isAllIn(Object key) {
    return key.equals(SimpleKeyGenerator.generateKey(arguments))
        || Stream.of(arguments).allMatch(argument -> argument == null || isIn(key, argument));
  }

  private static boolean isIn(Object key, Object argument) {
    return key.equals(argument)
        || (key instanceof Collection<?> parts && parts.contains(argument))
        || (key instanceof String text && text.contains(argument.toString()));
  }

  /** The method's own code may use the cache too, and put anything there. */
  private static boolean isSpringCalling() {
    return STACK.walk(frames ->
        frames
            .map(StackWalker.StackFrame::getClassName)
            .dropWhile(List.of(CachedCall.class.getName(), CheckedCache.class.getName())::contains)
            .findFirst()
            .filter(caller -> caller.startsWith("org.springframework.cache.interceptor."))
            .isPresent());
  }
}
