package io.fenceline.spring;

import io.fenceline.base.Ticket;
import io.fenceline.data.CacheVerdict;
import io.fenceline.data.Tickets;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.spring.Sources.Origin;
import io.fenceline.valkey.GuardedValkey;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.springframework.cache.Cache;
import org.springframework.cache.support.NoOpCache;
import org.springframework.cache.support.SimpleValueWrapper;

/**
 * A Spring cache whose entries keep the tickets of the work that filled them. Every hit is checked,
 * and a dead or held entry is a miss. So is a value that reached a local cache some other way.
 */
final class CheckedCache implements Cache {
  private final Cache cache;
  private final Reads reads;
  private final KeyLocks locks;

  /**
   * A value.
   *
   * @param tickets all that it may depend on. Too many only evict it early.
   * @param origin what a hit passes on. Too many would tie a stored row to another patient's grant.
   */
  record Entry(
      @Nullable Object value, List<Ticket> tickets, Origin origin, BooleanSupplier hasChanged) {}

  CheckedCache(Cache cache, Reads reads, KeyLocks locks) {
    this.cache = cache;
    this.reads = reads;
    this.locks = locks;
    if (Libraries.isA(cache.getNativeCache(), "com.github.benmanes.caffeine.cache.LoadingCache")) {
      throw Caches.loadsByItself("the cache '" + getName() + "'");
    }
  }

  Cache unchecked() {
    return cache;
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
      work.holdings().missed(placeOf(key));
      CachedCall.missed(placeOf(key));
    }
    return found;
  }

  /** An asynchronous method's value arrives on a thread that knows none of its tickets. */
  @Override
  public CompletableFuture<?> retrieve(Object key) {
    throw Objections.raise(
        new UnsupportedOperationException(
            "the cache '%s' cannot learn the tickets of a future's value: cache a plain method, or list"
                    .formatted(getName())
                + " it in fenceline.cache.unguarded if it holds no patient's data"));
  }

  private @Nullable ValueWrapper find(Object key) {
    ValueWrapper found = cache.get(key);
    if (found == null || !(found.get() instanceof Entry entry)) {
      // Any other cache is given only values that have no tickets.
      return takesEntries() ? null : found;
    }
    CacheVerdict standing = reads.standingOf(entry.tickets());
    if (standing == CacheVerdict.DEAD || entry.hasChanged().getAsBoolean()) {
      cache.evictIfPresent(key);
      return null;
    } else if (standing == CacheVerdict.HELD) {
      // The ticket may be another patient's, whom the same work had read.
      return null;
    }
    try {
      if (!entry.tickets().isEmpty()) {
        reads.check(entry.tickets());
        reads.found(entry.origin());
      }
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

  /** Callers that miss at the same time wait for the first, and are then checked as hits. */
  @Override
  @SuppressWarnings("unchecked")
  public <T> @Nullable T get(Object key, Callable<T> loader) {
    ValueWrapper found = find(key);
    if (found != null) {
      return (T) found.get();
    }
    try (Permit.Scope alone = locks.lock(placeOf(key))) {
      found = get(key);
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
  }

  @Override
  public @Nullable ValueWrapper putIfAbsent(Object key, @Nullable Object value) {
    try (Permit.Scope alone = locks.lock(placeOf(key))) {
      ValueWrapper found = find(key);
      if (found == null) {
        put(key, value);
      }
      return found;
    }
  }

  @Override
  public void put(Object key, @Nullable Object value) {
    if (reads.hasLostTrack()) {
      cache.evict(key);
      return;
    }
    Entry entry = entryOf(key, value);
    if (!entry.tickets().isEmpty()) {
      requireTakesEntries();
      try {
        reads.check(entry.tickets());
      } catch (Refused refused) {
        throw refused.unchecked();
      }
    }
    cache.put(key, takesEntries() ? entry : value);
  }

  private Entry entryOf(Object key, @Nullable Object value) {
    CachedEntities entities = Libraries.HIBERNATE && isLocal() ? new CachedEntities(value) : null;
    Work work = Work.orNull();
    List<Ticket> tickets = Tickets.withCurrent(List.of());
    Origin read = null;
    if (work != null && !work.isStandaloneTransaction()) {
      read = work.holdings().readSinceMiss(placeOf(key));
      // One that was not missed is put there by the work's own choice, and may hold what its reader
      // sent.
      tickets =
          read != null
              ? work.holdings().ticketsOfData()
              : Work.union(work.tickets(), work.holdings().ticketsOfData());
    } else if (work != null) {
      tickets = Work.union(tickets, work.holdings().ticketsOfData());
    }
    Set<Ticket> askers = work == null ? new HashSet<>() : work.holdings().askers();
    tickets.forEach(askers::remove);
    tickets = Work.union(tickets, askers);
    Set<Set<Ticket>> exact = new LinkedHashSet<>();
    Set<Ticket> guessed = new HashSet<>(tickets);
    if (read != null) {
      exact.addAll(read.exact());
      // A cached method's result follows from its key, which a hit's caller has too, and its reads.
      if (CachedCall.fillsFromKey(placeOf(key), key)) {
        guessed.retainAll(
            Libraries.HIBERNATE && !exact.isEmpty()
                ? Set.copyOf(Work.union(read.guessed(), Contexts.reachedFrom(exact::contains)))
                : read.guessed());
      }
    } else {
      List<Ticket> known = new Inheritance().ofNewRow();
      if (known != null) {
        exact.add(Set.copyOf(known));
        guessed.removeIf(ticket ->
            work == null || !(work.holdings().hasStored(ticket) || askers.contains(ticket)));
      }
    }
    if (entities != null) {
      entities.tickets().forEach(each -> exact.add(Set.copyOf(each)));
    }
    Set<Ticket> all = new LinkedHashSet<>(tickets);
    for (Set<Ticket> source : exact) {
      all.addAll(source);
      guessed.removeAll(source);
    }
    askers.retainAll(guessed);
    guessed.removeAll(askers);
    Origin origin = new Origin(List.copyOf(exact), Set.copyOf(guessed), Set.copyOf(askers));
    return new Entry(
        value, List.copyOf(all), origin, entities == null ? () -> false : entities::haveChanged);
  }

  private Object placeOf(Object key) {
    return List.of(getName(), key);
  }

  /** It waits for a load under way, whose value may be older than the eviction. */
  @Override
  public void evict(Object key) {
    try (Permit.Scope alone = locks.lock(placeOf(key))) {
      cache.evict(key);
    }
  }

  @Override
  public boolean evictIfPresent(Object key) {
    try (Permit.Scope alone = locks.lock(placeOf(key))) {
      return cache.evictIfPresent(key);
    }
  }

  @Override
  public void clear() {
    cache.clear();
  }

  @Override
  public boolean invalidate() {
    return cache.invalidate();
  }

  private boolean isLocal() {
    Object store = cache.getNativeCache();
    String type = store.getClass().getName();
    return store instanceof NoOpCache
        || (store instanceof Map && type.startsWith("java.util."))
        || type.startsWith("com.github.benmanes.caffeine.cache.");
  }

  private boolean takesEntries() {
    return isLocal() || cache.getNativeCache() instanceof GuardedValkey;
  }

  private void requireTakesEntries() {
    if (!takesEntries()) {
      throw Objections.raise(
          new IllegalStateException(
              "the cache '%s' is a %s, which may copy guarded data out of this process after a revoke:"
                      .formatted(getName(), cache.getNativeCache().getClass().getName())
                  + " use Caffeine or a ValkeyCache, or list it in fenceline.cache.unguarded if it holds no patient's data"));
    }
  }
}
