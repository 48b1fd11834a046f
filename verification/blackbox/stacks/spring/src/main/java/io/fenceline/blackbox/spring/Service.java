package io.fenceline.blackbox.spring;

import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.cache.annotation.EnableCaching;

/** A service that has no Fenceline code but its entity's base class. */
@SpringBootApplication
@EnableCaching
public class Service {
  Service() {}

  public static void main(String[] arguments) {
    SpringApplication.run(Service.class, arguments);
  }
}
