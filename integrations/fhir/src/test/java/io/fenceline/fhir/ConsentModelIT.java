package io.fenceline.fhir;

import static io.fenceline.client.FencelineClient.await;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.FencelineException;
import io.fenceline.client.Grant;
import io.fenceline.client.GrantState;
import io.fenceline.fhir.History.Entry;
import io.fenceline.harness.FaultProxy;
import io.fenceline.receipt.Target;
import io.fenceline.testkit.TestCluster;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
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
  private final Set<Target> madeByOthers = new HashSet<>();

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
        batch.apply(doomed, Set.of(ConsentBatch.Option.WHOLE), Runnable::run);
      } catch (FencelineException expected) {
        cutOff++;
      }
      Load.of(client, false, History.bundle(page));
    }
    assertThat(cutOff).isEqualTo(PAGES);
    assertLive(History.live(all));
  }

  @Test
  void anOlderRecordEndsNoGrantThatWasMadeByOtherMeansAndSaysSoUntilItOverrules() {
    List<List<Entry>> pages = pages("older");
    List<Entry> outside = grantByOtherMeans();
    Map<Target, GrantState> made = states(outside.stream().map(Entry::grant).toList());
    List<Entry> loaded = new ArrayList<>();
    for (List<Entry> page : pages) {
      Load.of(client, false, History.bundle(page));
      loaded.addAll(page);
      Map<Target, Instant> expected = History.live(loaded);
      outside.forEach(one -> expected.put(one.grant(), History.NEVER));
      assertLive(expected);
      assertThat(states(made.keySet())).isEqualTo(made);
    }
    Set<String> disputed =
        historiesNamed(all, Load.of(client, false, History.bundle(all)), Outcome.Kind.DISPUTED);
    Map<Target, Instant> overruled = History.live(all);
    List<String> takenFrom = new ArrayList<>();
    for (Entry one : outside) {
      if (History.takesAway(all, one)) {
        takenFrom.add(one.id());
      } else {
        overruled.putIfAbsent(one.grant(), History.leaveUntil(all, one));
      }
    }
    assertThat(takenFrom)
        .hasSizeGreaterThan(HISTORIES / 10)
        .allMatch(id -> disputed.contains(historyOf(id)));
    List<Target> taken =
        outside.stream().filter(one -> History.takesAway(all, one)).map(Entry::grant).toList();
    assertThat(held(taken))
        .containsAll(taken.stream().filter(grant -> !History.ranOut(all, grant)).toList());

    Load.overruling(client, History.bundle(all));
    assertLive(overruled);
    assertThat(held(overruled.keySet())).isEmpty();
  }

  @Test
  void aNewerRecordEndsAGrantThatWasMadeByOtherMeansInOneRun() {
    List<List<Entry>> pages = pages("newer");
    List<Entry> outside = new ArrayList<>(grantByOtherMeans());
    int made = outside.size();
    Instant granted = Instant.now();
    List<Entry> loaded = new ArrayList<>();
    for (List<Entry> page : pages) {
      List<Entry> timed =
          page.stream().map(one -> one.with(Math.max(1, one.meta()), one.day())).toList();
      Load load =
          Load.of(client, false, History.bundle(timed, day -> granted.plusNanos(1_000L * day)));
      loaded.addAll(timed);
      outside.removeIf(one -> History.takesAway(loaded, one));
      Map<Target, Instant> expected = History.live(loaded);
      outside.forEach(one -> expected.putIfAbsent(one.grant(), History.leaveUntil(loaded, one)));
      assertLive(expected);
      assertThat(load.unmet).noneMatch(one -> one.kind() == Outcome.Kind.DISPUTED);
    }
    assertThat(made - outside.size()).isGreaterThan(HISTORIES / 10);
  }

  @Test
  void restampedCopiesWithoutMetaChangeNothingAndAreNamedIfTheyWould() {
    pages("stamped");
    all.removeIf(one -> one.kind() == History.Kind.DELETED);
    all.replaceAll(one -> one.with(3, one.number()));
    // Only the first version to say a thing can be told from a copy.
    Set<List<Object>> said = new HashSet<>();
    all.sort(Comparator.comparingInt(Entry::number));
    all.removeIf(one ->
        !said.add(
            List.of(
                one.id(),
                one.kind() == History.Kind.UNSUPPORTED ? History.Kind.DRAFT : one.kind())));
    Load first = Load.of(client, false, History.bundle(all));
    Set<String> ambiguous = new HashSet<>();
    first.unmet.stream()
        .filter(one -> one.why().equals(Plan.RESTAMPED))
        .forEach(one -> ambiguous.add(historyOf(at(all, one).id())));
    assertThat(ambiguous).hasSizeLessThan(HISTORIES / 10);
    all.removeIf(one -> ambiguous.contains(historyOf(one.id())));
    Map<Target, Instant> expected = History.live(all);
    assertLive(expected);
    Map<Target, GrantState> before = states(expected.keySet());

    int decisive = 0;
    for (int round = 1; round <= PAGES; round++) {
      Map<String, Entry> copies = new HashMap<>();
      Collections.shuffle(all, random);
      int day = 40 + round;
      all.forEach(one -> copies.put(historyOf(one.id()), one.with(3, day)));
      List<Entry> page = List.copyOf(copies.values());
      Load load = Load.of(client, false, History.bundle(page));
      assertLive(expected);
      assertThat(states(expected.keySet())).isEqualTo(before);
      Set<String> named = historiesNamed(page, load, Outcome.Kind.REFUSED);
      for (Entry copy : page) {
        List<Entry> own =
            all.stream().filter(one -> historyOf(one.id()).equals(historyOf(copy.id()))).toList();
        List<Entry> believed = new ArrayList<>(own);
        believed.add(
            new Entry(
                copy.id(),
                9,
                3,
                copy.patient(),
                copy.kind(),
                day,
                copy.app(),
                copy.type(),
                copy.ends()));
        if (!History.live(believed).equals(History.live(own))) {
          decisive++;
          assertThat(named).contains(historyOf(copy.id()));
        }
      }
    }
    assertThat(decisive).isGreaterThan(HISTORIES / 4);
  }

  @Test
  void anExportThatIsLoadedPageByPageCostsNoGrantItsTickets() {
    List<List<Entry>> pages = pages("linked");
    List<Entry> loaded = new ArrayList<>(pages.get(0));
    loaded.addAll(pages.get(1));
    Load.of(client, false, History.bundle(loaded));
    Set<Target> lasting = new HashSet<>(History.live(loaded).keySet());
    lasting.retainAll(History.live(all).keySet());
    Map<Target, GrantState> before = states(lasting);

    Set<Target> spared = new HashSet<>();
    List<ObjectNode> export = new ArrayList<>();
    for (List<Entry> page : pages.subList(2, PAGES)) {
      ObjectNode bundle = History.bundle(page).put("type", "history");
      export.add(bundle);
      if (export.size() < PAGES - 2) {
        bundle.putArray("link").addObject().put("relation", "next").put("url", "?page=next");
      }
      Set<String> named =
          historiesNamed(page, Load.of(client, false, bundle), Outcome.Kind.REFUSED);
      loaded.addAll(page);
      Set<Target> putOff = new HashSet<>(live().keySet());
      putOff.removeAll(History.live(loaded).keySet());
      putOff.removeAll(spared);
      assertThat(putOff).allMatch(grant -> named.contains(grant.patient().replaceFirst(".$", "")));
      spared.addAll(putOff);
    }
    assertThat(spared).containsAnyElementsOf(lasting);
    Load.of(client, false, export.toArray(ObjectNode[]::new));
    assertLive(History.live(all));
    states(lasting)
        .forEach(
            (grant, state) -> assertThat(state.ticket()).isEqualTo(before.get(grant).ticket()));
  }

  @Test
  void filesThatMayBePartsGiveTheSameAndLeaveNoHoldOnceTheWholeIsLoaded() {
    List<Entry> loaded = new ArrayList<>();
    long held = 0;
    for (List<Entry> page : pages("parts")) {
      held +=
          Load.with(client, Set.of(), History.bundle(page)).holds.stream()
              .filter(Outcome.Held::withdrawn)
              .count();
      loaded.addAll(page);
      assertLive(History.live(loaded));
    }
    assertThat(held).isGreaterThan(HISTORIES / 10);
    Load.overruling(client, History.bundle(all));
    assertLive(History.live(all));
    assertThat(
            all.stream()
                .map(Entry::patient)
                .distinct()
                .flatMap(patient -> await(client.holdsOf(patient)).stream()))
        .isEmpty();
  }

  @Test
  void exportsOfAnyAgeBetweenIncompleteOnesCostNoReplacedConsentItsTickets() {
    List<Succession> patients =
        IntStream.range(0, 2 * HISTORIES)
            .mapToObj(i -> Succession.generate(random, "replaced" + i))
            .toList();
    Load.of(client, false, export(patients, one -> one.entries(0, true, n -> true)));
    List<Target> lasting =
        patients.stream().filter(Succession::lasts).map(Succession::grant).toList();
    List<Target> over =
        patients.stream().filter(one -> !one.lasts()).map(Succession::grant).toList();
    Map<Target, GrantState> before = states(lasting);
    int everHeld = 0;
    for (int round = 0; round < PAGES; round++) {
      ObjectNode page =
          export(
              patients,
              one ->
                  one.entries(
                      1 + random.nextInt(Succession.DAYS), true, n -> random.nextInt(3) == 0));
      page.putArray("link").addObject().put("relation", "next").put("url", "?page=2");
      Load.of(client, false, page);
      everHeld += held(lasting).size();

      int day = random.nextInt(Succession.DAYS + 1);
      ObjectNode whole = export(patients, one -> one.entries(day, random.nextBoolean(), n -> true));
      if (round % 2 == 0) {
        Load.of(client, false, whole);
      } else {
        Load.exportedAt(client, Succession.time(day).plusSeconds(3_600), whole);
      }
      Map<Target, GrantState> after = states(lasting);
      assertThat(patients)
          .filteredOn(one ->
              one.lasts() && !Objects.equals(after.get(one.grant()), before.get(one.grant())))
          .as("the patients who lost a ticket to the export of day %d", day)
          .isEmpty();
    }
    assertThat(everHeld).isGreaterThan(HISTORIES / 10);

    Load.of(client, false, export(patients, one -> one.entries(Succession.DAYS, true, n -> true)));
    assertThat(states(lasting)).isEqualTo(before);
    assertThat(held(lasting)).isEmpty();
    assertThat(states(over).values()).containsOnly(new GrantState(1, null));
    assertThat(held(over)).isEmpty();
  }

  private static ObjectNode export(
      List<Succession> patients, Function<Succession, ArrayNode> entries) {
    ObjectNode bundle = History.bundle(List.of());
    patients.forEach(one -> bundle.withArrayProperty("entry").addAll(entries.apply(one)));
    return bundle;
  }

  /** Makes, through the API, a grant for one type that about every third version speaks of. */
  private List<Entry> grantByOtherMeans() {
    Map<Target, Entry> chosen = new HashMap<>();
    all.stream()
        .filter(one -> !one.type().equals("*") && random.nextInt(3) == 0)
        .forEach(one -> chosen.put(one.grant(), one));
    await(
        client.grantBatch(chosen.keySet().stream().map(one -> new Grant(one, 0)).toList(), false));
    madeByOthers.addAll(chosen.keySet());
    return List.copyOf(chosen.values());
  }

  private static Map<Target, GrantState> states(Collection<Target> grants) {
    List<Target> targets = List.copyOf(grants);
    var found = await(client.lookUpBatch(targets)).iterator();
    Map<Target, GrantState> states = new HashMap<>();
    targets.forEach(target -> states.put(target, OnePatient.butForHolds(found.next())));
    return states;
  }

  private static Set<String> historiesNamed(List<Entry> page, Load load, Outcome.Kind kind) {
    return load.unmet.stream()
        .filter(one -> one.kind() == kind)
        .map(one -> historyOf(at(page, one).id()))
        .collect(toSet());
  }

  private static Entry at(List<Entry> page, Outcome.Unmet unmet) {
    return page.get(Integer.parseInt(unmet.place().replace("here, entry ", "")) - 1);
  }

  private static String historyOf(String id) {
    return id.substring(0, id.indexOf('-'));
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
    assertThat(held(expected.keySet()))
        .allMatch(grant -> History.mayBeInDoubt(all, grant, madeByOthers.contains(grant)));
  }

  private static List<Target> held(Collection<Target> grants) {
    List<Target> targets = List.copyOf(grants);
    List<GrantState> found = await(client.lookUpBatch(targets));
    return IntStream.range(0, targets.size())
        .filter(i -> found.get(i).hold() != null)
        .mapToObj(targets::get)
        .toList();
  }

  private Map<Target, Instant> live() {
    return Load.live(client, all.stream().map(Entry::patient).collect(toSet()));
  }

  private static boolean isCovered(Target grant, Set<Target> revokes) {
    return revokes.stream().anyMatch(revoke -> RevokeHistory.covers(revoke, grant));
  }
}
