package io.fenceline.client;

import static io.fenceline.client.Problem.Kind.OVERLOADED;
import static io.fenceline.client.Problem.Kind.UNAVAILABLE;
import static java.util.stream.Collectors.joining;

import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientAgent;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.parsetools.RecordParser;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Carries calls to the best node, and moves them when that changes. One event loop owns it.
 *
 * <p>A call is never sent again for being slow, which would feed an overload. It moves when its
 * node stops answering probes or loses touch, and when another node takes the lead.
 */
final class Lane {
  private static final long TICK_MILLIS = 50;

  /** Which nodes can take a call. */
  sealed interface Route {
    Route HEALTHY = new Healthy();
    Route ANY = new Any();

    /** The leader if possible, else a node in touch with it. */
    record Healthy() implements Route {}

    /** The same, or failing that any node that answers. */
    record Any() implements Route {}

    /** The node with this name or API address. */
    record Only(String node) implements Route {}
  }

  /** A call in progress. It has no link while it rests or waits for a node. */
  private static final class Open {
    final Call call;
    final Route route;
    final long deadlineNanos;
    @Nullable Link link;
    int attempt;
    String lastRefusal = "";

    Open(Call call, Route route, long deadlineNanos) {
      this.call = call;
      this.route = route;
      this.deadlineNanos = deadlineNanos;
    }
  }

  private final Context loop;
  private final Duration patience;
  private final int capacity;
  private final List<Link> links;

  /** Callers add to it; all else happens on the loop. */
  private final Set<Open> open = ConcurrentHashMap.newKeySet();

  private final Set<Open> parked = new LinkedHashSet<>();
  private volatile boolean closed;
  private boolean ticking;
  private @Nullable Link best;
  private @Nullable Link lastLeader;

  /**
   * Makes a lane that connects on {@link #warmUp} or its first call.
   *
   * @param silence how long a node may leave a probe unanswered before its calls move
   * @param capacity the most calls that may be open
   */
  Lane(Context loop, HttpClientAgent http, Profile profile, Duration silence, int capacity) {
    this.loop = loop;
    this.patience = profile.patience();
    this.capacity = capacity;
    this.links =
        profile.nodes().stream()
            .map(Address::parse)
            .map(node -> new Link(node, http, profile.token(), silence.toNanos(), this::review))
            .toList();
  }

  void warmUp() {
    loop.runOnContext(_ -> startTicking());
  }

  void submit(Call call, Route route) {
    if (open.size() >= capacity) {
      call.fail(OVERLOADED.retryAfter(100, "this client has " + capacity + " calls open already"));
      return;
    }
    Open entry = new Open(call, route, System.nanoTime() + patience.toNanos());
    open.add(entry);
    if (closed) {
      close();
      return;
    }
    loop.runOnContext(_ -> {
      startTicking();
      dispatch(entry);
    });
  }

  /** Fails every open call, now and later. */
  void close() {
    closed = true;
    for (Open entry : List.copyOf(open)) {
      open.remove(entry);
      entry.call.fail(UNAVAILABLE.because("the client was closed before an answer came"));
    }
  }

  private void startTicking() {
    if (!ticking) {
      ticking = true;
      loop.owner().setPeriodic(TICK_MILLIS, _ -> tick());
      tick();
    }
  }

  private void tick() {
    long nowNanos = System.nanoTime();
    links.forEach(link -> link.tend(nowNanos, !open.isEmpty()));
    for (Open entry : open) {
      if (entry.call.finished()) {
        finish(entry);
      } else if (nowNanos - entry.deadlineNanos > 0) {
        fail(entry, UNAVAILABLE.because(explainSilence(entry, nowNanos)));
      }
    }
    review();
  }

  private String explainSilence(Open entry, long nowNanos) {
    return "no answer within %d ms (%s%s); %s"
        .formatted(
            patience.toMillis(),
            entry.lastRefusal,
            links.stream().map(link -> link.describe(nowNanos)).collect(joining("; ")),
            entry.call.ifUnanswered());
  }

  /** Chooses the best node, and sends there whatever is stranded. */
  private void review() {
    long nowNanos = System.nanoTime();
    best = choose(nowNanos);
    boolean newLeader = false;
    if (best != null && best.leads()) {
      newLeader = lastLeader != null && !best.equals(lastLeader);
      lastLeader = best;
    }
    if (newLeader) {
      moveFrom(_ -> true);
    } else if (best != null && !links.stream().allMatch(link -> link.healthy(nowNanos))) {
      moveFrom(link -> !link.healthy(nowNanos));
    }
    List<Open> waiting = List.copyOf(parked);
    parked.clear();
    waiting.forEach(this::dispatch);
  }

  /** Of two that claim the lead, the later claim is the live one. */
  private @Nullable Link choose(long nowNanos) {
    List<Link> healthy = links.stream().filter(link -> link.healthy(nowNanos)).toList();
    return healthy.stream()
        .filter(Link::leads)
        .max(Comparator.comparingLong(link -> link.leadsSinceNanos() - nowNanos))
        .or(() -> Optional.ofNullable(best).filter(healthy::contains))
        .or(() -> healthy.stream().findFirst())
        .orElse(null);
  }

  private void moveFrom(Predicate<Link> stranded) {
    for (Open entry : open) {
      if (entry.link != null && !(entry.route instanceof Route.Only) && stranded.test(entry.link)) {
        dispatch(entry);
      }
    }
  }

  private @Nullable Link linkFor(Route route) {
    return switch (route) {
      case Route.Healthy _ -> best;
      case Route.Any _ -> best != null ? best : answering(_ -> true);
      case Route.Only(String node) -> answering(link -> link.is(node));
    };
  }

  private @Nullable Link answering(Predicate<Link> wanted) {
    long nowNanos = System.nanoTime();
    return links.stream()
        .filter(wanted.and(link -> link.answers(nowNanos)))
        .findFirst()
        .orElse(null);
  }

  /** Starts a new attempt. An earlier one is ignored, not reset: servers limit stream resets. */
  private void dispatch(Open entry) {
    if (entry.call.finished()) {
      finish(entry);
      return;
    }
    int attempt = ++entry.attempt;
    Link link = linkFor(entry.route);
    entry.link = link;
    if (link == null) {
      parked.add(entry);
      return;
    }
    link.send(entry.call.next(), response -> read(entry, attempt, response))
        .onComplete(
            _ -> {
              if (entry.attempt == attempt) {
                dispatch(entry);
              }
            },
            cause -> {
              if (entry.attempt == attempt) {
                refused(entry, cause);
              }
            });
  }

  private Future<Void> read(Open entry, int attempt, HttpClientResponse response) {
    if (response.statusCode() >= 300) {
      return response
          .body()
          .map(body -> Wire.decode(body.getBytes(), Problem.class))
          .compose(problem -> Future.failedFuture(new FencelineException(problem)));
    }
    if (Wire.JSON_LINES.equals(response.getHeader("content-type"))) {
      response.handler(RecordParser.newDelimited("\n", line -> deliver(entry, attempt, line)));
      return response.end();
    }
    return response.body().onSuccess(body -> deliver(entry, attempt, body)).mapEmpty();
  }

  private void deliver(Open entry, int attempt, Buffer document) {
    if (entry.attempt == attempt) {
      try {
        entry.call.received(document.getBytes());
      } catch (UncheckedIOException | IllegalArgumentException e) {
        fail(entry, e);
      }
    }
  }

  private void refused(Open entry, Throwable cause) {
    entry.link = null;
    entry.lastRefusal = "last: " + cause.getMessage() + "; ";
    if (!(cause instanceof FencelineException refusal)) {
      // The connection broke. The next review has another, or knows that there is none.
      parked.add(entry);
      return;
    }
    Integer hintMillis = refusal.problem().retryAfterMillis();
    if (hintMillis == null) {
      fail(entry, refusal);
      return;
    }
    long restMillis = 1L + hintMillis + ThreadLocalRandom.current().nextInt(1 + hintMillis);
    loop.owner().setTimer(restMillis, _ -> dispatch(entry));
  }

  private void fail(Open entry, RuntimeException cause) {
    finish(entry);
    entry.call.fail(cause);
  }

  private void finish(Open entry) {
    entry.attempt++;
    entry.link = null;
    open.remove(entry);
    parked.remove(entry);
  }
}
