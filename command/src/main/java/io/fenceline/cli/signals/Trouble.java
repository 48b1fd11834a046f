package io.fenceline.cli.signals;

import static java.util.concurrent.TimeUnit.MINUTES;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs a failure that lasts once a minute, and then its end. */
final class Trouble {
  private static final Logger LOG = LoggerFactory.getLogger(Trouble.class);

  private final String what;
  private boolean on;
  private boolean told;
  private long quietUntilNanos = System.nanoTime();

  Trouble(String what) {
    this.what = what;
  }

  synchronized void began(String why) {
    on = true;
    if (System.nanoTime() - quietUntilNanos >= 0) {
      LOG.warn("{} fails, and is tried again: {}", what, why);
      told = true;
      quietUntilNanos = System.nanoTime() + MINUTES.toNanos(1);
    }
  }

  synchronized void ended() {
    if (told) {
      LOG.info("{} works again", what);
    }
    on = false;
    told = false;
  }

  synchronized boolean isOn() {
    return on;
  }
}
