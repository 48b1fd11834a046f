package io.fenceline.log.intake;

import io.fenceline.log.intake.PendingRequest.Kind;
import io.fenceline.log.share.FairQueue;
import io.fenceline.log.share.Shares;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Requests that wait for the log. Revokes get twice the weight of all other kinds together, however
 * many callers those have, and have memory of their own. Within each of the two, the {@link
 * PendingRequest#line lines} take turns by weight.
 */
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

  private record Side(Shares memory, FairQueue<Waiting> waiting) {
    Side() {
      this(Shares.givingOne(BYTES_FOR_ONE), new FairQueue<>());
    }
  }

  private final Side revokes = new Side();
  private final Side others = new Side();

  /** The weight that revokes have had beyond their share, while both sides have been waiting. */
  private long revokesLead;

  /** Returns false if its line has no room left. */
  boolean offer(PendingRequest pending, String line) {
    Side side = sideOf(pending);
    Shares.Account room = side.memory().of(line);
    boolean fits = room.tryTake(bytesOf(pending));
    if (fits) {
      side.waiting().add(line, new Waiting(pending, line, room));
    }
    return fits;
  }

  boolean hasRevokes() {
    return !revokes.waiting().isEmpty();
  }

  /** Whose turn it is, among those that are ready. It stays until it is {@link #take taken}. */
  @Nullable Waiting next(Predicate<Waiting> isReady) {
    Waiting first = (revokesLead <= 0 ? revokes : others).waiting().peek(isReady);
    return first != null ? first : (revokesLead <= 0 ? others : revokes).waiting().peek(isReady);
  }

  void take(Waiting next) {
    PendingRequest pending = next.leave();
    FairQueue<Waiting> waiting = sideOf(pending).waiting();
    waiting.serve(next.line());
    waiting.charge(next.line(), pending.weight());
    long lead = pending.kind() == Kind.REVOKE ? pending.weight() : -2L * pending.weight();
    revokesLead = hasRevokes() && !others.waiting().isEmpty() ? revokesLead + lead : 0;
  }

  /** Takes out those that have waited too long. */
  List<PendingRequest> dropStale(long nowNanos) {
    if (!hasRevokes() && others.waiting().isEmpty()) {
      return List.of();
    }
    Predicate<Waiting> isStale = each -> nowNanos - each.pending().sinceNanos() > MAX_WAIT_NANOS;
    return Stream.of(others, revokes)
        .flatMap(side -> side.waiting().drop(isStale).stream())
        .map(Waiting::leave)
        .toList();
  }

  private Side sideOf(PendingRequest pending) {
    return pending.kind() == Kind.REVOKE ? revokes : others;
  }

  private static long bytesOf(PendingRequest pending) {
    return pending.request().getSerializedSize() + BYTES_PER_WEIGHT * pending.weight();
  }
}
