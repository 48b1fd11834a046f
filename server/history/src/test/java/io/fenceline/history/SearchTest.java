package io.fenceline.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.receipt.Moment;
import io.fenceline.receipt.Target;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SearchTest extends Nodes {
  private static final Target ANY = new Target("", "", "");

  @Test
  void aGrantsSearchFindsTheWiderRevokesThatCoveredIt() throws Exception {
    Script script = new Script();
    script.revoke(
        List.of(
            Script.grant("ann", "fit"),
            new Target("ann", "", ""),
            new Target("", "fit", ""),
            new Target("ann", "fit", "notes"),
            Script.grant("ann", "diet"),
            Script.grant("bo", "fit"),
            new Target("", "diet", "")));
    History history = open("n1", script);

    assertThat(ids(history, Script.grant("ann", "fit"), null, null, 2)).containsExactly(1L, 2L, 3L);
    assertThat(ids(history, new Target("ann", "fit", ""), null, null, 2))
        .containsExactly(1L, 2L, 3L, 4L);
    assertThat(ids(history, new Target("ann", "", ""), null, null, 2))
        .containsExactly(1L, 2L, 4L, 5L);
    assertThat(ids(history, new Target("", "fit", ""), null, null, 2))
        .containsExactly(1L, 3L, 4L, 6L);
    assertThat(ids(history, new Target("cy", "", ""), null, null, 2)).isEmpty();
  }

  @Test
  void pagesAddUpToAScanOfEverything() throws Exception {
    Script script = Script.random(4, 2_000);
    History history = open("n1", script);
    Random random = new Random(4);
    for (int i = 0; i < 100; i++) {
      String patient = "p" + random.nextInt(40);
      String app = "app" + random.nextInt(5);
      Target wanted =
          List.of(
                  ANY,
                  new Target(patient, "", ""),
                  new Target("", app, ""),
                  new Target(patient, app, "s1"))
              .get(i % 4);
      long from =
          random.nextBoolean()
              ? 0
              : script
                  .facts
                  .ceilingEntry(random.nextLong(script.position))
                  .getValue()
                  .acceptedMicros();
      long until = from == 0 ? Long.MAX_VALUE : from + random.nextInt(3_000_000);
      Set<Target> covering =
          Set.of(
              new Target(patient, app, "s1"), new Target(patient, "", ""), new Target("", app, ""));
      Predicate<Target> matches =
          List.<Predicate<Target>>of(
                  _ -> true,
                  t -> t.patient().equals(patient),
                  t -> t.app().equals(app),
                  covering::contains)
              .get(i % 4);
      List<Long> expected =
          script.facts.values().stream()
              .filter(f ->
                  matches.test(f.target())
                      && from <= f.acceptedMicros()
                      && f.acceptedMicros() < until)
              .map(Script.Fact::id)
              .toList();

      Moment range = Moment.ofMicros(from, until);
      assertThat(
              ids(
                  history,
                  wanted,
                  from == 0 ? null : range.earliest(),
                  from == 0 ? null : range.latest(),
                  1 + random.nextInt(200)))
          .isEqualTo(expected);
    }
  }

  @Test
  void theIndexOfALongEraIsSearchedWhereverItsPartsAre() throws Exception {
    Script script = new Script();
    for (int i = 0; i < 70; i++) {
      script.revoke(
          IntStream.range(0, 1_000)
              .mapToObj(n ->
                  n == 500
                      ? new Target("", "app1", "")
                      : Script.grant("p" + (script.position + n) % 9_001, "app" + n % 97))
              .toList());
    }
    try (History history = History.open(temp.resolve("n1"), "n1", fatal::add)) {
      history.append(script.events.subList(0, 30));
      CompletableFuture<Void> saved = history.save(temp.resolve("snapshot"));
      feed(history, script);
      saved.join();
      assertSearches(history, script, script.position);
      history.load(temp.resolve("snapshot"));
      assertSearches(history, script, 29_000);
      feed(history, script);
      assertSearches(history, script, script.position);
    }
  }

  private static void assertSearches(History history, Script script, long through) {
    Function<Predicate<Target>, List<Long>> scan =
        matches ->
            script.facts.headMap(through, true).values().stream()
                .filter(f -> matches.test(f.target()))
                .map(Script.Fact::id)
                .toList();
    assertThat(ids(history, new Target("p1", "", ""), null, null, 3))
        .isEqualTo(scan.apply(t -> t.patient().equals("p1")));
    assertThat(ids(history, new Target("", "app5", ""), null, null, 50))
        .isEqualTo(scan.apply(t -> t.app().equals("app5")));
    assertThat(ids(history, Script.grant("p1", "app1"), null, null, 50))
        .isEqualTo(
            scan.apply(t -> t.app().equals("app1") && Set.of("", "p1").contains(t.patient())));
  }

  @Test
  void badQueriesAreRefusedByName() {
    assertThatThrownBy(() -> new Query(ANY, null, null, 0, 1_001))
        .hasMessageContaining("1 to 1000");
    assertThatThrownBy(() -> new Query(ANY, null, null, -1, 1)).hasMessageContaining("negative");
    assertThatThrownBy(() -> new Query(new Target("", "", "labs"), null, null, 0, 1))
        .hasMessageContaining("scope");
  }
}
