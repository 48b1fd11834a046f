package io.fenceline.log.intake;

import io.fenceline.log.ledger.DoubtedEnds;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.log.time.EndTime;
import io.fenceline.log.time.JumpAhead;
import io.fenceline.log.time.StepBack;
import io.fenceline.protocol.pb.Expiry;
import io.fenceline.protocol.pb.Reply;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.Settling;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Has the holds of {@link DoubtedEnds} closed, and keeps the log's record of the jump current. */
public final class EndSettler {
  private static final long SPACING_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final Settling NOTHING =
      Settling.newBuilder().setStandingMicros(Long.MAX_VALUE).build();

  private final Ledger ledger;
  private final DoubtedEnds doubted;
  private final BiConsumer<Request, Consumer<Reply>> ask;
  private final Supplier<EndTime> time;
  private final BiConsumer<Expiry.Builder, Runnable> propose;
  private boolean inFlight;
  private long lookedNanos;

  /** The arguments are as those of an {@link Expirer} and of {@link DueWithdrawals}. */
  public EndSettler(
      Ledger ledger,
      Supplier<EndTime> time,
      BiConsumer<Expiry.Builder, Runnable> propose,
      BiConsumer<Request, Consumer<Reply>> ask) {
    this.ledger = ledger;
    this.ask = ask;
    this.doubted = ledger.doubtedEnds();
    this.time = time;
    this.propose = propose;
  }

  /** If it may not close holds, it only records the jump. */
  public void step(long nowNanos, boolean mayClose) {
    if (inFlight || Math.abs(nowNanos - lookedNanos) < SPACING_NANOS) {
      return;
    }
    lookedNanos = nowNanos;
    EndTime now = time.get();
    Settling settling = mayClose ? now.settling() : NOTHING;
    if (now.jumpMicros() != doubted.jumpMicros() || doubted.hasDue(settling)) {
      inFlight = true;
      propose.accept(
          Expiry.newBuilder().setJumpMicros(now.jumpMicros()).setSettling(settling),
          () -> inFlight = false);
    } else if (!JumpAhead.of(now).equals(JumpAhead.in(ledger.settings()))) {
      // First, since it may take over a step back from the other setting.
      inFlight = true;
      ask.accept(JumpAhead.of(now).asRequest(), _ -> inFlight = false);
    } else if (StepBack.of(now).jumpMicros() != StepBack.in(ledger.settings()).jumpMicros()) {
      inFlight = true;
      ask.accept(StepBack.of(now).asRequest(), _ -> inFlight = false);
    }
  }
}
