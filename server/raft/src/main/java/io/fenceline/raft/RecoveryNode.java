package io.fenceline.raft;

import io.fenceline.raft.group.LogEnd;
import io.fenceline.raft.group.Member;
import io.fenceline.raft.group.Membership;
import io.fenceline.raft.jraft.JRaftNode;
import io.fenceline.raft.startup.Acquaintance;
import io.fenceline.raft.startup.ImageCheck;
import io.fenceline.raft.startup.PeerState;
import io.fenceline.raft.startup.StartupRecovery;
import io.fenceline.raft.startup.TrustRequest;
import io.fenceline.raft.startup.Witness;
import io.fenceline.raft.storage.DataDirectory;
import io.fenceline.raft.transport.AdaptiveTimeout;
import io.fenceline.raft.transport.Peers;
import io.fenceline.raft.transport.ReplyHandler;
import io.fenceline.raft.transport.pb.Kind;
import io.fenceline.raft.transport.pb.PeerStateReply;
import io.fenceline.raft.transport.pb.PeerStateRequest;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Optional;
import java.util.function.Consumer;

/** The real node, as a {@link StartupRecovery} sees it. */
record RecoveryNode(
    JRaftNode jraft,
    Peers peers,
    DataDirectory directory,
    AdaptiveTimeout timeout,
    TrustRequest trust,
    Replica replica,
    Acquaintance acquaintance,
    ImageCheck images)
    implements StartupRecovery.Node {

  @Override
  public long term() {
    return jraft.term();
  }

  @Override
  public boolean isLeading() {
    return jraft.isLeading();
  }

  @Override
  public LogEnd logEnd() {
    return jraft.logEnd();
  }

  @Override
  public LogEnd syncedLogEnd() {
    return jraft.syncedLogEnd();
  }

  @Override
  public Membership membership() {
    return jraft.membership();
  }

  @Override
  public boolean isRepairing() {
    return directory.isRepairing();
  }

  @Override
  public long cluster() {
    return replica.cluster();
  }

  @Override
  public Optional<Witness> furthestWitness() {
    return replica.furthestWitness();
  }

  @Override
  public boolean mayHaveRunUnseen() {
    return !images.wasSeenLately();
  }

  @Override
  public int extraMillis() {
    return timeout.extraMillis();
  }

  @Override
  public void ask(
      Member other,
      PeerStateRequest request,
      long timeoutMillis,
      Consumer<Optional<PeerState>> reply) {
    peers
        .link(other, Peers.Lane.CONTROL)
        .call(
            Kind.KIND_PEER_STATE,
            request.toByteString(),
            timeoutMillis,
            new ReplyHandler(
                body -> reply.accept(Optional.of(PeerState.of(PeerStateReply.parseFrom(body)))),
                failure -> reply.accept(Optional.empty())));
  }

  @Override
  public void raiseTerm(long term) {
    jraft.raiseTerm(term);
  }

  @Override
  public void beginRepair() throws IOException {
    directory.beginRepair();
  }

  @Override
  public void repaired() throws IOException {
    directory.repaired();
  }

  @Override
  public void meetOthers() throws IOException {
    try {
      acquaintance.awaitMutual();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the node is stopping");
    }
  }

  @Override
  public boolean takeTrustRequest() throws IOException {
    return trust.take();
  }

  @Override
  public void answerTrustRequest(String refusal) throws IOException {
    trust.answer(refusal);
  }
}
