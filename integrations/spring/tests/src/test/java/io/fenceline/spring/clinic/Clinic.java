package io.fenceline.spring.clinic;

import io.fenceline.spring.Markers;
import io.fenceline.spring.app.Security;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.boot.web.servlet.FilterRegistrationBean;
import org.springframework.cache.annotation.EnableCaching;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Import;
import org.springframework.scheduling.annotation.EnableAsync;
import org.springframework.scheduling.annotation.EnableScheduling;
import org.springframework.web.filter.ShallowEtagHeaderFilter;

/** A service with charts, whose handlers and listeners meet several grants' data at once. */
@SpringBootApplication(proxyBeanMethods = false)
@Import(Security.class)
@EnableAsync
@EnableCaching
@EnableScheduling
public class Clinic {
  Clinic() {}

  public static void main(String[] arguments) {
    SpringApplication.run(Clinic.class, arguments);
  }

  @Bean
  static FilterRegistrationBean<ShallowEtagHeaderFilter> etags() {
    var registration = new FilterRegistrationBean<>(new ShallowEtagHeaderFilter());
    registration.addUrlPatterns("/tagged");
    return registration;
  }

  /** Tells the test, whose wait for a line must not be met by the start of a longer one. */
  static void say(String line) {
    Markers.print("[" + line + "]");
  }

  /** Waits for the test to make a file of that name. */
  static void awaitTest(String gate) {
    say("at " + gate);
    until(() -> Files.exists(Path.of(gate + ".go")));
  }

  static void until(BooleanSupplier done) {
    while (!done.getAsBoolean()) {
      LockSupport.parkNanos(5_000_000);
    }
  }
}
