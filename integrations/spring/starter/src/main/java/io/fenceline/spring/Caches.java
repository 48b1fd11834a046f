package io.fenceline.spring;

import java.util.function.Supplier;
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
    return Proxies.around(
        bean,
        call -> {
          Object result = call.proceed();
          return result instanceof Cache cache && needsChecks(cache)
              ? new CheckedCache(cache, reads.get())
              : result;
        });
  }

  private boolean needsChecks(Cache cache) {
    return !(cache instanceof CheckedCache)
        && !properties.get().cache().unguarded().contains(cache.getName());
  }
}
