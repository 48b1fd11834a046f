package io.fenceline.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.alipay.sofa.jraft.util.NamedThreadFactory;
import com.alipay.sofa.jraft.util.SPI;
import com.alipay.sofa.jraft.util.timer.DefaultRaftTimerFactory;
import com.alipay.sofa.jraft.util.timer.HashedWheelTimer;
import com.alipay.sofa.jraft.util.timer.Timer;

/**
 * Gives the Raft library's election timers a tick of 10 ms, where each would wake a thousand times
 * a second. It is public only for the service loader.
 */
@SPI(priority = 1)
public final class TimerFactory extends DefaultRaftTimerFactory {
  /** For the service loader. */
  public TimerFactory() {}

  @Override
  public Timer createTimer(String name) {
    return new HashedWheelTimer(new NamedThreadFactory(name, true), 10, MILLISECONDS, 128);
  }
}
