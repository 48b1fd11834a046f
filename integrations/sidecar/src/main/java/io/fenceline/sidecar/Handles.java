package io.fenceline.sidecar;

import io.fenceline.guard.spi.Daemons;
import io.fenceline.guard.spi.Marker;
import java.time.Duration;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What callers have open from one call to the next. It is discarded once they have abandoned it.
 */
final class Handles<T> {
  static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);

  /** How often in each timeout it looks. */
  private static final int LOOKS = 60;

  private static final class Entry<T> {
    final T value;
    final @Nullable Marker marker;
    volatile long usedNanos;

    Entry(T value, @Nullable Marker marker, long usedNanos) {
      this.value = value;
      this.marker = marker;
      this.usedNanos = usedNanos;
    }
  }

  private final String kind;
  private final int most;
  private final long idleNanos;
  private final LongSupplier nanos;
  private final Consumer<T> closer;
  private final Map<String, Entry<T>> open = new ConcurrentHashMap<>();
  private boolean watching;

  /** The kind is a noun for messages. */
  Handles(String kind, int most, Duration idleTimeout, LongSupplier nanos, Consumer<T> closer) {
    this.nanos = nanos;
    this.kind = kind;
    this.most = most;
    this.closer = closer;
    idleNanos = idleTimeout.toNanos();
  }

  /** Returns an id that cannot be guessed. The value is never idle while the marker is open. */
  synchronized String add(T value, @Nullable Marker marker) {
    if (open.size() >= most) {
      closer.accept(value);
      throw new IllegalStateException("%d %ss are open already".formatted(most, kind));
    }
    String id = UUID.randomUUID().toString();
    open.put(id, new Entry<>(value, marker, nanos.getAsLong()));
    if (!watching) {
      watchWhileAnyIsOpen();
    }
    return id;
  }

  T find(String id) {
    Entry<T> entry = open.get(id);
    if (entry == null) {
      throw new NoSuchElementException("that " + kind + " has been finished or discarded");
    }
    entry.usedNanos = nanos.getAsLong();
    return entry.value;
  }

  Stream<T> values() {
    return open.values().stream().map(entry -> entry.value);
  }

  void discard(String id) {
    Entry<T> entry = open.remove(id);
    if (entry != null) {
      closer.accept(entry.value);
    }
  }

  /** Closing can wait for a disk, so it stays off the timer's thread, which aborts need. */
  private synchronized void watchWhileAnyIsOpen() {
    watching = !open.isEmpty();
    if (watching) {
      Daemons.schedule(() -> Thread.startVirtualThread(this::discardAbandoned), idleNanos / LOOKS);
    }
  }

  private void discardAbandoned() {
    try {
      open.forEach((id, entry) -> {
        if (entry.marker != null && entry.marker.isOpen()) {
          entry.usedNanos = nanos.getAsLong();
        } else if (nanos.getAsLong() - entry.usedNanos > idleNanos) {
          discard(id);
        }
      });
    } finally {
      watchWhileAnyIsOpen();
    }
  }
}
