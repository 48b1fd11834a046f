package io.fenceline.agent;

import io.netty.channel.EventLoop;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Ticks a core on its event loop, no later than it last asked. */
final class TickTimer {
  private static final long SLACK_NANOS = 2_000_000;

  private final EventLoop loop;
  private final Runnable tick;
  private @Nullable Future<?> timer;
  private long timerNanos;

  TickTimer(EventLoop loop, Runnable tick) {
    this.loop = loop;
    this.tick = tick;
  }

  /** A timer that is due a little sooner is left alone, or every tick would set a new one. */
  void dueIn(long nowNanos, long delayNanos) {
    long earlyNanos = delayNanos - (timerNanos - nowNanos);
    if (timer != null && earlyNanos >= 0 && earlyNanos <= SLACK_NANOS) {
      return;
    }
    if (timer != null) {
      timer.cancel(false);
    }
    timerNanos = nowNanos + delayNanos;
    timer = loop.schedule(this::onTimer, delayNanos, TimeUnit.NANOSECONDS);
  }

  private void onTimer() {
    timer = null;
    tick.run();
  }
}
