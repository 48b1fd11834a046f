package io.fenceline.agent;

import io.netty.channel.EventLoop;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Ticks a core on its event loop, no later than it last asked. */
final class TickTimer {
  private final EventLoop loop;
  private final Runnable tick;
  private @Nullable Future<?> timer;
  private long timerNanos;

  TickTimer(EventLoop loop, Runnable tick) {
    this.loop = loop;
    this.tick = tick;
  }

  /** A timer that is due sooner is left alone: an early tick costs less than a new timer. */
  void dueIn(long nowNanos, long delayNanos) {
    if (timer != null && timerNanos - nowNanos <= delayNanos) {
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
