package io.fenceline.api;

import static io.fenceline.client.ApiProtocol.CLOSES;
import static io.fenceline.client.ApiProtocol.ONLY_NAMED;
import static io.fenceline.client.FencelineClient.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.base.Addresses;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.FencelineException;
import io.fenceline.client.Grant;
import io.fenceline.client.GrantState;
import io.fenceline.client.Granted;
import io.fenceline.client.HeldBy;
import io.fenceline.client.Hold;
import io.fenceline.client.ListedGrant;
import io.fenceline.client.Problem.Kind;
import io.fenceline.client.Search;
import io.fenceline.client.Targets;
import io.fenceline.harness.FaultProxy;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Target;
import java.net.http.HttpClient.Version;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Who may hold and lift, what a repeat does, and that no reader takes a hold for a revoke. */
class HoldCallsTest extends OnThreeNodes {
  @Test
  void aLiftNeedsTheRoleThatPlacedTheHold() throws Exception {
    FencelineClient portal = cluster.client(cluster.profile("portal", Role.REVOKE));
    refused(portal.hold(Targets.app("diary"), "roles", "why"), Kind.FORBIDDEN);
    refused(portal.revokeAndBar("diary", "roles", "why", "key"), Kind.FORBIDDEN);
    long own = await(portal.hold(Targets.patient("ann"), "roles", "why")).id();
    long admins = await(client.hold(Targets.patient("ann"), "roles", "why")).id();

    refused(portal.lift(admins, ""), Kind.FORBIDDEN);
    refused(portal.revokeHeld(admins, ""), Kind.FORBIDDEN);
    await(portal.lift(own, ""));

    assertThat(open("roles")).containsExactly(admins);
    await(client.lift(admins, ""));
    // Another's receipt would name the patient.
    refused(portal.lift(admins, ""), Kind.FORBIDDEN);
  }

  @Test
  void closingAnothersHoldShowsNeitherItsTargetNorItsCase() throws Exception {
    FencelineClient placer = cluster.client(cluster.profile("placer", Role.REVOKE));
    FencelineClient other = cluster.client(cluster.profile("other", Role.REVOKE));
    Target target = Targets.grant("secret-patient", "secret-app", "secret-scope");
    long first = await(placer.hold(target, "secret-case", "secret")).id();
    long second = await(placer.hold(target, "secret-case", "secret")).id();
    long own = await(placer.hold(target, "secret-case", "secret")).id();

    for (Receipt closing :
        List.of(await(other.lift(first, "")), await(other.revokeHeld(second, "")))) {
      assertThat(closing.toString()).doesNotContain("secret");
      refused(other.fullReceipt(closing.id()), Kind.FORBIDDEN);
      assertThat(await(client.fullReceipt(closing.id())).target()).isEqualTo(target);
    }
    assertThat(await(placer.fullReceipt(await(placer.lift(own, "")).id())).target())
        .isEqualTo(target);
  }

  @Test
  void aRepeatChangesNothingAndNeverPassesForWhatWasNotDone() {
    Target bo = Targets.patient("bo");
    Receipt first = await(client.hold(bo, "repeats", "why", "first"));
    assertThat(await(client.hold(bo, "repeats", "why", "first"))).isEqualTo(first);
    refused(client.revoke(bo, "first", "repeats").complete(), Kind.KEY_REUSED);
    Receipt lift = await(client.lift(first.id(), ""));
    long second = await(client.hold(bo, "repeats", "why")).id();

    assertThat(await(client.summary(first.id(), second)).endedNothing()).isEmpty();
    assertThat(await(client.lift(first.id(), ""))).isEqualTo(lift);
    refused(client.hold(bo, "repeats", "why", "first"), Kind.NOT_DONE);
    refused(client.revokeHeld(first.id(), ""), Kind.NOT_DONE);
    refused(client.lift(lift.id(), ""), Kind.INVALID);
    assertThat(open("repeats")).containsExactly(second);

    Receipt revoke = await(client.revokeHeld(second, ""));
    assertThat(await(client.revokeHeld(second, ""))).isEqualTo(revoke);
    refused(client.lift(second, ""), Kind.NOT_DONE);
  }

  @Test
  void aMalformedTargetHoldsNothing() {
    for (String target :
        List.of(
            "",
            "'app':'a','scope':'s',",
            "'patient':'p','scope':'s',",
            "'patient':'','app':'a',")) {
      assertThat(http.post("/v1/holds", "{" + target + "'case':'bad','reason':'r'}").status())
          .as(target)
          .isEqualTo(400);
    }
    assertThat(open("bad")).isEmpty();
  }

  @Test
  void noQuestionAboutRevokesIsAnsweredWithAHold() {
    Grant grant = Grant.of("cy", "steps", "labs");
    await(client.grant(grant));
    long revoke = client.revoke(grant.target(), "cy", "mixed").await().id();
    await(client.grant(new Grant(grant.target(), 1)));
    long hold = await(client.hold(Targets.app("steps"), "mixed", "why")).id();
    var history = http.post("/v1/grants/history", "{'patient':'cy'}").json();
    assertThat(history.at("/grants/0/hold/id").asLong()).isEqualTo(hold);
    assertThat(history.at("/grants/0/ended_by")).hasToString("[" + revoke + "]");
    assertThat(
            http.post("/v1/grants/list", "{'patient':'cy'}")
                .json()
                .at("/grants/0/hold/case")
                .asText())
        .isEqualTo("mixed");
    long lift = await(client.lift(hold, "")).id();

    for (Search search :
        List.of(
            Search.of(grant.target()),
            Search.of(Targets.patient("cy")),
            Search.ALL.withCase("mixed"))) {
      assertThat(await(client.search(search)).receipts()).map(Receipt::id).containsExactly(revoke);
      assertThat(await(client.search(search.includingHolds())).receipts())
          .map(Receipt::id)
          .containsExactly(revoke, hold, lift);
    }
    assertThat(http.post("/v1/cases/summary", "{'case':'mixed'}").json().get("revokes").asInt())
        .isOne();
  }

  @Test
  void aBarRefusesGrantsByItsCaseUntilItIsLifted() {
    long bar = await(client.revokeAndBar("breached", "bars", "leak", "bar")).id();
    Target target = Targets.grant("di", "breached", "labs");
    Grant grant = new Grant(target, await(client.lookUp(target)).epoch());

    refused(client.grant(grant), Kind.HELD);
    refused(client.grant(grant.until(Instant.now().plusSeconds(3_600))), Kind.HELD);
    Granted batch = await(client.grantBatch(List.of(grant, Grant.of("di", "other", "labs")), true));
    assertThat(batch.granted()).isOne();
    assertThat(batch.conflicts())
        .containsExactly(new Granted.Conflict(0, grant.epoch(), new HeldBy(bar, "bars")));

    await(client.lift(bar, ""));
    refused(client.revokeAndBar("breached", "bars", "leak", "bar"), Kind.NOT_DONE);
    assertThat(await(client.grant(grant))).isNotEmpty();
  }

  @Test
  void aHoldInDoubtStopsItsOwnTicketAndNoLaterConsent() throws Exception {
    Grant grant = Grant.of("ed", "diary", "labs");
    await(client.grant(grant));
    refused(client.hold(Targets.patient("ed"), Hold.IN_DOUBT, "why"), Kind.INVALID);
    List<Long> holds =
        Stream.generate(() -> await(client.hold(grant.target(), Hold.IN_DOUBT, "why")).id())
            .limit(3)
            .toList();
    await(cluster.client(cluster.profile("connector", Role.REVOKE)).lift(holds.getFirst(), ""));
    assertThat(await(client.grantState(grant)).hold()).isNotNull();
    client.revoke(grant.target()).await();
    refused(client.grant(grant), Kind.EPOCH_MISMATCH);
    assertThat(await(client.holdsOf("ed"))).map(Hold::id).isEqualTo(holds.subList(1, 3));

    Grant anew = new Grant(grant.target(), 1).until(Instant.now().plusSeconds(3_600));
    assertThat(
            await(client.grantBatch(List.of(Grant.of("ed", "other", "labs"), anew), true))
                .granted())
        .isEqualTo(2);
    assertThat(await(client.holdsOf("ed"))).isEmpty();
  }

  @Test
  void grantingAgainConfirmsAnUnconfirmedGrantAndNeverRevivesAWithdrawnOne() {
    Grant grant = Grant.of("fay", "fays", "labs");
    GrantState made = await(client.grantState(grant));
    await(client.hold(grant.target(), Hold.UNCONFIRMED, "why"));
    assertThat(await(client.grantState(grant))).isEqualTo(made);

    List<Long> wider =
        Stream.of(Targets.app("fays"), Targets.patient("fay"))
            .map(target -> await(client.hold(target, "wider", "why")).id())
            .toList();
    await(client.hold(grant.target(), Hold.WITHDRAWN, "why"));
    assertThat(await(client.lookUp(grant.target())).ticket()).isNull();
    assertThat(await(client.grantsOf(Targets.patient("fay")))).noneMatch(ListedGrant::live);
    refused(client.grant(grant), Kind.EPOCH_MISMATCH);
    wider.forEach(id -> await(client.lift(id, "")));
    assertThat(await(client.lookUp(grant.target()))).isEqualTo(new GrantState(1, null));
  }

  @ParameterizedTest
  @CsvSource({
    // What happens between the lookup and the request, and the epoch of the grant or -1
    "nothing, 1",
    "its revoke, 1",
    "its lift, 0",
    "a doubt, 1",
    "a revoke, -1",
    "its lift;a revoke, -1",
    "its revoke;a revoke, -1",
    "a revoke;its revoke, -1",
    "a withdrawal, -1",
    "its lift;a withdrawal, -1",
    "its revoke;a withdrawal, -1"
  })
  void aConsentAfterAHeldWithdrawalIsGrantedUnlessALaterOneOvertakesIt(
      String meanwhile, int epoch) {
    for (boolean inABatch : List.of(false, true)) {
      Target target = Targets.grant("noa " + meanwhile + inABatch, "diary", "labs");
      String first = await(client.grant(new Grant(target, 0)));
      long hold = await(client.hold(target, Hold.WITHDRAWN, "why")).id();
      Grant anew = Grant.asOf(target, await(client.lookUp(target)));
      for (String step : meanwhile.split(";", -1)) {
        switch (step) {
          case "its revoke" -> await(client.revokeHeld(hold, ""));
          case "its lift" -> await(client.lift(hold, ""));
          case "a revoke" -> client.revoke(target).await();
          case "a doubt" -> await(client.hold(target, Hold.IN_DOUBT, "why"));
          case "a withdrawal" -> await(client.hold(target, Hold.WITHDRAWN, "once more"));
          default -> {}
        }
      }
      for (int copy = 0; copy < 2; copy++) {
        boolean granted =
            inABatch
                ? await(client.grantBatch(List.of(anew), true)).granted() == 1
                : await(client.grant(anew).handle((ticket, _) -> ticket != null));
        assertThat(granted).isEqualTo(epoch >= 0);
        GrantState now = await(client.lookUp(target));
        if (granted) {
          assertThat(now).returns(epoch, GrantState::epoch).returns(null, GrantState::hold);
          assertThat(first.equals(now.ticket())).isEqualTo(epoch == 0);
        }
        assertThat(now.ticket() != null).isEqualTo(granted);
      }
    }
  }

  @Test
  void aLateCopyOfThatConsentUndoesNothingThatCameAfterIt() {
    Target target = Targets.grant("oli", "diary", "labs");
    await(client.grant(new Grant(target, 0)));
    await(client.hold(target, Hold.WITHDRAWN, "why"));
    Grant anew = Grant.asOf(target, await(client.lookUp(target)));
    await(client.grant(anew));
    long second = await(client.hold(target, Hold.WITHDRAWN, "once more")).id();
    refused(client.grant(anew), Kind.HELD);
    await(client.revokeHeld(second, ""));
    refused(client.grant(anew), Kind.EPOCH_MISMATCH);
  }

  @Test
  void onlyItsOwnWithdrawalCanBeNamedAsAfter() {
    Target target = Targets.grant("pia", "diary", "labs");
    long own = await(client.hold(target, "operator's", "why")).id();
    long others =
        await(client.hold(Targets.grant("pia", "coach", "labs"), Hold.WITHDRAWN, "why")).id();
    refused(client.grant(new Grant(target, 0, null, null, own)), Kind.INVALID);
    refused(client.grant(new Grant(target, 0, null, null, others)), Kind.FORBIDDEN);
    refused(client.grant(new Grant(target, 0, null, null, Long.MAX_VALUE)), Kind.INVALID);
    assertThat(await(client.holdsOf("pia"))).map(Hold::id).containsExactly(own, others);
  }

  @Test
  void aRepeatOfAGrantFromBeforeItsHoldLiftsNothing() {
    Target grant = Targets.grant("hal", "diary", "labs");
    String body = "{'patient':'hal','app':'diary','scope':'labs'}";
    assertThat(http.post("/v1/grants", body, "Idempotency-Key", "once").status()).isEqualTo(200);
    await(client.hold(grant, Hold.UNCONFIRMED, "why"));
    assertThat(http.post("/v1/grants", body, "Idempotency-Key", "once").status()).isEqualTo(200);
    assertThat(await(client.holdsOf("hal"))).hasSize(1);
  }

  @Test
  void aGrantClosesOnlyTheHoldThatItNames() {
    for (String kind : List.of(Hold.UNCONFIRMED, Hold.WITHDRAWN)) {
      Grant grant = Grant.of("gus" + kind, "diary", "labs");
      String fields = "'patient':'gus" + kind + "','app':'diary','scope':'labs'";
      await(client.grant(grant));
      long earlier = await(client.hold(grant.target(), kind, "why")).id();
      await(client.lift(earlier, ""));
      long hold = await(client.hold(grant.target(), kind, "why")).id();

      for (String late : List.of("{" + fields + "}", "{" + fields + ",'closes':" + earlier + "}")) {
        assertThat(http.post("/v1/grants", late, CLOSES, ONLY_NAMED).json().at("/hold/id").asLong())
            .isEqualTo(hold);
        http.post("/v1/grants", late, "Idempotency-Key", "unseen", CLOSES, ONLY_NAMED);
        http.post("/v1/grants/batch", "{'grants':[" + late + "]}", CLOSES, ONLY_NAMED);
      }
      http.post("/v1/grants", "{" + fields + ",'closes':" + earlier + "}");
      assertThat(await(client.holdsOf("gus" + kind))).map(Hold::id).containsExactly(hold);

      http.post("/v1/grants", "{" + fields + ",'closes':" + hold + "}");
      assertThat(await(client.holdsOf("gus" + kind))).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({"(in doubt), 1", "(withdrawn), 1", "(unconfirmed), 0"})
  void aCallerThatNamesNoHoldClosesOneThatIsOlderThanItsConnection(String kind, int epoch)
      throws Exception {
    Grant grant = Grant.of("kim" + kind, "diary", "labs");
    await(client.grant(grant));
    long hold = await(client.hold(grant.target(), kind, "why")).id();
    if (epoch > 0) {
      client.revoke(grant.target()).await();
    }
    String node = cluster.follower();
    Http.to(cluster.files, node, Version.HTTP_2).get("/v1/receipts/" + hold);

    Http.Response answer =
        Http.to(cluster.files, node, Version.HTTP_1_1)
            .post(
                "/v1/grants",
                "{'patient':'kim%s','app':'diary','scope':'labs','epoch':%d}"
                    .formatted(kind, epoch));

    assertThat(answer.status()).isEqualTo(200);
    assertThat(await(client.lookUp(grant.target())))
        .isEqualTo(new GrantState(epoch, answer.json().get("ticket").asText()));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          HTTP_1_1 | (unconfirmed) | /v1/grants       | %s              | X-Unused
          HTTP_1_1 | (withdrawn)   | /v1/grants/batch | {'grants':[%s]} | Idempotency-Key
          HTTP_2   | (unconfirmed) | /v1/grants       | %s              | Idempotency-Key
          HTTP_2   | (withdrawn)   | /v1/grants/batch | {'grants':[%s]} | X-Unused
          HTTP_2   | (unconfirmed) | /v1/calls        | 1 grant %s%n    | X-Unused
          """)
  void itsDelayedRequestClosesNoNewerHoldUntilItAsksAgain(
      Version version, String kind, String path, String form, String header) throws Exception {
    String patient = "lee" + version + kind + path;
    String body = form.formatted("{'patient':'" + patient + "','app':'diary','scope':'labs'}");
    Http direct = Http.to(cluster.files, cluster.follower(), version);
    try (FaultProxy link = new FaultProxy(Addresses.resolve(direct.address()))) {
      Http caller = new Http(direct.client(), link.address(), direct.token(), direct.contract());
      caller.post(path, body);
      link.hold();
      var late = caller.sendAsync("POST", path, body, header, "key");
      long hold = await(client.hold(Targets.grant(patient, "diary", "labs"), kind, "why")).id();
      direct.get("/v1/receipts/" + hold);
      link.heal();

      assertThat(late.join().raw().body()).contains("overloaded", "send it again");
      assertThat(await(client.holdsOf(patient))).hasSize(1);

      caller.post(path, body, header, "key");
      assertThat(await(client.holdsOf(patient))).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({"/v1/holds, patient", "/v1/holds, app", "/v1/bars, app"})
  void aRequestThatIsSentTwiceWithoutAKeyPlacesOneHold(String path, String field) {
    String reference = "twice" + path + field;
    LongFunction<Long> place =
        reason ->
            http.post(
                    path,
                    "{'%s':'twice','case':'%s','reason':'%d'}".formatted(field, reference, reason))
                .json()
                .get("id")
                .asLong();
    long first = place.apply(1);

    assertThat(place.apply(1)).isEqualTo(first);
    long another = place.apply(2);
    assertThat(open(reference)).containsExactly(first, another);

    await(client.lift(first, ""));
    long anew = place.apply(1);
    assertThat(open(reference)).containsExactly(another, anew);
  }

  @Test
  void aPipelinedRequestIsNoNewerForFollowingAReply() throws Exception {
    String body = "{\"patient\":\"max\",\"app\":\"diary\",\"scope\":\"labs\"}";
    String length = "content-length: " + body.length();
    try (FaultProxy link = new FaultProxy(Addresses.resolve(http.address()));
        RawCaller caller =
            new RawCaller(new Http(http.client(), link.address(), http.token(), http.contract()))) {
      caller.head("POST /v1/grants", length).write(body).lineStarting("HTTP/1.1 200");
      link.hold();
      caller.head("POST /v1/lookups", length).write(body);
      caller.head("POST /v1/grants", length).write(body);
      long hold =
          await(client.hold(Targets.grant("max", "diary", "labs"), Hold.UNCONFIRMED, "why")).id();
      http.get("/v1/receipts/" + hold);
      link.heal();

      assertThat(caller.lineStarting("HTTP/1.1")).contains("200");
      assertThat(caller.lineStarting("HTTP/1.1")).contains("429");
      assertThat(await(client.holdsOf("max"))).hasSize(1);
    }
  }

  @Test
  void namingAnOperatorsHoldClosesNothing() {
    long hold = await(client.hold(Targets.grant("ivy", "diary", "labs"), "named", "why")).id();
    assertThat(
            http.post(
                    "/v1/grants",
                    "{'patient':'ivy','app':'diary','scope':'labs','closes':" + hold + "}")
                .status())
        .isEqualTo(409);
    assertThat(open("named")).containsExactly(hold);
  }

  @Test
  void aBatchSaysWhatCameOfEachHoldThatItMet() {
    List<String> cases = List.of("batch", Hold.WITHDRAWN, Hold.IN_DOUBT, Hold.UNCONFIRMED);
    List<Grant> grants =
        cases.stream().map(kind -> Grant.of("jo" + kind, "diary", "labs")).toList();
    List<String> tickets = await(client.grantBatch(grants, true)).tickets();
    cases.forEach(
        kind -> await(client.hold(grants.get(cases.indexOf(kind)).target(), kind, "why")));
    assertThat(await(client.grantBatch(grants.subList(1, 2), false, Set.of())).conflicts())
        .map(conflict -> conflict.hold().caseReference())
        .containsExactly(Hold.WITHDRAWN);

    Granted again = await(client.grantBatch(grants, true));
    assertThat(again.granted()).isEqualTo(3);
    assertThat(again.conflicts()).containsExactly(new Granted.Conflict(1, 1));
    assertThat(again.held()).map(Granted.Held::index).containsExactly(0, 2);
    assertThat(again.tickets())
        .containsExactly(tickets.get(0), null, tickets.get(2), tickets.get(3));
  }

  private static List<Long> open(String caseReference) {
    return await(client.holds(0, caseReference)).holds().stream().map(Hold::id).toList();
  }

  private static void refused(CompletableFuture<?> call, Kind kind) {
    assertThatThrownBy(() -> await(call))
        .isInstanceOfSatisfying(
            FencelineException.class,
            e -> assertThat(e.problem().type()).as(e.getMessage()).isEqualTo(kind.type()));
  }
}
