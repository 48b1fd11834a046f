package io.fenceline.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fenceline.history.History;
import io.fenceline.history.HistoryException;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.protocol.pb.PeerMessage;
import io.fenceline.protocol.pb.SignReply;
import io.fenceline.protocol.pb.SignRequest;
import io.fenceline.raft.ReplicatedLog;
import io.fenceline.receipt.Checkpoint;
import io.fenceline.receipt.Signer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the other nodes to sign a checkpoint, and signs theirs. A node signs only what its own
 * history holds, and that holds only what was committed. It has a thread of its own, so that no
 * revoke, seal or lease waits for a signature.
 */
final class PeerSignatures implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PeerSignatures.class);
  private static final long TIMEOUT_MILLIS = 2_000;
  private static final long POLL_MILLIS = 2;

  /** Each node has at most 64 requests for proofs open. More are dropped, and asked again. */
  private static final int MAX_QUEUED = 1_024;

  private record Question(String node, long id) {}

  private final String name;
  private final ReplicatedLog log;
  private final History history;
  private final Signer signer;
  private final Map<Question, CompletableFuture<Checkpoint.Signed>> open =
      new ConcurrentHashMap<>();
  private final AtomicLong ids = new AtomicLong(ThreadLocalRandom.current().nextLong());
  private final ScheduledThreadPoolExecutor thread =
      new ScheduledThreadPoolExecutor(1, Thread.ofPlatform().name("cosigner").daemon().factory());

  PeerSignatures(String name, ReplicatedLog log, History history, Signer signer) {
    this.name = name;
    this.log = log;
    this.history = history;
    this.signer = signer;
  }

  /** See {@link Service#askPeersToSign}. */
  List<CompletableFuture<Checkpoint.Signed>> ask(Checkpoint checkpoint) {
    SignRequest request =
        SignRequest.newBuilder()
            .setId(ids.incrementAndGet())
            .setOrigin(checkpoint.origin())
            .setSize(checkpoint.size())
            .setRoot(checkpoint.root())
            .build();
    return log.nodes().stream()
        .map(ReplicatedLog.NodeView::name)
        .filter(node -> !node.equals(name))
        .map(node -> ask(node, request))
        .toList();
  }

  private CompletableFuture<Checkpoint.Signed> ask(String node, SignRequest request) {
    Question question = new Question(node, request.getId());
    CompletableFuture<Checkpoint.Signed> answer = new CompletableFuture<>();
    open.put(question, answer);
    send(node, PeerMessage.newBuilder().setSignRequest(request));
    return answer
        .orTimeout(TIMEOUT_MILLIS, MILLISECONDS)
        .whenComplete((_, _) -> open.remove(question));
  }

  /** Never blocks. */
  void received(String node, PeerMessage message) {
    if (thread.getQueue().size() >= MAX_QUEUED) {
      return;
    }
    if (message.hasSignRequest()) {
      long deadline = System.nanoTime() + MILLISECONDS.toNanos(TIMEOUT_MILLIS);
      after(0, () -> sign(node, message.getSignRequest(), deadline));
    } else {
      after(0, () -> answered(node, message.getSignReply()));
    }
  }

  private void answered(String node, SignReply reply) {
    CompletableFuture<Checkpoint.Signed> answer = open.get(new Question(node, reply.getId()));
    if (answer != null) {
      answer.complete(new Checkpoint.Signed(reply.getCheckpoint(), reply.getEndorsement()));
    }
  }

  private void sign(String node, SignRequest request, long deadlineNanos) {
    try {
      Checkpoint own = history.checkpointAt(request.getSize()).orElse(null);
      if (own == null) {
        if (System.nanoTime() - deadlineNanos < 0) {
          after(POLL_MILLIS, () -> sign(node, request, deadlineNanos));
        }
      } else if (own.equals(
          new Checkpoint(request.getOrigin(), request.getSize(), request.getRoot()))) {
        SignReply.Builder reply =
            SignReply.newBuilder()
                .setId(request.getId())
                .setCheckpoint(signer.sign(own))
                .setEndorsement(signer.endorsement());
        send(node, PeerMessage.newBuilder().setSignReply(reply));
      } else {
        LOG.error(
            "refused to sign for {}: its history of {} entries differs from this node's",
            node,
            request.getSize());
      }
    } catch (HistoryException e) {
      LOG.warn("cannot sign for {}: {}", node, e.getMessage());
    }
  }

  private void after(long millis, Runnable task) {
    try {
      var _ = thread.schedule(task, millis, MILLISECONDS);
    } catch (RejectedExecutionException _) {
      // The node is closing.
    }
  }

  private void send(String node, PeerMessage.Builder message) {
    log.send(node, message.setVersion(Ledger.FORMAT_VERSION).build().toByteArray());
  }

  /** Interrupts nothing, since that would close the history's files. */
  @Override
  public void close() {
    thread.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    thread.close();
  }
}
