package io.fenceline.guard.internal.intercept;

import io.fenceline.guard.Permit;
import io.fenceline.guard.internal.gate.Callers;
import io.fenceline.guard.internal.gate.Declarations;
import io.fenceline.guard.internal.gate.Exemptions;
import io.fenceline.guard.internal.gate.WriteGate;
import io.fenceline.guard.spi.ApplicationCode;
import io.fenceline.guard.spi.Observing;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A cache of Caffeine, Guava, Ehcache 3 or cache2k gives its values out with no check. The guard
 * cannot know whose data a value holds, and to drop an entry on a guess would lose valid data. So
 * the application may not fill such a cache under a ticket, unless it says that no patient data
 * goes in. A library's use of one passes, since frameworks fill their own on first use, under
 * whichever request that is.
 */
final class LibraryCaches {
  private static final String CAFFEINE = "com/github/benmanes/caffeine/cache/";
  private static final String EHCACHE = "org/ehcache/core/";
  private static final String LOADING =
      "org/ehcache/impl/internal/store/loaderwriter/LocalLoaderWriterStore";
  private static final List<String> CACHE2K =
      List.of("org/cache2k/core/HeapCache", "org/cache2k/core/WiredCache");
  private static final StackWalker STACK =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  /** The classes between the caller and this hook. */
  private static final Pattern BETWEEN =
      Pattern.compile(
          "com\\.github\\.benmanes\\.caffeine\\.|com\\.google\\.common\\.|io\\.fenceline\\.guard\\.internal\\.intercept\\."
              + "|org\\.ehcache\\.|org\\.cache2k\\.(?!extra\\.spring\\.)");

  private static final String UNDECLARED =
      "to let %1$s fill a library's cache under a ticket, since a hit would not be checked. Use a GuardedCache,"
          + " or declare \"cache:%1$s\" if its caches hold no patient data, or only Ticketed or encrypted values";

  /** The caches that a library has filled, or that are declared. */
  private static final WeakIdentityMap<Boolean> PASSED = new WeakIdentityMap<>();

  private LibraryCaches() {}

  static List<HookPoint> points() {
    return List.of(
        HookPoint.at(
                "com/google/common/cache/LocalCache$Segment",
                "put",
                "replace",
                "compute",
                "lockedGetOrLoad",
                "refresh")
            .onEnter(LibraryCaches::filling),
        HookPoint.at(CAFFEINE + "BoundedLocalCache", "put", "replace", "doComputeIfAbsent", "remap")
            .onEnter(LibraryCaches::filling),
        HookPoint.at(
                CAFFEINE + "UnboundedLocalCache",
                "put",
                "putAll",
                "putIfAbsent",
                "replace",
                "replaceAll",
                "computeIfAbsent",
                "computeIfPresent",
                "remap")
            .onEnter(LibraryCaches::filling),
        HookPoint.at(EHCACHE + "EhcacheBase", "put", "putAll", "putIfAbsent", "replace")
            .onEnter(LibraryCaches::filling),
        HookPoint.at(EHCACHE + "Ehcache$Jsr107CacheImpl", "compute", "getAndPut")
            .onEnter(LibraryCaches::filling),
        // These two libraries cannot take a refusal in the middle of a load, so it comes before.
        HookPoint.at(LOADING, "get", "bulkComputeIfAbsent").onEnter(LibraryCaches::filling),
        HookPoint.at(CACHE2K, "get", "getEntry", "getAll").onEnter(LibraryCaches::mayLoad),
        HookPoint.at(
                CACHE2K,
                "put",
                "putAll",
                "putIfAbsent",
                "peekAndPut",
                "peekAndReplace",
                "replace",
                "replaceIfEquals",
                "computeIfAbsent",
                "loadAll",
                "reloadAll",
                "invokeAll")
            .onEnter(LibraryCaches::filling),
        HookPoint.at("org/cache2k/core/BaseCache", "invoke", "invokeAll")
            .onEnter(LibraryCaches::processing));
  }

  /** The map of a cache2k cache removes a key by a processor, which stores nothing. */
  private static void processing(@Nullable Object cache) {
    if (cache != null && isInQuestion(cache) && !isMapRemoving()) {
      filling(cache);
    }
  }

  private static boolean isMapRemoving() {
    return STACK.walk(all ->
        all.takeWhile(frame -> BETWEEN.matcher(frame.getClassName()).lookingAt())
            .anyMatch(frame ->
                frame.getClassName().equals("org.cache2k.core.ConcurrentMapWrapper")
                    && frame.getMethodName().equals("remove")));
  }

  private static void mayLoad(@Nullable Object cache) {
    if (cache != null && isInQuestion(cache) && hasLoader(cache)) {
      filling(cache);
    }
  }

  private static boolean hasLoader(Object cache) {
    try {
      return (Boolean) cache.getClass().getMethod("isLoaderPresent").invoke(cache);
    } catch (ReflectiveOperationException oldReleaseOrClosedModule) {
      return false;
    }
  }

  private static boolean isInQuestion(Object cache) {
    return Permit.current() != null
        && PASSED.get(cache) == null
        && WriteGate.isOn()
        && !Exemptions.isExempt()
        && !WriteGate.tickets().isEmpty();
  }

  private static void filling(@Nullable Object cache) {
    if (cache == null || !isInQuestion(cache)) {
      return;
    }
    Class<?> caller =
        STACK.walk(all ->
            all.<Class<?>>map(StackWalker.StackFrame::getDeclaringClass)
                .filter(
                    type -> !Callers.isJdk(type) && !BETWEEN.matcher(type.getName()).lookingAt())
                .findFirst()
                .orElse(Object.class));
    String name = caller.getName();
    if (ApplicationCode.contains(caller)
        && !Callers.isOwn(name)
        && !Declarations.COMPONENTS.coverCachesOf(name)) {
      String what = UNDECLARED.formatted(name);
      if (Observing.refusesAloud(what, Observing.STANDARD_ERROR)) {
        throw new UnsupportedOperationException("the guard refused " + what);
      }
    } else {
      PASSED.put(cache, true);
    }
  }
}
