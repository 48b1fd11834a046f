package io.fenceline.guard.internal.core;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * The open permits that a thread has begun for itself, as in {@code try (Permit p = begin(...))}.
 * The newest covers what the thread does, except in a {@code run} that starts after it. They are
 * not nested in each other, since they may close in any order.
 */
final class BegunPermits {
  /** Others are forgotten, as another thread may have closed them. */
  private static final int MOST = 16;

  private static final ThreadLocal<@Nullable Deque<OpenEffect>> OWN = new ThreadLocal<>();

  private BegunPermits() {}

  static void add(OpenEffect permit) {
    Deque<OpenEffect> own = OWN.get();
    if (own == null) {
      own = new ArrayDeque<>();
      OWN.set(own);
    }
    if (own.size() == MOST) {
      own.removeLast();
    }
    own.addFirst(permit);
  }

  static void remove(OpenEffect permit) {
    Deque<OpenEffect> own = OWN.get();
    if (own != null) {
      own.remove(permit);
    }
  }

  static @Nullable OpenEffect newest() {
    Deque<OpenEffect> own = OWN.get();
    while (own != null && !own.isEmpty() && own.getFirst().closed) {
      own.removeFirst();
    }
    return own == null ? null : own.peekFirst();
  }

  /** The newest, if it was begun while that permit was current. */
  @SuppressWarnings("ReferenceEquality")
  static @Nullable OpenEffect newestUnder(@Nullable NestedPermit current) {
    OpenEffect newest = newest();
    return newest != null && newest.begunUnder == current ? newest : null;
  }

  /** Those that outlast the permit in which they were begun go on under the one before it. */
  @SuppressWarnings("ReferenceEquality")
  static void moveOut(NestedPermit ended, @Nullable NestedPermit before) {
    Deque<OpenEffect> own = OWN.get();
    if (own != null && !own.isEmpty()) {
      for (OpenEffect permit : own) {
        if (permit.begunUnder == ended && !permit.closed) {
          permit.moveUnder(before);
        }
      }
    }
  }

  /** Sets them aside until the result is run. */
  static Runnable suspend() {
    Deque<OpenEffect> own = OWN.get();
    OWN.set(null);
    return () -> OWN.set(own);
  }
}
