package io.fenceline.spring;

import io.fenceline.guard.Gate;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Lease;
import io.fenceline.guard.Refused;
import io.fenceline.guard.spi.Counts;
import io.fenceline.kafka.KeptJobs;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tag;
import io.micrometer.core.instrument.TimeGauge;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.lang.reflect.Method;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import org.springframework.beans.factory.ListableBeanFactory;
import org.springframework.beans.factory.SmartInitializingSingleton;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.cache.Cache;
import org.springframework.cache.CacheManager;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;
import org.springframework.util.ClassUtils;
import org.springframework.util.ReflectionUtils;

/** Gives Micrometer the guard's lease, refusals and aborts. */
@Configuration(proxyBeanMethods = false)
@ConditionalOnClass(name = "io.micrometer.core.instrument.MeterRegistry")
final class MetricsConfiguration {
  private static final String CACHE_METERS = "cacheMetricsRegistrar";

  @Bean
  MeterBinder fencelineMetrics(Guard guard) {
    return registry -> {
      TimeGauge.builder(
              "fenceline.lease.remaining",
              guard,
              TimeUnit.NANOSECONDS,
              MetricsConfiguration::leaseNanos)
          .description("The time until the lease ends, which is 0 without one")
          .register(registry);
      count(
          registry, "fenceline.refusals", Counts.REFUSALS, "Effects and checks that were refused");
      count(registry, "fenceline.aborts", Counts.ABORTS, "Open effects that were told to stop");
      FunctionCounter.builder("fenceline.gate.refusals", Gate.class, unused -> Gate.refusals())
          .description("Writes that had no permit, whether refused or only observed")
          .register(registry);
    };
  }

  /**
   * Boot gives meters only to caches of the types that it knows, so it is shown those inside ours.
   * Its registrar's package differs between Boot 3 and 4.
   */
  @Bean
  SmartInitializingSingleton fencelineCacheMeters(ListableBeanFactory beans) {
    return () -> {
      if (beans.containsBean(CACHE_METERS)) {
        beans
            .getBeansOfType(CacheManager.class)
            .forEach((name, manager) -> bind(beans.getBean(CACHE_METERS), name, manager));
      }
    };
  }

  /** A class of its own, since a service may have no Kafka. */
  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(
      name = {
        "io.micrometer.core.instrument.MeterRegistry",
        "org.springframework.kafka.core.KafkaTemplate"
      })
  static final class OfKafka {
    @Bean
    MeterBinder fencelineKafkaMetrics() {
      return registry -> {
        Gauge.builder("fenceline.kafka.kept.keys", KeptJobs::waitingKeys)
            .description("Keys whose jobs wait for a lift, or for a refusal to pass")
            .register(registry);
        Gauge.builder("fenceline.kafka.unprotected.topics", Sends::unprotectedTopics)
            .description("Topics that get jobs from this service and are not encrypted")
            .register(registry);
      };
    }
  }

  private static void bind(Object registrar, String managerName, CacheManager manager) {
    Method bind =
        ClassUtils.getMethod(registrar.getClass(), "bindCacheToRegistry", Cache.class, Tag[].class);
    Tag[] tags = {Tag.of("cache.manager", managerName.replaceFirst("(?i)(?<=.)cacheManager$", ""))};
    for (String name : manager.getCacheNames()) {
      if (manager.getCache(name) instanceof CheckedCache checked) {
        ReflectionUtils.invokeMethod(bind, registrar, checked.unchecked(), tags);
      }
    }
  }

  private static double leaseNanos(Guard guard) {
    Lease lease = guard.lease();
    return lease.endNanos() > lease.nowNanos() ? (double) (lease.endNanos() - lease.nowNanos()) : 0;
  }

  private static void count(MeterRegistry registry, String name, Counts counts, String meaning) {
    for (Refused.Reason reason : Refused.Reason.values()) {
      FunctionCounter.builder(name, reason, each -> (double) counts.sum(each))
          .tag("reason", reason.name().toLowerCase(Locale.ROOT).replace('_', '-'))
          .description(meaning)
          .register(registry);
    }
  }
}
