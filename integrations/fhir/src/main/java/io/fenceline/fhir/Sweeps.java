package io.fenceline.fhir;

import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Background work that is repeated each second, and whose failures only put it off. */
final class Sweeps {
  private static final long PAUSE_MILLIS = 1_000;
  private static final Logger LOG = LoggerFactory.getLogger(ConsentInterceptor.class);

  private Sweeps() {}

  static void start(String name, BooleanSupplier goesOn, Runnable sweep) {
    Thread thread = new Thread(() -> repeat(goesOn, sweep), name);
    thread.setDaemon(true);
    thread.start();
  }

  static void attempt(String what, Runnable step) {
    try {
      step.run();
    } catch (RuntimeException failure) {
      LOG.warn("Fenceline cannot {} yet: {}", what, failure.toString());
    }
  }

  private static void repeat(BooleanSupplier goesOn, Runnable sweep) {
    while (goesOn.getAsBoolean()) {
      sweep.run();
      try {
        Thread.sleep(PAUSE_MILLIS);
      } catch (InterruptedException stop) {
        return;
      }
    }
  }
}
