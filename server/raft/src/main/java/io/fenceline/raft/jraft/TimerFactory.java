package io.fenceline.raft.jraft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.alipay.sofa.jraft.util.NamedThreadFactory;
import com.alipay.sofa.jraft.util.SPI;
import com.alipay.sofa.jraft.util.timer.DefaultRaftTimerFactory;
import com.alipay.sofa.jraft.util.timer.HashedWheelTimer;
import com.alipay.sofa.jraft.util.timer.Timer;

/** Supplies the Raft library's timers. It is public only for the service loader. */
@SPI(priority = 1)
public final class TimerFactory extends DefaultRaftTimerFactory {
  /** The timers that start a follower's campaign, and end a candidate's. */
  record ElectionTimers(ManualTimer follower, ManualTimer candidate) {}

  /** Bound while a node starts, since the library has one factory for the whole process. */
  static final ScopedValue<ElectionTimers> STARTING = ScopedValue.newInstance();

  /** For the service loader. */
  public TimerFactory() {}

  @Override
  public Timer getElectionTimer(boolean shared, String name) {
    return STARTING.get().follower();
  }

  @Override
  public Timer getVoteTimer(boolean shared, String name) {
    return STARTING.get().candidate();
  }

  /** The library's own would wake a thousand times a second. */
  @Override
  public Timer createTimer(String name) {
    return new HashedWheelTimer(new NamedThreadFactory(name, true), 10, MILLISECONDS, 128);
  }
}
