package io.fenceline.spring;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Guard;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.springframework.cache.concurrent.ConcurrentMapCache;

class CheckedCacheTest {
  @Test
  void anEntryFromBeforeARestoreIsDropped() {
    InvocationHandler restored =
        (unused, method, arguments) ->
            switch (method.getName()) {
              case "isForeign" -> true;
              case "findRevoked", "findHeld" -> new BitSet();
              default -> throw new IllegalArgumentException("the ticket is another cluster's");
            };
    var guard =
        (Guard)
            Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Guard.class}, restored);
    var old = new Ticket(1, 1, 1, 1);
    var store = new ConcurrentMapCache("notes");
    store.put(
        "ann",
        new CheckedCache.Entry(
            "old", List.of(old), new Sources.Origin(List.of(), Set.of(old)), () -> false));

    assertThat(new CheckedCache(store, new Reads(guard), new KeyLocks()).get("ann")).isNull();
    assertThat(store.getNativeCache()).isEmpty();
  }
}
