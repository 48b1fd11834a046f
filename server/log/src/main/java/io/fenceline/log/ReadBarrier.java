package io.fenceline.log;

import io.fenceline.log.core.Core;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.protocol.pb.Reply;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Tells callers when this node has applied all that was committed before they asked. It asks the
 * leader for a read index and waits for that entry, so it rests on the majority and on no clock.
 * One question is out at a time, and all who ask meanwhile share the next.
 */
final class ReadBarrier {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final class Round {
    final CompletableFuture<Void> passed;
    final long beganNanos;
    long readIndex = Long.MAX_VALUE;

    Round(CompletableFuture<Void> passed, long beganNanos) {
      this.passed = passed;
      this.beganNanos = beganNanos;
    }

    void answered(Reply reply) {
      if (reply.hasAnswer()) {
        readIndex = reply.getAnswer().getIndex();
      } else {
        fail(reply.getRejection().getReason());
      }
    }

    void fail(String why) {
      passed.completeExceptionally(new IllegalStateException(why));
    }
  }

  private final AtomicReference<@Nullable CompletableFuture<Void>> next = new AtomicReference<>();
  private @Nullable Round round;
  private volatile boolean lags;

  /**
   * Whether the last round that ran its course waited in vain for an entry. Any thread may call.
   */
  boolean lags() {
    return lags;
  }

  /**
   * Any thread may call.
   *
   * @param wake has the core's thread take a step soon
   */
  CompletableFuture<Void> pass(Runnable wake) {
    CompletableFuture<Void> fresh = new CompletableFuture<>();
    CompletableFuture<Void> shared = next.compareAndExchange(null, fresh);
    if (shared == null) {
      wake.run();
    }
    return (shared == null ? fresh : shared).copy();
  }

  /** The core's thread calls this after each step. */
  void step(Core core, Ledger ledger, long nowNanos) {
    if (round != null && ledger.holds(round.readIndex)) {
      lags = false;
      round.passed.complete(null);
    } else if (round != null && nowNanos - round.beganNanos > TIMEOUT_NANOS) {
      lags = round.readIndex != Long.MAX_VALUE;
      round.fail("this node lags behind the log");
    }
    if (round == null || round.passed.isDone()) {
      CompletableFuture<Void> asked = next.getAndSet(null);
      round = asked == null ? null : new Round(asked, nowNanos);
      if (round != null) {
        core.call(CatchUp.SYNC, round::answered);
      }
    }
  }
}
