package io.fenceline.log.intake;

import io.fenceline.base.Clock;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.log.ledger.ReadAhead;
import io.fenceline.log.ledger.Requests;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.Request;
import io.fenceline.raft.ReplicatedLog;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers one term's reads from the leader's ledger, linearizably and without a log entry. Each
 * waits for a ReadIndex round that began after it came. One round is out at a time, and all who ask
 * meanwhile share the next.
 */
public final class Reads {
  /** And another millisecond for each target. */
  private static final long PATIENCE_MILLIS = 300;

  /** How long a read of one target does not wait for the readers, once they have failed one. */
  private static final long DISTRUST_NANOS = TimeUnit.SECONDS.toNanos(10);

  private record Read(
      Request request, CompletableFuture<ReadAhead> ahead, Consumer<@Nullable Answer> then) {}

  private final ReplicatedLog log;
  private final Ledger ledger;
  private final Executor thread;
  private final Clock clock;
  private final Deque<Read> waiting = new ArrayDeque<>();
  private int inRound;
  private long lastReadNanos;
  private volatile @Nullable Long readersFailedNanos;

  /** Takes the core's thread, which must run tasks and committed entries in the order given. */
  public Reads(ReplicatedLog log, Ledger ledger, Executor thread, Clock clock) {
    this.log = log;
    this.ledger = ledger;
    this.thread = thread;
    this.clock = clock;
  }

  /** The answer is null if no majority confirms that this node leads. */
  public void add(Request request, Consumer<@Nullable Answer> then) {
    waiting.add(new Read(request, readAhead(request), then));
  }

  /** How long the core's thread took for the answer that is being given. */
  public long lastReadNanos() {
    return lastReadNanos;
  }

  /** If the disk fails or hangs, the core's thread goes on and meets that, where it is noticed. */
  private CompletableFuture<ReadAhead> readAhead(Request request) {
    int targets = Requests.targets(request).size();
    Long failedNanos = readersFailedNanos;
    if (targets == 1 && failedNanos != null && System.nanoTime() - failedNanos < DISTRUST_NANOS) {
      return CompletableFuture.completedFuture(ReadAhead.NONE);
    }
    return ledger
        .readAheadOf(request)
        .orTimeout(PATIENCE_MILLIS + targets, TimeUnit.MILLISECONDS)
        .exceptionally(_ -> {
          if (targets == 1) {
            readersFailedNanos = System.nanoTime();
          }
          return ReadAhead.NONE;
        });
  }

  public void step() {
    if (inRound == 0 && !waiting.isEmpty()) {
      inRound = waiting.size();
      var _ =
          CompletableFuture.allOf(log.readIndex(), rowsRead())
              .whenComplete((_, cause) -> thread.execute(() -> end(cause == null)));
    }
  }

  private CompletableFuture<?> rowsRead() {
    return CompletableFuture.allOf(
        waiting.stream().map(Read::ahead).toArray(CompletableFuture[]::new));
  }

  /** Ends the term. A snapshot may replace the ledger after this. */
  public void stop() {
    inRound = waiting.size();
    end(false);
  }

  private void end(boolean confirmed) {
    for (; inRound > 0; inRound--) {
      Read read = waiting.remove();
      long startNanos = clock.bootNanos();
      Answer answer = confirmed ? ledger.read(read.request(), read.ahead().join()) : null;
      lastReadNanos = clock.bootNanos() - startNanos;
      read.then().accept(answer);
    }
  }
}
