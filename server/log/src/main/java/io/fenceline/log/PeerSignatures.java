package io.fenceline.log;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.fenceline.history.History;
import io.fenceline.history.HistoryException;
import io.fenceline.log.affected.AffectedLists;
import io.fenceline.log.affected.ListRefused;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.protocol.pb.PeerMessage;
import io.fenceline.protocol.pb.SignReply;
import io.fenceline.protocol.pb.SignRequest;
import io.fenceline.protocol.pb.TallyRequest;
import io.fenceline.raft.ReplicatedLog;
import io.fenceline.receipt.Checkpoint;
import io.fenceline.receipt.ListStatement;
import io.fenceline.receipt.Moment;
import io.fenceline.receipt.Signer;
import io.fenceline.receipt.Tally;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the other nodes to sign a checkpoint, a bundle's tally or a list, and signs theirs. A node
 * signs only what its own history holds, and that holds only what was committed. It has a thread of
 * its own, so that no revoke, seal or lease waits for a signature.
 */
final class PeerSignatures implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PeerSignatures.class);
  private static final long TIMEOUT_MILLIS = 2_000;
  private static final long TALLY_TIMEOUT_MILLIS = 60_000;
  private static final long POLL_MILLIS = 2;

  /** Each node has at most 64 requests for proofs open. More are dropped, and asked again. */
  private static final int MAX_QUEUED = 1_024;

  /** Each node makes one bundle at a time, and a few pages of lists. */
  private static final int MAX_CHECKS_QUEUED = 8;

  private record Question(String node, long id) {}

  private final String name;
  private final ReplicatedLog log;
  private final History history;
  private final AffectedLists lists;
  private final Signer signer;
  private final Map<Question, CompletableFuture<SignReply>> open = new ConcurrentHashMap<>();
  private final AtomicLong ids = new AtomicLong(ThreadLocalRandom.current().nextLong());
  private final ScheduledThreadPoolExecutor thread =
      new ScheduledThreadPoolExecutor(1, Thread.ofPlatform().name("cosigner").daemon().factory());

  /**
   * A tally takes seconds and much memory, so one is checked at a time, and holds up no receipt.
   */
  private final ThreadPoolExecutor counter = checker("bundle-counter");

  private final ThreadPoolExecutor lister = checker("list-checker");

  PeerSignatures(
      String name, ReplicatedLog log, History history, AffectedLists lists, Signer signer) {
    this.lists = lists;
    this.name = name;
    this.log = log;
    this.history = history;
    this.signer = signer;
  }

  /** See {@link Service#askPeersToSign(Checkpoint)}. */
  List<CompletableFuture<Checkpoint.Signed>> ask(Checkpoint checkpoint) {
    return askAll(request(checkpoint).build(), TIMEOUT_MILLIS, PeerSignatures::checkpointOf);
  }

  /** See {@link Service#askPeersToSign(Tally, long)}. */
  List<CompletableFuture<Tally.Signed>> ask(Tally tally, long event) {
    TallyRequest.Builder asked =
        TallyRequest.newBuilder()
            .setEvent(event)
            .setManifestLeaf(tally.manifestLeaf())
            .setUntilMicros(Moment.micros(tally.until()));
    return askAll(
        request(tally.checkpoint()).setTally(asked).build(),
        TALLY_TIMEOUT_MILLIS,
        reply -> {
          checkState(!reply.getTally().isEmpty(), "it does not vouch for the tally");
          return new Tally.Signed(checkpointOf(reply), reply.getTally());
        });
  }

  /** See {@link Service#askPeersToSign(ListStatement, ListStatement.Signed)}. */
  List<CompletableFuture<ListStatement.Signed>> ask(
      ListStatement list, ListStatement.@Nullable Signed before) {
    ByteString earlier = before == null ? ByteString.EMPTY : ByteString.copyFrom(before.json());
    return askAll(
        request(list.checkpoint()).setList(list.text()).setListBefore(earlier).build(),
        SECONDS.toMillis(AffectedLists.CHECK_SECONDS),
        reply -> {
          checkState(!reply.getList().isEmpty(), "it does not vouch for the list");
          return new ListStatement.Signed(checkpointOf(reply), reply.getList());
        });
  }

  private static ThreadPoolExecutor checker(String name) {
    return new ThreadPoolExecutor(
        1,
        1,
        0,
        MILLISECONDS,
        new ArrayBlockingQueue<>(MAX_CHECKS_QUEUED),
        Thread.ofPlatform().name(name).daemon().factory());
  }

  private SignRequest.Builder request(Checkpoint checkpoint) {
    return SignRequest.newBuilder()
        .setId(ids.incrementAndGet())
        .setOrigin(checkpoint.origin())
        .setSize(checkpoint.size())
        .setRoot(checkpoint.root());
  }

  private static Checkpoint.Signed checkpointOf(SignReply reply) {
    return new Checkpoint.Signed(reply.getCheckpoint(), reply.getEndorsement());
  }

  private <T> List<CompletableFuture<T>> askAll(
      SignRequest request, long timeoutMillis, Function<SignReply, T> reading) {
    return log.nodes().stream()
        .map(ReplicatedLog.NodeView::name)
        .filter(node -> !node.equals(name))
        .map(node -> ask(node, request, timeoutMillis).thenApply(reading))
        .toList();
  }

  private CompletableFuture<SignReply> ask(String node, SignRequest request, long timeoutMillis) {
    Question question = new Question(node, request.getId());
    CompletableFuture<SignReply> answer = new CompletableFuture<>();
    open.put(question, answer);
    send(node, PeerMessage.newBuilder().setSignRequest(request));
    return answer
        .orTimeout(timeoutMillis, MILLISECONDS)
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
    CompletableFuture<SignReply> answer = open.get(new Question(node, reply.getId()));
    if (answer != null) {
      answer.complete(reply);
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
        Runnable answer = () -> send(node, PeerMessage.newBuilder().setSignReply(reply));
        if (request.hasTally()) {
          countThen(
              counter,
              () -> vouch(node, own, request.getTally()).ifPresent(reply::setTally),
              answer);
        } else if (!request.getList().isEmpty()) {
          countThen(
              lister, () -> vouchForList(node, own, request).ifPresent(reply::setList), answer);
        } else {
          answer.run();
        }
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

  /** Answers without a count if too many wait, so that the other node need not time out. */
  private static void countThen(Executor on, Runnable count, Runnable answer) {
    try {
      var _ = CompletableFuture.runAsync(count, on).whenComplete((_, _) -> answer.run());
    } catch (RejectedExecutionException _) {
      answer.run();
    }
  }

  private Optional<String> vouch(String node, Checkpoint own, TallyRequest asked) {
    Tally tally = new Tally(own, asked.getManifestLeaf(), Moment.instant(asked.getUntilMicros()));
    try {
      if (history.agreesWith(tally, asked.getEvent())) {
        return Optional.of(signer.sign(tally).note());
      }
      LOG.error("refused to sign for {}: its bundle is not all that its selection holds", node);
    } catch (HistoryException | IllegalArgumentException e) {
      LOG.warn("cannot count a bundle for {}: {}", node, e.getMessage());
    }
    return Optional.empty();
  }

  private Optional<String> vouchForList(String node, Checkpoint own, SignRequest asked) {
    try {
      ListStatement list = ListStatement.parse(asked.getList());
      ByteString before = asked.getListBefore();
      if (list.checkpoint().equals(own)
          && lists.agreesWith(
              list, before.isEmpty() ? null : ListStatement.Signed.read(before.toByteArray()))) {
        return Optional.of(signer.sign(list).note());
      }
      LOG.error("refused to sign for {}: its page of a list differs from this node's", node);
    } catch (HistoryException | ListRefused | IllegalArgumentException | IllegalStateException e) {
      LOG.warn("cannot check a list for {}: {}", node, e.getMessage());
    }
    return Optional.empty();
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
    // A count may wait for a silent archive. It holds its own use of the history.
    for (ThreadPoolExecutor checker : List.of(counter, lister)) {
      checker.getQueue().clear();
      checker.shutdown();
    }
  }
}
