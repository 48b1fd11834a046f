package io.fenceline.fhir;

import static io.fenceline.client.FencelineClient.await;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.FencelineException;
import io.fenceline.fhir.History.Entry;
import io.fenceline.harness.FaultProxy;
import io.fenceline.receipt.Target;
import io.fenceline.testkit.TestCluster;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Loads generated histories into a real log, and compares its grants with {@link History#live}. */
class ConsentModelIT {
  private static final int HISTORIES = Integer.getInteger("histories", 200);
  private static final int PAGES = 6;

  private static TestCluster cluster;
  private static FencelineClient client;

  private final Random random = new Random(Long.getLong("seed", 1));
  private final List<Entry> all = new ArrayList<>();

  @BeforeAll
  static void start(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory, 1);
    client = cluster.client();
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
  }

  @Test
  void afterEachPageTheGrantsAreTheModelsAndTheDryRunHadShownEachLoss() {
    List<Entry> loaded = new ArrayList<>();
    Set<Target> barred = new HashSet<>();
    List<List<Entry>> pages = pages("paged");
    int lost = 0;
    for (List<Entry> page : pages) {
      Map<Target, Instant> before = live();
      Load preview = Load.of(client, true, History.bundle(page));
      assertThat(live()).isEqualTo(before);
      Load load = Load.of(client, false, History.bundle(page));
      loaded.addAll(page);

      Map<Target, Instant> expected = History.live(loaded);
      expected.keySet().removeIf(grant -> isCovered(grant, barred));
      assertLive(expected);
      assertThat(load.revokes).isEqualTo(preview.revokes);
      Set<Target> ended = new HashSet<>(before.keySet());
      ended.removeAll(expected.keySet());
      assertThat(
              before.keySet().stream().filter(grant -> isCovered(grant, preview.revokes.keySet())))
          .containsExactlyInAnyOrderElementsOf(ended);
      assertThat(preview.revokes.values().stream().mapToInt(count -> count).sum())
          .isEqualTo(ended.size());
      lost += ended.size();

      // A revoke by someone else is newer than any of these Consents.
      for (int i = 0; i < HISTORIES / 40; i++) {
        Entry some = History.pick(random, all);
        Target target = new Target(some.patient(), i % 2 == 0 ? some.app() : "", "");
        await(client.revoke(target).accepted());
        barred.add(target);
      }
    }
    assertThat(lost).isGreaterThan(HISTORIES / 4);
    for (List<Entry> page : pages) {
      Load again = Load.of(client, false, History.bundle(page));
      assertThat(again.revokes).isEmpty();
      assertThat(again.grants).hasValue(0);
    }
  }

  @Test
  void pagesThatAreLoadedAtOnceGiveTheSame() {
    pages("raced").stream()
        .map(page ->
            CompletableFuture.runAsync(
                () -> Load.of(client, false, History.bundle(page)),
                task -> new Thread(task).start()))
        .toList()
        .forEach(CompletableFuture::join);
    assertLive(History.live(all));
  }

  @Test
  void aRunThatIsCutOffAnywhereIsFinishedByTheNext() throws Exception {
    int port = Integer.parseInt(cluster.profile().nodes().get(0).replaceAll(".*:", ""));
    int cutOff = 0;
    for (List<Entry> page : pages("cut")) {
      try (FaultProxy proxy = new FaultProxy(port);
          FencelineClient doomed =
              FencelineClient.open(
                  cluster
                      .profile()
                      .withNodes(List.of("127.0.0.1:" + proxy.port()))
                      .withPatience(Duration.ofSeconds(1)))) {
        int changes = 1 + random.nextInt(5);
        ConsentBatch batch =
            new ConsentBatch(
                Clock.systemUTC(),
                new Outcome() {
                  private int seen;

                  @Override
                  public void revoked(Target target, int liveGrants) {
                    granted();
                  }

                  @Override
                  public void granted() {
                    if (++seen == changes) {
                      proxy.hold();
                    }
                  }
                });
        batch.add("here", History.bundle(page));
        batch.apply(doomed, false, false, Runnable::run);
      } catch (FencelineException expected) {
        cutOff++;
      }
      Load.of(client, false, History.bundle(page));
    }
    assertThat(cutOff).isEqualTo(PAGES);
    assertLive(History.live(all));
  }

  /** Each version is on some page, and a third of them are on a second one too. */
  private List<List<Entry>> pages(String name) {
    List<List<Entry>> pages =
        IntStream.range(0, PAGES).<List<Entry>>mapToObj(page -> new ArrayList<>()).toList();
    for (int i = 0; i < HISTORIES; i++) {
      all.addAll(History.generate(random, name + i));
    }
    for (Entry entry : all) {
      for (int copies = random.nextInt(3) == 0 ? 2 : 1; copies > 0; copies--) {
        List<Entry> page = History.pick(random, pages);
        page.add(random.nextInt(page.size() + 1), entry);
      }
    }
    return pages;
  }

  private void assertLive(Map<Target, Instant> expected) {
    assertThat(expected).hasSizeGreaterThan(HISTORIES / 10);
    assertThat(live()).containsExactlyInAnyOrderEntriesOf(expected);
  }

  private Map<Target, Instant> live() {
    return Load.live(client, all.stream().map(Entry::patient).collect(toSet()));
  }

  private static boolean isCovered(Target grant, Set<Target> revokes) {
    return revokes.stream().anyMatch(revoke -> RevokeHistory.covers(revoke, grant));
  }
}
