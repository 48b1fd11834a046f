package io.fenceline.sidecar;

import io.fenceline.base.Ticket;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.internal.linux.Daemons;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The permits that other processes hold. The guard limits how many there are. */
final class LentPermits implements AutoCloseable {
  private static final long WATCH_NANOS = 20_000_000;

  /** A worker that has not given an aborted permit back is killed this long before its deadline. */
  private static final Duration KILL_LEAD = Duration.ofMillis(400);

  /** The tether acts only once the sidecar's memory is freed, as a socket's reset does. */
  private static final EffectOptions HELD =
      EffectOptions.sending(EffectOptions.DEFAULT.budget()).withAbort(() -> {});

  private record Loan(Permit permit, @Nullable Worker worker) {}

  private final Guard guard;
  private final Map<String, Loan> lent = new ConcurrentHashMap<>();

  LentPermits(Guard guard) {
    this.guard = guard;
  }

  /**
   * Opens a permit on the caller's word that a receiver enforces the limit. If it is not given
   * back, its outcome is unknown.
   *
   * @return a name for it that cannot be guessed
   */
  String lend(List<Ticket> tickets, Duration limit) throws Refused {
    return lend(guard.begin(tickets, EffectOptions.selfReported(limit).withAbort(() -> {})));
  }

  /** Lends a permit whose deadline is fixed. */
  String lend(Permit permit) {
    String id = add(new Loan(permit, null));
    Daemons.schedule(() -> giveUp(id), permit.remaining().toNanos());
    return id;
  }

  /**
   * Opens a permit that lasts while its tickets are current, and that the worker cannot outlive.
   */
  String lend(List<Ticket> tickets, Worker worker) throws Refused {
    try {
      String id = add(new Loan(guard.begin(tickets, HELD), worker));
      Daemons.schedule(() -> watch(id, worker), WATCH_NANOS);
      return id;
    } catch (Refused | RuntimeException refused) {
      worker.release();
      throw refused;
    }
  }

  /** Throws if the effect should stop. False if there is no such permit. */
  boolean check(String id) throws Refused {
    Loan loan = lent.get(id);
    if (loan != null) {
      loan.permit().check();
    }
    return loan != null;
  }

  /** The effect can no longer land. Saying so late, or twice, does nothing. */
  void takeBack(String id) {
    Loan loan = lent.remove(id);
    if (loan != null) {
      if (loan.worker() != null) {
        loan.worker().release();
      }
      loan.permit().close();
    }
  }

  /** Nothing would hold a worker's deadline from now on, so one that still has a permit dies. */
  @Override
  public void close() {
    lent.keySet().forEach(this::giveUp);
  }

  private String add(Loan loan) {
    String id = UUID.randomUUID().toString();
    lent.put(id, loan);
    return id;
  }

  private void watch(String id, Worker worker) {
    Loan loan = lent.get(id);
    if (loan == null) {
      return;
    }
    Permit permit = loan.permit();
    if (worker.hasEnded()) {
      takeBack(id);
    } else if (permit.remaining().compareTo(KILL_LEAD) <= 0) {
      giveUp(id);
    } else {
      Daemons.schedule(() -> watch(id, worker), WATCH_NANOS);
    }
  }

  private void giveUp(String id) {
    Loan loan = lent.remove(id);
    if (loan != null) {
      if (loan.worker() != null) {
        loan.worker().kill();
      }
      loan.permit().outcomeUnknown();
      loan.permit().close();
    }
  }
}
