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
 * A cache of Caffeine's or Guava's gives its values out with no check. The guard cannot know whose
 * data a value holds, and to drop an entry on a guess would lose valid data. So the application may
 * not fill such a cache under a ticket, unless it says that no patient data goes in. A library's
 * use of one passes, since frameworks fill their own on first use, under whichever request that is.
 */
final class LibraryCaches {
  private static final String CAFFEINE = "com/github/benmanes/caffeine/cache/";
  private static final StackWalker STACK =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  /** The classes between the caller and this hook. */
  private static final Pattern BETWEEN =
      Pattern.compile(
          "com\\.github\\.benmanes\\.caffeine\\.|com\\.google\\.common\\.|io\\.fenceline\\.guard\\.internal\\.intercept\\.");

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
            .onEnter(LibraryCaches::filling));
  }

  private static void filling(@Nullable Object cache) {
    if (cache == null
        || Permit.current() == null
        || PASSED.get(cache) != null
        || !WriteGate.isOn()
        || Exemptions.isExempt()
        || WriteGate.tickets().isEmpty()) {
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
