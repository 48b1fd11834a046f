package io.fenceline.log.intake;

import static java.util.Objects.requireNonNull;

import io.fenceline.log.intake.Intake.PendingRequest;
import io.fenceline.log.share.FairQueue;
import io.fenceline.log.share.Shares;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Large requests that wait for the log. Their callers take turns, by weight. */
final class BatchQueue {
  private static final int PLACES_FOR_ONE = 32;

  /** Well within the time that its caller waits for an answer. */
  private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record Waiting(PendingRequest pending, Shares.Account places) {
    PendingRequest leave() {
      places.giveBack(1);
      return pending;
    }
  }

  private final Shares places = Shares.givingOne(PLACES_FOR_ONE);
  private final FairQueue<Waiting> waiting = new FairQueue<>();

  /** Returns false if its caller has no place left. */
  boolean offer(PendingRequest pending) {
    Shares.Account own = places.of(pending.caller());
    boolean fits = own.tryTake(1);
    if (fits) {
      waiting.add(pending.caller(), new Waiting(pending, own));
    }
    return fits;
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  PendingRequest first() {
    return next().pending();
  }

  /** Takes out the {@link #first}. */
  PendingRequest take() {
    PendingRequest pending = next().leave();
    waiting.serve(pending.caller());
    waiting.charge(pending.caller(), pending.weight());
    return pending;
  }

  /** Takes out those that have waited too long. */
  List<PendingRequest> dropStale(long nowNanos) {
    return waiting.drop(each -> nowNanos - each.pending().sinceNanos() > MAX_WAIT_NANOS).stream()
        .map(Waiting::leave)
        .toList();
  }

  private Waiting next() {
    return requireNonNull(waiting.peek(_ -> true));
  }
}
