package io.fenceline.spring;

import java.lang.reflect.Modifier;
import org.aopalliance.intercept.MethodInterceptor;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.Advisor;
import org.springframework.aop.framework.Advised;
import org.springframework.aop.framework.ProxyFactory;

/** Puts advice around the application's objects, which keep their class unless it is final. */
final class Proxies {
  private Proxies() {}

  static Object around(Object target, MethodInterceptor advice) {
    ProxyFactory proxy = new ProxyFactory(target);
    proxy.setProxyTargetClass(!Modifier.isFinal(target.getClass().getModifiers()));
    proxy.addAdvice(advice);
    return proxy.getProxy(target.getClass().getClassLoader());
  }

  /** The proxy has only that interface. */
  static Object as(Class<?> type, Object target, MethodInterceptor advice) {
    var proxy = new ProxyFactory(type, advice);
    proxy.setTarget(target);
    return proxy.getProxy(type.getClassLoader());
  }

  static boolean has(Object object, Class<? extends MethodInterceptor> advice) {
    return adviceOf(object, advice) != null;
  }

  static <T extends MethodInterceptor> @Nullable T adviceOf(Object object, Class<T> type) {
    if (object instanceof Advised proxy) {
      for (Advisor advisor : proxy.getAdvisors()) {
        if (type.isInstance(advisor.getAdvice())) {
          return type.cast(advisor.getAdvice());
        }
      }
    }
    return null;
  }
}
