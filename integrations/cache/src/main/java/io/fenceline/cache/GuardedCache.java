package io.fenceline.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fenceline.data.Ticketed;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * A Caffeine cache whose entries keep their tickets, and are checked on every hit.
 *
 * <p>Nothing has to be invalidated in time. An entry carries the tickets that came with its data,
 * so a fill that races a revoke stores something that can never be handed over.
 *
 * @param <K> the key's type
 * @param <V> the value's type
 */
public final class GuardedCache<K, V> {
  private final Guard guard;
  private final Loader<K, V> loader;
  private final Cache<K, Ticketed<V>> entries;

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
    Optional<Ticketed<V>> entry = fetch(key);
    if (entry.isPresent()) {
      entry.get().<X>use(guard, reader);
    }
    return entry.isPresent();
  }

  /**
   * Returns the key's entry, for a destination that checks it, such as an export. A revoked entry
   * is dropped and loaded again, since the source may hold data of a newer epoch.
   *
   * @throws CompletionException if the loader failed
   */
  public Optional<Ticketed<V>> fetch(K key) {
    Ticketed<V> entry = entries.get(key, this::load);
    if (entry != null && dropIfRevoked(key, entry)) {
      entry = entries.get(key, this::load);
      if (entry != null) {
        dropIfRevoked(key, entry);
      }
    }
    return Optional.ofNullable(entry);
  }

  /** Forgets a key whose source has changed. A revoke needs no such call. */
  public void invalidate(K key) {
    entries.invalidate(key);
  }

  /** Frees the entries that are known to be revoked, and returns how many there were. */
  public long purge() {
    long purged = 0;
    for (var entry : entries.asMap().entrySet()) {
      purged += dropIfRevoked(entry.getKey(), entry.getValue()) ? 1 : 0;
    }
    return purged;
  }

  private boolean dropIfRevoked(K key, Ticketed<V> entry) {
    boolean revoked = entry.isKnownRevoked(guard);
    if (revoked) {
      entries.asMap().remove(key, entry);
    }
    return revoked;
  }

  private @Nullable Ticketed<V> load(K key) {
    try {
      return loader.load(key).orElse(null);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CompletionException(e);
    } catch (Exception e) {
      throw new CompletionException(e);
    }
  }
}
