package io.fenceline.spring;

import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.boot.health.contributor.Health;
import org.springframework.boot.health.contributor.HealthIndicator;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;

/** Reports whether there is a lease. A restart would not bring one, so it is never DOWN. */
@Configuration(proxyBeanMethods = false)
final class HealthConfiguration {
  private HealthConfiguration() {}

  /** The guarded data sources, of an application that has any. */
  interface Databases {
    /** The names of those in which a statement has failed on another cluster's rows. */
    List<String> withForeignRows();
  }

  private record Report(String status, Map<String, Object> details) {
    static Report of(Guard guard, ObjectProvider<Databases> databases) {
      Map<String, Object> details = new LinkedHashMap<>();
      details.put("position", guard.position());
      List<String> stranded =
          databases.stream().flatMap(each -> each.withForeignRows().stream()).toList();
      if (!stranded.isEmpty()) {
        details.put(
            "warning",
            "rows in %s are from another cluster, as after a restore, and cannot be read; fenceline backfill counts them"
                .formatted(String.join(", ", stranded)));
      }
      try {
        guard.requireLease();
        return new Report("UP", details);
      } catch (Refused refused) {
        details.put("reason", String.valueOf(refused.getMessage()));
        return new Report("OUT_OF_SERVICE", details);
      }
    }
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(name = "org.springframework.boot.actuate.health.HealthIndicator")
  static final class WithBoot3 {
    @Bean
    org.springframework.boot.actuate.health.HealthIndicator fencelineHealthIndicator(
        Guard guard, ObjectProvider<Databases> databases) {
      return () -> {
        Report report = Report.of(guard, databases);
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
    HealthIndicator fencelineHealthIndicator(Guard guard, ObjectProvider<Databases> databases) {
      return () -> {
        Report report = Report.of(guard, databases);
        return Health.status(report.status()).withDetails(report.details()).build();
      };
    }
  }
}
