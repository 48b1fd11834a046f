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
import org.hibernate.Hibernate;
import org.hibernate.collection.spi.PersistentCollection;
import org.hibernate.proxy.HibernateProxy;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.cache.interceptor.SimpleKey;
import org.springframework.util.ReflectionUtils;

/** Writes all that is in a cache's key, which its {@code toString} need not show. */
final class CacheKeys extends ObjectOutputStream {
  private static final int MAX_OBJECTS = 10_000;

  /** How many objects have had their fields written. */
  private int objects;

  /** A stream tells an object that it has met from an equal one. */
  private final Map<Object, Object> firstOfEqual = new HashMap<>();

  private CacheKeys(ByteArrayOutputStream bytes) throws IOException {
    super(bytes);
    enableReplaceObject(true);
  }

  /**
   * Keys that differ in a class or a field give different bytes. Nothing reads them back. It is
   * null for a key that cannot be written whole, such as one that leads to a service.
   */
  static byte @Nullable [] stateOf(Object key) {
    var bytes = new ByteArrayOutputStream();
    try (var out = new CacheKeys(bytes)) {
      out.writeObject(key);
    } catch (IOException | RuntimeException | StackOverflowError unfit) {
      return null;
    }
    return bytes.toByteArray();
  }

  /** The arguments of which Spring has made the key, or else the key. */
  static @Nullable Object partsOf(@Nullable Object key) {
    return key instanceof SimpleKey ? new DirectFieldAccessor(key).getPropertyValue("params") : key;
  }

  @Override
  protected @Nullable Object replaceObject(Object given) throws IOException {
    Object part = Libraries.HIBERNATE ? Stored.standInFor(given) : given;
    if (part instanceof SimpleKey || part instanceof Enum || part.getClass().isArray()) {
      return partsOf(part);
    } else if (part instanceof Collection<?> items) {
      return items.toArray();
    } else if (part instanceof Optional<?> maybe) {
      return new Object[] {Optional.class, maybe.stream().toArray()};
    } else if (part instanceof Serializable && part.getClass().getModule().isNamed()) {
      return firstOfEqual.computeIfAbsent(part, first -> first);
    }
    if (++objects > MAX_OBJECTS || part instanceof EncryptedText) {
      throw new IOException("the key is too large, or has a value that is not open");
    }
    boolean writesItself =
        ReflectionUtils.findMethod(part.getClass(), "writeReplace") != null
            || ReflectionUtils.findMethod(part.getClass(), "writeObject", ObjectOutputStream.class)
                != null;
    int skipped = Modifier.STATIC | (writesItself ? 0 : Modifier.TRANSIENT);
    List<@Nullable Object> state = new ArrayList<>(List.of(part.getClass().getName()));
    ReflectionUtils.doWithFields(
        part.getClass(),
        field -> state.add(field.trySetAccessible() ? field.get(part) : part.toString()),
        field -> (field.getModifiers() & skipped) == 0 && !field.isSynthetic());
    return state.toArray();
  }

  /** Names what Hibernate would load, and does not load it. */
  private static final class Stored {
    static Object standInFor(Object part) {
      if (part instanceof PersistentCollection<?> rows
          && rows.getRole() != null
          && !rows.isDirty()) {
        return new @Nullable Object[] {rows.getRole(), rows.getKey()};
      } else if (part instanceof HibernateProxy proxy && !Hibernate.isInitialized(proxy)) {
        var row = proxy.getHibernateLazyInitializer();
        return new Object[] {row.getEntityName(), row.getInternalIdentifier()};
      }
      return Hibernate.unproxy(part);
    }
  }
}
