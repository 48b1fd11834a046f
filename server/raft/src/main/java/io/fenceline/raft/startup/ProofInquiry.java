package io.fenceline.raft.startup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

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

/** Asks the other members what their {@link RestartMark}s show. */
public record ProofInquiry(Member self, RestartMark mark, Peers peers) {
  private static final Logger LOG = LoggerFactory.getLogger(ProofInquiry.class);

  List<Member> members() {
    return mark.proof().membership().all().stream().filter(each -> !each.equals(self)).toList();
  }

  /** Waits for the answers. Only a node that has caught up gives one. */
  Map<Member, MarkProof> ask(long timeoutMillis) throws InterruptedException {
    Map<Member, MarkProof> proofs = new HashMap<>();
    for (var asked : Maps.toMap(members(), each -> ask(each, timeoutMillis)).entrySet()) {
      try {
        proofs.put(asked.getKey(), MarkProof.of(DiskProof.parseFrom(asked.getValue().get())));
      } catch (ExecutionException | InvalidProtocolBufferException e) {
        LOG.debug("{} gave no proof", asked.getKey(), e);
      }
    }
    return proofs;
  }

  private CompletableFuture<ByteString> ask(Member other, long timeoutMillis) {
    return peers
        .link(other, Peers.Lane.CONTROL)
        .call(Kind.KIND_PROOF, ByteString.EMPTY, PeerTimings.CALL_TIMEOUT)
        .orTimeout(timeoutMillis, MILLISECONDS);
  }
}
