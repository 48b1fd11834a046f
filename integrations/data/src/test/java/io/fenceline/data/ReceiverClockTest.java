package io.fenceline.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.guard.Guard;
import io.fenceline.guard.Lease;
import java.lang.reflect.Proxy;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A host whose clock runs at another rate than the receiver's, and is idle for 90 s. */
class ReceiverClockTest {
  private static final long MILLI = 1_000_000;
  private static final int LIMIT_MILLIS = 600;

  private long hostMillis = 10_000;

  /** A guard whose lease was always asked for 200 ms ago. */
  private final Guard guard =
      (Guard)
          Proxy.newProxyInstance(
              Guard.class.getClassLoader(),
              new Class<?>[] {Guard.class},
              (self, method, arguments) ->
                  new Lease(hostMillis * MILLI, (hostMillis + 3_300) * MILLI));

  @ParameterizedTest
  @CsvSource({"1.0, 1.0", "1.08, 1.0", "1.0, 0.92", "1.1, 0.9"})
  void whatTheHostGainedWhileIdleHidesNoPause(double hostRate, double receiverRate) {
    var clock = new ReceiverClock(guard);
    clock.observe(0);
    hostMillis += (long) (90_000 * hostRate);
    long afterPause = (long) ((90_000 + 4_000) * receiverRate);
    clock.observe(afterPause);
    assertThat(clock.covers(afterPause + LIMIT_MILLIS))
        .as("by a lease from before the pause")
        .isFalse();

    hostMillis += (long) (300 * hostRate);
    long later = afterPause + (long) (300 * receiverRate);
    clock.observe(later);
    assertThat(clock.covers(later + LIMIT_MILLIS)).as("by one from after it").isTrue();
  }
}
