package io.fenceline.guard.internal.intercept;

import io.fenceline.base.Ticket;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.internal.core.HookPool;
import io.fenceline.guard.internal.core.OpenEffect;
import io.fenceline.guard.internal.gate.Destination;
import io.fenceline.guard.internal.gate.Exemptions;
import io.fenceline.guard.internal.gate.Output;
import io.fenceline.guard.internal.linux.LocalQueue;
import io.fenceline.guard.spi.Daemons;
import java.io.FileDescriptor;
import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Makes receipts wait for the reader of one pipe or Unix socket. The bytes are already the reader's
 * and cannot be taken back, so the wait has a limit, kills nothing, and never refuses a write.
 */
public final class UnreadBytes {
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(2);
  private static final Duration SHORTEST_WAIT = Duration.ofMillis(1_500);
  private static final EffectOptions WAITING =
      EffectOptions.receiverEnforced(LONGEST_WAIT).withReceiverClock().withAbort(() -> {});

  /** A write that has not reached the queue by then is not waited for. */
  private static final long WRITE_NANOS = 1_000_000_000;

  private static final long FIRST_POLL_NANOS = 1_000_000;
  private static final long LAST_POLL_NANOS = 20_000_000;

  /** For an effect that goes on after its write, and whose wait must be renewed in time. */
  private static final long LATE_POLL_NANOS = 400_000_000;

  /** In tickets. Readers that have stalled must leave most of a guard to other work. */
  private static final Semaphore ROOM = new Semaphore(1_024);

  /** A look may begin a permit, for which the timer's thread must not wait. */
  private static final Executor LOOKS = new HookPool();

  private static final UnreadBytes NEVER_ANY = new UnreadBytes();
  private static final WeakIdentityMap<UnreadBytes> KNOWN = new WeakIdentityMap<>();

  /** Those that have a {@link #queue}. */
  private static final Set<UnreadBytes> WATCHED = ConcurrentHashMap.newKeySet();

  private record Owner(Guard guard, List<Ticket> tickets) {}

  private final Map<Owner, Permit> waits = new HashMap<>();

  /** The permits whose bytes may be yet to arrive, and when the last write of each began. */
  private final Map<Permit, Long> writers = new HashMap<>();

  private volatile @Nullable LocalQueue queue;
  private volatile @Nullable Object watchedStream;
  private boolean isPolling;
  private volatile boolean isLatePollDue;

  private UnreadBytes() {}

  /** Call it before the effect writes to that stream or channel. */
  static void expectBeneath(@Nullable Object stream, OpenEffect effect) {
    FileDescriptor descriptor = effect.isDirect() ? Descriptors.beneath(stream) : null;
    if (descriptor != null && !Exemptions.isExempt()) {
      expect(stream, descriptor, effect);
    }
  }

  /** Call it before a write under that permit. */
  static void expect(@Nullable Object stream, FileDescriptor descriptor, Permit writer) {
    UnreadBytes known = KNOWN.get(descriptor);
    if (known == null) {
      boolean matters = LocalQueue.isOne(Descriptors.number(descriptor)) && matters(descriptor);
      known = KNOWN.computeIfAbsent(descriptor, () -> matters ? new UnreadBytes() : NEVER_ANY);
    }
    if (!known.equals(NEVER_ANY)) {
      try (Permit.Scope own = Permit.outside()) {
        known.add(stream, descriptor, writer);
      }
    }
  }

  /**
   * A wait that is still shown when the process ends would hold its grant's receipt for a lease.
   */
  public static void endWaitsForWhatIsRead() {
    WATCHED.forEach(each -> each.endWaits(Duration.ZERO));
  }

  /** A revoke kills a child, and so ends its reading. */
  private static boolean matters(FileDescriptor descriptor) {
    try {
      Output output = Outputs.peek(descriptor);
      return !output.isFree() && !(output.destination() instanceof Destination.Program);
    } catch (IOException closedMeanwhile) {
      return false;
    }
  }

  private synchronized void add(@Nullable Object stream, FileDescriptor descriptor, Permit writer) {
    if (queue == null) {
      LocalQueue copy = LocalQueue.copyOf(Descriptors.number(descriptor));
      if (copy == null) {
        return;
      }
      queue = copy;
      watchedStream = stream;
      WATCHED.add(this);
    }
    Owner owner = new Owner(writer.guard(), writer.tickets());
    boolean isNewWriter = writers.put(writer, System.nanoTime()) == null;
    if (!(stream instanceof SocketChannel
        && writer instanceof OpenEffect effect
        && effect.isInProgressHere())) {
      poll();
    } else if (isNewWriter) {
      // A request has been read once it is answered, and then no other thread need wake for it.
      effect.atEnd(() -> ended(effect));
      pollLate();
    }
    if (!waits.containsKey(owner) && ROOM.tryAcquire(owner.tickets.size())) {
      Permit wait = begin(owner);
      if (wait == null) {
        ROOM.release(owner.tickets.size());
      } else {
        waits.put(owner, wait);
      }
    }
  }

  private static @Nullable Permit begin(Owner owner) {
    try {
      return owner.guard.begin(owner.tickets, WAITING);
    } catch (Refused | IllegalStateException | IllegalArgumentException noPermit) {
      return null;
    }
  }

  /** The reader sees the end only once the copy is closed too. */
  static void closed(@Nullable Object stream) {
    if (stream instanceof SocketChannel) {
      WATCHED.stream().filter(each -> stream.equals(each.watchedStream)).forEach(UnreadBytes::poll);
    }
  }

  private synchronized void ended(Permit writer) {
    writers.remove(writer);
    endWaits(Duration.ZERO);
    if (!finishIfDone()) {
      poll();
    }
  }

  private void pollLate() {
    if (!isLatePollDue) {
      isLatePollDue = true;
      Daemons.schedule(
          () -> {
            isLatePollDue = false;
            if (queue != null) {
              LOOKS.execute(this::lookLate);
            }
          },
          LATE_POLL_NANOS);
    }
  }

  /** One look is enough while the writer's own permit is open. Polling would slow a busy host. */
  private synchronized void lookLate() {
    endWaits(SHORTEST_WAIT.plusNanos(LATE_POLL_NANOS));
    if (!finishIfDone()) {
      pollLate();
    }
  }

  private synchronized void poll() {
    if (!isPolling) {
      isPolling = true;
      lookAfter(FIRST_POLL_NANOS);
    }
  }

  private void lookAfter(long nanos) {
    Daemons.schedule(() -> LOOKS.execute(() -> look(nanos)), nanos);
  }

  private synchronized void look(long pauseNanos) {
    if (Descriptors.beneath(watchedStream) == null) {
      writers.clear();
    }
    endWaits(SHORTEST_WAIT);
    isPolling = !finishIfDone();
    if (isPolling) {
      lookAfter(Math.min(2 * pauseNanos, LAST_POLL_NANOS));
    }
  }

  private boolean finishIfDone() {
    LocalQueue copy = queue;
    if (copy != null && waits.isEmpty() && writers.isEmpty()) {
      copy.close();
      queue = null;
      watchedStream = null;
      WATCHED.remove(this);
    }
    return queue == null;
  }

  /** Of the waits that go on, it renews those that have less than {@code least} left. */
  private synchronized void endWaits(Duration least) {
    LocalQueue copy = queue;
    if (copy == null) {
      return;
    }
    writers.keySet().removeIf(writer -> writer.remaining().isZero());
    writers.values().removeIf(beganNanos -> System.nanoTime() - beganNanos > WRITE_NANOS);
    boolean isRead = copy.isEmpty();
    Set<Owner> writing = new HashSet<>();
    writers.keySet().forEach(writer -> writing.add(new Owner(writer.guard(), writer.tickets())));
    for (var each = waits.entrySet().iterator(); each.hasNext(); ) {
      var wait = each.next();
      if ((isRead && !writing.contains(wait.getKey()))
          || (!least.isZero() && !renew(wait, least))) {
        wait.getValue().close();
        ROOM.release(wait.getKey().tickets.size());
        each.remove();
      }
    }
  }

  /** Returns whether the wait goes on. */
  private static boolean renew(Map.Entry<Owner, Permit> wait, Duration least) {
    Permit last = wait.getValue();
    boolean due = last.abortedBy() == null && last.remaining().compareTo(least) < 0;
    Permit next = due ? begin(wait.getKey()) : null;
    if (next != null) {
      wait.setValue(next);
      last.close();
    }
    return !wait.getValue().remaining().isZero();
  }
}
