package io.fenceline.spring.app;

import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.cache.annotation.EnableCaching;
import org.springframework.scheduling.annotation.EnableAsync;

/** An application written as its users would write it, which the tests drive from outside. */
@SpringBootApplication(proxyBeanMethods = false)
@EnableAsync
@EnableCaching
public class NotesApplication {
  NotesApplication() {}

  public static void main(String[] arguments) {
    SpringApplication.run(NotesApplication.class, arguments);
  }
}
