package io.fenceline.api;

import static io.fenceline.client.ApiProtocol.NO_TICKET;
import static io.fenceline.client.FencelineClient.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import io.fenceline.base.Ticket;
import io.fenceline.client.Accepted;
import io.fenceline.client.ApiProtocol;
import io.fenceline.client.FencelineException;
import io.fenceline.client.Grant;
import io.fenceline.client.GrantState;
import io.fenceline.client.GroupReplies;
import io.fenceline.client.Missed;
import io.fenceline.client.Problem;
import io.fenceline.client.Revocation;
import io.fenceline.client.Targets;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Target;
import io.fenceline.receipt.Verifier;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Single revokes that travel together get what each would get alone, on three real nodes. */
@Timeout(90)
class RevokeGroupsTest extends OnThreeNodes {
  private static Guard guard;

  @BeforeAll
  static void prepare() throws Exception {
    cluster.startAgent("h1");
    guard = cluster.openGuards("h1", "exporter", "team", List.of("worker")).getFirst();
  }

  @Test
  void aBurstSharesEntriesAndEachReceiptIsItsOwnAndVerifies() throws Exception {
    int count = 1_000;
    await(
        client.grantBatch(
            IntStream.range(0, count)
                .filter(n -> n % 3 > 0)
                .mapToObj(n -> Grant.of("b" + n, "app", "labs"))
                .toList(),
            false));

    List<Revocation<Receipt>> burst =
        IntStream.range(0, count)
            .mapToObj(n -> client.revoke(Targets.grant("b" + n, "app", "labs")))
            .toList();

    List<Receipt> receipts = burst.stream().map(Revocation::await).toList();
    Verifier verifier = Verifier.parse(Files.readString(cluster.files.publicKeyFile()));
    for (int n = 0; n < count; n++) {
      Receipt receipt = receipts.get(n);
      assertThat(receipt.target().patient()).isEqualTo("b" + n);
      assertThat(receipt.ended()).isEqualTo(n % 3 > 0 ? 1 : 0);
      assertThat(await(burst.get(n).accepted()).first()).isEqualTo(receipt.id());
      if (n % 20 == 0) {
        assertThat(verifier.verify(await(client.receiptFile(receipt.id()))).with(null, null))
            .isEqualTo(receipt);
      }
    }
    assertThat(receipts.stream().map(Receipt::id)).doesNotHaveDuplicates();
    assertThat(receipts.stream().map(Receipt::accepted).distinct()).hasSizeLessThan(count / 2);
  }

  @Test
  void keysThatRepeatWithinAGroupOrAcrossGroupsRevokeOnce() {
    await(client.grant(Grant.of("ann", "app", "labs")));
    await(client.grant(Grant.of("bea", "app", "labs")));
    Accepted earlier = accepted(send("{'key':'k1','patient':'ann'}").getFirst());
    await(client.grant(new Grant(Targets.grant("ann", "app", "labs"), 1)));

    List<GroupReplies.Outcome> outcomes =
        send(
            "{'key':'k1','patient':'ann'}",
            "{'key':'k2','patient':'bea'}",
            "{'key':'k2','patient':'bea'}",
            "{'key':'k2','patient':'ann'}",
            "{'key':'k1','patient':'bea'}",
            "{'patient':'bea'}");

    Accepted stale = accepted(outcomes.get(0));
    assertThat(stale.first()).isEqualTo(earlier.first());
    assertThat(stale.liveAgain()).hasSize(1);
    Accepted fresh = accepted(outcomes.get(1));
    assertThat(fresh)
        .isEqualTo(new Accepted(fresh.first(), fresh.first(), false, 1, List.of(), List.of()));
    assertThat(accepted(outcomes.get(2)))
        .isEqualTo(new Accepted(fresh.first(), fresh.first(), true, 1, List.of(), List.of()));
    assertThat(outcomes.subList(3, 5))
        .allMatch(outcome -> Objects.requireNonNull(outcome.problem()).is(Problem.Kind.KEY_REUSED));
    Accepted keyless = accepted(outcomes.get(5));
    assertThat(keyless.first()).isEqualTo(fresh.first() + 1);
    assertThat(keyless.ended()).isZero();
    assertThat(await(client.preview(List.of(Targets.patient("ann")))).ended()).isOne();
  }

  /** One with a case goes alone, and any other in a group. */
  @ParameterizedTest
  @NullSource
  @ValueSource(strings = "late")
  void aLateRevokeEndsOnlyTheTicketThatItNames(@Nullable String filed) {
    String name = "only-" + filed;
    Target grant = Targets.grant(name, name, "labs");
    String old = await(client.grant(new Grant(grant, 0)));
    long first = client.revokeOnly(grant, old, name, filed).await().id();
    assertThat(client.revokeOnly(grant, NO_TICKET, name + 1, filed).await().ended()).isZero();
    String newer = await(client.grant(new Grant(grant, 2)));

    for (Target target : List.of(grant, Targets.patient(name), Targets.app(name))) {
      for (String ticket : List.of(old, NO_TICKET)) {
        assertThatExceptionOfType(FencelineException.class)
            .isThrownBy(() -> client.revokeOnly(target, ticket, name + 2, filed).await())
            .matches(refusal -> refusal.problem().is(Problem.Kind.NOT_DONE));
      }
    }
    assertThat(client.revokeOnly(grant, old, name, filed).await().id()).isEqualTo(first);
    assertThat(http.post("/v1/revokes?only=", "{'patient':'" + name + "'}").raw().statusCode())
        .isEqualTo(400);
    assertThat(await(client.lookUp(grant))).isEqualTo(new GrantState(2, newer));
    assertThat(client.revokeOnly(grant, newer, name + 2, filed).await().ended()).isOne();
  }

  @Test
  void aRevokeThatWouldEndAnotherGrantTakesNoNeighbourWithIt() {
    await(client.grant(Grant.of("spared", "app", "labs")));
    await(client.grant(Grant.of("beside", "app", "labs")));
    var outcomes = send("{'key':'s','patient':'spared','only':'nothing'}", "{'patient':'beside'}");
    assertThat(Objects.requireNonNull(outcomes.get(0).problem()).status()).isEqualTo(409);
    assertThat(accepted(outcomes.get(1)).ended()).isOne();
    assertThat(await(client.preview(List.of(Targets.patient("spared")))).ended()).isOne();
  }

  @Test
  void whatAGroupsReceiptsShareCrossesOnce() {
    String reply =
        post(
            String.join(
                ",",
                IntStream.range(0, ApiProtocol.MAX_GROUP)
                    .mapToObj(n -> "{'patient':'shared" + n + "'}")
                    .toList()));

    assertThat(reply).containsOnlyOnce("\"fenced\":[").containsOnlyOnce("\"expired_hosts\"");
    assertThat(reply).doesNotContain("\"next\"", "\"asked\"");
    List<GroupReplies.Run> runs =
        reply
            .lines()
            .skip(1)
            .map(line -> line.split(" ", 3)[2].getBytes(UTF_8))
            .flatMap(json -> ApiProtocol.decode(json, GroupReplies.Receipts.class).runs().stream())
            .toList();
    assertThat(runs)
        .singleElement()
        .matches(run -> run.alike().size() == ApiProtocol.MAX_GROUP - 1);
  }

  @Test
  void theMinimalFormNamesNoTargetAgainAndStandsForTheWholeReplies() throws Exception {
    List<Target> targets = new ArrayList<>();
    for (int n = 0; n < 40; n++) {
      for (int app = 0; app < n % 4; app++) {
        await(client.grant(Grant.of("m" + n, "app" + app, "labs notes")));
      }
      targets.add(Targets.patient("m" + n));
    }
    await(client.grant(Grant.of("near", "app0", "labs notes")));
    // Ended already, a near miss, another spelling, and a key that is used twice.
    targets.add(20, Targets.patient("m1"));
    targets.add(10, Targets.grant("near", "app0", "labs"));
    targets.add(5, Targets.grant("m38", "app0", "notes labs"));
    targets.add(Targets.patient("m0"));
    List<Map<String, String>> items = new ArrayList<>();
    for (Target target : targets) {
      String key = "m-" + items.size() % (targets.size() - 1);
      items.add(
          Maps.filterValues(
              Map.of(
                  "key",
                  key,
                  "patient",
                  target.patient(),
                  "app",
                  target.app(),
                  "scope",
                  target.scope()),
              value -> !value.isEmpty()));
    }
    String line = "1 revokes " + new String(ApiProtocol.encode(Map.of("revokes", items)), UTF_8);
    HttpRequest request =
        http.request("/v1/calls?wait=10s")
            .header(ApiProtocol.PREFER, ApiProtocol.MINIMAL)
            .POST(HttpRequest.BodyPublishers.ofString(line + "\n"))
            .build();

    String reply = http.client().send(request, HttpResponse.BodyHandlers.ofString()).body();

    assertThat(reply).doesNotContain("\"m7\"", "\"m8\"");
    List<byte[]> lines = reply.lines().map(each -> each.split(" ", 3)[2].getBytes(UTF_8)).toList();
    List<Accepted> outcomes =
        ApiProtocol.decode(lines.getFirst(), GroupReplies.Outcomes.class)
            .each(targets::get)
            .stream()
            .map(RevokeGroupsTest::accepted)
            .toList();
    long first = outcomes.getFirst().first();
    List<Receipt> receipts = new ArrayList<>();
    for (byte[] json : lines.subList(1, lines.size())) {
      receipts.addAll(
          ApiProtocol.decode(json, GroupReplies.Receipts.class)
              .each(id -> targets.get((int) (id - first))));
    }
    assertThat(outcomes).hasSameSizeAs(targets);
    assertThat(outcomes.getLast()).matches(last -> last.repeated() && last.first() == first);
    assertThat(outcomes.get(11).stillLive()).hasSize(1);
    assertThat(receipts).hasSize(targets.size() - 1).doesNotHaveDuplicates();
    for (Receipt receipt : receipts) {
      assertThat(receipt).isEqualTo(await(client.receipt(receipt.id())));
      int place = (int) (receipt.id() - first);
      Accepted outcome = outcomes.get(place);
      assertThat(outcome.first()).isEqualTo(receipt.id());
      assertThat(receipt.ended()).isEqualTo((int) outcome.ended());
      assertThat(outcome.endedNothing())
          .isEqualTo(
              outcome.ended() > 0
                  ? List.of()
                  : List.of(new Missed(0, targets.get(place), receipt.known())));
    }
  }

  @Test
  void anOpenEffectHoldsBackOnlyItsOwnReceipt() throws Exception {
    Ticket ticket = Ticket.parse(await(client.grant(Grant.of("o100", "app", "labs"))));
    List<Revocation<Receipt>> burst;
    try (Permit _ = Cluster.beginStubbornEffect(guard, ticket)) {
      burst =
          IntStream.range(0, 200).mapToObj(n -> client.revoke(Targets.patient("o" + n))).toList();
      IntStream.range(0, 200).filter(n -> n != 100).forEach(n -> burst.get(n).await());
      assertThat(burst.get(100).complete()).isNotDone();
    }
    assertThat(burst.get(100).await().ended()).isOne();
  }

  @Test
  void oneLineWaitsAgainForAGroupsReceiptsAndGetsEachAsItCompletes() throws Exception {
    Ticket ticket = Ticket.parse(await(client.grant(Grant.of("w1", "app", "labs"))));
    Receipt early = client.revoke(Targets.patient("w0")).await();
    Revocation<Receipt> late;
    String ids;
    try (Permit _ = Cluster.beginStubbornEffect(guard, ticket)) {
      late = client.revoke(Targets.patient("w1"));
      ids = early.id() + "," + await(late.accepted()).first();
      assertThat(receipts(waitAgain(http, "100ms", ids))).containsExactly(early);
    }

    assertThat(receipts(waitAgain(http, "10s", ids))).containsExactly(early, late.await());
  }

  @Test
  void aWaitForAGroupShowsNoOtherCallersReceiptAndRefusesBadIds() throws Exception {
    long id = client.revoke(Targets.patient("private")).await().id();
    Http other = http.as(cluster.files.issueToken("other", Set.of(Role.REVOKE)).text());

    assertThat(waitAgain(other, "10s", "" + id))
        .startsWith("1 problem ")
        .contains("another requester")
        .doesNotContain("private");
    assertThat(waitAgain(http, "10s", id + ",999999999")).contains("there is no receipt");
    for (String bad : List.of("", "0", "'1'", "1,".repeat(ApiProtocol.MAX_GROUP) + "1")) {
      assertThat(waitAgain(http, "10s", bad)).startsWith("1 problem ").contains("400");
    }
  }

  private static String waitAgain(Http caller, String wait, String ids) {
    return caller.post("/v1/calls?wait=" + wait, "1 receipts {'ids':[" + ids + "]}\n").raw().body();
  }

  private static List<Receipt> receipts(String lines) {
    return lines
        .lines()
        .map(line -> line.split(" ", 3)[2].getBytes(UTF_8))
        .flatMap(json ->
            ApiProtocol.decode(json, GroupReplies.Receipts.class)
                .each(_ -> Targets.patient("none"))
                .stream())
        .toList();
  }

  @Test
  void aBadRevokeFailsAloneInTheClientAndRefusesAWrittenGroupWhole() {
    List<Revocation<Receipt>> burst =
        IntStream.range(0, 200)
            .mapToObj(n -> client.revoke(Targets.patient(n == 100 ? " " : "c" + n)))
            .toList();

    assertThatThrownBy(burst.get(100)::await).hasMessageContaining("patient");
    IntStream.range(0, 200).filter(n -> n != 100).forEach(n -> burst.get(n).await());

    await(client.grant(Grant.of("dan", "app", "labs")));
    assertThat(post("{'patient':'dan'},{'patiend':'eve'}"))
        .startsWith("1 problem ")
        .contains("item 2");
    assertThat(post("{'patient':'dan'},".repeat(ApiProtocol.MAX_GROUP) + "{'patient':'dan'}"))
        .startsWith("1 problem ");
    assertThat(await(client.preview(List.of(Targets.patient("dan")))).ended()).isOne();
  }

  private static List<GroupReplies.Outcome> send(String... revokes) {
    String line = post(String.join(",", revokes)).lines().findFirst().orElseThrow();
    assertThat(line).startsWith("1 accepted ");
    byte[] json = line.split(" ", 3)[2].getBytes(UTF_8);
    return ApiProtocol.decode(json, GroupReplies.Outcomes.class).revokes();
  }

  private static String post(String items) {
    return http.post("/v1/calls?wait=10s", "1 revokes {'revokes':[" + items + "]}\n").raw().body();
  }

  private static Accepted accepted(GroupReplies.Outcome outcome) {
    return Objects.requireNonNull(outcome.accepted(), outcome::toString);
  }
}
