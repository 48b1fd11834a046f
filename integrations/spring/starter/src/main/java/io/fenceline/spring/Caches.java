package io.fenceline.spring;

import io.fenceline.guard.spi.Integration;
import java.util.Collection;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.framework.Advised;
import org.springframework.beans.BeanWrapperImpl;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.beans.factory.ListableBeanFactory;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.cache.Cache;
import org.springframework.cache.CacheManager;
import org.springframework.util.ClassUtils;

/** Makes every cache that is a bean, or comes from a manager that is one, a checked cache. */
final class Caches implements BeanPostProcessor {
  static final String MYBATIS = "org.apache.ibatis.session.SqlSessionFactory";

  private final KeyLocks locks = new KeyLocks();
  private final Supplier<Reads> reads;
  private final Supplier<FencelineProperties> properties;

  Caches(Supplier<Reads> reads, Supplier<FencelineProperties> properties) {
    this.reads = reads;
    this.properties = properties;
  }

  @Override
  public @Nullable Object postProcessAfterInitialization(Object bean, String name) {
    if (bean instanceof Advised proxy && !proxy.isFrozen()) {
      CachedCall.follow(proxy);
    }
    if (!(bean instanceof CacheManager manager)) {
      return checkedIfCache(bean);
    }
    if (Libraries.isA(bean, "org.springframework.cache.caffeine.CaffeineCacheManager")
        && new DirectFieldAccessor(bean).getPropertyValue("cacheLoader") != null) {
      Set<String> unguarded = properties.get().cache().unguarded();
      if (unguarded.isEmpty() || !unguarded.containsAll(manager.getCacheNames())) {
        throw loadsByItself("the cache manager '" + name + "'");
      }
    }
    return Proxies.around(bean, call -> checkedIfCache(call.proceed()));
  }

  static UnsafeWiringException loadsByItself(String what) {
    return new UnsafeWiringException(
        what + " has a CacheLoader, whose values come with no tickets",
        "Remove the loader and let @Cacheable methods fill it, or list its caches in fenceline.cache.unguarded.");
  }

  /** MyBatis answers from a mapper's cache with no statement, so nothing would check the hit. */
  static void requireNoMapperCaches(ListableBeanFactory beans, Set<String> unguarded)
      throws ReflectiveOperationException {
    Integration.keepCaches(unguarded);
    Class<?> type = ClassUtils.forName(MYBATIS, Caches.class.getClassLoader());
    for (Object sessions : beans.getBeansOfType(type).values()) {
      var settings = new BeanWrapperImpl(type.getMethod("getConfiguration").invoke(sessions));
      if (Boolean.TRUE.equals(settings.getPropertyValue("cacheEnabled"))
          && settings.getPropertyValue("caches") instanceof Collection<?> caches) {
        for (Object cache : caches) {
          if (Libraries.isA(cache, "org.apache.ibatis.cache.Cache")
              && new BeanWrapperImpl(cache).getPropertyValue("id") instanceof String id
              && !unguarded.contains(id)) {
            throw new UnsafeWiringException(
                "MyBatis caches the results of " + id + " without their tickets",
                "Remove that mapper's cache, or list its namespace in fenceline.cache.unguarded.");
          }
        }
      }
    }
  }

  private @Nullable Object checkedIfCache(@Nullable Object found) {
    return found instanceof Cache cache && needsChecks(cache)
        ? new CheckedCache(cache, reads.get(), locks)
        : found;
  }

  private boolean needsChecks(Cache cache) {
    return !(cache instanceof CheckedCache)
        && !properties.get().cache().unguarded().contains(cache.getName());
  }
}
