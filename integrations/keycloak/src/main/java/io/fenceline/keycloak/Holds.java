package io.fenceline.keycloak;

import static io.fenceline.client.FencelineClient.await;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.FencelineException;
import io.fenceline.client.Hold;
import io.fenceline.client.Problem;
import io.fenceline.client.Targets;
import io.fenceline.receipt.Target;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jboss.logging.Logger;

/** Places and lifts the holds of {@link HoldEntity} rows. Any node may repeat any step. */
record Holds(Database database, FencelineClient fenceline) {
  /** In place of an id, for a hold that someone else has closed. */
  private static final long CLOSED = -1;

  private static final int NO_EPOCH = 1_000;
  private static final int START_SECONDS = 5;
  private static final Logger LOG = Logger.getLogger(Holds.class);

  /** Whether the log takes no holds yet. A node of release 0.4.0 does not know the request. */
  static boolean areOff(FencelineException failure) {
    return failure.problem().is(Problem.Kind.HOLDS_OFF)
        || failure.problem().is(Problem.Kind.NOT_FOUND);
  }

  /**
   * Whether the log itself says so. Without an answer Keycloak must start, since it keeps
   * withdrawals through an outage. Its token may not list holds, so it asks for one of no grant.
   */
  boolean areKnownToBeOff() {
    Target none = Targets.grant("(none)", "(none)", "(none)");
    try {
      var unused =
          await(
              fenceline
                  .beginHoldIn(none, NO_EPOCH, Hold.UNCONFIRMED, "a check", "keycloak-start")
                  .copy()
                  .completeOnTimeout(0L, START_SECONDS, TimeUnit.SECONDS));
      return false;
    } catch (FencelineException failure) {
      return areOff(failure);
    }
  }

  /** Yields false if the log refuses. A hold that someone has closed has had its answer. */
  static CompletableFuture<Boolean> isTaken(CompletableFuture<?> call) {
    return call.handle((id, failure) -> {
      try {
        FencelineClient.await(Outbox.settled(call));
        return true;
      } catch (FencelineException refusal) {
        if (areOff(refusal) || refusal.problem().is(Problem.Kind.INVALID)) {
          return false;
        }
        throw refusal;
      }
    });
  }

  /** If the log takes no holds yet, the row waits for that. */
  void place(HoldEntity row) {
    long id = row.hold == 0 ? ask(row) : 0;
    if (id != 0) {
      LOG.warnf("hold %d stops a grant of user %s: %s", id, row.userId, row.cause.reason);
      database.run(entities ->
          entities
              .createQuery("UPDATE HoldEntity h SET h.hold = :hold WHERE h.id = :id")
              .setParameter("hold", id)
              .setParameter("id", row.id)
              .executeUpdate());
    }
  }

  /** A hold that may be on its way is placed first, so that it cannot come after the lift. */
  void lift(HoldEntity row) {
    long id = row.hold == 0 ? ask(row) : row.hold;
    try {
      if (id > 0) {
        await(fenceline.beginLift(id, "Keycloak's doubt is settled"));
      }
    } catch (FencelineException failure) {
      // Someone else has closed it, and this token may not read their receipt.
      if (!failure.problem().is(Problem.Kind.NOT_DONE)
          && !failure.problem().is(Problem.Kind.FORBIDDEN)) {
        throw failure;
      }
    }
    database.run(entities ->
        entities
            .createQuery("DELETE FROM HoldEntity h WHERE h.id = :id")
            .setParameter("id", row.id)
            .executeUpdate());
  }

  /** Returns 0 if the log takes no holds. */
  private long ask(HoldEntity row) {
    try {
      return await(
          fenceline.beginHold(row.target(), row.cause.caseReference, row.cause.reason, row.id));
    } catch (FencelineException failure) {
      if (failure.problem().is(Problem.Kind.NOT_DONE)) {
        return CLOSED;
      }
      if (areOff(failure)) {
        return 0;
      }
      throw failure;
    }
  }
}
