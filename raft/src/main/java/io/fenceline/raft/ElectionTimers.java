package io.fenceline.raft;

import com.alipay.sofa.jraft.util.RepeatedTimer;
import com.alipay.sofa.jraft.util.Utils;
import java.lang.invoke.VarHandle;
import org.jspecify.annotations.Nullable;

/**
 * Sets the library's timers to the {@link ElectionPace}. Left alone it looks at the leader's
 * silence once per timeout, which can double the wait. None of this bears on safety.
 */
final class ElectionTimers {
  static final int PERIOD_MILLIS = 10;

  /** Three heartbeats. A leader this silent, whose connection has closed too, has died. */
  private static final int DEAD_MILLIS = 120;

  private static final VarHandle POLL = Engine.field("electionTimer", RepeatedTimer.class);
  private static final VarHandle VOTE = Engine.field("voteTimer", RepeatedTimer.class);
  private static final VarHandle LAST_HEARD = Engine.field("lastLeaderTimestamp", long.class);

  private final Member self;
  private final Engine engine;
  private final Peers peers;
  private final Pulses pulses;
  private final Patience patience;
  private @Nullable Member lastLeader;
  private long pacedTerm = -1;

  ElectionTimers(Member self, Engine engine, Peers peers, Pulses pulses, Patience patience) {
    this.pulses = pulses;
    this.patience = patience;
    this.self = self;
    this.engine = engine;
    this.peers = peers;
  }

  /** One thread calls this every period. */
  void adjust(@Nullable Member leader) {
    int extraMillis = patience.extraMillis();
    int timeoutMillis = Engine.ELECTION_TIMEOUT_MILLIS + extraMillis;
    engine.setElectionTimeout(timeoutMillis);
    long heardMillis = (long) LAST_HEARD.getVolatile(engine.node());
    long nowMillis = Utils.monotonicMs();
    long silentMillis = nowMillis - heardMillis;
    if (leader != null) {
      lastLeader = leader;
      if (silentMillis >= DEAD_MILLIS + extraMillis
          && silentMillis < timeoutMillis
          && !leader.equals(self)
          && !peers.isConnected(leader)) {
        LAST_HEARD.compareAndSet(engine.node(), heardMillis, nowMillis - timeoutMillis);
      }
    }
    LogEnd last = engine.logEnd();
    long term = engine.term();
    int rank =
        ElectionPace.rank(self, engine.recentMembership().all(), lastLeader, pulses::isWarming);
    ElectionPace pace = ElectionPace.of(rank, term - last.term(), silentMillis, extraMillis);
    setPeriod(POLL, pace.pollMillis());
    // A new period restarts the timer, and patience changes all the time.
    if (term != pacedTerm) {
      pacedTerm = term;
      setPeriod(VOTE, pace.voteMillis());
    }
  }

  private void setPeriod(VarHandle field, int millis) {
    RepeatedTimer timer = (RepeatedTimer) field.get(engine.node());
    if (timer.getTimeoutMs() != millis) {
      timer.reset(millis);
    }
  }
}
