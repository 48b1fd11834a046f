package io.fenceline.log.intake;

import io.fenceline.log.share.FairQueue;
import io.fenceline.log.share.Shares;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Requests that wait for the log. Their {@link PendingRequest#line lines} take turns by weight. */
final class Backlog {
  /** Room for 40,000 lone revokes, or about 35 of the longest batches. */
  private static final long BYTES_FOR_ONE = 48 << 20;

  /** What a decoded item holds beside its text. */
  private static final long BYTES_PER_WEIGHT = 100;

  /** Half of the time for which a follower waits for the leader's answer. */
  private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A request in its line. */
  record Waiting(PendingRequest pending, String line, Shares.Account room) {
    private PendingRequest leave() {
      room.giveBack(bytesOf(pending));
      return pending;
    }
  }

  private final Shares memory = Shares.givingOne(BYTES_FOR_ONE);
  private final FairQueue<Waiting> waiting = new FairQueue<>();

  /** Returns false if its line has no room left. */
  boolean offer(PendingRequest pending, String line) {
    Shares.Account room = memory.of(line);
    boolean fits = room.tryTake(bytesOf(pending));
    if (fits) {
      waiting.add(line, new Waiting(pending, line, room));
    }
    return fits;
  }

  /** Whose turn it is, among those that are ready. It stays until it is {@link #take taken}. */
  @Nullable Waiting next(Predicate<Waiting> isReady) {
    return waiting.peek(isReady);
  }

  void take(Waiting next) {
    PendingRequest pending = next.leave();
    waiting.serve(next.line());
    waiting.charge(next.line(), (long) pending.weight() * pending.kind().charge);
  }

  /** Takes out those that have waited too long. */
  List<PendingRequest> dropStale(long nowNanos) {
    if (waiting.isEmpty()) {
      return List.of();
    }
    return waiting.drop(each -> nowNanos - each.pending().sinceNanos() > MAX_WAIT_NANOS).stream()
        .map(Waiting::leave)
        .toList();
  }

  private static long bytesOf(PendingRequest pending) {
    return pending.request().getSerializedSize() + BYTES_PER_WEIGHT * pending.weight();
  }
}
