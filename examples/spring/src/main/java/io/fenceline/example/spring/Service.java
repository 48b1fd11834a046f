package io.fenceline.example.spring;

import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.cache.annotation.EnableCaching;

/**
 * The pipeline in Spring. A process plays the parts that its profiles name: importer, viewer, cache
 * or exporter. The starter checks every read, commit, send and response.
 */
@SpringBootApplication
@EnableCaching
public class Service {
  Service() {}

  public static void main(String[] arguments) {
    SpringApplication.run(Service.class, arguments);
    System.out.println("ready");
  }
}
