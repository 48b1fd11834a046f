package io.fenceline.spring;

import io.fenceline.guard.Gate;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Lease;
import io.fenceline.guard.Refused;
import io.fenceline.guard.internal.core.Counts;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.TimeGauge;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;

/** Gives Micrometer the guard's lease, refusals and aborts. */
@Configuration(proxyBeanMethods = false)
@ConditionalOnClass(name = "io.micrometer.core.instrument.MeterRegistry")
final class MetricsConfiguration {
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
