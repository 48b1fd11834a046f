package io.fenceline.cli.common;

import ch.qos.logback.classic.LoggerContext;
import org.slf4j.LoggerFactory;

/** The end of a process that runs until it is told to stop. */
public final class ShutdownHook {
  private ShutdownHook() {}

  /**
   * On SIGTERM, SIGINT or exit, stops the service in order and then writes out queued log lines.
   */
  public static void stopAtExit(Runnable stop) {
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  stop.run();
                  ((LoggerContext) LoggerFactory.getILoggerFactory()).stop();
                },
                "fenceline-stop"));
  }
}
