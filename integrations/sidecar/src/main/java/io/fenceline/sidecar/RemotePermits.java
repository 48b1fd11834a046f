package io.fenceline.sidecar;

import static java.util.Comparator.comparingInt;
import static java.util.stream.Collectors.groupingBy;

import io.fenceline.base.Ticket;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.spi.Daemons;
import io.fenceline.guard.spi.LinePipes;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** The permits that other processes hold. The guard limits how many there are. */
final class RemotePermits implements AutoCloseable {
  static final long WATCH_NANOS = 20_000_000;

  private static final long STOP_NANOS = 5_000_000_000L;

  /** A worker that has not released an aborted permit is killed this long before its deadline. */
  static final Duration KILL_LEAD = Duration.ofMillis(400);

  /** The death signal is sent only once the sidecar's memory is freed, as a socket's reset does. */
  static final EffectOptions HELD =
      EffectOptions.sending(EffectOptions.DEFAULT.budget()).withAbort(() -> {});

  private record Entry(Permit permit, @Nullable Worker worker) {}

  /** Each has a thread. */
  private static final int MAX_SESSIONS = 1_024;

  private final Guard guard;
  private final Set<Session> sessions = ConcurrentHashMap.newKeySet();
  private final Map<String, Entry> open = new ConcurrentHashMap<>();

  RemotePermits(Guard guard) {
    this.guard = guard;
  }

  /**
   * Opens a permit whose limit the caller says a receiver enforces. If it is not released, its
   * outcome is unknown.
   *
   * @return an id for it that cannot be guessed
   */
  String issue(List<Ticket> tickets, Duration limit) throws Refused {
    return issue(guard.begin(tickets, EffectOptions.selfReported(limit).withAbort(() -> {})));
  }

  /** Issues a permit whose deadline is fixed. */
  String issue(Permit permit) {
    String id = add(new Entry(permit, null));
    Daemons.schedule(() -> abandon(id), permit.remaining().toNanos());
    return id;
  }

  /**
   * Opens a permit that lasts while its tickets are current, and that the worker cannot outlive.
   */
  String issue(List<Ticket> tickets, Worker worker) throws Refused {
    try {
      String id = add(new Entry(guard.begin(tickets, HELD), worker));
      Daemons.schedule(() -> watch(id, worker), WATCH_NANOS);
      return id;
    } catch (Refused | RuntimeException refused) {
      worker.release();
      throw refused;
    }
  }

  /** Lends the worker permits through its pipes, until it closes them. */
  synchronized void serve(Worker worker, LinePipes pipes) {
    if (sessions.size() >= MAX_SESSIONS && !makeRoomFor(worker)) {
      pipes.close();
      worker.release();
      throw new IllegalStateException(MAX_SESSIONS + " sessions are open already");
    }
    var session = new Session(guard, worker, pipes);
    sessions.add(session);
    Daemons.named("fenceline-session")
        .newThread(() -> {
          try {
            session.serve();
          } finally {
            sessions.remove(session);
          }
        })
        .start();
  }

  /** Ends an idle session of the process that has the most, if that is more than the newcomer's. */
  private boolean makeRoomFor(Worker newcomer) {
    Map<Long, List<Session>> byProcess = sessions.stream().collect(groupingBy(Session::pid));
    int own = byProcess.getOrDefault(newcomer.pid, List.of()).size();
    return byProcess.values().stream()
        .filter(others -> others.size() > own + 1)
        .sorted(comparingInt(others -> -others.size()))
        .flatMap(List::stream)
        .anyMatch(this::take);
  }

  private boolean take(Session session) {
    boolean isEnded = session.yieldIfIdle();
    if (isEnded) {
      sessions.remove(session);
    }
    return isEnded;
  }

  /** Throws if the effect should stop. False if there is no such permit. */
  boolean check(String id) throws Refused {
    Entry entry = open.get(id);
    if (entry != null) {
      entry.permit().check();
    }
    return entry != null;
  }

  /** The effect can no longer land. Saying so late, or twice, does nothing. */
  void release(String id) {
    Entry entry = open.remove(id);
    if (entry != null) {
      if (entry.worker() != null) {
        entry.worker().release();
      }
      entry.permit().close();
    }
  }

  /**
   * Gives workers time to finish their writes. Nothing would hold their deadlines afterwards, so
   * one that still has a permit then dies.
   */
  @Override
  public void close() {
    long startNanos = System.nanoTime();
    while (isAnyWriting() && System.nanoTime() - startNanos < STOP_NANOS) {
      LockSupport.parkNanos(WATCH_NANOS);
    }
    sessions.forEach(Session::end);
    open.forEach((id, entry) -> {
      if (entry.worker() != null && entry.worker().isDone()) {
        release(id);
      } else {
        abandon(id);
      }
    });
  }

  private boolean isAnyWriting() {
    sessions.removeIf(Session::endIfIdle);
    return !sessions.isEmpty() || open.values().stream().anyMatch(entry -> entry.worker() != null);
  }

  private String add(Entry entry) {
    String id = UUID.randomUUID().toString();
    open.put(id, entry);
    return id;
  }

  private void watch(String id, Worker worker) {
    Entry entry = open.get(id);
    if (entry == null) {
      return;
    }
    Permit permit = entry.permit();
    if (worker.isDone()) {
      release(id);
    } else if (permit.remaining().compareTo(KILL_LEAD) <= 0 || worker.hasForsaken()) {
      abandon(id);
    } else {
      Daemons.schedule(() -> watch(id, worker), WATCH_NANOS);
    }
  }

  private void abandon(String id) {
    Entry entry = open.remove(id);
    if (entry != null) {
      if (entry.worker() != null) {
        entry.worker().kill();
      }
      entry.permit().outcomeUnknown();
      entry.permit().close();
    }
  }
}
