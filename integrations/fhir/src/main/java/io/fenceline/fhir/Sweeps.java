package io.fenceline.fhir;

import io.fenceline.client.FencelineClient;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Background work that is repeated each second, and whose failures only put it off. */
final class Sweeps {
  /** For so many sweeps, a write that has failed may still reach its store or the log. */
  static final int TO_WATCH = 600;

  private static final int EAGER = 60;
  private static final int SPACING = 10;
  private static final long PAUSE_MILLIS = 1_000;
  private static final Logger LOG = LoggerFactory.getLogger(ConsentInterceptor.class);

  private Sweeps() {}

  static void start(String name, BooleanSupplier goesOn, Runnable sweep) {
    Thread thread = new Thread(() -> repeat(goesOn, sweep), name);
    thread.setDaemon(true);
    thread.start();
  }

  static void startHoldingKeptDoubts(FencelineClient client, BooleanSupplier goesOn) {
    AtomicInteger sweeps = new AtomicInteger();
    start(
        "fenceline-consent-doubts",
        goesOn,
        () -> {
          if (sweeps.getAndIncrement() % SPACING == 0) {
            attempt(
                "hold the grants in doubt",
                () -> new KeptDoubts(client).hold(new LateWrites.Logged()));
          }
        });
  }

  /** Whether to look again at something that so many sweeps have seen. */
  static boolean isDue(int sweeps) {
    return sweeps < EAGER || sweeps % SPACING == 0;
  }

  static void attempt(String what, Runnable step) {
    var unused =
        attempt(
            what,
            () -> {
              step.run();
              return true;
            },
            false);
  }

  static <T> T attempt(String what, Supplier<T> step, T ifItFails) {
    try {
      return step.get();
    } catch (RuntimeException failure) {
      LOG.warn("Fenceline cannot {} yet: {}", what, failure.toString());
      return ifItFails;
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
