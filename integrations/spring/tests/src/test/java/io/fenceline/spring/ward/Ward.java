package io.fenceline.spring.ward;

import io.fenceline.spring.Markers;
import io.fenceline.spring.app.Security;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.cache.annotation.EnableCaching;
import org.springframework.context.annotation.Import;
import org.springframework.scheduling.annotation.AsyncConfigurer;
import org.springframework.scheduling.annotation.EnableAsync;
import org.springframework.scheduling.annotation.EnableScheduling;
import org.springframework.scheduling.concurrent.ThreadPoolTaskExecutor;

/** A service that loads data, hands work on and gives results in each way that Spring has. */
@SpringBootApplication(proxyBeanMethods = false)
@Import(Security.class)
@EnableAsync
@EnableCaching
@EnableScheduling
public class Ward implements AsyncConfigurer {
  public static void main(String[] arguments) {
    SpringApplication.run(Ward.class, arguments);
  }

  /** It is no bean. */
  @Override
  public Executor getAsyncExecutor() {
    var pool = new ThreadPoolTaskExecutor();
    pool.setCorePoolSize(4);
    pool.initialize();
    return pool;
  }

  static void say(String line) {
    Markers.print("[" + line + "]");
  }

  /** Waits for the test to make a file of that name. */
  static void awaitTest(String gate) {
    say("at " + gate);
    while (!Files.exists(Path.of(gate + ".go"))) {
      LockSupport.parkNanos(5_000_000);
    }
  }

  /** The test judges a step by what comes out of it. */
  static void attempt(Runnable step) {
    try {
      step.run();
    } catch (RuntimeException failure) {
      say("failed: " + failure);
    }
  }
}
