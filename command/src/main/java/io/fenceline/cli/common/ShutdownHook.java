package io.fenceline.cli.common;

import static com.google.common.util.concurrent.Uninterruptibles.joinUninterruptibly;
import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import ch.qos.logback.classic.LoggerContext;
import java.time.Duration;
import org.slf4j.LoggerFactory;

/**
 * The end of a process that runs until it is told to stop. Whatever reads its output may have
 * stopped reading, and a write then blocks for good, so no end waits long for one.
 */
public final class ShutdownHook {
  private static final Duration FOR_LAST_WORDS = Duration.ofSeconds(2);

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
                  // The witness and the purger run without a logger.
                  if (LoggerFactory.getILoggerFactory() instanceof LoggerContext lines) {
                    joinUninterruptibly(
                        Thread.ofPlatform().daemon().start(lines::stop), FOR_LAST_WORDS);
                  }
                },
                "fenceline-stop"));
  }

  /** Exits once the main thread has had time to say why, unless that thread has exited first. */
  @SuppressWarnings("SystemExitOutsideMain")
  public static void exitSoon(Exit exit) {
    Thread.ofPlatform()
        .daemon()
        .name("fenceline-exit")
        .start(() -> {
          sleepUninterruptibly(FOR_LAST_WORDS);
          System.exit(exit.status);
        });
  }
}
