package io.fenceline.blackbox.spring;

import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.cache.annotation.EnableCaching;

/** A service on virtual threads, with as little Fenceline code as the manual allows. */
@SpringBootApplication
@EnableCaching
public class Service {
  Service() {}

  public static void main(String[] arguments) {
    SpringApplication.run(Service.class, arguments);
  }
}
