package io.fenceline.client;

import static io.fenceline.client.Problem.Kind.OVERLOADED;
import static io.fenceline.client.Problem.Kind.UNAVAILABLE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Carries calls to the best node, and moves them when that changes. One event loop owns it.
 *
 * <p>A failover with thousands of calls open must not cause a retry storm. So only the wait for a
 * receipt is sent again for being slow, from a follower to the leader; a call is never twice at
 * once at one node; an answer counts whichever attempt it belongs to; sending is paced; and the
 * loop's own delays are not held against a node.
 */
final class Lane {
  /** After sending this many, the loop reads its sockets before it sends more. */
  private static final int BURST = 64;

  /** Each kind leaves this much of a burst to each later kind that has calls waiting. */
  private static final int BURST_OF_A_KIND = 8;

  private static final List<Call.Kind> KINDS = List.of(Call.Kind.values());

  /**
   * A lane's limits.
   *
   * @param silenceMillis how long a node may leave a probe unanswered before its calls move
   * @param window how much of each kind of call but waits a node may have unanswered at first
   * @param widest what the {@link Window windows} of revokes and of grants may grow to
   * @param capacity the most calls that may be open
   * @param capacityBytes the most that their bodies may take together. Revokes are taken up to
   *     twice both.
   */
  record Limits(long silenceMillis, int window, int widest, int capacity, long capacityBytes) {}

  /** A call in progress. */
  private static final class Open {
    final Call call;
    final Route route;
    final long deadlineNanos;
    final int bytes;

    /** Every link on which an attempt is still out. */
    final List<NodeLink> attempts = new ArrayList<>(1);

    /** The attempt that is relied on; null while the call is queued or backing off. */
    @Nullable NodeLink current;

    /** Its deadline once it is accepted, which is never the earlier. */
    long receiptByNanos;

    /** The earliest of a queue goes first, and of two that are level the one queued first. */
    long turnNanos;

    long arrival;

    int overloads;
    String lastRefusal = "";

    Open(Call call, Route route, long deadlineNanos) {
      this.call = call;
      this.route = route;
      this.deadlineNanos = deadlineNanos;
      this.receiptByNanos = deadlineNanos;
      this.turnNanos = deadlineNanos;
      this.bytes = call.bodyBytes();
    }
  }

  private final Scheduler loop;
  private final Duration patience;
  private final Limits limits;
  private final NodeSelector links;

  /** Callers add to it; all else happens on the loop. */
  private final Set<Open> open = ConcurrentHashMap.newKeySet();

  private final AtomicLong openBytes = new AtomicLong();

  /** A call that waits for room holds up no other kind. */
  private final Map<Call.Kind, Map<Route, Queue<Open>>> queues = new EnumMap<>(Call.Kind.class);

  /** Calls that back off because a node had no leader. They are retried as soon as one is found. */
  private final Set<Open> awaitingLeader = new HashSet<>();

  private boolean hadLeader;
  private long leaderSeenNanos;
  private volatile boolean closed;
  private boolean ticking;
  private boolean pumpDue;
  private boolean gathering;
  private long arrivals;
  private long tickNanos;
  private long sweptNanos;
  private long progressNanos;
  private List<NodeLink> wereLeft = List.of();

  /** Makes a lane that connects on {@link #connect} or its first call. */
  Lane(
      Scheduler loop,
      NodeConnection.Connector connector,
      List<String> nodes,
      Duration patience,
      Limits limits) {
    this.loop = loop;
    this.patience = patience;
    this.limits = limits;
    leaderSeenNanos = loop.nanoTime();
    sweptNanos = leaderSeenNanos;
    progressNanos = leaderSeenNanos - MILLISECONDS.toNanos(ClientTimings.STALL);
    Runnable changed = () -> loop.execute(this::nodesChanged);
    this.links =
        new NodeSelector(
            nodes.stream()
                .map(Address::parse)
                .map(node -> new NodeLink(loop, node, connector, limits, changed))
                .toList());
  }

  void connect() {
    loop.execute(this::startTicking);
  }

  void submit(Call call, Route route) {
    // In an overload the others pile up, and must not shut revokes out.
    long times = call.kind() == Call.Kind.REVOKE ? 2 : 1;
    if (open.size() >= times * limits.capacity()
        || openBytes.get() >= times * limits.capacityBytes()) {
      String why =
          "this client has %d calls open, of %d bytes".formatted(open.size(), openBytes.get());
      call.fail(OVERLOADED.retryAfter(100, why));
      return;
    }
    Open entry = track(call, route, loop.nanoTime() + patience.toNanos());
    if (closed) {
      close();
      return;
    }
    loop.execute(() -> {
      startTicking();
      enqueue(entry);
      pump();
    });
  }

  private Open track(Call call, Route route, long deadlineNanos) {
    Open entry = new Open(call, route, deadlineNanos);
    openBytes.addAndGet(entry.bytes);
    open.add(entry);
    return entry;
  }

  /** Whether more than a window's worth of revokes waits to be sent, as in an outage. */
  boolean isBackedUp() {
    return queued(Call.Kind.REVOKE) > limits.window();
  }

  private int waitingForRoom() {
    return queued(Call.Kind.REVOKE)
        + queued(Call.Kind.GRANT)
        + queued(Call.Kind.LOOKUP)
        + queued(Call.Kind.OTHER);
  }

  private Map<Route, Queue<Open>> queuesOf(Call.Kind kind) {
    return queues.computeIfAbsent(kind, unused -> new HashMap<>());
  }

  private int queued(Call.Kind kind) {
    int size = 0;
    for (Queue<Open> queue : queuesOf(kind).values()) {
      size += queue.size();
    }
    return size;
  }

  boolean isClosed() {
    return closed;
  }

  /** Fails every open call, now and later. */
  void close() {
    closed = true;
    for (Open entry : List.copyOf(open)) {
      fail(entry, UNAVAILABLE.because("the client was closed before an answer came"));
    }
  }

  private void startTicking() {
    if (!ticking && !closed) {
      ticking = true;
      tickNanos = loop.nanoTime();
      tick();
    }
  }

  private void tick() {
    if (closed) {
      return;
    }
    long nowNanos = loop.nanoTime();
    long lateNanos = Math.max(0, nowNanos - tickNanos);
    boolean stalled =
        !open.isEmpty() && nowNanos - progressNanos > MILLISECONDS.toNanos(ClientTimings.STALL);
    NodeLink.ProbeRate rate = rate(stalled, nowNanos);
    links.all().forEach(link -> link.tick(nowNanos, lateNanos, rate));
    links.refresh(nowNanos);
    links.all().forEach(link -> link.seekAnotherNode(stalled && !links.hasHealthyNode(), nowNanos));
    sweepIfDue(nowNanos);
    pump();
    long tickMillis =
        rate == NodeLink.ProbeRate.SEARCHING ? ClientTimings.SEARCH_TICK : ClientTimings.TICK;
    tickNanos = nowNanos + MILLISECONDS.toNanos(tickMillis);
    loop.schedule(tickMillis, this::tick);
  }

  private NodeLink.ProbeRate rate(boolean stalled, long nowNanos) {
    if (links.hasLeader()) {
      leaderSeenNanos = nowNanos;
    }
    if (!stalled) {
      return NodeLink.ProbeRate.IDLE;
    }
    return links.hasLeader()
            || nowNanos - leaderSeenNanos > MILLISECONDS.toNanos(ClientTimings.SEARCH)
        ? NodeLink.ProbeRate.STALLED
        : NodeLink.ProbeRate.SEARCHING;
  }

  /** Call it before sending, or later calls fill a new leader's window ahead of those that move. */
  private void sweepIfDue(long nowNanos) {
    List<NodeLink> left = links.all().stream().filter(links::shouldLeave).toList();
    if (nowNanos - sweptNanos >= MILLISECONDS.toNanos(ClientTimings.SWEEP)
        || !wereLeft.containsAll(left)) {
      sweptNanos = nowNanos;
      sweep(nowNanos);
    }
    wereLeft = left;
  }

  private void sweep(long nowNanos) {
    for (Open entry : open) {
      if (entry.call.finished()) {
        forget(entry);
      } else if (isOutOfTime(entry, nowNanos)) {
        giveUp(entry);
      } else if (shouldMove(entry, nowNanos)) {
        retry(entry);
      } else {
        links.whyNone(entry.route).ifPresent(why -> fail(entry, UNAVAILABLE.because(why)));
      }
    }
    // While no node answers, only a queue's head is looked at, and that may always be a live call.
    for (Map<Route, Queue<Open>> each : queues.values()) {
      each.values().forEach(queue -> queue.removeIf(entry -> entry.call.finished()));
      each.values().removeIf(Queue::isEmpty);
    }
  }

  /** A revoke that has spent its patience in a queue still has the time that a receipt may need. */
  private boolean isOutOfTime(Open entry, long nowNanos) {
    long receiptNanos = Math.min(patience.toNanos(), MILLISECONDS.toNanos(ClientTimings.RECEIPT));
    if (entry.deadlineNanos - nowNanos > receiptNanos) {
      return false;
    }
    if (!entry.call.isAccepted()) {
      entry.receiptByNanos = nowNanos + receiptNanos;
      return nowNanos - entry.deadlineNanos > 0;
    }
    return nowNanos - entry.receiptByNanos > 0;
  }

  private boolean shouldMove(Open entry, long nowNanos) {
    return entry.current != null
        && !(entry.route instanceof Route.Only)
        && (links.shouldLeave(entry.current)
            || (links.hasLeader() && !entry.current.isLeader() && hasLateReceipt(entry, nowNanos)));
  }

  private boolean hasLateReceipt(Open entry, long nowNanos) {
    long ageNanos = nowNanos - entry.deadlineNanos + patience.toNanos();
    return ageNanos > MILLISECONDS.toNanos(ClientTimings.LATE_RECEIPT) && entry.call.isAccepted();
  }

  private void giveUp(Open entry) {
    forget(entry);
    entry.call.giveUp(
        "no answer within %d ms (%s%s)"
            .formatted(patience.toMillis(), entry.lastRefusal, links.describe()));
  }

  private void nodesChanged() {
    links.refresh(loop.nanoTime());
    boolean hasLeader = links.hasLeader();
    if (hasLeader && !hadLeader) {
      List.copyOf(awaitingLeader).forEach(this::retry);
      awaitingLeader.clear();
    }
    hadLeader = hasLeader;
    sweepIfDue(loop.nanoTime());
    pump();
  }

  private void retry(Open entry) {
    if (open.contains(entry) && !split(entry, null)) {
      enqueue(entry);
    }
  }

  /** Puts a call's parts in its place, with its deadline, if it has any. */
  private boolean split(Open entry, @Nullable Problem refusal) {
    List<Call> parts = entry.call.parts(refusal);
    if (parts.isEmpty()) {
      return false;
    }
    for (Call part : parts) {
      Open next = track(part, entry.route, entry.deadlineNanos);
      next.receiptByNanos = entry.receiptByNanos;
      next.turnNanos = entry.turnNanos;
      next.overloads = entry.overloads;
      enqueue(next);
    }
    entry.current = null;
    forget(entry);
    if (closed) {
      close();
    }
    pumpSoon();
    return true;
  }

  /** Of each kind, the oldest call goes first, however often it has moved. */
  private void enqueue(Open entry) {
    entry.current = null;
    entry.arrival = ++arrivals;
    queuesOf(entry.call.kind())
        .computeIfAbsent(entry.route, unused -> new PriorityQueue<>(Lane::byTurn))
        .add(entry);
  }

  private static int byTurn(Open one, Open other) {
    int sooner = Long.signum(one.turnNanos - other.turnNanos);
    return sooner != 0 ? sooner : Long.compare(one.arrival, other.arrival);
  }

  /** Sends what is queued, as far as the nodes' windows and one burst allow. */
  private void pump() {
    if (pumpDue || closed) {
      return;
    }
    int kept = 0;
    for (Call.Kind kind : KINDS) {
      kept += Math.min(BURST_OF_A_KIND, queued(kind));
    }
    int left = BURST - kept;
    boolean cutShort = false;
    for (Call.Kind kind : KINDS) {
      int queued = queued(kind);
      if (queued > 0) {
        left = sendFrom(queuesOf(kind), left + Math.min(BURST_OF_A_KIND, queued));
        cutShort |= left == 0;
      }
    }
    if (cutShort) {
      pumpSoon();
    }
  }

  /** Sends at most so many calls, and returns how many fewer it has sent. */
  private int sendFrom(Map<Route, Queue<Open>> byRoute, int most) {
    int budget = most;
    for (Map.Entry<Route, Queue<Open>> each : List.copyOf(byRoute.entrySet())) {
      NodeLink link = links.pick(each.getKey());
      Queue<Open> queue = each.getValue();
      while (budget > 0 && !queue.isEmpty()) {
        if (queue.element().call.finished()) {
          queue.remove();
        } else if (link != null && link.hasRoom(queue.element().call) && !gathers(queue, link)) {
          send(takeJoined(queue, link), link);
          budget--;
        } else {
          break;
        }
      }
    }
    return budget;
  }

  /** Whether a queue's first call waits for company, in which case a pump is due after that. */
  private boolean gathers(Queue<Open> queue, NodeLink link) {
    long nanos =
        queue.size() < ApiProtocol.MAX_GROUP ? link.releaseGathered(queue.element().call) : 0;
    if (nanos > 0 && !gathering) {
      gathering = true;
      loop.schedule(
          Math.max(1, NANOSECONDS.toMillis(nanos)),
          () -> {
            gathering = false;
            pump();
          });
    }
    return nanos > 0;
  }

  /**
   * Takes a queue's first call, joined with as many of the next as fit. Their deadlines are at most
   * a sweep apart, and the latest counts.
   */
  private Open takeJoined(Queue<Open> queue, NodeLink link) {
    Open first = queue.remove();
    Open last = first;
    Call joined = first.call;
    while (!queue.isEmpty() && !first.attempts.contains(link) && link.takesJoined(first.call)) {
      Open next = queue.element();
      boolean near =
          next.deadlineNanos - last.deadlineNanos >= 0
              && next.deadlineNanos - first.deadlineNanos
                  <= MILLISECONDS.toNanos(ClientTimings.SWEEP);
      Call both = near && !next.attempts.contains(link) ? joined.with(next.call) : null;
      if (both == null) {
        break;
      }
      joined = both;
      last = queue.remove();
      forget(last);
    }
    if (last.equals(first)) {
      return first;
    }
    Open entry = track(joined, first.route, last.deadlineNanos);
    entry.receiptByNanos = last.receiptByNanos;
    forget(first);
    if (closed) {
      close();
    }
    return entry;
  }

  private void pumpSoon() {
    if (!pumpDue && !closed) {
      pumpDue = true;
      loop.schedule(
          1,
          () -> {
            pumpDue = false;
            pump();
          });
    }
  }

  /** An earlier attempt is left to run, and not reset: it may yet answer first. */
  private void send(Open entry, NodeLink link) {
    entry.current = link;
    if (entry.attempts.contains(link)) {
      return;
    }
    entry.attempts.add(link);
    Call.Attempt attempt = entry.call.next();
    link.send(
            entry.call,
            attempt.exchange(),
            entry.overloads > 0,
            this::answered,
            document -> deliver(entry, attempt, document))
        .onComplete(outcome -> ended(entry, link, outcome.cause()));
  }

  /** A node's window has room again. */
  private void answered() {
    if (waitingForRoom() > 0) {
      pumpSoon();
    }
  }

  private void deliver(Open entry, Call.Attempt attempt, byte[] document) {
    progressNanos = loop.nanoTime();
    try {
      attempt.reader().accept(document);
    } catch (UncheckedIOException | IllegalArgumentException e) {
      fail(entry, e);
    }
  }

  private void ended(Open entry, NodeLink link, @Nullable Throwable failure) {
    entry.attempts.remove(link);
    if (entry.call.finished()) {
      forget(entry);
    } else if (link.equals(entry.current)) {
      entry.current = null;
      if (failure == null) {
        backOff(entry, 0);
      } else {
        refused(entry, link, failure);
      }
    }
  }

  private void refused(Open entry, NodeLink link, Throwable cause) {
    entry.lastRefusal = "last: " + cause.getMessage() + "; ";
    if (!(cause instanceof FencelineException refusal)) {
      backOff(entry, ClientTimings.SEARCH_PROBE);
      return;
    }
    Integer hintMillis = refusal.problem().retryAfterMillis();
    if (hintMillis == null) {
      if (!split(entry, refusal.problem())) {
        fail(entry, refusal);
      }
    } else if (refusal.problem().is(OVERLOADED)) {
      long millis = (long) hintMillis << Math.min(entry.overloads, 3);
      if (entry.overloads++ > 0) {
        // The refusal may be its own, so it must not keep pausing the calls behind it.
        entry.turnNanos = loop.nanoTime() + MILLISECONDS.toNanos(millis) + patience.toNanos();
      }
      // An older node may say this of a batch of grants that it has applied.
      if (link.takesGrantGroups()) {
        entry.call.turnedAway();
      }
      backOff(entry, millis);
    } else if (refusal.problem().is(UNAVAILABLE)) {
      awaitingLeader.add(entry);
      after(
          hintMillis,
          () -> {
            if (awaitingLeader.remove(entry)) {
              retry(entry);
            }
          });
    } else {
      backOff(entry, hintMillis);
    }
  }

  private void backOff(Open entry, long millis) {
    after(millis, () -> retry(entry));
  }

  /** Queues calls again after between once and twice the time given. */
  private void after(long millis, Runnable requeue) {
    long jittered = 1 + millis + loop.jitter(millis);
    loop.schedule(
        jittered,
        () -> {
          requeue.run();
          pumpSoon();
        });
  }

  private void fail(Open entry, RuntimeException cause) {
    forget(entry);
    entry.call.fail(cause);
  }

  private void forget(Open entry) {
    if (open.remove(entry)) {
      openBytes.addAndGet(-entry.bytes);
    }
  }
}
