package io.fenceline.raft.startup;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.fenceline.raft.group.Member;
import io.fenceline.raft.storage.MarkProof;
import io.fenceline.raft.storage.RestartMark;
import io.fenceline.raft.transport.PeerTimings;
import io.fenceline.raft.transport.Peers;
import io.fenceline.raft.transport.pb.DiskProof;
import io.fenceline.raft.transport.pb.Kind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks the others about members that this node has not met, for its {@link RestartMark}. */
public record HearsayInquiry(Member self, RestartMark mark, Peers peers) {
  public static final int PERIOD_MILLIS = 250;

  private static final Logger LOG = LoggerFactory.getLogger(HearsayInquiry.class);

  /** One thread calls this every period. It waits for the answers. */
  public void run() throws InterruptedException {
    List<Member> others =
        mark.proof().membership().all().stream().filter(each -> !each.equals(self)).toList();
    var takers = others.stream().filter(mark::wantsHearsayOf).map(mark::expectHearsay).toList();
    if (takers.isEmpty()) {
      return;
    }
    Map<Member, MarkProof> proofs = new HashMap<>();
    for (var asked : Maps.toMap(others, this::ask).entrySet()) {
      try {
        proofs.put(asked.getKey(), MarkProof.of(DiskProof.parseFrom(asked.getValue().get())));
      } catch (ExecutionException | InvalidProtocolBufferException e) {
        LOG.debug("{} gave no proof", asked.getKey(), e);
      }
    }
    takers.forEach(taker -> taker.accept(proofs));
  }

  private CompletableFuture<ByteString> ask(Member other) {
    return peers
        .link(other, Peers.Lane.CONTROL)
        .call(Kind.KIND_PROOF, ByteString.EMPTY, PeerTimings.CONNECTION_SILENCE);
  }
}
