package io.fenceline.sidecar;

import io.fenceline.base.Ticket;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Receiver-enforced permits held for another process. One that is not given back has an unknown
 * outcome, and stays open until its deadline. The guard limits how many there are.
 */
final class LentPermits implements AutoCloseable {
  private final Guard guard;
  private final Map<String, Permit> lent = new ConcurrentHashMap<>();

  LentPermits(Guard guard) {
    this.guard = guard;
  }

  /** Opens a permit, and returns a name for it that cannot be guessed. */
  String lend(List<Ticket> tickets, Duration limit) throws Refused {
    Permit permit = guard.begin(tickets, EffectOptions.receiverEnforced(limit).withAbort(() -> {}));
    String id = UUID.randomUUID().toString();
    lent.put(id, permit);
    CompletableFuture.delayedExecutor(limit.toNanos(), TimeUnit.NANOSECONDS)
        .execute(() -> giveUp(id));
    return id;
  }

  /** The effect can no longer land. Saying so late, or twice, does nothing. */
  void takeBack(String id) {
    Permit permit = lent.remove(id);
    if (permit != null) {
      permit.close();
    }
  }

  @Override
  public void close() {
    lent.keySet().forEach(this::giveUp);
  }

  private void giveUp(String id) {
    Permit permit = lent.remove(id);
    if (permit != null) {
      permit.outcomeUnknown();
      permit.close();
    }
  }
}
