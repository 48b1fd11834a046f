package io.fenceline.raft.startup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fenceline.raft.group.Member;
import io.fenceline.raft.storage.MarkProof;
import io.fenceline.raft.storage.RestartMark;
import io.fenceline.raft.transport.PeerTimings;
import java.util.HashMap;
import java.util.Map;

/**
 * Keeps a node that is stopping in order from leaving before the others could confirm its {@link
 * RestartMark}.
 *
 * <p>They take its lineage only from the answers to their own probes, and one that passes its gate
 * without a mark forgets all that it had. So for a moment after either has started, a node that
 * looks sound would be of no use to this one's next start.
 */
public record Farewell(Member self, RestartMark mark, ProofInquiry others) {
  /** A node that cannot dial this one never learns. */
  private static final int LONGEST_MILLIS = 2 * PeerTimings.CONNECTION_SILENCE;

  private static final int PAUSE_MILLIS = 5;

  /** Waits for no node that is still at its gate, or that gives no answer in this time. */
  public void awaitRemembered(long answerMillis) throws InterruptedException {
    long endNanos = System.nanoTime() + MILLISECONDS.toNanos(LONGEST_MILLIS);
    Map<Member, MarkProof> latest = new HashMap<>(others.ask(answerMillis));
    while (!latest.values().stream().allMatch(this::remembers)
        && System.nanoTime() - endNanos < 0) {
      Thread.sleep(PAUSE_MILLIS);
      latest.putAll(others.ask(answerMillis));
    }
  }

  private boolean remembers(MarkProof other) {
    MarkProof own = mark.proof();
    return !other.membership().all().contains(self)
        || (other.confirms(self, own) && other.canHold(self, own));
  }
}
