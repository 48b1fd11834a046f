package io.fenceline.spring;

import io.fenceline.guard.Permit;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;

/** A lock for each key that is in use. An abort's interrupt ends a wait for one. */
final class KeyLocks {
  private record Shared(ReentrantLock lock, int users) {}

  private final Map<Object, Shared> locks = new ConcurrentHashMap<>();

  Permit.Scope lock(Object key) {
    ReentrantLock lock =
        locks
            .merge(
                key,
                new Shared(new ReentrantLock(), 1),
                (old, own) -> new Shared(old.lock(), old.users() + 1))
            .lock();
    try {
      // A thread that has been interrupted must still be able to evict.
      if (!lock.tryLock()) {
        lock.lockInterruptibly();
      }
    } catch (InterruptedException e) {
      leave(key);
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted while another thread filled a cache's entry", e);
    }
    return () -> {
      lock.unlock();
      leave(key);
    };
  }

  private void leave(Object key) {
    locks.computeIfPresent(
        key, (same, old) -> old.users() == 1 ? null : new Shared(old.lock(), old.users() - 1));
  }
}
