package io.fenceline.spring;

import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import java.util.Map;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.boot.health.contributor.Health;
import org.springframework.boot.health.contributor.HealthIndicator;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;

/** Reports whether there is a lease. A restart would not bring one, so it is never DOWN. */
@Configuration(proxyBeanMethods = false)
final class HealthConfiguration {
  private HealthConfiguration() {}

  private record Report(String status, Map<String, Object> details) {
    static Report of(Guard guard) {
      try {
        guard.requireLease();
        return new Report("UP", Map.of("position", guard.position()));
      } catch (Refused refused) {
        return new Report(
            "OUT_OF_SERVICE",
            Map.of("position", guard.position(), "reason", String.valueOf(refused.getMessage())));
      }
    }
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(name = "org.springframework.boot.actuate.health.HealthIndicator")
  static final class WithBoot3 {
    @Bean
    org.springframework.boot.actuate.health.HealthIndicator fencelineHealthIndicator(Guard guard) {
      return () -> {
        Report report = Report.of(guard);
        return org.springframework.boot.actuate.health.Health.status(report.status())
            .withDetails(report.details())
            .build();
      };
    }
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(name = "org.springframework.boot.health.contributor.HealthIndicator")
  static final class WithBoot4 {
    @Bean
    HealthIndicator fencelineHealthIndicator(Guard guard) {
      return () -> {
        Report report = Report.of(guard);
        return Health.status(report.status()).withDetails(report.details()).build();
      };
    }
  }
}
