package io.fenceline.guard.internal.intercept;

import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Notes on other code's objects, which neither keep them alive nor call their methods. */
final class WeakIdentityMap<V> {
  private final Map<Key, V> values = new ConcurrentHashMap<>();
  private final ReferenceQueue<Object> collected = new ReferenceQueue<>();

  @Nullable V get(Object key) {
    return values.isEmpty() ? null : values.get(new Key(key, null));
  }

  boolean isEmpty() {
    if (!values.isEmpty()) {
      forgetCollected();
    }
    return values.isEmpty();
  }

  void put(Object key, V value) {
    values.put(storedKey(key), value);
  }

  V computeIfAbsent(Object key, Supplier<V> value) {
    return values.computeIfAbsent(storedKey(key), unused -> value.get());
  }

  @Nullable V remove(Object key) {
    return values.isEmpty() ? null : values.remove(new Key(key, null));
  }

  private Key storedKey(Object key) {
    forgetCollected();
    return new Key(key, collected);
  }

  private void forgetCollected() {
    for (Reference<?> gone = collected.poll(); gone != null; gone = collected.poll()) {
      values.remove((Key) gone);
    }
  }

  private static final class Key extends WeakReference<Object> {
    private final int hash;

    Key(Object key, @Nullable ReferenceQueue<Object> queue) {
      super(key, queue);
      hash = System.identityHashCode(key);
    }

    @Override
    public int hashCode() {
      return hash;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      Object own = get();
      return this == other || (own != null && other instanceof Key key && key.refersTo(own));
    }
  }
}
