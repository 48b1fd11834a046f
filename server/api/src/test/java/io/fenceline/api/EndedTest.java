package io.fenceline.api;

import static io.fenceline.client.FencelineClient.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.fenceline.base.Ticket;
import io.fenceline.client.Accepted;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.ListedGrant;
import io.fenceline.client.LiveAgain;
import io.fenceline.client.Missed;
import io.fenceline.client.Preview;
import io.fenceline.client.Revocation;
import io.fenceline.client.Summary;
import io.fenceline.client.Targets;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Target;
import io.fenceline.receipt.Verifier;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every answer to a revoke says what it ended, however it was asked for. */
@Timeout(90)
class EndedTest extends OnThreeNodes {
  private static Guard guard;

  @BeforeAll
  static void prepare() throws Exception {
    cluster.startAgent("h1");
    guard = cluster.openGuards("h1", "exporter", "team", List.of("one")).getFirst();
  }

  @Test
  void aPatientDisconnectsOneAppWithOneReceipt() throws Exception {
    Ticket labs = grant("ann", "diary", "labs", 0);
    Ticket meds = grant("ann", "diary", "meds", 0);
    Ticket otherApp = grant("ann", "coach", "labs", 0);
    Ticket otherPatient = grant("bob", "diary", "labs", 0);

    Receipt receipt = client.revoke(Targets.patientAndApp("ann", "diary")).await();

    assertThat(receipt.ended()).isEqualTo(2);
    assertRevoked(labs);
    assertRevoked(meds);
    act(otherApp);
    act(otherPatient);
    assertThat(http.post("/v1/grants", "{'patient':'ann','app':'diary','scope':'late'}").status())
        .isEqualTo(409);
    assertThat(await(client.grantsOf(Targets.patient("ann"))))
        .allMatch(grant -> grant.live() == (grant.granted() != null))
        .usingRecursiveFieldByFieldElementComparatorIgnoringFields("granted")
        .containsExactly(
            new ListedGrant(Targets.grant("ann", "diary", "labs"), 1, false),
            new ListedGrant(Targets.grant("ann", "diary", "meds"), 1, false),
            new ListedGrant(Targets.grant("ann", "coach", "labs"), 0, true));
    assertThat(await(client.grantsOf(Targets.patientAndApp("ann", "coach")))).hasSize(1);
    Verifier verifier = Verifier.parse(Files.readString(cluster.files.publicKeyFile()));
    assertThat(verifier.verify(await(client.receiptFile(receipt.id()))).ended()).isEqualTo(2);
    assertThat(text(receipt.id())).contains("to all records of patient", "ended 2 live grants");
  }

  @Test
  void aReplySaysIfTheLogStoppedLookingForSimilarGrants() {
    var targets =
        IntStream.range(0, 2_000)
            .mapToObj(i -> Targets.grant("many" + i, "diary", "labs"))
            .toList();
    grant("many1999", "diary", "labs meds", 0);

    assertThat(await(client.preview(targets)).stillLiveIncomplete()).isTrue();
    assertThat(client.revokeBatch(targets).await().stillLiveIncomplete()).isTrue();
    var fewer = await(client.preview(targets.subList(1_900, 2_000)));
    assertThat(fewer.stillLiveIncomplete()).isFalse();
    assertThat(fewer.stillLive()).hasSize(1);
  }

  @Test
  void aScopeIsASetAndEqualUnicodeIsOneName() {
    grant("Zo\u00eb", "caf\u00e9", "labs meds", 0);
    client.revoke(Targets.grant("Zo\u00eb", "caf\u00e9", "labs meds")).await();
    Ticket ticket = grant("Zo\u00eb", "cafe\u0301", "meds  labs meds", 1);

    assertThat(client.revoke(Targets.grant("zo\u00eb", "caf\u00e9", "labs meds")).await().ended())
        .as("letter case matters")
        .isZero();
    Receipt receipt = client.revoke(Targets.grant("Zoe\u0308", "caf\u00e9", "labs meds")).await();

    assertThat(receipt.ended()).isOne();
    assertRevoked(ticket);
    assertThat(http.post("/v1/searches", "{'patient':'Zoe\u0308'}").json().get("receipts"))
        .hasSize(2);
  }

  @Test
  void aLongSmartScopeFitsAndALongerOneIsRefused() {
    String scope =
        IntStream.range(0, 40)
            .mapToObj(
                i -> "patient/Observation.rs?category=http://terminology.example/category|" + i)
            .collect(Collectors.joining(" "));
    Ticket ticket = grant("cy", "smart", scope, 0);

    assertThat(client.revoke(Targets.grant("cy", "smart", scope)).await().ended()).isOne();
    assertRevoked(ticket);
    assertThatThrownBy(() -> grant("cy", "smart", "s".repeat(4_097), 0))
        .hasMessageContaining("the scope is over 4096 bytes");
  }

  @Test
  void aRevokeThatEndsNothingSaysSoEverywhere() {
    grant("dee", "sleep", "labs", 0);
    String star = "{'patient':'dee','app':'sleep','scope':'*'}";
    JsonNode receipt = http.post("/v1/revokes?wait=30s", star).json();
    assertThat(receipt.get("ended").asInt(-1)).isZero();
    assertThat(text(receipt.get("id").asLong())).contains("ended no grant", "check the spelling");
    assertThat(http.post("/v1/calls?wait=30s", "1 revoke star " + star + "\n").raw().body())
        .contains("\"ended\":0,\"ended_nothing\":[{\"index\":0,\"target\":{\"patient\":\"dee\"");

    assertThat(client.revoke(Targets.patient("dee")).await().ended()).isOne();
    Revocation<Receipt> again = client.revoke(Targets.patient("dee"));
    assertThat(await(again.accepted()).endedNothing())
        .containsExactly(new Missed(0, Targets.patient("dee"), true));
    assertThat(text(again.await().id())).contains("had ended before");
  }

  @Test
  void aBatchAndItsPreviewNameTheTargetsThatEndNothing() {
    grant("00123", "rows", "labs", 0);
    grant("00456", "rows", "labs", 0);
    grant("00789", "rows", "labs", 0);
    List<Target> targets =
        List.of(
            Targets.patient("00123"),
            Targets.patient("456"),
            Targets.app("rows"),
            Targets.patient("00789"));
    List<Missed> missed =
        List.of(new Missed(1, targets.get(1), false), new Missed(3, targets.get(3), true));

    assertThat(await(client.preview(targets)))
        .isEqualTo(new Preview(3, List.of(1, 0, 2, 0), missed, List.of()));
    Accepted accepted = client.revokeBatch(targets).await();

    assertThat(accepted.ended()).isEqualTo(3);
    assertThat(accepted.endedNothing()).isEqualTo(missed);
    Summary summary = await(client.summary(accepted.first(), accepted.last()));
    assertThat(summary.ended()).isEqualTo(3);
    assertThat(summary.endedNothing()).containsExactly(accepted.first() + 1, accepted.last());
    JsonNode plain =
        http.post("/v1/revokes/batch?wait=30s", "{'targets':[{'patient':'456'}]}").json();
    assertThat(plain.at("/ended_nothing/0/target/patient").asText()).isEqualTo("456");
    assertThat(plain.get("complete").asBoolean()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"g,true,true,true", "pa,true,true,false", "p,true,false,false", "a,false,true,false"})
  void aRepeatedKeyIsToldFromATrueRetry(String name, boolean patient, boolean app, boolean scope)
      throws IOException {
    Target target = new Target(patient ? name : "", app ? name : "", scope ? name : "");
    FencelineClient desk = cluster.client(cluster.profile("desk", Role.REVOKE, Role.ADMIN));
    grant(name, name, name, 0);
    long id = desk.revoke(target, name).await().id();

    assertThat(await(desk.revoke(target, name).accepted()))
        .isEqualTo(new Accepted(id, id, true, 1, List.of(), List.of()));
    grant(name, name, name, 1);
    assertThat(await(desk.revoke(target, name).accepted()).liveAgain())
        .containsExactly(new LiveAgain(0, target, 1));
  }

  @Test
  void aRepeatedBatchNamesEveryTargetThatCoversANewGrant() {
    Target grant = Targets.grant("overlap", "overlap", "labs");
    List<Target> targets =
        List.of(
            grant,
            grant,
            Targets.app("overlap"),
            Targets.patientAndApp("overlap", "overlap"),
            Targets.patient("overlap"),
            Targets.patient("bystander"));
    grant("overlap", "overlap", "labs", 0);
    client.revokeBatch(targets, "overlap").await();
    grant("overlap", "overlap", "labs", 5);

    assertThat(await(client.revokeBatch(targets, "overlap").accepted()).liveAgain())
        .containsExactlyElementsOf(
            IntStream.range(0, 5).mapToObj(i -> new LiveAgain(i, targets.get(i), 1)).toList());
  }

  @Test
  void aPlainReplyToARepeatedKeyNamesWhatIsLiveAgain() {
    grant("eve", "plain", "labs", 0);
    http.post("/v1/revokes?wait=30s", "{'patient':'eve'}", "Idempotency-Key", "eve");
    grant("eve", "plain", "meds", 1);

    JsonNode reply = http.post("/v1/revokes", "{'patient':'eve'}", "Idempotency-Key", "eve").json();

    assertThat(reply.get("repeated").asBoolean()).isTrue();
    assertThat(reply.at("/live_again/0/grants").asInt()).isOne();
  }

  @ParameterizedTest
  @CsvSource({
    "fg,true,true,true",
    "fpa,true,true,false",
    "fp,true,false,false",
    "fa,false,true,false"
  })
  void aTicketForAnEpochThatWasNeverGrantedIsRefusedForGood(
      String name, boolean patient, boolean app, boolean scope) throws Exception {
    Ticket old = grant(name, name, name, 0);
    Ticket other = grant("unrevoked", "unrevoked", name, 0);
    client.revoke(new Target(patient ? name : "", app ? name : "", scope ? name : "")).await();

    List<Ticket> forged = new ArrayList<>();
    for (long cluster :
        List.of(old.cluster(), Long.parseUnsignedLong(await(client.status()).cluster(), 16))) {
      forged.add(new Ticket(cluster, old.grant(), old.app(), old.stamp() + 1));
      forged.add(new Ticket(cluster, old.grant(), old.app(), old.stamp() + 2));
      forged.add(new Ticket(cluster, old.grant(), other.app(), old.stamp()));
      forged.add(new Ticket(cluster, 1_000_000, old.app(), old.stamp()));
    }

    forged.forEach(EndedTest::assertRevoked);
    assertThat(guard.findRevoked(forged).cardinality()).isEqualTo(forged.size());
    act(other);
    act(grant(name, name, name, 1));
  }

  @Test
  void theStatusCountsOnlyLiveGrants() {
    long before = await(client.status()).grants();
    grant("fay", "counted", "labs", 0);
    grant("fay", "counted", "meds", 0);
    client
        .revokeBatch(
            List.of(Targets.grant("fay", "counted", "labs"), Targets.grant("no", "such", "grant")))
        .await();
    assertThat(await(client.status()).grants()).isEqualTo(before + 1);
  }

  private static Ticket grant(String patient, String app, String scope, int epoch) {
    return Ticket.parse(await(client.grant(new Grant(Targets.grant(patient, app, scope), epoch))));
  }

  private static void act(Ticket ticket) throws Refused, InterruptedException {
    Cluster.beginStubbornEffect(guard, ticket).close();
  }

  private static void assertRevoked(Ticket ticket) {
    assertThatThrownBy(() -> act(ticket))
        .isInstanceOfSatisfying(
            Refused.class,
            refused -> assertThat(refused.reason()).isEqualTo(Refused.Reason.REVOKED));
  }

  private static String text(long id) {
    return http.get("/v1/receipts/" + id + "?format=text").raw().body().replaceAll("\\s+", " ");
  }
}
