package io.fenceline.raft.startup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fenceline.raft.group.Member;
import io.fenceline.raft.storage.MarkProof;
import io.fenceline.raft.storage.RestartMark;
import io.fenceline.raft.transport.AdaptiveTimeout;
import io.fenceline.raft.transport.PeerTimings;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiPredicate;

/**
 * Keeps a start or an orderly stop from ending before the nodes could confirm each other's {@link
 * RestartMark}s.
 *
 * <p>They take a lineage only from the answers to their own probes, and one that passes its gate
 * without a mark forgets all that it had. So a node could look sound, and yet be of no use to
 * another's next start. Nobody waits for a node that is still catching up, since that one will.
 */
public record Acquaintance(
    Member self, RestartMark mark, ProofInquiry others, AdaptiveTimeout timeout) {
  /** A node that cannot dial this one never learns. */
  private static final int LONGEST_MILLIS = 2 * PeerTimings.CONNECTION_SILENCE;

  private static final int PAUSE_MILLIS = 5;

  /** Ends a start, since either node may be killed at any moment afterwards. */
  public void awaitMutual() throws InterruptedException {
    await((other, its) ->
        !its.membership().all().contains(self)
            || (remembers(its) && mark.proof().confirms(other, its)));
  }

  /** Begins an orderly stop. */
  public void awaitRemembered() throws InterruptedException {
    await((_, its) -> !its.membership().all().contains(self) || remembers(its));
  }

  /** A silent node may only have paused, for as long as its connection is kept. */
  private void await(BiPredicate<Member, MarkProof> settled) throws InterruptedException {
    long answerMillis = (long) PeerTimings.CONNECTION_SILENCE + timeout.extraMillis();
    long endNanos = System.nanoTime() + MILLISECONDS.toNanos(LONGEST_MILLIS);
    Map<Member, MarkProof> latest = new HashMap<>(others.ask(answerMillis));
    while (!latest.entrySet().stream().allMatch(e -> settled.test(e.getKey(), e.getValue()))
        && System.nanoTime() - endNanos < 0) {
      Thread.sleep(PAUSE_MILLIS);
      latest.putAll(others.ask(answerMillis));
    }
  }

  private boolean remembers(MarkProof other) {
    MarkProof own = mark.proof();
    return other.confirms(self, own) && other.canHold(self, own);
  }
}
