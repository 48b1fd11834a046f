package io.fenceline.client;

import static io.fenceline.client.Problem.Kind.OVERLOADED;
import static io.fenceline.client.Problem.Kind.UNAVAILABLE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.vertx.core.Context;
import io.vertx.core.http.HttpClientAgent;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries calls to the best node, and moves them when that changes. One event loop owns it.
 *
 * <p>A failover with thousands of calls open must not feed on itself. So a call is never sent again
 * for being slow, and never twice at once to one node; an answer counts whichever attempt it
 * belongs to; sending is paced; and the loop's own delays are not held against a node.
 */
final class Lane {
  private static final long TICK_MILLIS = 25;

  /** While calls are stalled and no leader answers, every millisecond adds to the stall. */
  private static final long SEARCH_TICK_MILLIS = 5;

  /** A longer outage is no election, and its end should not meet a flood of probes. */
  private static final long SEARCH_NANOS = MILLISECONDS.toNanos(1_000);

  /** Looking at every open call is too dear for each tick, unless a node has just gone bad. */
  private static final long SWEEP_NANOS = MILLISECONDS.toNanos(200);

  /** After sending this many, the loop reads its sockets before it sends more. */
  private static final int BURST = 64;

  private static final int BROKEN_REST_MILLIS = 10;

  /** While calls succeed more often than this, there is no hurry to find a better node. */
  private static final long STALLED_NANOS = MILLISECONDS.toNanos(40);

  /**
   * What a lane is for.
   *
   * @param silence how long a node may leave a probe unanswered before its calls move
   * @param window the most requests, other than waits, that one node may have unanswered
   * @param capacity the most calls that may be open
   * @param capacityBytes the most that their bodies may take together
   */
  record Sizing(Duration silence, int window, int capacity, long capacityBytes) {}

  /** A call in progress. */
  private static final class Open {
    final Call call;
    final Route route;
    final long deadlineNanos;
    final int bytes;

    /** Every link on which an attempt is still out. */
    final List<Link> attempts = new ArrayList<>(1);

    /** The attempt that is relied on; null while the call is queued or resting. */
    @Nullable Link current;

    int overloads;
    String lastRefusal = "";

    Open(Call call, Route route, long deadlineNanos) {
      this.call = call;
      this.route = route;
      this.deadlineNanos = deadlineNanos;
      this.bytes = call.bodyBytes();
    }
  }

  private final Context loop;
  private final Duration patience;
  private final Sizing sizing;
  private final Links links;

  /** Callers add to it; all else happens on the loop. */
  private final Set<Open> open = ConcurrentHashMap.newKeySet();

  private final AtomicLong openBytes = new AtomicLong();

  private final Map<Route, Queue<Open>> queues = new HashMap<>();

  /** Calls that rest because a node had no leader. Finding one ends their rest early. */
  private final Set<Open> awaitingLeader = new HashSet<>();

  private boolean wasLed;
  private long ledNanos = System.nanoTime();
  private volatile boolean closed;
  private boolean ticking;
  private boolean pumpDue;
  private long tickNanos;
  private long sweptNanos = System.nanoTime();
  private long progressNanos = System.nanoTime() - STALLED_NANOS;
  private List<Link> wasStranding = List.of();

  /** Makes a lane that connects on {@link #warmUp} or its first call. */
  Lane(Context loop, HttpClientAgent http, Profile profile, Supplier<String> token, Sizing sizing) {
    this.loop = loop;
    this.patience = profile.patience();
    this.sizing = sizing;
    Runnable changed = () -> loop.runOnContext(unused -> review());
    this.links =
        new Links(
            profile.nodes().stream()
                .map(Address::parse)
                .map(node -> new Link(loop, node, http, token, sizing.silence(), changed))
                .toList());
  }

  void warmUp() {
    loop.runOnContext(unused -> startTicking());
  }

  void submit(Call call, Route route) {
    if (open.size() >= sizing.capacity() || openBytes.get() >= sizing.capacityBytes()) {
      String why =
          "this client has %d calls open, of %d bytes".formatted(open.size(), openBytes.get());
      call.fail(OVERLOADED.retryAfter(100, why));
      return;
    }
    Open entry = track(call, route, System.nanoTime() + patience.toNanos());
    if (closed) {
      close();
      return;
    }
    loop.runOnContext(unused -> {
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
      tickNanos = System.nanoTime();
      tick();
    }
  }

  private void tick() {
    if (closed) {
      return;
    }
    long nowNanos = System.nanoTime();
    long lateNanos = Math.max(0, nowNanos - tickNanos);
    boolean stalled = !open.isEmpty() && nowNanos - progressNanos > STALLED_NANOS;
    Link.Pace pace = pace(stalled, nowNanos);
    links.all().forEach(link -> link.tend(nowNanos, lateNanos, pace));
    links.judge(nowNanos);
    List<Link> stranding = links.all().stream().filter(links::strands).toList();
    if (nowNanos - sweptNanos >= SWEEP_NANOS || !wasStranding.containsAll(stranding)) {
      sweptNanos = nowNanos;
      sweep(nowNanos);
    }
    wasStranding = stranding;
    pump();
    long tickMillis = pace == Link.Pace.SEARCHING ? SEARCH_TICK_MILLIS : TICK_MILLIS;
    tickNanos = nowNanos + MILLISECONDS.toNanos(tickMillis);
    loop.owner().setTimer(tickMillis, unused -> tick());
  }

  private Link.Pace pace(boolean stalled, long nowNanos) {
    if (links.isLed()) {
      ledNanos = nowNanos;
    }
    if (!stalled) {
      return Link.Pace.IDLE;
    }
    return links.isLed() || nowNanos - ledNanos > SEARCH_NANOS
        ? Link.Pace.BUSY
        : Link.Pace.SEARCHING;
  }

  private void sweep(long nowNanos) {
    for (Open entry : open) {
      if (entry.call.finished()) {
        forget(entry);
      } else if (nowNanos - entry.deadlineNanos > 0) {
        giveUp(entry);
      } else if (isStranded(entry)) {
        retry(entry);
      }
    }
    // While no node answers, only a queue's head is looked at, and that may always be a live call.
    queues.values().forEach(queue -> queue.removeIf(entry -> entry.call.finished()));
    queues.values().removeIf(Queue::isEmpty);
  }

  private boolean isStranded(Open entry) {
    return entry.current != null
        && !(entry.route instanceof Route.Only)
        && links.strands(entry.current);
  }

  private void giveUp(Open entry) {
    forget(entry);
    entry.call.giveUp(
        "no answer within %d ms (%s%s)"
            .formatted(patience.toMillis(), entry.lastRefusal, links.describe()));
  }

  private void review() {
    links.judge(System.nanoTime());
    boolean led = links.isLed();
    if (led && !wasLed) {
      List.copyOf(awaitingLeader).forEach(this::retry);
      awaitingLeader.clear();
    }
    wasLed = led;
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
    parts.forEach(part -> enqueue(track(part, entry.route, entry.deadlineNanos)));
    entry.current = null;
    forget(entry);
    if (closed) {
      close();
    }
    pumpSoon();
    return true;
  }

  /** Revokes go first, and then the oldest call, however often it has been moved. */
  private void enqueue(Open entry) {
    entry.current = null;
    queues.computeIfAbsent(entry.route, unused -> new PriorityQueue<>(Lane::inTurn)).add(entry);
  }

  private static int inTurn(Open one, Open other) {
    int byUrgency = Boolean.compare(other.call.isUrgent(), one.call.isUrgent());
    return byUrgency != 0 ? byUrgency : Long.signum(one.deadlineNanos - other.deadlineNanos);
  }

  /** Sends what is queued, as far as the nodes' windows and one burst allow. */
  private void pump() {
    if (pumpDue || closed) {
      return;
    }
    int budget = BURST;
    for (Map.Entry<Route, Queue<Open>> each : List.copyOf(queues.entrySet())) {
      Link link = links.pick(each.getKey());
      Queue<Open> queue = each.getValue();
      while (budget > 0 && !queue.isEmpty()) {
        if (queue.element().call.finished()) {
          queue.remove();
        } else if (link != null && link.hasRoom(sizing.window())) {
          send(queue.remove(), link);
          budget--;
        } else {
          break;
        }
      }
    }
    if (budget == 0) {
      pumpSoon();
    }
  }

  private void pumpSoon() {
    if (!pumpDue && !closed) {
      pumpDue = true;
      loop.owner()
          .setTimer(
              1,
              unused -> {
                pumpDue = false;
                pump();
              });
    }
  }

  /** An earlier attempt is left to run, and not reset: it may yet answer first. */
  private void send(Open entry, Link link) {
    entry.current = link;
    if (entry.attempts.contains(link)) {
      return;
    }
    entry.attempts.add(link);
    Call.Attempt attempt = entry.call.next();
    link.send(attempt.exchange(), this::answered, document -> deliver(entry, attempt, document))
        .onComplete(outcome -> ended(entry, link, outcome.cause()));
  }

  /** A node's window has room again. */
  private void answered() {
    for (Queue<Open> queue : queues.values()) {
      if (!queue.isEmpty()) {
        pumpSoon();
      }
    }
  }

  private void deliver(Open entry, Call.Attempt attempt, Document document) {
    progressNanos = System.nanoTime();
    try {
      attempt.reader().accept(document);
    } catch (UncheckedIOException | IllegalArgumentException e) {
      fail(entry, e);
    }
  }

  private void ended(Open entry, Link link, @Nullable Throwable failure) {
    entry.attempts.remove(link);
    if (entry.call.finished()) {
      forget(entry);
    } else if (link.equals(entry.current)) {
      entry.current = null;
      if (failure == null) {
        rest(entry, 0);
      } else {
        refused(entry, failure);
      }
    }
  }

  private void refused(Open entry, Throwable cause) {
    entry.lastRefusal = "last: " + cause.getMessage() + "; ";
    if (!(cause instanceof FencelineException refusal)) {
      rest(entry, BROKEN_REST_MILLIS);
      return;
    }
    Integer hintMillis = refusal.problem().retryAfterMillis();
    if (hintMillis == null) {
      if (!split(entry, refusal.problem())) {
        fail(entry, refusal);
      }
    } else if (refusal.problem().is(OVERLOADED)) {
      rest(entry, (long) hintMillis << Math.min(entry.overloads++, 3));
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
      rest(entry, hintMillis);
    }
  }

  private void rest(Open entry, long millis) {
    after(millis, () -> retry(entry));
  }

  /** Queues calls again after between once and twice the time given. */
  private void after(long millis, Runnable requeue) {
    long jittered = 1 + millis + ThreadLocalRandom.current().nextLong(1 + millis);
    loop.owner()
        .setTimer(
            jittered,
            unused -> {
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
