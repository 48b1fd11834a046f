package io.fenceline.cli.signals;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The next few events of one receiver. The log is the queue, and this is a window on it: the saved
 * cursor never passes an event that was not acknowledged, so a restart only repeats events.
 *
 * <p>Receivers share no lock, thread or queue, and one that is away just leaves its window full.
 */
final class Outbox {
  /** It asks for a page of this size whenever it holds fewer, so it never holds twice as many. */
  static final int PAGE = 500;

  private static final int MAX_VERIFICATIONS = 8;
  private static final long FIRST_PAUSE_NANOS = MILLISECONDS.toNanos(250);
  private static final long LONGEST_PAUSE_NANOS = SECONDS.toNanos(30);

  /** An event, and the cursor just after it. */
  record Placed(Signal signal, String cursor) {}

  /**
   * Tokens that may arrive in any order, by their {@code jti}.
   *
   * @param more further events are at hand
   */
  record Batch(Map<String, String> tokens, boolean more) {}

  private final class Entry {
    final Signal signal;
    final String jti;

    /** Where to go on once it and all before it are acknowledged. */
    String cursor;

    boolean acknowledged;
    private @Nullable String token;
    private long signedNanos;

    Entry(Signal signal, String cursor) {
      this.signal = signal;
      this.jti = receiver.name() + "." + signal.txn();
      this.cursor = cursor;
    }

    /** Receivers refuse an old {@code iat}, and one that polls in a loop must cost little. */
    @SuppressWarnings("ThreadPriorityCheck")
    synchronized String token() {
      if (token == null || System.nanoTime() - signedNanos > MINUTES.toNanos(1)) {
        token = signer.sign(jti, receiver.audience(), signal);
        signedNanos = System.nanoTime();
        // Polls run on virtual threads, which nothing else takes off their processor.
        Thread.yield();
      }
      return token;
    }
  }

  final Receiver receiver;
  final Trouble reading;
  private final Trouble delivery;
  private final Trouble saving;
  private final Signer signer;
  private final StateDirectory state;

  /** In the stream's order. The first is not acknowledged. */
  private final Deque<Entry> events = new ArrayDeque<>();

  private final List<Entry> verifications = new ArrayList<>();

  /** Everything through this cursor is acknowledged. */
  private String done;

  /** Nothing is offered before this moment, since the last offer failed. */
  private long resumeNanos = System.nanoTime();

  private long pauseNanos = FIRST_PAUSE_NANOS;

  /** Guards {@link #saved}, and is taken before the outbox's own lock. */
  private final Object file = new Object();

  private String saved;

  /**
   * Whether an event has covered a grant of the app. Until then its name may be misspelt, so the
   * cursor that says what the party has been told stays where it began.
   */
  private volatile boolean appExists;

  Outbox(Receiver receiver, Signer signer, StateDirectory state) throws IOException {
    this.receiver = receiver;
    this.signer = signer;
    this.state = state;
    String told = state.cursor(receiver);
    Optional<String> searched = state.search(receiver);
    appExists = searched.isEmpty();
    done = searched.orElse(told);
    saved = done;
    reading = new Trouble("reading the log for " + receiver.name());
    delivery = new Trouble("delivery to " + receiver.name());
    saving = new Trouble("saving the cursor of " + receiver.name());
  }

  synchronized String done() {
    return done;
  }

  boolean appExists() {
    return appExists;
  }

  void noteThatAppExists() {
    appExists = true;
  }

  /** Must come before the cursor passes those events. Returns the file that lists them. */
  Path noteUntold(List<Signal> signals) throws IOException {
    return state.saveUntold(receiver, signals.stream().map(Signal::line).toList());
  }

  synchronized void awaitRoom() throws InterruptedException {
    while (events.size() >= PAGE) {
      wait();
    }
  }

  /** Takes a page's events, and the cursor after the page. */
  void add(List<Placed> page, String cursor) {
    synchronized (this) {
      page.forEach(event -> events.add(new Entry(event.signal, event.cursor)));
      if (events.isEmpty()) {
        done = cursor;
      } else {
        events.getLast().cursor = cursor;
      }
      notifyAll();
    }
    save();
  }

  /** Queues a verification event, unless too many wait. The receiver is back, so pauses end. */
  synchronized boolean verify(@Nullable String echo) {
    if (verifications.size() >= MAX_VERIFICATIONS) {
      return false;
    }
    verifications.add(new Entry(Signal.verification(receiver.name(), echo), ""));
    resumeNanos = System.nanoTime();
    notifyAll();
    return true;
  }

  /** The oldest events that are not acknowledged. It is empty if none is due within the wait. */
  Batch next(int most, Duration wait) throws InterruptedException {
    List<Entry> due;
    boolean more;
    synchronized (this) {
      long deadline = System.nanoTime() + wait.toNanos();
      while (true) {
        long now = System.nanoTime();
        long paused = resumeNanos - now;
        if (paused <= 0 && !(events.isEmpty() && verifications.isEmpty())) {
          break;
        }
        if (deadline - now <= 0) {
          return new Batch(Map.of(), false);
        }
        NANOSECONDS.timedWait(this, paused > 0 ? Math.min(paused, deadline - now) : deadline - now);
      }
      due = due(most);
      more =
          verifications.size() + events.stream().filter(e -> !e.acknowledged).count() > due.size();
    }
    Map<String, String> tokens = new LinkedHashMap<>();
    due.forEach(entry -> tokens.put(entry.jti, entry.token()));
    return new Batch(tokens, more);
  }

  private List<Entry> due(int most) {
    List<Entry> due = new ArrayList<>(verifications);
    Entry first = events.peek();
    if (first != null) {
      String group = first.signal.group();
      due.add(first);
      events.stream()
          .skip(1)
          .takeWhile(entry -> group != null && group.equals(entry.signal.group()))
          .filter(entry -> !entry.acknowledged)
          .limit(most)
          .forEach(due::add);
    }
    return due.subList(0, Math.min(most, due.size()));
  }

  /**
   * Takes the receiver's answers. An event that failed is offered again after a pause, whatever the
   * reason, except that a verification gets one try. Unknown ids are ignored.
   *
   * @param failed the reason for each id
   */
  void settle(Collection<String> acknowledged, Map<String, String> failed) {
    Set<String> ids = Set.copyOf(acknowledged);
    synchronized (this) {
      verifications.removeIf(entry -> ids.contains(entry.jti) || failed.containsKey(entry.jti));
      String failure = null;
      boolean progress = false;
      for (Entry entry : events) {
        if (ids.contains(entry.jti)) {
          progress = true;
          entry.acknowledged = true;
        } else if (failure == null && failed.containsKey(entry.jti)) {
          failure = entry.jti + ": " + failed.get(entry.jti);
        }
      }
      while (!events.isEmpty() && events.getFirst().acknowledged) {
        done = events.removeFirst().cursor;
      }
      if (progress) {
        pauseNanos = FIRST_PAUSE_NANOS;
      }
      if (failure != null) {
        delivery.began(failure);
        resumeNanos = System.nanoTime() + pauseNanos;
        pauseNanos = Math.min(2 * pauseNanos, LONGEST_PAUSE_NANOS);
      } else if (progress) {
        delivery.ended();
      }
      notifyAll();
    }
    save();
  }

  /** A full disk stops nothing, since an old cursor only repeats events. */
  private void save() {
    synchronized (file) {
      String cursor = done();
      if (cursor.equals(saved)) {
        return;
      }
      try {
        if (appExists) {
          state.save(receiver, cursor);
        } else {
          state.saveSearch(receiver, cursor);
        }
        saved = cursor;
        saving.ended();
      } catch (IOException e) {
        saving.began(e.toString());
      }
    }
  }
}
