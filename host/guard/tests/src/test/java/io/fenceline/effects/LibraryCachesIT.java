package io.fenceline.effects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.guard.Gate;
import io.fenceline.guard.Permit;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import javax.cache.configuration.MutableConfiguration;
import org.cache2k.Cache2kBuilder;
import org.cache2k.event.CacheEntryCreatedListener;
import org.ehcache.Cache;
import org.ehcache.config.builders.UserManagedCacheBuilder;
import org.ehcache.jsr107.EhcacheCachingProvider;
import org.ehcache.spi.loaderwriter.CacheLoaderWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The application fills no cache under a ticket. {@link GateIT} has Caffeine's and Guava's. */
class LibraryCachesIT extends OnCluster {
  private static final String SECRET = "secret";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ehcacheGivesNothingAfterTheReceipt(boolean loads) throws Exception {
    var builder = UserManagedCacheBuilder.newUserManagedCacheBuilder(String.class, String.class);
    try (var cache = (loads ? builder.withLoaderWriter(new Loader()) : builder).build(true)) {
      if (loads) {
        assertRefused(() -> cache.get("row"), () -> cache.getAll(Set.of("row")));
      } else {
        guard.run(ticket, permit -> assertThat(cache.get("row")).isNull());
      }
      assertGivesNothing(
          cache::put,
          loads ? key -> peek(cache, key) : cache::get,
          () -> cache.putIfAbsent("row", SECRET),
          () -> cache.putAll(Map.of("row", SECRET)),
          () -> cache.replace("codes", SECRET),
          () -> cache.replace("codes", "valid", SECRET));
    }
  }

  private static String peek(Cache<String, String> cache, String key) {
    for (Cache.Entry<String, String> entry : cache) {
      if (entry.getKey().equals(key)) {
        return entry.getValue();
      }
    }
    return "";
  }

  private static final class Loader implements CacheLoaderWriter<String, String> {
    @Override
    public String load(String key) {
      return SECRET;
    }

    @Override
    public void write(String key, String value) {}

    @Override
    public void delete(String key) {}
  }

  @Test
  void norDoesItBehindTheStandardInterface() throws Exception {
    try (var provider = new EhcacheCachingProvider()) {
      var cache =
          provider
              .getCacheManager()
              .createCache("rows", new MutableConfiguration<String, String>());
      assertGivesNothing(
          cache::put,
          cache::get,
          () -> cache.getAndPut("row", SECRET),
          () ->
              cache.invoke(
                  "row",
                  (entry, unused) -> {
                    entry.setValue(SECRET);
                    return true;
                  }));
    }
  }

  /** A listener gives it another implementation. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesCache2k(boolean listens) throws Exception {
    var builder = Cache2kBuilder.of(String.class, String.class).loader(key -> SECRET);
    if (listens) {
      builder.addListener((CacheEntryCreatedListener<String, String>) (cache, entry) -> {});
    }
    try (var cache = builder.build()) {
      assertGivesNothing(
          cache::put,
          cache::peek,
          () -> cache.get("row"),
          () -> cache.getAll(Set.of("row")),
          () -> cache.loadAll(Set.of("row")).join(),
          () -> cache.putIfAbsent("row", SECRET),
          () -> cache.putAll(Map.of("row", SECRET)),
          () -> cache.computeIfAbsent("row", key -> SECRET),
          () -> cache.peekAndPut("row", SECRET),
          () -> cache.peekAndReplace("codes", SECRET),
          () -> cache.replace("codes", SECRET),
          () -> cache.replaceIfEquals("codes", "valid", SECRET),
          () -> cache.mutate("codes", entry -> entry.setValue(SECRET)),
          () -> cache.asMap().put("row", SECRET));
    }
  }

  @Test
  void cache2kWithNoLoaderIsReadUnderATicket() throws Exception {
    try (var cache = Cache2kBuilder.of(String.class, String.class).build()) {
      cache.put("old", "valid");
      guard.run(ticket, permit -> assertThat(cache.asMap().remove("old")).isEqualTo("valid"));
      assertGivesNothing(cache::put, cache::get);
    }
  }

  private void assertGivesNothing(
      BiConsumer<String, String> put, UnaryOperator<String> get, Runnable... otherFills)
      throws Exception {
    put.accept("codes", "valid");
    assertRefused(() -> put.accept("row", SECRET));
    assertRefused(otherFills);
    guard.run(
        ticket,
        permit -> {
          assertThat(get.apply("codes")).isEqualTo("valid");
          try (Permit.Scope noPatientData = Gate.exempt()) {
            put.accept("units", "valid");
          }
        });
    revoke();
    assertThat(get.apply("row")).isNotEqualTo(SECRET);
    assertThat(get.apply("codes")).isEqualTo("valid");
    assertThat(get.apply("units")).isEqualTo("valid");
  }

  private void assertRefused(Runnable... fills) {
    for (Runnable fill : fills) {
      assertThatThrownBy(() -> guard.run(ticket, permit -> fill.run()))
          .hasMessageContainingAll("GuardedCache", "cache:" + LibraryCachesIT.class.getName());
      try (Permit.Scope unit = enterUnit(List.of(ticket))) {
        assertThatThrownBy(fill::run).hasMessageContaining("GuardedCache");
      }
    }
  }
}
