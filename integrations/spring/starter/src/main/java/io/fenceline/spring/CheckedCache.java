package io.fenceline.spring;

import io.fenceline.base.Ticket;
import io.fenceline.data.Tickets;
import io.fenceline.guard.Refused;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.springframework.cache.Cache;
import org.springframework.cache.support.NoOpCache;
import org.springframework.cache.support.SimpleValueWrapper;

/**
 * A Spring cache whose entries keep the tickets of the work that filled them. Every hit is checked,
 * and a revoked entry is a miss.
 */
final class CheckedCache implements Cache {
  private final Cache cache;
  private final Reads reads;

  private record Entry(@Nullable Object value, List<Ticket> tickets) {}

  CheckedCache(Cache cache, Reads reads) {
    this.cache = cache;
    this.reads = reads;
  }

  @Override
  public String getName() {
    return cache.getName();
  }

  @Override
  public Object getNativeCache() {
    return cache.getNativeCache();
  }

  @Override
  public @Nullable ValueWrapper get(Object key) {
    ValueWrapper found = find(key);
    Work work = Work.orNull();
    if (found == null && work != null) {
      work.missed(List.of(getName(), key));
    }
    return found;
  }

  /** An asynchronous method's value arrives on a thread that knows none of its tickets. */
  @Override
  public CompletableFuture<?> retrieve(Object key) {
    throw new UnsupportedOperationException(
        "the cache '%s' cannot learn the tickets of a future's value: cache a plain method, or list"
                .formatted(getName())
            + " it in fenceline.cache.unguarded if it holds no patient's data");
  }

  private @Nullable ValueWrapper find(Object key) {
    ValueWrapper found = cache.get(key);
    if (found == null || !(found.get() instanceof Entry entry)) {
      return found;
    }
    try {
      reads.found(entry.tickets());
      return new SimpleValueWrapper(entry.value());
    } catch (Refused refused) {
      if (refused.ticket() == null || !entry.tickets().contains(refused.ticket())) {
        throw refused.unchecked();
      }
      cache.evictIfPresent(key);
      return null;
    }
  }

  @Override
  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
  public <T> @Nullable T get(Object key, @Nullable Class<T> type) {
    ValueWrapper found = get(key);
    Object value = found == null ? null : found.get();
    return type == null ? (T) value : type.cast(value);
  }

  /** Callers that miss at the same time each load, since each needs its own reader checked. */
  @Override
  @SuppressWarnings("unchecked")
  public <T> @Nullable T get(Object key, Callable<T> loader) {
    ValueWrapper found = get(key);
    if (found != null) {
      return (T) found.get();
    }
    T value;
    try {
      value = loader.call();
    } catch (Exception e) {
      throw new ValueRetrievalException(key, loader, e);
    }
    put(key, value);
    return value;
  }

  @Override
  public void put(Object key, @Nullable Object value) {
    if (reads.hasLostTrack()) {
      cache.evict(key);
      return;
    }
    Work work = Work.orNull();

    List<Ticket> tickets =
        work != null && !work.isStandaloneTransaction()
            ? work.ticketsOfEntry(List.of(getName(), key))
            : Tickets.withCurrent(List.of());
    if (tickets.isEmpty()) {
      cache.put(key, value);
      return;
    }
    requireLocal();
    try {
      reads.check(tickets);
      cache.put(key, new Entry(value, tickets));
    } catch (Refused refused) {
      throw refused.unchecked();
    }
  }

  @Override
  public void evict(Object key) {
    cache.evict(key);
  }

  @Override
  public boolean evictIfPresent(Object key) {
    return cache.evictIfPresent(key);
  }

  @Override
  public void clear() {
    cache.clear();
  }

  @Override
  public boolean invalidate() {
    return cache.invalidate();
  }

  private void requireLocal() {
    Object store = cache.getNativeCache();
    String type = store.getClass().getName();
    boolean local =
        store instanceof NoOpCache
            || (store instanceof Map && type.startsWith("java.util."))
            || type.startsWith("com.github.benmanes.caffeine.cache.");
    if (!local) {
      throw new IllegalStateException(
          "the cache '%s' is a %s, which may copy guarded data out of this process after a revoke:"
                  .formatted(getName(), type)
              + " use Caffeine, or list it in fenceline.cache.unguarded if it holds no patient's data");
    }
  }
}
