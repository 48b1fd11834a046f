package io.fenceline.log;

import io.fenceline.log.ledger.Requests;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.ClusterStatus;
import io.fenceline.protocol.pb.NodeStatus;
import io.fenceline.protocol.pb.Progress;
import io.fenceline.protocol.pb.Rejection;
import io.fenceline.protocol.pb.Reply;
import io.fenceline.protocol.pb.Request;
import io.fenceline.raft.ReplicatedLog;
import io.fenceline.receipt.Checkpoint;
import io.fenceline.receipt.Tally;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** What a node offers while its start is held up: its status, which says why, and refusals. */
record HeldUpService(ReplicatedLog.NodeView self) implements Service {
  @Override
  public CompletableFuture<ClusterStatus> status() {
    NodeStatus.Builder node =
        NodeStatus.newBuilder()
            .setName(self.name())
            .setAddress(self.address())
            .setReachable(true)
            .setTrouble(why());
    return CompletableFuture.completedFuture(ClusterStatus.newBuilder().addNodes(node).build());
  }

  @Override
  public CompletableFuture<Answer> submit(Request request, Caller caller) {
    Rejection rejection = Requests.rejection(Rejection.Kind.KIND_UNAVAILABLE, why());
    return CompletableFuture.completedFuture(Answer.newBuilder().setRejection(rejection).build());
  }

  @Override
  public CompletableFuture<Void> catchUp() {
    return refused();
  }

  @Override
  public CompletableFuture<Progress> progress(long position) {
    return refused();
  }

  @Override
  public List<CompletableFuture<Checkpoint.Signed>> askPeersToSign(Checkpoint checkpoint) {
    return List.of();
  }

  @Override
  public List<CompletableFuture<Tally.Signed>> askPeersToSign(Tally tally, long event) {
    return List.of();
  }

  @Override
  public int limitedSettings() {
    return 0;
  }

  @Override
  public Map<String, String> settings() {
    return Map.of();
  }

  @Override
  public boolean inTouch() {
    return false;
  }

  @Override
  public boolean leads() {
    return false;
  }

  @Override
  public Optional<Instant> agreedTime() {
    return Optional.empty();
  }

  @Override
  public Optional<Instant> wallTime() {
    return Optional.empty();
  }

  @Override
  public CompletableFuture<Void> compact() {
    return refused();
  }

  @Override
  public CompletableFuture<Path> backUp(boolean withArchive) {
    return refused();
  }

  @Override
  public CompletableFuture<Void> addNode(String node, String address, String turn) {
    return refused();
  }

  @Override
  public CompletableFuture<Reply> confirmTime(long trueMicros, Caller caller) {
    return refused();
  }

  @Override
  public CompletableFuture<Void> removeNode(String node, String turn) {
    return refused();
  }

  private <T> CompletableFuture<T> refused() {
    return CompletableFuture.failedFuture(new IllegalStateException(why()));
  }

  private String why() {
    return String.valueOf(self.trouble());
  }
}
