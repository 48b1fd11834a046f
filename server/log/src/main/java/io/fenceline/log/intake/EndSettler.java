package io.fenceline.log.intake;

import io.fenceline.log.ledger.DoubtedEnds;
import io.fenceline.log.time.EndTime;
import io.fenceline.protocol.pb.Expiry;
import io.fenceline.protocol.pb.Settling;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/** Has the holds of {@link DoubtedEnds} closed. */
public final class EndSettler {
  private static final long SPACING_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final DoubtedEnds doubted;
  private final Supplier<EndTime> time;
  private final BiConsumer<Expiry.Builder, Runnable> propose;
  private boolean inFlight;
  private long lookedNanos;

  /** The arguments are as those of an {@link Expirer}. */
  public EndSettler(
      DoubtedEnds doubted, Supplier<EndTime> time, BiConsumer<Expiry.Builder, Runnable> propose) {
    this.doubted = doubted;
    this.time = time;
    this.propose = propose;
  }

  public void step(long nowNanos) {
    if (inFlight || doubted.isEmpty() || Math.abs(nowNanos - lookedNanos) < SPACING_NANOS) {
      return;
    }
    lookedNanos = nowNanos;
    Settling settling = time.get().settling();
    if (doubted.hasDue(settling)) {
      inFlight = true;
      propose.accept(Expiry.newBuilder().setSettling(settling), () -> inFlight = false);
    }
  }
}
