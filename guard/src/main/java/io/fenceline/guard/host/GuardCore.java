package io.fenceline.guard.host;

import io.fenceline.base.Clock;
import io.fenceline.base.LeaseTerms;
import io.fenceline.base.Ticket;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Enforcement;
import io.fenceline.guard.Refused;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * One incarnation's leases and permits. It has no thread, file or system call of its own, so the
 * simulator runs it as it is. Any thread may call it.
 *
 * <p>Two rules keep it safe. An effect's tickets are shown in the slot before they are checked. And
 * a deadline is taken from a lease only if the tickets were current after that lease was taken.
 */
public final class GuardCore {
  /** The longest that {@link #wake} lets its caller sleep. */
  public static final long MAX_SLEEP_NANOS = 500_000_000;

  private static final long UNARMED = Long.MAX_VALUE;
  private static final String DAMAGED = "the host's shared memory is damaged, and will be rebuilt";

  private final Table table;
  private final GuardSlot slot;
  private final KillTimer timer;
  private final Clock clock;
  private final long abortLeadNanos;
  private final Executor hooks;
  private final GuardLease lease;
  private final List<OpenEffect> open = new ArrayList<>();

  private int timed;
  private long armedForNanos = UNARMED;
  private @Nullable String retiredBecause;

  /** The executor runs abort hooks, which may block. */
  public GuardCore(
      Table table,
      GuardSlot slot,
      KillTimer timer,
      Clock clock,
      Duration abortLead,
      Executor hooks) {
    this.table = table;
    this.slot = slot;
    this.timer = timer;
    this.clock = clock;
    this.hooks = hooks;
    abortLeadNanos = abortLead.toNanos();
    lease = new GuardLease(slot, clock);
  }

  /**
   * Acknowledges, renews and aborts. Call it when the bell rings, and at the latest after the time
   * that it returns, in nanoseconds.
   */
  public long wake() {
    // Before the lock, so that a busy worker cannot delay a receipt.
    slot.acknowledge(table.position());
    synchronized (this) {
      slot.settle();
      takeLease();
      // Remembered from here on, even if the table is put back.
      boolean unused = lease.isRecalled(table);
      if (!lease.fits(table) || table.state() == Table.State.RETIRED) {
        retire("the host's table is being replaced");
      }
      if (retiredBecause == null) {
        lease.askIfOffered(table.leaseSerial());
      }
      return tend();
    }
  }

  /**
   * The part of {@link #wake} that aborts and ends effects. It is all that a retired core needs.
   */
  public synchronized long tend() {
    long now = clock.bootNanos();
    // An effect may begin during the sleep, and nothing wakes the sleeper for its abort.
    long next = Math.min(now + MAX_SLEEP_NANOS, lease.nextAbortNanos(abortLeadNanos, now));
    for (int i = open.size() - 1; i >= 0; i--) {
      OpenEffect effect = open.get(i);
      if (!effect.closed && !effect.hookStarted) {
        if (review(effect, now) == null) {
          next = Math.min(next, abortAtNanos(effect));
        } else {
          startHook(effect);
        }
      }
      if (now >= effect.overNanos) {
        remove(effect);
      } else {
        next = Math.min(next, effect.overNanos);
      }
    }
    return next - now;
  }

  private void startHook(OpenEffect effect) {
    effect.hookStarted = true;
    hooks.execute(effect::runHook);
  }

  /** Aborts an effect for a reason that its own tickets do not show. */
  synchronized void abort(OpenEffect effect, Refused why) {
    if (!effect.closed && !effect.hookStarted) {
      if (review(effect, clock.bootNanos()) == null) {
        effect.abortedBy = why;
      }
      startHook(effect);
    }
  }

  Executor hooks() {
    return hooks;
  }

  long abortLeadNanos() {
    return abortLeadNanos;
  }

  /**
   * Opens a permit. Null means try again shortly: a ticket is newer than the table, or the lease
   * has been recalled. With no tickets, the permit holds back every revoke.
   */
  public synchronized @Nullable OpenEffect tryBegin(List<Ticket> tickets, EffectOptions options)
      throws Refused {
    if (retiredBecause != null) {
      throw Refused.leaseExpired(retiredBecause);
    }
    takeLease();
    slot.acknowledge(table.position());
    // This first look only spares the agent a stale ticket and the kernel a call.
    boolean current = allCurrent(tickets);
    requireRoom(options);
    if (!current || isHeldUp(null)) {
      return null;
    }
    OpenEffect effect = new OpenEffect(this, tickets, options);
    boolean allowed = false;
    try {
      add(effect);
      allowed = confirm(effect, options);
      return allowed ? effect : null;
    } finally {
      if (!allowed) {
        close(effect);
      }
    }
  }

  private void add(OpenEffect effect) {
    effect.deadlineNanos = lease.endNanos() - exitNanos(effect.sends);
    effect.entries = slot.show(effect.tickets.isEmpty() ? everyGrant(effect) : effect.tickets);
    effect.index = open.size();
    open.add(effect);
    if (effect.direct) {
      timed++;
      setTimer(Math.min(armedForNanos, effect.deadlineNanos));
    }
  }

  private List<Ticket> everyGrant(OpenEffect effect) {
    effect.positionAtStart = table.position();
    int stamp = (int) effect.positionAtStart & Integer.MAX_VALUE;
    return List.of(new Ticket(0, SlotLayout.EVERY_GRANT, 0, stamp));
  }

  /** The check that counts. The tickets are showing, and the timer is armed if it is needed. */
  private boolean confirm(OpenEffect effect, EffectOptions options) throws Refused {
    if (!allCurrent(effect.tickets) || isHeldUp(effect)) {
      return false;
    }
    long now = requireRoom(options);
    if (!effect.direct) {
      effect.deadlineNanos = now + options.budget().toNanos();
      effect.overNanos = surelyAfter(effect.deadlineNanos, now);
    }
    return true;
  }

  /** Whether such an effect would be started now under a current ticket. */
  public synchronized boolean hasRoom(EffectOptions options) {
    return leaseCovers(options) && !isHeldUp(null);
  }

  /** Whether only a recall holds such an effect up, so that the next agent is worth waiting for. */
  public synchronized boolean awaitsNextAgent(EffectOptions options) {
    return leaseCovers(options) && isHeldUp(null);
  }

  /**
   * Whether a recall keeps this thread from starting an effect. One that is inside another effect
   * may go on: the agent is waiting for that, and so will not see the slot empty in between.
   */
  private boolean isHeldUp(@Nullable OpenEffect starting) {
    if (!lease.isRecalled(table)) {
      return false;
    }
    long now = clock.bootNanos();
    return open.stream()
        .noneMatch(effect -> !effect.equals(starting) && effect.isThisThreadsAt(now));
  }

  private boolean leaseCovers(EffectOptions options) {
    if (retiredBecause != null) {
      return false;
    }
    takeLease();
    return tableFault() == null && lease.endNanos() - clock.bootNanos() >= neededNanos(options);
  }

  public synchronized long leaseEndNanos() {
    takeLease();
    return lease.endNanos();
  }

  /** Whether the agent has granted a request that was made in the last {@code nanos}. */
  public synchronized boolean renewedWithin(long nanos) {
    return clock.bootNanos() - lease.renewedAtNanos() < nanos;
  }

  /** Starts nothing more, and aborts what is open. */
  public synchronized void retire(String why) {
    if (retiredBecause == null) {
      retiredBecause = why;
      tend();
      slot.release();
    }
  }

  public synchronized boolean isRetired() {
    return retiredBecause != null;
  }

  /** Whether it is retired and no effect can land, after which it never touches its memory. */
  public synchronized boolean isDrained() {
    return retiredBecause != null && open.isEmpty();
  }

  synchronized long remainingNanos(OpenEffect effect) {
    if (effect.closed) {
      return 0;
    }
    takeLease();
    return Math.max(0, effect.deadlineNanos - clock.bootNanos());
  }

  synchronized void check(OpenEffect effect) throws Refused {
    if (effect.closed) {
      return;
    }
    takeLease();
    Refused why = review(effect, clock.bootNanos());
    if (why != null) {
      throw why;
    }
  }

  synchronized void close(OpenEffect effect) {
    boolean wasTimed = effect.needsTimer();
    boolean wasClosed = effect.closed;
    effect.closed = true;
    if (wasClosed || effect.index < 0) {
      return;
    }
    if (wasTimed) {
      timed--;
      if (timed == 0 || effect.deadlineNanos < lease.endNanos()) {
        setTimer(earliestDeadline());
      }
    }
    if (!effect.outcomeUnknown) {
      remove(effect);
    } else if (effect.direct) {
      effect.overNanos = surelyAfter(effect.deadlineNanos, clock.bootNanos());
    }
  }

  private void remove(OpenEffect effect) {
    OpenEffect last = open.remove(open.size() - 1);
    if (effect.index < open.size()) {
      last.index = effect.index;
      open.set(effect.index, last);
    }
    effect.index = -1;
    slot.hide(effect.entries);
  }

  /** Takes any new lease, and moves on the deadline of each direct effect that is still current. */
  private void takeLease() {
    if (retiredBecause != null || !lease.takeAnswer() || timed == 0) {
      return;
    }
    for (OpenEffect effect : open) {
      if (effect.needsTimer() && objection(effect) == null) {
        effect.deadlineNanos = lease.endNanos() - exitNanos(effect.sends);
      }
    }
    setTimer(earliestDeadline());
  }

  private long earliestDeadline() {
    long earliest = UNARMED;
    for (int i = 0; timed > 0 && i < open.size(); i++) {
      if (open.get(i).needsTimer()) {
        earliest = Math.min(earliest, open.get(i).deadlineNanos);
      }
    }
    return earliest;
  }

  private void setTimer(long deadlineNanos) {
    if (deadlineNanos == armedForNanos) {
      return;
    }
    if (deadlineNanos == UNARMED) {
      timer.disarm();
    } else {
      timer.arm(deadlineNanos);
    }
    armedForNanos = deadlineNanos;
  }

  /** Why the effect must stop, or null. Once there is a reason, it stays. */
  private @Nullable Refused review(OpenEffect effect, long nowNanos) {
    Refused why = effect.abortedBy;
    if (why == null) {
      why = retiredBecause == null ? objection(effect) : Refused.leaseExpired(retiredBecause);
    }
    if (why == null && nowNanos >= abortAtNanos(effect)) {
      why = Refused.leaseExpired("the permit's time is up");
    }
    effect.abortedBy = why;
    return why;
  }

  private long abortAtNanos(OpenEffect effect) {
    return effect.direct ? effect.deadlineNanos - abortLeadNanos : effect.deadlineNanos;
  }

  /** Why tickets that were current can no longer be taken to be, or null. */
  private @Nullable Refused objection(OpenEffect effect) {
    if (effect.tickets.isEmpty() && table.position() != effect.positionAtStart) {
      return Refused.leaseExpired("a revoke is waiting for this effect");
    }
    try {
      String fault = allCurrent(effect.tickets) ? tableFault() : DAMAGED;
      return fault == null ? null : Refused.leaseExpired(fault);
    } catch (Refused refused) {
      return refused;
    } catch (IllegalArgumentException clusterOverwritten) {
      return Refused.leaseExpired(DAMAGED);
    }
  }

  /** False if a ticket is newer than the table. A revoked ticket counts before any other fault. */
  private boolean allCurrent(List<Ticket> tickets) throws Refused {
    if (!table.hasCluster()) {
      throw Refused.leaseExpired("the host's agent has not heard from the log");
    }
    boolean current = true;
    boolean damaged = false;
    for (int i = 0; i < tickets.size(); i++) {
      Ticket ticket = tickets.get(i);
      if (!ticket.isOf(table.cluster())) {
        throw new IllegalArgumentException(
            "the ticket is from cluster ...%08x, and this host serves cluster %016x"
                .formatted((int) ticket.cluster(), table.cluster()));
      }
      switch (table.standing(ticket)) {
        case CURRENT -> {}
        case REVOKED -> throw Refused.revoked(ticket);
        case NEVER_ISSUED -> throw Refused.neverIssued(ticket);
        case AHEAD -> current = false;
        case DAMAGED -> {
          damaged = true;
          int app = TableLayout.appCell(ticket.app());
          slot.suspect(ticket.app() < table.apps() && !table.isSound(app) ? app : ticket.grant());
        }
      }
    }
    if (damaged) {
      throw Refused.leaseExpired(DAMAGED);
    }
    return current;
  }

  private @Nullable String tableFault() {
    return switch (table.state()) {
      case SERVING -> lease.fits(table) ? null : DAMAGED;
      case CLOCK_FAULT -> "the host's clock runs too fast or too slow";
      case RETIRED -> "the host's table is being replaced";
    };
  }

  /** Returns the time at which the lease was seen to have room. */
  private long requireRoom(EffectOptions options) throws Refused {
    String fault = tableFault();
    if (fault != null) {
      throw Refused.leaseExpired(fault);
    }
    long now = clock.bootNanos();
    if (lease.endNanos() - now < neededNanos(options)) {
      throw Refused.leaseExpired(
          lease.endNanos() > now
              ? "too little of the lease is left for this effect"
              : "this component holds no lease");
    }
    return now;
  }

  private long neededNanos(EffectOptions options) {
    boolean direct = options.enforcement() == Enforcement.KERNEL_TIMER;
    return options.budget().toNanos() + (direct ? abortLeadNanos + exitNanos(options.sends()) : 0);
  }

  private long exitNanos(boolean sends) {
    return sends ? timer.exitNanos() : 0;
  }

  /** When the slowest clock has reached the deadline, even if this one is the fastest. */
  private static long surelyAfter(long deadlineNanos, long nowNanos) {
    double stretch = LeaseTerms.FASTEST_RATE / LeaseTerms.SLOWEST_RATE;
    return nowNanos + (long) Math.ceil(Math.max(0, deadlineNanos - nowNanos) * stretch);
  }
}
