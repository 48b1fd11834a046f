package io.fenceline.valkey;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fenceline.base.KeyRingFile;
import io.fenceline.base.KeyStores;
import io.fenceline.base.Ticket;
import io.fenceline.client.Targets;
import io.fenceline.data.Erasure;
import io.fenceline.data.Ticketed;
import io.fenceline.encryption.KeyRing;
import io.fenceline.guard.Gate;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.harness.Child;
import io.fenceline.harness.FreePorts;
import io.fenceline.harness.Threads;
import io.fenceline.harness.Wait;
import io.fenceline.testkit.TestCluster;
import io.fenceline.testkit.TestValkey;
import io.lettuce.core.RedisClient;
import io.lettuce.core.codec.ByteArrayCodec;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import redis.clients.jedis.Jedis;

/** It runs on Debian's Redis, or on the server that {@code VALKEY_SERVER} names. */
class GuardedValkeyIT {
  @TempDir static Path directory;
  private static TestCluster cluster;
  private static Guard guard;
  private static Child server;
  private static Jedis plain;
  private static RedisClient lettuceClient;
  private static Scripts lettuce;
  private static Scripts jedis;

  private final String prefix = UUID.randomUUID().toString();

  @BeforeAll
  static void start() throws Exception {
    int port = FreePorts.one();
    server = TestValkey.start(directory, port);
    cluster = new TestCluster(directory, 1);
    guard = cluster.addHost("host").guard("store");
    Gate.declare("address:127.0.0.1:" + port, "file:" + directory);
    plain = new Jedis("127.0.0.1", port, 60_000);
    jedis = new JedisScripts(plain);
    lettuceClient = RedisClient.create("redis://127.0.0.1:" + port);
    lettuce = new LettuceScripts(lettuceClient.connect(ByteArrayCodec.INSTANCE).sync());
  }

  @AfterAll
  static void stop() throws Exception {
    lettuceClient.close();
    plain.close();
    server.close();
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyAGuardedReaderGetsAValueAndOnlyWhileItIsCurrent(boolean onLettuce) throws Exception {
    var store = store(onLettuce ? lettuce : jedis);
    Map<String, Ticketed<byte[]>> all = new HashMap<>();
    List.of("live", "held", "dead").forEach(patient -> all.put(patient, value(patient, "secret")));
    assertThat(leased(() -> store.putAll(all, Duration.ofHours(1)))).isEmpty();
    plain.save();
    assertThat(directory.resolve("dump.rdb"))
        .content(ISO_8859_1)
        .contains(prefix + "live")
        .doesNotContain("secret");
    assertThat(plain.ttl(prefix + "live")).isPositive();

    Ticket reader = cluster.grant("reader", prefix);
    assertThat(leased(() -> store.get(reader, "live"))).isPresent();
    cluster.revoke("reader", prefix);
    cluster.revoke("dead", prefix);
    long hold = hold("held");
    assertThatThrownBy(() -> leased(() -> store.get(reader, "live")))
        .hasMessageStartingWith("revoked");
    assertThatThrownBy(() -> read(store, "held")).hasMessageEndingWith("on hold");
    assertThat(List.of(read(store, "live"), read(store, "dead"), read(store, "none")))
        .containsExactly("secret", "", "");
    assertThat(store.purge()).isOne();
    lift(hold, store);
    assertThat(leased(() -> store.putAll(all, Duration.ZERO))).containsExactly("dead");
    store.delete("held");
    assertThat(plain.keys(prefix + "*")).containsExactly(prefix + "live");

    plain.rename(prefix + "live", prefix + "moved");
    assertThatThrownBy(() -> read(store, "moved")).hasMessageContaining("belongs elsewhere");
    assertThat(store.purge()).isZero();
  }

  @Test
  void aWriteThatIsHeldUpUntilAfterItsReceiptIsNotStored() {
    var store = store(before("'PX'", () -> cluster.revoke("late", prefix)));
    var value = value("late", "secret");
    assertThatThrownBy(() -> put(store, "late", value)).hasMessageStartingWith("revoked");
    assertThat(plain.keys(prefix + "*")).isEmpty();
  }

  @Test
  void aPurgeOrARewriteSparesAValueThatHasJustBeenReplaced() throws Exception {
    Path file = newRing();
    var ring = KeyRing.of(KeyRingFile.read(file));
    var store = new GuardedValkey(guard, ring, jedis, prefix);
    put(store, "key", value("old", "first"));
    cluster.revoke("old", prefix);
    var purging = before("'DEL'", () -> put(store, "key", value("new", "second")));
    assertThat(new GuardedValkey(guard, ring, purging, prefix).purge()).isZero();
    assertThat(read(store, "key")).isEqualTo("second");

    KeyRingFile.addKey(file);
    ring.update(KeyRingFile.read(file));
    var rewriting = before("KEEPTTL", () -> put(store, "key", value("new", "third")));
    assertThat(leased(new GuardedValkey(guard, ring, rewriting, prefix)::rewrite)).isZero();
    assertThat(read(store, "key")).isEqualTo("third");
  }

  @Test
  void anErasureCountsWhatItCannotJudgeAndTakesAnotherServerForARestore(@TempDir Path other)
      throws Exception {
    var store = store(jedis);
    put(store, "live", value("live", "secret"));
    put(store, "dead", value("dead", "secret"));
    long through = cluster.revoke("dead", prefix).id();
    await().atMost(Duration.ofMinutes(1)).until(() -> guard.position() >= through);
    plain.set(prefix + "stray", "not encrypted");
    Erasure erasure = store.erasure();

    assertThat(erasure.erase(through).kept()).isOne();
    assertThat(plain.keys(prefix + "*")).containsOnly(prefix + "live", prefix + "stray");
    assertThat(erasure.erase(Long.MAX_VALUE).kept()).as("with a table that lags").isEqualTo(2);

    String mark = erasure.mark();
    assertThat(store(lettuce).erasure().wasRestoredSince(mark)).isFalse();
    int port = FreePorts.one();
    try (Permit.Scope own = Gate.exempt();
        Child second = TestValkey.start(other, port);
        Jedis client = new Jedis("127.0.0.1", port, 60_000)) {
      Erasure failingOver = store(new JedisScripts(client)).erasure();
      assertThat(failingOver.wasRestoredSince(mark)).isTrue();
      String asPrimary = failingOver.mark();
      client.replicaof("127.0.0.1", FreePorts.one());
      client.replicaofNoOne();
      assertThat(failingOver.wasRestoredSince(asPrimary)).as("after a failback").isTrue();
    }
  }

  @Test
  void aCountedServerTakesNoValueUnderAnOlderKey() throws Exception {
    Path file = newRing();
    var stale = KeyRing.of(KeyRingFile.read(file));
    var slow = KeyRing.of(KeyRingFile.read(file));
    KeyRingFile.addKey(file, cluster::grantKey);
    String rotated = KeyRingFile.read(file);
    var counter = new GuardedValkey(guard, KeyRing.of(rotated), jedis, prefix);
    var late = new GuardedValkey(guard, stale, lettuce, prefix + ":");
    put(late, "key", value("live", "first"));

    // The retirement, the count and the new ring come after the value was encrypted and checked.
    var overtaken =
        before(
            "'PX'",
            () -> {
              cluster.retireOldestKey(file);
              String counted = counter.census().text();
              assertThatThrownBy(() -> put(late, "more", value("live", "second")))
                  .hasMessageContaining("is retired");
              assertThat(counter.census().text()).isEqualTo(counted);
              slow.update(rotated);
              return true;
            });
    put(new GuardedValkey(guard, slow, overtaken, prefix), ":key", value("live", "third"));
    assertThat(read(counter, ":key")).isEqualTo("third");
    assertThat(counter.census().text()).doesNotContain("\n" + KeyRingFile.parse(rotated).get(0));
  }

  /** The writers share one connection, on which Lettuce pipelines their commands. */
  @Test
  void aRotationUnderLoadErasesRevokedValuesAndLosesNoOther() throws Exception {
    Path file = newRing();
    String oldKey = KeyRingFile.parse(KeyRingFile.read(file)).get(0).toString();
    var ring = KeyRing.of(KeyRingFile.read(file));
    var store = new GuardedValkey(guard, ring, lettuce, prefix);
    Ticket live = cluster.grant("live", prefix);
    Map<String, Ticketed<byte[]>> latest = new ConcurrentHashMap<>();
    IntStream.range(0, 1_000).forEach(key -> latest.put("" + key, Ticketed.of(live, new byte[1])));
    latest.put("held", value("held", "secret"));
    assertThat(leased(() -> store.putAll(latest, Duration.ofHours(1)))).isEmpty();
    put(store, "dead", value("dead", "secret"));
    cluster.revoke("dead", prefix);
    byte[] deadKey = (prefix + "dead").getBytes(ISO_8859_1);
    byte[] backup = plain.get(deadKey);
    long hold = hold("held");
    var goesOn = new AtomicBoolean(true);
    var writers =
        IntStream.range(0, 2)
            .mapToObj(first ->
                Threads.submit(() -> {
                  for (int n = first; goesOn.get(); n += 2) {
                    var value = Ticketed.of(live, ("" + n).getBytes(ISO_8859_1));
                    put(store, "" + n % 500, value);
                    latest.put("" + n % 500, value);
                  }
                  return true;
                }))
            .toList();
    try {
      Path census = KeyStores.add(file, "valkey");
      KeyRingFile.addKey(file, cluster::grantKey);
      ring.update(KeyRingFile.read(file));
      cluster.retireOldestKey(file);
      assertThat(store.purge()).isOne();
      String onlyTheHeld = oldKey + " 1\n";
      Wait.until(
          "the rewrite",
          Duration.ofMinutes(1),
          () -> leased(store::rewrite) == 0 && store.census().text().contains(onlyTheHeld));
      Files.writeString(census, store.census().text());
      assertThatThrownBy(() -> KeyRingFile.destroyKey(file, oldKey))
          .hasMessageContaining("valkey has values that need it");
      lift(hold, store);
      goesOn.set(false);
      for (var writer : writers) {
        writer.get();
      }
      assertThat(leased(store::rewrite)).isPositive();
      Files.writeString(census, store.census().text());
    } finally {
      goesOn.set(false);
    }
    KeyRingFile.destroyKey(file, oldKey);
    ring.update(KeyRingFile.read(file));
    for (var each : latest.entrySet()) {
      assertThat(read(store, each.getKey()))
          .isEqualTo(new String(each.getValue().uncheckedValue(), ISO_8859_1));
    }
    assertThat(plain.ttl(prefix + "held")).isPositive();
    plain.set(deadKey, backup);
    assertThatThrownBy(() -> read(store, "dead"))
        .hasMessageContaining("its key " + oldKey + " is not in");
  }

  private Path newRing() throws Exception {
    KeyRingFile.create(directory.resolve(prefix), cluster::grantKey);
    return directory.resolve(prefix);
  }

  private GuardedValkey store(Scripts scripts) {
    return new GuardedValkey(guard, KeyRing.following(cluster.keyRing()), scripts, prefix);
  }

  /** Takes the step just before the first script with that text is sent. */
  private static Scripts before(String text, Callable<?> step) {
    var isFirst = new AtomicBoolean(true);
    return (script, keys, arguments) -> {
      if (new String(script, ISO_8859_1).contains(text) && isFirst.getAndSet(false)) {
        assertThat(Threads.submit(step)).succeedsWithin(Duration.ofMinutes(1));
      }
      return jedis.eval(script, keys, arguments);
    };
  }

  private Ticketed<byte[]> value(String patient, String text) {
    return Ticketed.of(cluster.grant(patient, prefix), text.getBytes(ISO_8859_1));
  }

  private long hold(String patient) {
    return cluster
        .client()
        .hold(Targets.grant(patient, TestCluster.APP, prefix), "case", "doubt")
        .join()
        .id();
  }

  private static void lift(long hold, GuardedValkey store) throws Exception {
    cluster.client().lift(hold, "cleared").get();
    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptions()
        .until(() -> read(store, "held").equals("secret"));
  }

  private static boolean put(GuardedValkey store, String key, Ticketed<byte[]> value)
      throws Exception {
    return leased(() -> {
      store.put(key, value);
      return true;
    });
  }

  private static String read(GuardedValkey store, String key) throws Exception {
    return leased(() -> store.get(key))
        .map(found -> new String(found.uncheckedValue(), ISO_8859_1))
        .orElse("");
  }

  /** Repeats a call that found no lease, as on a starved machine. */
  private static <T> T leased(Callable<T> call) throws Exception {
    for (int tries = 1; ; tries++) {
      try {
        return call.call();
      } catch (Refused refused) {
        if (refused.ticket() != null
            || refused.isHeld()
            || refused.getMessage().contains("is retired")
            || tries == 20
            || !guard.awaitLease(Duration.ofMinutes(1))) {
          throw refused;
        }
      }
    }
  }
}
