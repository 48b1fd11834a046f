package io.fenceline.guard.internal.intercept;

import java.util.Collection;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Switches MyBatis's second-level caches off. A hit runs no statement and has no tickets, so it
 * would serve revoked rows.
 */
public final class MapperCaches {
  static final String STATEMENT = "org/apache/ibatis/mapping/MappedStatement";

  private static final Set<String> KEPT = ConcurrentHashMap.newKeySet();

  private MapperCaches() {}

  /** Leaves the caches of these namespaces on, since they hold no patient's data. */
  public static void keep(Collection<String> namespaces) {
    KEPT.addAll(namespaces);
  }

  /** MyBatis asks this of a statement before it reads or fills the statement's cache. */
  static @Nullable Object isUsed(@Nullable Object statement, @Nullable Object unused)
      throws ReflectiveOperationException {
    if (statement == null) {
      return null;
    }
    var getCache = statement.getClass().getMethod("getCache");
    Object cache = getCache.invoke(statement);
    if (cache == null) {
      return null;
    }
    return KEPT.contains(getCache.getReturnType().getMethod("getId").invoke(cache)) ? null : false;
  }
}
