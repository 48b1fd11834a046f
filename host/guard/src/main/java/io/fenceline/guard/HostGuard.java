package io.fenceline.guard;

import io.fenceline.base.Clock;
import io.fenceline.base.LeaseTerms;
import io.fenceline.base.Ticket;
import io.fenceline.guard.internal.core.KernelTimer;
import io.fenceline.guard.internal.core.NestedPermit;
import io.fenceline.guard.internal.core.OpenEffect;
import io.fenceline.guard.internal.core.OpenGuards;
import io.fenceline.guard.internal.core.Origin;
import io.fenceline.guard.internal.gate.Mappings;
import io.fenceline.guard.internal.gate.WriteGate;
import io.fenceline.guard.internal.intercept.Interception;
import io.fenceline.guard.internal.intercept.QueuedLines;
import io.fenceline.guard.internal.intercept.UnreadBytes;
import io.fenceline.guard.internal.shm.Table;
import io.fenceline.guard.sink.SocketSink;
import io.fenceline.guard.spi.ApplicationCode;
import io.fenceline.guard.spi.Counts;
import io.fenceline.guard.spi.QuickCheck;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The guard over a host directory. It adds waiting, and the current incarnation, to the core. */
final class HostGuard implements Guard, QuickCheck {
  /** Long enough for a new grant to reach the table across an election. */
  private static final long NEW_TICKET_WAIT_NANOS = 2_000_000_000;

  private static final long ROOM_FOR_A_RENEWAL_MILLIS = 500;
  private static final long MIN_POLL_NANOS = 100_000;
  private static final long MAX_POLL_NANOS = 10_000_000;

  /** How many tickets a full guard last refused this thread, so that its retries do not spin. */
  private static final ThreadLocal<Integer> TURNED_AWAY = ThreadLocal.withInitial(() -> 0);

  /** The held ticket for which this thread was last refused, for the same purpose. */
  private static final ThreadLocal<@Nullable Ticket> FOUND_HELD = new ThreadLocal<>();

  /** Short, since the thread may have other grants' jobs to do. */
  private static final Duration HELD_PAUSE = Duration.ofMillis(250);

  private final Enforcement enforcement;
  private final Clock clock;
  private final Path directory;
  private final PlainTopics plainTopics;

  /** Each signal opens it and puts up the next. With a lock, the guard would queue with waiters. */
  private final AtomicReference<CountDownLatch> nextSignal =
      new AtomicReference<>(new CountDownLatch(1));

  private final AtomicInteger waiters = new AtomicInteger();
  private final AtomicBoolean hasExplainedWait = new AtomicBoolean();
  private final GuardThread guardThread;
  private volatile boolean closed;
  private volatile Runnable beforeBareEffect = () -> {};

  HostGuard(GuardOptions options) throws IOException {
    enforcement = options.enforcement();
    clock = options.clock();
    directory = options.directory();
    plainTopics = new PlainTopics(options);
    if (enforcement == Enforcement.KERNEL_TIMER) {
      KernelTimer.checkUsable();
    }
    if (options.intercepts()) {
      Gate.declare(declaredByProperty());
      intercept();
      Mappings.checkEarlier(options.observes());
      WriteGate.turnOn(options.observes());
    }
    EffectRehearsal.runOnce(options);
    guardThread = GuardThread.start(options, waiters, this::signalWaiters);
    OpenGuards.add(this);
    ApplicationCode.addCaller();
  }

  /** For a {@link EffectRehearsal}. No agent knows of it, and it is never closed. */
  HostGuard(GuardOptions options, Attachment attachment) {
    enforcement = options.enforcement();
    clock = options.clock();
    directory = options.directory();
    plainTopics = new PlainTopics(options);
    guardThread = GuardThread.unstarted(options, attachment);
  }

  private static String[] declaredByProperty() {
    String list = System.getProperty("fenceline.gate.declare", "");
    return list.isBlank() ? new String[0] : list.split(",", -1);
  }

  private static void intercept() {
    try {
      Interception.install();
    } catch (NoClassDefFoundError missingModule) {
      throw new IllegalStateException(Interception.NEEDS, missingModule);
    }
  }

  @Override
  public <T extends @Nullable Object, X extends Exception> T call(
      List<Ticket> tickets, EffectOptions options, Call<T, X> effect) throws Refused, X {
    checkIfBare();
    OpenEffect permit;
    try {
      permit = open(fix(tickets), options);
    } catch (Refused refused) {
      NestedPermit.reportIfPassing(refused);
      throw refused;
    }
    return Checks.<T, X>callAndClose(this, permit, options, effect);
  }

  @Override
  public Permit begin(List<Ticket> tickets, EffectOptions options) throws Refused {
    checkIfBare();
    OpenEffect permit = open(fix(tickets), options);
    permit.coverThread();
    return permit;
  }

  @Override
  public void beforeEachBareEffect(Runnable check) {
    beforeBareEffect = check;
  }

  private void checkIfBare() {
    if (Permit.current() == null) {
      beforeBareEffect.run();
    }
  }

  private static List<Ticket> fix(List<Ticket> tickets) {
    if (tickets.isEmpty()) {
      throw new IllegalArgumentException("an effect needs at least one ticket");
    }
    return List.copyOf(tickets);
  }

  @Override
  public Permit beginForAll(EffectOptions options) throws Refused {
    return open(List.of(), options);
  }

  private OpenEffect open(List<Ticket> fixed, EffectOptions options) throws Refused {
    try {
      return openMakingRoom(fixed, options);
    } catch (Refused refused) {
      if (refused.isGuardFull()) {
        TURNED_AWAY.set(Math.max(1, fixed.size()));
      } else if (refused.isHeld()) {
        FOUND_HELD.set(refused.heldTicket());
      }
      Counts.REFUSALS.add(refused);
      throw refused;
    }
  }

  /** A socket's permits stay open until its next look, though their bytes may have arrived. */
  private OpenEffect openMakingRoom(List<Ticket> fixed, EffectOptions options) throws Refused {
    try {
      return openOnceKnown(fixed, options);
    } catch (Refused refused) {
      if (!refused.isGuardFull()) {
        throw refused;
      }
      SocketSink.releaseSent();
      return openOnceKnown(fixed, options);
    }
  }

  private OpenEffect openOnceKnown(List<Ticket> fixed, EffectOptions options) throws Refused {
    requireAllowed(options.enforcement());
    if (options.enforcement() == Enforcement.RECEIVER && !options.onReceiverClock()) {
      awaitNextLease(fixed, options.budget());
    }
    for (long waited = 0; waited < NEW_TICKET_WAIT_NANOS; ) {
      // With no permit for its last bytes, an open effect's abort would reset a socket that others
      // share.
      boolean lastFlush = options.sends() && !Origin.entered().isEmpty();
      OpenEffect permit =
          (lastFlush ? attachedEvenIfClosing() : attached()).core.tryBegin(fixed, options);
      if (permit != null) {
        permit.setGuard(this);
        return permit;
      }
      awaitNextAgent(options);
      // This polls, since the agent wakes no guard for a new grant.
      long before = System.nanoTime();
      LockSupport.parkNanos(Math.min(Math.max(waited / 4, MIN_POLL_NANOS), MAX_POLL_NANOS));
      waited += System.nanoTime() - before;
      if (Thread.currentThread().isInterrupted()) {
        break;
      }
    }
    throw Refused.leaseExpired("the ticket is newer than this host's table, or was never issued");
  }

  /**
   * Waits for a lease that the host asked for after this call began. A pause before then is not
   * part of that lease, and the receiver's countdown counts a later one.
   */
  private void awaitNextLease(List<Ticket> tickets, Duration limit) throws Refused {
    long sinceNanos = clock.bootNanos();
    if (!hasExplainedWait.getAndSet(true)) {
      System.err.println(
          "fenceline: each receiver-enforced permit waits up to 0.3 s for a new lease, in case this machine was paused. "
              + "To start at once, use ReceiverClock.begin, or withReceiverClock() where the machine's clock counts pauses.");
    }
    long startNanos = System.nanoTime();
    // A limit that is usually enough is not refused for one late renewal, only for a lost lease.
    long mostMillis =
        limit.toMillis() < ROOM_FOR_A_RENEWAL_MILLIS
            ? limit.toMillis()
            : LeaseTerms.MAX_LEASE_MILLIS;
    while (!attached().core.holdsLeaseAskedAfter(sinceNanos)) {
      check(tickets);
      if (System.nanoTime() - startNanos > mostMillis * 1_000_000
          || Thread.currentThread().isInterrupted()) {
        throw Refused.leaseExpired(
            "no new lease came within the receiver's limit; allow at least %d ms, or begin the effect through a ReceiverClock"
                .formatted(ROOM_FOR_A_RENEWAL_MILLIS));
      }
      LockSupport.parkNanos(MAX_POLL_NANOS);
    }
  }

  /** Receipts show the guard's enforcement, so no effect may be held by less. */
  private void requireAllowed(Enforcement effect) {
    if (effect == Enforcement.KERNEL_TIMER && enforcement == Enforcement.RECEIVER) {
      throw new IllegalStateException(
          "this guard was opened with Enforcement.RECEIVER, so it starts no direct effect");
    }
    if (effect == Enforcement.SELF_REPORTED && enforcement != Enforcement.SELF_REPORTED) {
      throw new IllegalStateException(
          "receipts would claim \"%s\" for a self-reported effect; open the guard with Enforcement.SELF_REPORTED"
              .formatted(enforcement.label()));
    }
  }

  @Override
  public void check(List<Ticket> tickets) throws Refused {
    requireOpen();
    if (!passesAtOnce(tickets)) {
      Checks.check(this, tickets);
    }
  }

  @Override
  public boolean passesAtOnce(List<Ticket> tickets) {
    Attachment attachment = guardThread.current();
    return attachment != null && attachment.core.confirmsNow(List.copyOf(tickets), Checks.MOMENT);
  }

  @Override
  public void requireLease() throws Refused {
    try {
      while (!attached().core.hasRoom(Checks.MOMENT)) {
        if (!awaitNextAgent(Checks.MOMENT) && !hasRoom(Checks.MOMENT)) {
          throw Refused.leaseExpired("this component holds no lease");
        }
      }
    } catch (Refused refused) {
      Counts.REFUSALS.add(refused);
      throw refused;
    }
  }

  /** Waits while a recalled lease would still have had room. Returns whether it did wait. */
  private boolean awaitNextAgent(EffectOptions options) throws Refused {
    boolean waited = false;
    while (attached().core.awaitsNextAgent(options)) {
      LockSupport.parkNanos(MAX_POLL_NANOS);
      if (Thread.currentThread().isInterrupted()) {
        throw Refused.leaseExpired("the host's agent has stopped");
      }
      waited = true;
    }
    return waited;
  }

  @Override
  public Lease lease() {
    Attachment attachment = guardThread.current();
    long now = clock.bootNanos();
    return new Lease(now, attachment == null ? now : attachment.core.leaseEndNanos());
  }

  @Override
  public Path hostDirectory() {
    return directory;
  }

  @Override
  public boolean disclosePlainTopic(String topic) throws Refused {
    return plainTopics.isRegistered(topic);
  }

  private Attachment attached() throws Refused {
    requireOpen();
    return attachedEvenIfClosing();
  }

  private Attachment attachedEvenIfClosing() throws Refused {
    Attachment attachment = guardThread.current();
    if (attachment == null) {
      throw Refused.leaseExpired(guardThread.whyDetached());
    }
    return attachment;
  }

  private void requireOpen() {
    if (closed) {
      throw new IllegalStateException("the guard is closed");
    }
  }

  @Override
  public BitSet findRevoked(List<Ticket> tickets) {
    return fromTable(table -> table.findRevoked(tickets), new BitSet());
  }

  @Override
  public BitSet findHeld(List<Ticket> tickets) {
    return fromTable(table -> table.findHeld(tickets), new BitSet());
  }

  @Override
  public boolean isForeign(Ticket ticket) {
    return fromTable(table -> table.isForeign(ticket), false);
  }

  @Override
  public long position() {
    return Math.max(0, fromTable(Table::position, 0L));
  }

  private <T> T fromTable(Function<Table, T> reader, T withoutTable) {
    Attachment attachment = guardThread.current();
    if (attachment == null) {
      return withoutTable;
    }
    T result = reader.apply(attachment.table);
    // The guard thread unmaps a table only after it has moved on.
    return attachment.equals(guardThread.current()) ? result : withoutTable;
  }

  @Override
  public boolean awaitLease(EffectOptions options, Duration timeout) throws InterruptedException {
    int tickets = TURNED_AWAY.get();
    TURNED_AWAY.remove();
    Duration left = pauseIfHeld(timeout);
    return await(() -> hasRoom(options) && hasEntriesFor(tickets), left);
  }

  /** Returns what is left of the timeout. */
  private Duration pauseIfHeld(Duration timeout) throws InterruptedException {
    Ticket held = FOUND_HELD.get();
    FOUND_HELD.remove();
    if (held == null) {
      return timeout;
    }
    long startNanos = System.nanoTime();
    Duration pause = timeout.compareTo(HELD_PAUSE) < 0 ? timeout : HELD_PAUSE;
    await(() -> findHeld(List.of(held)).isEmpty(), pause);
    return timeout.minusNanos(System.nanoTime() - startNanos);
  }

  private boolean hasEntriesFor(int tickets) {
    Attachment attachment = guardThread.current();
    return attachment != null && attachment.core.hasEntriesFor(tickets);
  }

  private boolean hasRoom(EffectOptions options) {
    Attachment attachment = guardThread.current();
    return attachment != null && attachment.core.hasRoom(options);
  }

  @Override
  public long awaitPositionAfter(long seen, Duration timeout) throws InterruptedException {
    await(() -> position() > seen, timeout);
    return position();
  }

  /** Returns early, and false, once the guard is closed. */
  private boolean await(BooleanSupplier done, Duration timeout) throws InterruptedException {
    if (done.getAsBoolean()) {
      return true;
    }
    if (waiters.incrementAndGet() == 1) {
      guardThread.wake();
    }
    try {
      long timeoutNanos = Math.max(0, TimeUnit.NANOSECONDS.convert(timeout));
      long startNanos = System.nanoTime();
      for (CountDownLatch signal = nextSignal.get();
          !done.getAsBoolean();
          signal = nextSignal.get()) {
        long leftNanos = timeoutNanos - (System.nanoTime() - startNanos);
        if (leftNanos <= 0 || closed) {
          return false;
        }
        boolean unused = Objects.requireNonNull(signal).await(leftNanos, TimeUnit.NANOSECONDS);
      }
      return true;
    } finally {
      waiters.decrementAndGet();
    }
  }

  private void signalWaiters() {
    if (waiters.get() > 0) {
      nextSignal.getAndSet(new CountDownLatch(1)).countDown();
    }
  }

  @Override
  public void close() {
    OpenGuards.remove(this);
    if (!closed) {
      QueuedLines.awaitWritten();
    }
    closed = true;
    signalWaiters();
    try {
      guardThread.abortUnlessSending();
      SocketSink.awaitSent(this);
      UnreadBytes.endWaitsForWhatIsRead();
    } finally {
      guardThread.close();
      plainTopics.close();
    }
  }
}
