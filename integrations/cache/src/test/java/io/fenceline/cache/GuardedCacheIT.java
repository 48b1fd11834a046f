package io.fenceline.cache;

import static io.fenceline.guard.Refused.Reason.LEASE_EXPIRED;
import static io.fenceline.guard.Refused.Reason.REVOKED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.reflect.Reflection;
import io.fenceline.base.Ticket;
import io.fenceline.client.Targets;
import io.fenceline.data.Purger;
import io.fenceline.data.Ticketed;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import io.fenceline.testkit.TestCluster;
import io.fenceline.testkit.TestHost;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("java17")
class GuardedCacheIT {
  private static TestCluster cluster;
  private static Guard guard;

  private final Map<String, Ticketed<String>> source = new HashMap<>();
  private final List<String> handedOver = new ArrayList<>();
  private int loads;

  @BeforeAll
  static void start(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory, 1);
    guard = cluster.addHost("host").guard("cache");
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
  }

  @Test
  void aHitIsCheckedAndANewGrantDoesNotReviveIt() throws Exception {
    var cache = cache(guard);
    source.put("key", Ticketed.of(cluster.grant("hit", "labs"), "old"));
    cache.read("key", handedOver::add);
    cache.read("key", handedOver::add);
    assertThat(loads).isEqualTo(1);

    cluster.revoke("hit", "labs");
    Ticket again = cluster.grant("hit", "labs");
    assertThat(refusal(cache)).isEqualTo(REVOKED);

    source.put("key", Ticketed.of(again, "new"));
    cache.read("key", handedOver::add);
    assertThat(handedOver).containsExactly("old", "old", "new");
  }

  @Test
  void aFillThatRacesARevokeIsNeverHandedOver() {
    var fetched = Ticketed.of(cluster.grant("race", "labs"), "secret");
    GuardedCache<String, String> cache =
        new GuardedCache<>(
            guard,
            Caffeine.newBuilder(),
            key -> {
              cluster.revoke("race", "labs");
              return Optional.of(fetched);
            });
    assertThat(refusal(cache)).isEqualTo(REVOKED);
    assertThat(handedOver).isEmpty();
    assertThat(cache.purge()).as("entries left behind").isZero();
  }

  @Test
  void aHitIsRefusedWithoutALeaseAndKeptForLater() throws Exception {
    TestHost host = cluster.addHost("cut-off");
    Guard alone = host.guard("cache");
    var cache = cache(alone);
    source.put("key", Ticketed.of(cluster.grant("split", "labs"), "value"));
    cache.read("key", handedOver::add);

    host.cutOff();
    await().until(() -> !alone.awaitLease(Duration.ZERO));
    assertThat(refusal(cache)).isEqualTo(LEASE_EXPIRED);
    await().until(() -> !alone.hasLease());
    assertThatThrownBy(() -> cache.fetch("key")).hasMessageStartingWith("lease expired");
    assertThatThrownBy(() -> cache.fetch("other")).hasMessageStartingWith("lease expired");
    assertThatThrownBy(() -> cache.read("other", handedOver::add))
        .hasMessageStartingWith("lease expired");
    host.heal();
    assertThat(alone.awaitLease(Duration.ofSeconds(20))).isTrue();
    cache.read("key", handedOver::add);
    assertThat(handedOver).containsExactly("value", "value");
    assertThat(loads).isEqualTo(1);
  }

  @Test
  void aPurgerMakesUpForDowntimeSurvivesAFailureAndFollowsRevokes() throws Exception {
    var cache = cache(guard);
    for (String patient : List.of("before", "after", "kept")) {
      source.put(patient, Ticketed.of(cluster.grant(patient, "labs"), patient));
      cache.read(patient, handedOver::add);
    }
    cluster.revoke("before", "labs");
    AtomicLong sweeps = new AtomicLong();
    AtomicLong purged = new AtomicLong();
    Purger.Sweep sweep =
        () -> {
          if (sweeps.incrementAndGet() == 1) {
            throw new IOException("the store is down");
          }
          purged.addAndGet(cache.purge());
        };
    try (var unused = Purger.start(guard, sweep)) {
      await().until(() -> purged.get() == 1);
      cluster.revoke("after", "labs");
      await().until(() -> purged.get() == 2);
    }
    cache.read("kept", handedOver::add);
    assertThat(loads).isEqualTo(3);
  }

  @Test
  void aHeldEntryIsRefusedOutlastsThePurgerAndWorksAfterTheLift() throws Exception {
    var cache = cache(guard);
    for (String patient : List.of("held", "ended")) {
      source.put(patient, Ticketed.of(cluster.grant(patient, "labs"), patient));
      cache.read(patient, unused -> {});
    }
    var hold =
        cluster
            .client()
            .hold(Targets.grant("held", TestCluster.APP, "labs"), "case", "doubt")
            .get();
    AtomicLong purged = new AtomicLong();
    var patiently = await().atMost(Duration.ofMinutes(1));
    try (var unused = Purger.start(guard, () -> purged.addAndGet(cache.purge()))) {
      cluster.revoke("ended", "labs");
      patiently.until(() -> purged.get() > 0);
    }
    assertThatThrownBy(() -> cache.read("held", handedOver::add)).hasMessageEndingWith("on hold");
    assertThatThrownBy(() -> cache.fetch("held")).hasMessageEndingWith("on hold");
    cluster.client().lift(hold.id(), "cleared").get();
    patiently.ignoreExceptions().until(() -> cache.read("held", handedOver::add));
    assertThat(handedOver).containsExactly("held");
    assertThat(loads).isEqualTo(2);
  }

  @Test
  void aMissingValueAndAFailedLoadAreToldApart() throws Exception {
    assertThat(cache(guard).read("absent", handedOver::add)).isFalse();
    GuardedCache<String, String> broken =
        new GuardedCache<>(
            guard,
            Caffeine.newBuilder(),
            key -> {
              throw new IOException("down");
            });
    assertThatThrownBy(() -> broken.fetch("key")).hasCauseInstanceOf(IOException.class);
  }

  @Test
  void aRevokedValueIsNeitherStoredNorReturned() {
    source.put("key", Ticketed.of(cluster.grant("stale", "labs"), "secret"));
    cluster.revoke("stale", "labs");
    var cache = cache(guard);
    assertThatThrownBy(cache.fetch("key").orElseThrow()::uncheckedValue)
        .hasMessageStartingWith("revoked");
    assertThat(cache.purge()).isZero();
  }

  @Test
  void appsShareAnEntryAndEachNeedsItsOwnGrant() throws Exception {
    var cache = cache(guard);
    source.put("key", Ticketed.of(cluster.grant("shared", "labs"), "value"));
    Ticket viewer = cluster.grant("shared", "viewer");
    Ticket diary = cluster.grant("shared", "diary");
    cache.read(viewer, "key", handedOver::add);
    Ticketed<String> fetched = cache.fetch(viewer, "key").orElseThrow();

    cluster.revoke("shared", "viewer");
    assertThrows(Refused.class, () -> cache.read(viewer, "key", handedOver::add));
    assertThrows(Refused.class, () -> cache.fetch(viewer, "key"));
    assertThrows(Refused.class, () -> fetched.use(guard, handedOver::add));
    cache.read(diary, "key", handedOver::add);
    assertThat(handedOver).containsExactly("value", "value");
    assertThat(loads).isEqualTo(1);
  }

  /** The guard comes to serve another cluster, as it does after a restore from backup. */
  @Test
  void anEntryOfAnotherClusterIsLoadedAgain(@TempDir Path directory) throws Exception {
    AtomicReference<Guard> serving = new AtomicReference<>(guard);
    InvocationHandler toServing =
        (unused, method, arguments) -> {
          try {
            return method.invoke(serving.get(), arguments);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        };
    var cache = cache(Reflection.newProxy(Guard.class, toServing));
    source.put("key", Ticketed.of(cluster.grant("restored", "labs"), "old"));
    source.put("unused", source.get("key"));
    cache.read("key", handedOver::add);
    cache.read("unused", unused -> {});
    try (var restored = new TestCluster(directory, 1)) {
      serving.set(restored.addHost("host").guard("cache"));
      assertThatThrownBy(() -> cache.read("key", handedOver::add)).hasMessageContaining("cluster");
      source.put("key", Ticketed.of(restored.grant("restored", "labs"), "new"));
      cache.read("key", handedOver::add);
      assertThat(handedOver).containsExactly("old", "new");
      assertThat(cache.purge()).isEqualTo(1);
    }
  }

  /** After a recovery, the tickets of its gap are foreign, and the older ones are not. */
  @Test
  void anEntryIsDroppedIfOnlyALaterTicketIsForeign() throws Exception {
    Ticket ofGap = cluster.grant("gap", "fitness");
    InvocationHandler recovered =
        (unused, method, arguments) ->
            method.getName().equals("isForeign")
                ? ofGap.equals(arguments[0])
                : method.invoke(guard, arguments);
    var cache = cache(Reflection.newProxy(Guard.class, recovered));
    source.put("key", Ticketed.of(List.of(cluster.grant("gap", "labs"), ofGap), "old"));
    cache.read("key", handedOver::add);
    assertThat(cache.purge()).isEqualTo(1);
  }

  @Test
  void aPurgerEndsWithItsGuard() throws Exception {
    Guard closing = cluster.addHost("closing").guard("purged");
    AtomicReference<Thread> sweeper = new AtomicReference<>();
    Purger purger = Purger.start(closing, () -> sweeper.set(Thread.currentThread()));
    await().until(() -> sweeper.get() != null);
    closing.close();
    sweeper.get().join(30_000);
    assertThat(sweeper.get().isAlive()).isFalse();
    purger.close();
  }

  @Test
  void aPurgerClosesEvenIfItsSweepSwallowsTheInterrupt() {
    Semaphore sweeping = new Semaphore(0);
    Purger purger =
        Purger.start(
            guard,
            () -> {
              sweeping.release();
              assertThrows(InterruptedException.class, () -> Thread.sleep(60_000));
            });
    sweeping.acquireUninterruptibly();
    assertTimeoutPreemptively(Duration.ofSeconds(10), purger::close);
  }

  private Refused.Reason refusal(GuardedCache<String, String> cache) {
    return assertThrows(Refused.class, () -> cache.read("key", handedOver::add)).reason();
  }

  private GuardedCache<String, String> cache(Guard owner) {
    return new GuardedCache<>(
        owner,
        Caffeine.newBuilder(),
        key -> {
          loads++;
          return Optional.ofNullable(source.get(key));
        });
  }
}
