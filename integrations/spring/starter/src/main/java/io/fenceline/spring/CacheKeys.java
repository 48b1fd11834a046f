package io.fenceline.spring;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.cache.interceptor.SimpleKey;
import org.springframework.util.ReflectionUtils;

/** Writes all that is in a cache's key, which its {@code toString} need not show. */
final class CacheKeys extends ObjectOutputStream {
  /** A stream tells an object that it has met from an equal one. */
  private final Map<Object, Object> firstOfEqual = new HashMap<>();

  private CacheKeys(ByteArrayOutputStream bytes) throws IOException {
    super(bytes);
    enableReplaceObject(true);
  }

  /** Keys that differ in a class or a field give different bytes. Nothing reads them back. */
  static byte[] stateOf(Object key) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var out = new CacheKeys(bytes)) {
      out.writeObject(key);
    }
    return bytes.toByteArray();
  }

  /** The arguments of which Spring has made the key, or else the key. */
  static @Nullable Object partsOf(@Nullable Object key) {
    return key instanceof SimpleKey ? new DirectFieldAccessor(key).getPropertyValue("params") : key;
  }

  @Override
  protected @Nullable Object replaceObject(Object part) {
    if (part instanceof SimpleKey || part instanceof Enum || part.getClass().isArray()) {
      return partsOf(part);
    } else if (part instanceof Collection<?> items) {
      return items.toArray();
    } else if (part instanceof Optional<?> maybe) {
      return new Object[] {Optional.class, maybe.stream().toArray()};
    } else if (part instanceof Serializable && part.getClass().getModule().isNamed()) {
      return firstOfEqual.computeIfAbsent(part, first -> first);
    }
    List<@Nullable Object> state = new ArrayList<>(List.of(part.getClass().getName()));
    ReflectionUtils.doWithFields(
        part.getClass(),
        field -> state.add(field.trySetAccessible() ? field.get(part) : part.toString()),
        field -> !Modifier.isStatic(field.getModifiers()) && !field.isSynthetic());
    return state.toArray();
  }
}
