package io.fenceline.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.fenceline.history.HistoryException;
import io.fenceline.history.Mending;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.protocol.pb.PeerMessage;
import io.fenceline.raft.ReplicatedLog;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the history's {@link Mending}: it asks the other nodes for the records that this one has
 * lost, supplies theirs, and has the damaged snapshot replaced. It has a thread of its own.
 */
final class HistoryRepair implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryRepair.class);
  private static final long PERIOD_MILLIS = 100;
  private static final int STEPS_PER_QUESTION = 5;

  /** After so many steps in touch in which no node has supplied anything, the loss is named. */
  private static final int PATIENT_STEPS = 30;

  private static final int MAX_QUEUED = 64;

  private final String name;
  private final ReplicatedLog log;
  private final WorkingState state;
  private final Mending mending;
  private final BooleanSupplier inTouch;
  private final Supplier<CompletableFuture<Void>> snapshot;
  private final ScheduledThreadPoolExecutor thread =
      new ScheduledThreadPoolExecutor(
          1,
          Thread.ofPlatform().name("history-repair").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());
  private CompletableFuture<Void> saving = CompletableFuture.completedFuture(null);
  private ByteString wanted = ByteString.EMPTY;
  private long steps;
  private int stepsInVain;

  /** Takes what has a snapshot made, even if nothing has happened since the last. */
  HistoryRepair(
      String name,
      ReplicatedLog log,
      WorkingState state,
      BooleanSupplier inTouch,
      Supplier<CompletableFuture<Void>> snapshot) {
    this.name = name;
    this.log = log;
    this.state = state;
    this.mending = state.history().mending();
    this.inTouch = inTouch;
    this.snapshot = snapshot;
  }

  void start(Consumer<Throwable> onFatal) {
    Runnable step =
        () -> {
          try {
            step();
          } catch (IOException | RuntimeException e) {
            onFatal.accept(e);
          }
        };
    var _ = thread.scheduleWithFixedDelay(step, PERIOD_MILLIS, PERIOD_MILLIS, MILLISECONDS);
  }

  /** Completes once the other nodes have had their chance to supply what is lost. */
  CompletableFuture<Void> sought() {
    return mending.isSeeking()
        ? CompletableFuture.runAsync(
                () -> {}, CompletableFuture.delayedExecutor(PERIOD_MILLIS, MILLISECONDS, thread))
            .thenCompose(_ -> sought())
        : CompletableFuture.completedFuture(null);
  }

  /** Never blocks. */
  void received(String node, PeerMessage message) {
    if (thread.getQueue().size() < MAX_QUEUED) {
      thread.execute(() -> {
        try {
          answer(node, message);
        } catch (RuntimeException e) {
          LOG.warn("cannot exchange lost records with {}: {}", node, e.getMessage());
        }
      });
    }
  }

  private void answer(String node, PeerMessage message) {
    if (!message.getRecordsWanted().isEmpty()) {
      if (log.nodes().stream().anyMatch(member -> member.name().equals(node))) {
        mending
            .supply(message.getRecordsWanted())
            .ifPresent(records -> send(node, PeerMessage.newBuilder().setRecordsSupplied(records)));
      }
    } else if (mending.take(message.getRecordsSupplied())) {
      state.needsSnapshot().set(true);
      mending
          .wanted()
          .ifPresentOrElse(
              rest -> send(node, PeerMessage.newBuilder().setRecordsWanted(rest)),
              () ->
                  LOG.warn(
                      "{} has supplied the last of the lost records, and the history is whole",
                      node));
    }
  }

  private void step() throws IOException {
    if (mending.salvageIfSuspect()) {
      state.needsSnapshot().set(true);
    }
    ByteString now = mending.wanted().orElse(ByteString.EMPTY);
    boolean changed = !now.equals(wanted);
    wanted = now;
    stepsInVain = changed || !inTouch.getAsBoolean() ? 0 : Math.min(stepsInVain + 1, PATIENT_STEPS);
    boolean due = ++steps % STEPS_PER_QUESTION == 0;
    if (!wanted.isEmpty() && (changed || due)) {
      log.nodes().stream()
          .filter(node -> !node.name().equals(name))
          .forEach(node -> send(node.name(), PeerMessage.newBuilder().setRecordsWanted(wanted)));
    }
    if (!wanted.isEmpty() && stepsInVain == PATIENT_STEPS) {
      countLoss();
    }
    if (due
        && saving.isDone()
        && inTouch.getAsBoolean()
        && state.needsSnapshot().getAndSet(false)) {
      saving =
          snapshot
              .get()
              .exceptionally(_ -> {
                state.needsSnapshot().set(true);
                return null;
              });
    }
  }

  private void countLoss() {
    try {
      mending.recompute();
      mending.countLoss();
    } catch (HistoryException e) {
      LOG.warn("cannot tell yet which receipts are lost: {}", e.getMessage());
    }
  }

  private void send(String node, PeerMessage.Builder message) {
    log.send(node, message.setVersion(Ledger.FORMAT_VERSION).build().toByteArray());
  }

  @Override
  public void close() {
    thread.shutdownNow();
    thread.close();
  }
}
