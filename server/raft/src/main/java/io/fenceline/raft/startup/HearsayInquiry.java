package io.fenceline.raft.startup;

import io.fenceline.raft.group.Member;
import io.fenceline.raft.storage.MarkProof;
import io.fenceline.raft.storage.RestartMark;
import io.fenceline.raft.transport.PeerTimings;
import java.util.Map;

/** Asks the others about members that this node has not met, for its {@link RestartMark}. */
public record HearsayInquiry(RestartMark mark, ProofInquiry others) {
  public static final int PERIOD_MILLIS = 250;

  /** One thread calls this every period. It waits for the answers. */
  public void run() throws InterruptedException {
    var takers =
        others.members().stream().filter(mark::wantsHearsayOf).map(mark::expectHearsay).toList();
    if (!takers.isEmpty()) {
      Map<Member, MarkProof> proofs = others.ask(PeerTimings.CONNECTION_SILENCE);
      takers.forEach(taker -> taker.accept(proofs));
    }
  }
}
