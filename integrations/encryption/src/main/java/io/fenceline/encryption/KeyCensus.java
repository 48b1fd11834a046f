package io.fenceline.encryption;

import io.fenceline.base.KeyStores;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Counts the values of one store that need each key, for {@code fenceline keyring destroy}. A value
 * needs its key even if it is revoked, since without it no reader or purger could tell. One thread
 * uses it.
 */
public final class KeyCensus {

  private final List<Long> retired;
  private final Map<Long, Long> needed = new TreeMap<>();

  KeyCensus(List<Long> retired) {
    this.retired = retired;
  }

  /**
   * Counts one value. Give it every value of the store.
   *
   * @throws IllegalStateException if a later release wrote it, so that its key is not known
   */
  public void count(byte[] stored) {
    try {
      needed.merge(Envelope.keyOf(stored), 1L, Long::sum);
    } catch (Unopened namesNoKey) {
      if (namesNoKey.reason() != Unopened.Reason.DAMAGED) {
        throw new IllegalStateException(
            "a value cannot be counted: " + namesNoKey.getMessage(), namesNoKey);
      }
    }
  }

  /** Whether any key had been retired when it began. Otherwise it lets none be destroyed. */
  public boolean hasRetiredKey() {
    return !retired.isEmpty();
  }

  /** The text for the store's file beside the ring. It holds no secret and no patient's data. */
  public String text() {
    return KeyStores.census(retired, needed);
  }
}
