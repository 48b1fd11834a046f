package io.fenceline.spring;

import java.lang.reflect.Modifier;
import java.util.function.Supplier;
import org.aopalliance.intercept.MethodInterceptor;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.cache.Cache;
import org.springframework.cache.CacheManager;

/** Makes every cache manager hand out checked caches. */
final class Caches implements BeanPostProcessor {
  private final Supplier<Reads> reads;
  private final Supplier<FencelineProperties> properties;

  Caches(Supplier<Reads> reads, Supplier<FencelineProperties> properties) {
    this.reads = reads;
    this.properties = properties;
  }

  @Override
  public Object postProcessAfterInitialization(Object bean, String name) {
    if (!(bean instanceof CacheManager)) {
      return bean;
    }
    ProxyFactory proxy = new ProxyFactory(bean);
    proxy.setProxyTargetClass(!Modifier.isFinal(bean.getClass().getModifiers()));
    proxy.addAdvice(
        (MethodInterceptor)
            call -> {
              Object result = call.proceed();
              return result instanceof Cache cache && needsChecks(cache)
                  ? new CheckedCache(cache, reads.get())
                  : result;
            });
    return proxy.getProxy(bean.getClass().getClassLoader());
  }

  private boolean needsChecks(Cache cache) {
    return !(cache instanceof CheckedCache)
        && !properties.get().cache().unguarded().contains(cache.getName());
  }
}
