package io.fenceline.api;

import static io.fenceline.client.FencelineClient.await;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.Affected;
import io.fenceline.client.Grant;
import io.fenceline.client.Granted;
import io.fenceline.client.Targets;
import io.fenceline.log.Service;
import io.fenceline.receipt.AffectedGrant;
import io.fenceline.receipt.ListDigest;
import io.fenceline.receipt.ListStatement;
import io.fenceline.receipt.ListStatement.Counted;
import io.fenceline.receipt.ListStatement.Kind;
import io.fenceline.receipt.ListStatement.Place;
import io.fenceline.receipt.ListStatement.Subject;
import io.fenceline.receipt.Manifest;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Target;
import io.fenceline.receipt.VerificationException;
import io.fenceline.receipt.Verifier;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Lists of the affected, against a model that simply keeps the set of live grants. */
@Timeout(240)
class AffectedIT extends OnOwnNodes {
  private static final List<String> APPS = List.of("diary", "ward", "caf\u00e9");
  private static final List<String> SCOPES = List.of("labs", "meds", "read write");

  private final Set<Target> live = new HashSet<>();
  private final Map<Long, Set<Target>> endedBy = new TreeMap<>();
  private final Map<String, List<Long>> cases = new TreeMap<>();

  private record Whole(List<AffectedGrant> grants, Affected.Page last) {}

  @Test
  void everyRevokesListIsWhatItEndedWhateverCameLater() throws Exception {
    churn(new Random(1), 250);

    assertEveryList();
    for (String app : APPS) {
      assertThat(targets(whole(Affected.ofApp(app).withLimit(3)).grants()))
          .containsExactlyInAnyOrderElementsOf(covered(Targets.app(app)));
    }
  }

  @Test
  void listsOutliveARestoreButTheirCursorsDoNot() throws Exception {
    Random random = new Random(2);
    churn(random, 80);
    Affected next = secondPageOfAnApp();

    restore(backUp("n1"));
    cluster.log.startAll();
    awaitReady(NODES);
    live.clear();
    churn(random, 80);

    assertEveryList();
    assertThatThrownBy(() -> await(client.affected(next)))
        .hasMessageContaining("start the list again");
  }

  @Test
  void andARecovery() throws Exception {
    Random random = new Random(3);
    churn(random, 80);
    Affected next = secondPageOfAnApp();

    recover(backUp("n1"));
    cluster.log.startAll();
    awaitReady(NODES);
    assertEveryList();
    long hold = await(client.openRecovery()).orElseThrow().recovery().id();
    APPS.forEach(app -> revoke(Targets.app(app), "after"));
    revoke(Targets.patient("p0"), "after");
    churn(random, 80);

    assertEveryList();
    assertThatThrownBy(() -> await(client.affected(next)))
        .hasMessageContaining("start the list again");
    assertThatThrownBy(() -> whole(Affected.ofReceipt(hold))).hasMessageContaining("recovery");
  }

  @Test
  void aListGoesOnWhileItsGrantsChangeAndEachNodeInTurnIsStopped() throws Exception {
    grant(patients(30_000, "diary"));
    grant(patients(30_000, "ward"));
    client.revokeBatch(patients(3_000, "diary")).await();
    patients(3_000, "diary").forEach(live::remove);
    long id = revoke(Targets.app("diary"), "breach");
    AtomicBoolean done = new AtomicBoolean();
    CompletableFuture<Integer> rounds = CompletableFuture.supplyAsync(() -> regrantUntil(done));

    List<AffectedGrant> grants = new ArrayList<>();
    Affected list = Affected.ofReceipt(id).withLimit(3_000);
    for (int i = 0; i < NODES.size(); i++) {
      String stopped = leader();
      CompletableFuture<Affected.Page> underWay = client.affected(list);
      cluster.log.stop(stopped);
      grants.addAll(await(underWay).grants());
      Affected.Page page = await(client.affected(list.withAfter(await(underWay).next())));
      grants.addAll(page.grants());
      list = list.withAfter(requireNonNull(page.next()));
      Disks.wipe(config(stopped).data());
      start(stopped);
      awaitReady(NODES);
    }
    Whole rest = whole(list);
    grants.addAll(rest.grants());
    done.set(true);

    assertThat(rounds.join()).isPositive();
    assertThat(new HashSet<>(targets(grants))).hasSameSizeAs(grants).isEqualTo(endedBy.get(id));
    assertThat(verified(new Whole(grants, rest.last())).isExact()).isTrue();
  }

  /** Grants and revokes the listed patients again and again, and returns how often. */
  private int regrantUntil(AtomicBoolean done) {
    List<Target> all = patients(30_000, "diary");
    int rounds = 0;
    // At most 20 times each, since a row forgets its oldest epochs after 32.
    for (; !done.get() && rounds < 20 * all.size() / 500; rounds++) {
      int from = rounds * 3_500 % all.size();
      List<Target> some = all.subList(from, from + 500);
      grant(some);
      client.revokeBatch(rounds % 7 == 6 ? List.of(Targets.app("diary")) : some).await();
    }
    return rounds;
  }

  @Test
  void aHoldsListIsWhatItStoppedUntilItIsLifted() throws Exception {
    grant(patients(5, "diary"));
    grant(patients(5, "ward"));
    revoke(Targets.patient("p0"), "before");
    Set<Target> stopped = covered(Targets.app("diary"));
    long hold = await(client.hold(Targets.app("diary"), "C", "suspected")).id();
    long lifted = await(client.hold(Targets.app("ward"), "C", "suspected")).id();
    revoke(Targets.patient("p1"), "meanwhile");
    assertThat(targets(whole(Affected.ofReceipt(hold)).grants())).hasSameElementsAs(stopped);

    long revoke = await(client.revokeHeld(hold, "breached")).id();
    long lift = await(client.lift(lifted, "cleared")).id();
    grant(patients(9, "diary"));

    Whole held = whole(Affected.ofReceipt(hold).withLimit(1));
    assertThat(targets(held.grants())).hasSize(4).hasSameElementsAs(stopped);
    assertThat(verified(held).of().kind()).isEqualTo(Kind.HOLD);
    assertThat(whole(Affected.ofCase("C")).grants())
        .extracting(AffectedGrant::receipt)
        .containsExactly(revoke, revoke, revoke);
    assertThatThrownBy(() -> whole(Affected.ofReceipt(lifted))).hasMessageContaining("been lifted");
    assertThatThrownBy(() -> whole(Affected.ofReceipt(lift))).hasMessageContaining("of a lift");
  }

  @Test
  void aGrantWhoseRowHasForgottenThatTimeIsListedAsPerhaps() throws Exception {
    grant(patients(2, "diary"));
    long id = revoke(Targets.app("diary"), "old");
    List<Target> often = patients(1, "diary");
    for (int i = 0; i < 34; i++) {
      client.revoke(often.getFirst()).await();
      grant(often);
      client.revoke(often.getFirst()).await();
    }

    Whole list = whole(Affected.ofReceipt(id));

    assertThat(list.grants())
        .containsExactly(
            new AffectedGrant(id, "p0", "diary", "labs", true),
            new AffectedGrant(id, "p1", "diary", "labs", false));
    assertThat(list.last().exact()).isFalse();
    assertThat(verified(list).isExact()).isFalse();
  }

  @Test
  void noOtherNodeSignsWhatIsNotSo() throws Exception {
    grant(patients(3, "diary"));
    long id = revoke(Targets.app("diary"), "C");
    Whole truth = whole(Affected.ofReceipt(id));
    ListStatement whole = verified(truth);
    Subject of = whole.of();
    List<AffectedGrant> first = truth.grants().subList(0, 1);
    List<AffectedGrant> lastTwo = truth.grants().subList(1, 3);
    ListStatement onePage = with(whole, of, Counted.NONE, first, new Place(id, "p0"));
    ListStatement skipping = with(whole, of, Counted.NONE, List.of(), new Place(id, "p0"));
    ListStatement shortened = with(whole, of, whole.counted(), lastTwo, null);
    Subject asHold = new Subject(Kind.HOLD, id, null);
    ListStatement.Signed liarsOwn = NodeKeys.read(config("n1").keys()).signer().sign(skipping);

    assertThat(signers(whole, null)).isEqualTo(2);
    assertThat(signers(onePage, null)).isEqualTo(2);
    assertThat(signers(shortened, null)).isZero();
    assertThat(signers(skipping, null)).isZero();
    assertThat(signers(shortened, liarsOwn)).isZero();
    assertThat(signers(with(whole, asHold, whole.counted(), truth.grants(), null), null)).isZero();
    assertThat(signers(with(whole, of, Counted.NONE.plus(2), truth.grants(), null), null)).isZero();
    assertThat(signers(whole, truth.last().proof())).isZero();
    var gaps = List.of(new Manifest.Gap(Instant.EPOCH, Instant.EPOCH));
    var withGap =
        new ListStatement(whole.checkpoint(), of, whole.counted(), whole.rows(), gaps, null);
    assertThat(signers(withGap, null)).isZero();
    assertThatThrownBy(() -> verified(new Whole(lastTwo, truth.last())))
        .hasMessageContaining("has 3 rows, and this one 2");
    assertThatThrownBy(() -> verified(new Whole(truth.grants().reversed(), truth.last())))
        .hasMessageContaining("another order");
    ListStatement.Signed alone = NodeKeys.read(config("n1").keys()).signer().sign(whole);
    assertThatThrownBy(() -> verifier().verify(alone, whole.rows()))
        .hasMessageContaining("needs 2 log nodes");
  }

  @Test
  void badRequestsAreRefusedWithTheirCause() throws Exception {
    Affected next = secondPageOfAnApp();
    Http http = Http.to(cluster.files, cluster.follower(), HttpClient.Version.HTTP_2);
    Map<String, String> causes =
        Map.of(
            "{}",
            "exactly one of",
            "{'app':'a','case':'c'}",
            "exactly one of",
            "{'receipt':0}",
            "whole number",
            "{'receipt':99}",
            "there is no receipt 99",
            "{'case':'none'}",
            "spelled exactly",
            "{'app':'a','limit':0}",
            "whole number",
            "{'app':'a','after':'?'}",
            "start the list again",
            "{'app':'a','after':'" + next.after() + "'}",
            "not from this list");

    causes.forEach(
        (body, cause) -> assertThat(http.post("/v1/affected", body).detail()).contains(cause));
    String others = cluster.files.issueToken("others", Set.of(Role.LOOKUP, Role.REVOKE)).text();
    assertThat(http.as(others).post("/v1/affected", "{'app':'a'}").status()).isEqualTo(403);
    assertThat(http.post("/v1/affected", "{'app':'unknown'}").json().get("total").asInt()).isZero();
  }

  private long signers(ListStatement claim, ListStatement.@Nullable Signed before) {
    Service liar = cluster.servers.get("n1").service();
    return liar.askPeersToSign(claim, before).stream()
        .filter(answer -> answer.handle((signed, _) -> signed != null).join())
        .count();
  }

  private static ListStatement with(
      ListStatement base,
      Subject of,
      Counted counted,
      List<AffectedGrant> grants,
      @Nullable Place next) {
    return new ListStatement(base.checkpoint(), of, counted, digest(grants), base.gaps(), next);
  }

  private Affected secondPageOfAnApp() {
    grant(patients(3, "paged"));
    Affected list = Affected.ofReceipt(revoke(Targets.app("paged"), "paged")).withLimit(1);
    return list.withAfter(requireNonNull(await(client.affected(list)).next()));
  }

  /** A few patients get most of it, and so go through many epochs. */
  private void churn(Random random, int steps) {
    for (int step = 0; step < steps; step++) {
      Target one = anyGrant(random);
      String reference = "case-" + random.nextInt(3);
      switch (random.nextInt(10)) {
        case 0 -> revoke(Targets.app(one.app()), reference);
        case 1 -> revoke(Targets.patient(one.patient()), reference);
        case 2 -> revoke(Targets.patientAndApp(one.patient(), one.app()), reference);
        case 3, 4 -> revoke(one, reference);
        default -> grant(IntStream.range(0, 6).mapToObj(_ -> anyGrant(random)).distinct().toList());
      }
    }
  }

  private static Target anyGrant(Random random) {
    return Targets.grant(
        "p" + random.nextInt(1 + random.nextInt(12)),
        APPS.get(random.nextInt(APPS.size())),
        SCOPES.get(random.nextInt(SCOPES.size())));
  }

  private static List<Target> patients(int count, String app) {
    return IntStream.range(0, count).mapToObj(i -> Targets.grant("p" + i, app, "labs")).toList();
  }

  private void grant(List<Target> all) {
    for (int from = 0; from < all.size(); from += RECEIPTS) {
      List<Target> some = all.subList(from, Math.min(all.size(), from + RECEIPTS));
      var states = await(client.lookUpBatch(some));
      List<Grant> grants =
          IntStream.range(0, some.size())
              .mapToObj(i -> new Grant(some.get(i), states.get(i).epoch()))
              .toList();
      List<Granted.Conflict> refused = await(client.grantBatch(grants, false)).conflicts();
      live.addAll(some);
      // A recovery holds the grants that it carried until each is confirmed or revoked by name.
      for (Granted.Conflict conflict : refused) {
        assertThat(requireNonNull(conflict.hold()).caseReference()).startsWith("recovery-");
        live.remove(some.get(conflict.index()));
      }
    }
  }

  private long revoke(Target target, String reference) {
    Receipt receipt = client.revoke(target, UUID.randomUUID().toString(), reference).await();
    assertThat(receipt.ended()).as("the model's count").isEqualTo(covered(target).size());
    long id = receipt.id();
    endedBy.put(id, covered(target));
    live.removeAll(covered(target));
    cases.computeIfAbsent(reference, _ -> new ArrayList<>()).add(id);
    return id;
  }

  private Set<Target> covered(Target by) {
    Set<Target> found = new HashSet<>(live);
    found.removeIf(grant ->
        !(by.patient().isEmpty() || by.patient().equals(grant.patient()))
            || !(by.app().isEmpty() || by.app().equals(grant.app()))
            || !(by.scope().isEmpty() || by.scope().equals(grant.scope())));
    return found;
  }

  private void assertEveryList() throws Exception {
    Map<Long, List<AffectedGrant>> lists = new TreeMap<>();
    for (Map.Entry<Long, Set<Target>> revoke : endedBy.entrySet()) {
      Whole list = whole(Affected.ofReceipt(revoke.getKey()).withLimit(7));
      assertThat(targets(list.grants()))
          .as("the list of revoke %d", revoke.getKey())
          .containsExactlyInAnyOrderElementsOf(revoke.getValue());
      assertThat(verified(list).isExact()).isTrue();
      assertThat(list.last().total()).isEqualTo(revoke.getValue().size());
      lists.put(revoke.getKey(), list.grants());
    }
    for (Map.Entry<String, List<Long>> each : cases.entrySet()) {
      Whole list = whole(Affected.ofCase(each.getKey()).withLimit(5));
      assertThat(list.grants())
          .isEqualTo(each.getValue().stream().flatMap(id -> lists.get(id).stream()).toList());
      assertThat(verified(list).counted())
          .isEqualTo(new Counted(each.getValue().size(), list.grants().size(), 0));
    }
  }

  private Whole whole(Affected list) {
    Affected.Page page = await(client.affected(list));
    List<AffectedGrant> grants = new ArrayList<>(page.grants());
    while (page.next() != null) {
      page = await(client.affected(list.withAfter(page.next())));
      grants.addAll(page.grants());
    }
    return new Whole(grants, page);
  }

  private ListStatement verified(Whole list) throws IOException, VerificationException {
    return verifier().verify(requireNonNull(list.last().proof()), digest(list.grants()));
  }

  private Verifier verifier() throws IOException {
    return Verifier.parse(Files.readString(cluster.files.publicKeyFile()));
  }

  private static ListDigest.Rows digest(List<AffectedGrant> grants) {
    ListDigest digest = new ListDigest(ListDigest.Rows.NONE);
    grants.forEach(digest::add);
    return digest.rows();
  }

  private static List<Target> targets(List<AffectedGrant> grants) {
    return grants.stream().map(g -> new Target(g.patient(), g.app(), g.scope())).toList();
  }
}
