package io.fenceline.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fenceline.base.Ticket;
import io.fenceline.data.CacheVerdict;
import io.fenceline.data.Ticketed;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.UncheckedRefused;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A Caffeine cache whose entries keep their tickets, and are checked on every hit.
 *
 * <p>Nothing has to be invalidated in time. A fill needs a lease and current tickets, and an entry
 * carries those tickets, so one that races a revoke can never be handed over.
 *
 * @param <K> the key's type
 * @param <V> the value's type
 */
public final class GuardedCache<K, V> {
  private final Guard guard;
  private final Loader<K, V> loader;
  private final Cache<K, Ticketed<V>> entries;
  private final Function<K, @Nullable Ticketed<V>> fill = this::load;

  /** Fetches a missing value with the tickets that are stored with it. */
  @FunctionalInterface
  public interface Loader<K, V> {
    Optional<Ticketed<V>> load(K key) throws Exception;
  }

  /** Makes a cache with the size and expiry that {@code settings} give. */
  public GuardedCache(Guard guard, Caffeine<Object, Object> settings, Loader<K, V> loader) {
    this.guard = guard;
    this.loader = loader;
    entries = settings.build();
  }

  /**
   * Hands the key's value to the reader as a direct effect.
   *
   * @return false if the loader has no value
   * @throws CompletionException if the loader failed
   */
  public <X extends Exception> boolean read(K key, Guard.HandOver<? super V, X> reader)
      throws Refused, X {
    return handOver(entry(key), reader);
  }

  /**
   * As {@link #read(Object, Guard.HandOver)}, for an app. Its own grant must be current, as well as
   * those that the value came under. Apps share the entry.
   */
  public <X extends Exception> boolean read(Ticket app, K key, Guard.HandOver<? super V, X> reader)
      throws Refused, X {
    guard.check(List.of(app));
    return handOver(entry(key).map(found -> found.and(app)), reader);
  }

  /**
   * Returns the key's entry, for a destination that checks it, such as an export. A revoked entry
   * is dropped and loaded again, since the source may hold data of a newer epoch. If that is
   * revoked too, the result has no value, and destinations refuse it.
   *
   * @throws UncheckedRefused if the lease expired, or a ticket of the thread's permit is revoked
   * @throws CompletionException if the loader failed
   */
  public Optional<Ticketed<V>> fetch(K key) {
    try {
      Permit permit = Permit.current();
      if (permit != null) {
        guard.check(permit.tickets());
      }
      return entry(key);
    } catch (Refused refused) {
      throw refused.unchecked();
    }
  }

  /** As {@link #fetch(Object)}, for an app, whose own ticket the result carries too. */
  public Optional<Ticketed<V>> fetch(Ticket app, K key) throws Refused {
    guard.check(List.of(app));
    try {
      return fetch(key).map(found -> found.and(app));
    } catch (UncheckedRefused refused) {
      throw refused.refused();
    }
  }

  /** Forgets a key whose source has changed. A revoke needs no such call. */
  public void invalidate(K key) {
    entries.invalidate(key);
  }

  /** Frees the entries that can never be handed over, and returns how many there were. */
  public long purge() {
    long purged = 0;
    for (var entry : entries.asMap().entrySet()) {
      purged += dropIfDead(entry.getKey(), entry.getValue()) ? 1 : 0;
    }
    return purged;
  }

  private <X extends Exception> boolean handOver(
      Optional<Ticketed<V>> entry, Guard.HandOver<? super V, X> reader) throws Refused, X {
    if (entry.isPresent()) {
      entry.get().<X>use(guard, reader);
    }
    return entry.isPresent();
  }

  /** The entry, which a lease has just confirmed. It has no value if it is revoked. */
  private Optional<Ticketed<V>> entry(K key) throws Refused {
    try {
      while (true) {
        Ticketed<V> entry = entries.get(key, fill);
        if (entry == null || confirm(key, entry)) {
          return Optional.ofNullable(entry);
        }
      }
    } catch (UncheckedRefused failure) {
      if (failure.reason() == Refused.Reason.REVOKED) {
        return Optional.of(Ticketed.revoked(failure.refused()));
      }
      throw failure.refused();
    }
  }

  /**
   * False if the entry was dead, and is now dropped. The fill that follows refuses a dead value.
   */
  private boolean confirm(K key, Ticketed<V> entry) throws Refused {
    try {
      guard.check(entry.tickets());
      return true;
    } catch (Refused | IllegalArgumentException failure) {
      if (dropIfDead(key, entry)) {
        return false;
      }
      throw failure;
    }
  }

  private boolean dropIfDead(K key, Ticketed<V> entry) {
    boolean dead = CacheVerdict.of(guard, entry.tickets()) == CacheVerdict.DEAD;
    if (dead) {
      entries.asMap().remove(key, entry);
    }
    return dead;
  }

  /** Throws instead of returning what must not be stored. */
  private @Nullable Ticketed<V> load(K key) {
    try {
      guard.requireLease();
      Ticketed<V> loaded = callLoader(key);
      if (loaded == null) {
        return null;
      }
      guard.check(loaded.tickets());
      return loaded.checkedBy(guard);
    } catch (Refused refused) {
      throw refused.unchecked();
    }
  }

  private @Nullable Ticketed<V> callLoader(K key) throws Refused {
    try {
      return loader.load(key).orElse(null);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CompletionException(e);
    } catch (Exception e) {
      Refused refused = Refused.find(e);
      if (refused != null) {
        throw refused;
      }
      throw new CompletionException(e);
    }
  }
}
