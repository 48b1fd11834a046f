package io.fenceline.log.intake;

import io.fenceline.log.ledger.Ledger;
import io.fenceline.log.time.EndTime;
import io.fenceline.protocol.pb.Hold;
import io.fenceline.protocol.pb.Reply;
import io.fenceline.protocol.pb.Request;
import io.fenceline.receipt.HoldStep;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Has a leader turn each hold of a withdrawn grant into a revoke once its day is surely over.
 *
 * <p>Access has stopped already, so being late costs nothing. Holds are in order of age, so a
 * leader reads past each only once.
 */
public final class DueWithdrawals {
  /** Any token that may revoke can close a connector's hold. */
  public static final int RANK = 1;

  /** No token can have this name. */
  private static final String REQUESTER = "(end of hold)";

  private static final long GRACE_MICROS = TimeUnit.DAYS.toMicros(1);

  /** More than a day, on a boot clock of any allowed rate. */
  private static final long WATCH_NANOS = TimeUnit.HOURS.toNanos(30);

  private static final long SPACING_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int AT_ONCE = 200;

  private final Ledger ledger;
  private final Supplier<EndTime> time;
  private final BiConsumer<Request, Consumer<Reply>> ask;

  /** No withdrawn grant's hold up to this id is open. */
  private long done;

  /** This leader has itself watched the holds up to this id grow old, whatever their dates say. */
  private long watched;

  private long watching;
  private long watchEndsNanos;
  private long nextNanos;
  private boolean inFlight;

  /** Takes what serves a request as it would a caller's. */
  public DueWithdrawals(
      Ledger ledger,
      Supplier<EndTime> time,
      BiConsumer<Request, Consumer<Reply>> ask,
      long nowNanos) {
    this.ledger = ledger;
    this.time = time;
    this.ask = ask;
    watchEndsNanos = nowNanos;
    nextNanos = nowNanos + SPACING_NANOS;
  }

  /** Closes connectors' holds in the log's own name. */
  public static Request.Builder closing(Collection<Long> holds, boolean revoke, String reason) {
    Request.Builder request = Request.newBuilder();
    request
        .getLiftBuilder()
        .addAllHolds(holds)
        .setRequester(REQUESTER)
        .setReason(reason)
        .setRank(RANK)
        .setRevoke(revoke);
    return request;
  }

  public void step(long nowNanos) {
    if (nowNanos - watchEndsNanos >= 0) {
      watchEndsNanos = nowNanos + WATCH_NANOS;
      watched = watching;
      watching = ledger.position();
    }
    if (inFlight || nowNanos - nextNanos < 0 || ledger.holds().count() == 0) {
      return;
    }
    nextNanos = nowNanos + SPACING_NANOS;
    long limitMicros = time.get().surelyMicros() - GRACE_MICROS;
    if (watched > done || ledger.holds().oldestMicros() < limitMicros) {
      Request.Builder page = Request.newBuilder();
      page.getListHoldsBuilder().setAfter(done).setLimit(AT_ONCE);
      send(page, reply -> revoke(reply.getAnswer().getHoldsList(), limitMicros));
    }
  }

  private void revoke(List<Hold> page, long limitMicros) {
    List<Hold> old =
        page.stream()
            .takeWhile(hold ->
                hold.getId() <= watched
                    || Math.max(hold.getPlacedMicros(), hold.getPlacedByMicros()) < limitMicros)
            .toList();
    List<Long> due =
        old.stream()
            .filter(
                hold -> hold.getCaseReference().equals(HoldStep.OF_A_WITHDRAWAL) && !hold.getBar())
            .map(Hold::getId)
            .toList();
    if (!due.isEmpty()) {
      send(closing(due, true, "no replacement came within a day"), _ -> goOnAfter(old.getLast()));
    } else if (!old.isEmpty()) {
      goOnAfter(old.getLast());
    }
  }

  private void goOnAfter(Hold hold) {
    done = hold.getId();
    nextNanos -= SPACING_NANOS;
  }

  /** After a failure, the next look begins at the same hold. */
  private void send(Request.Builder request, Consumer<Reply> then) {
    inFlight = true;
    ask.accept(
        request.build(),
        reply -> {
          inFlight = false;
          if (reply.hasAnswer() && !reply.getAnswer().hasRejection()) {
            then.accept(reply);
          }
        });
  }
}
