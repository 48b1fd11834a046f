package io.fenceline.kafka;

import java.util.IdentityHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Makes the keys and values of one poll again from their bytes, if a job could change them. */
final class Originals {
  private final IdentityHashMap<Object, Supplier<@Nullable Object>> makers =
      new IdentityHashMap<>();

  void note(Object part, Supplier<@Nullable Object> maker) {
    makers.put(part, maker);
  }

  /** Anything that was not noted is returned as it is. */
  @Nullable Object of(@Nullable Object part) {
    Supplier<@Nullable Object> maker = makers.get(part);
    if (maker == null) {
      return part;
    }
    Object fresh = maker.get();
    if (fresh != null) {
      makers.put(fresh, maker);
    }
    return fresh;
  }
}
