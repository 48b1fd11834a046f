package io.fenceline.cli.common;

import java.time.Duration;
import java.time.Instant;

/** Says how long ago something was, by this machine's clock. */
public final class Ages {
  private Ages() {}

  public static String of(Instant time) {
    Duration age = Duration.between(time, Instant.now());
    if (age.toDays() > 1) {
      return age.toDays() + " days";
    }
    return age.toHours() > 1 ? age.toHours() + " h" : Math.max(0, age.toMinutes()) + " min";
  }
}
