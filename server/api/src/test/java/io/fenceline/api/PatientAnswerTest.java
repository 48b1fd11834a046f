package io.fenceline.api;

import static io.fenceline.client.FencelineClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.fenceline.client.Accepted;
import io.fenceline.client.Grant;
import io.fenceline.client.GrantHistory;
import io.fenceline.client.ListedGrant;
import io.fenceline.client.Search;
import io.fenceline.client.StillLive;
import io.fenceline.client.Targets;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Target;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What a follower's API says about one patient, and about a revoke that misses a live grant. */
@Timeout(90)
class PatientAnswerTest extends OnThreeNodes {

  @Test
  void aWholeAppsRevokeBelongsOnlyToThePatientsWhoseGrantsItEnded() {
    Target anns = grant("ann", "steps", "labs", 0);
    long first = revoke(Targets.app("steps"));
    grant("bo", "steps", "labs", 1);
    long second = revoke(Targets.app("steps"));
    grant("ann", "steps", "labs", 2);

    GrantHistory ann = await(client.grantHistory(Targets.patient("ann")));
    assertThat(ann.grants())
        .usingRecursiveFieldByFieldElementComparatorIgnoringFields("status")
        .containsExactly(
            new GrantHistory.Entry(anns, 2, true, null, List.of(first), List.of(), 0, null));
    assertThat(ann.receipts()).containsExactly(await(client.receipt(first)));
    JsonNode bo = http.post("/v1/grants/history", "{'patient':'bo','app':'steps'}").json();
    assertThat(bo.at("/grants/0/live").asBoolean(true)).isFalse();
    assertThat(bo.at("/grants/0/ended_by")).hasToString("[" + second + "]");

    assertThat(search(Targets.patient("ann")).receipts())
        .extracting(Receipt::id)
        .containsExactly(first);
    Search.Page withApp = search(Targets.patientAndApp("ann", "steps"));
    assertThat(withApp.receipts()).extracting(Receipt::id).containsExactly(first, second);
    assertThat(withApp.unaffectedBy()).containsExactly(second);
    assertThat(withApp.grants())
        .usingRecursiveFieldByFieldElementComparatorIgnoringFields("granted")
        .containsExactly(new ListedGrant(anns, 2, true));
  }

  @Test
  void someoneWhoNeverHadTheGrantIsToldSo() {
    grant("cy", "sleep", "labs", 0);
    grant("di", "other", "labs", 0);
    long whole = revoke(Targets.app("sleep"));

    for (String patient : List.of("made-up", "di")) {
      String asked = "{'patient':'%s','app':'sleep'}".formatted(patient);
      assertThat(http.post("/v1/grants/history", asked).json())
          .hasToString("{\"never_granted\":true,\"grants\":[],\"receipts\":[]}");
      JsonNode page = http.post("/v1/searches", asked).json();
      assertThat(page.get("grants")).isEmpty();
      assertThat(page.get("unaffected_by")).hasToString("[" + whole + "]");
      assertThat(search(Targets.patient(patient)).receipts()).isEmpty();
    }
    assertThat(
            http.post("/v1/grants/history", "{'patient':'Patient/di'}")
                .json()
                .at("/other_spelling/target/patient")
                .asText())
        .isEqualTo("di");
  }

  @Test
  void onlyAnAuditorMayReadIt() throws IOException {
    Http lookup = http.as(cluster.profile("app", Role.LOOKUP, Role.REVOKE).token());
    assertThat(lookup.post("/v1/grants/history", "{'patient':'ann'}").status()).isEqualTo(403);
  }

  @Test
  void aRevokeThatMissesPointsToTheLiveGrant() {
    grant("Patient/8", "fhir", "labs", 0);
    Target wider = grant("9", "fhir", "labs meds", 0);
    grant("9", "unrelated", "labs", 0);

    assertThat(stillLive("/v1/revokes?wait=30s", "{'patient':'8'}"))
        .isEqualTo("[{'index':0,'target':{'patient':'Patient/8'},'grants':1}]");
    assertThat(stillLive("/v1/revokes", "{'patient':'https://ehr.example/Patient/9/_history/2'}"))
        .isEqualTo("[{'index':0,'target':{'patient':'9'},'grants':2}]");
    String labsMeds = "'target':{'patient':'9','app':'fhir','scope':'labs meds'},'grants':1}]";
    for (int repeat = 0; repeat < 2; repeat++) {
      assertThat(
              stillLive(
                  "/v1/revokes",
                  "{'patient':'9','app':'fhir','scope':'labs'}",
                  "Idempotency-Key",
                  "k"))
          .isEqualTo("[{'index':0," + labsMeds);
    }
    assertThat(
            stillLive(
                "/v1/revokes/batch",
                "{'targets':[{'patient':'7'},{'patient':'Patient/9','app':'fhir','scope':'*'}]}"))
        .isEqualTo("[{'index':1," + labsMeds);
    List<StillLive> near =
        await(client.revoke(Targets.grant("9", "fhir", "Labs")).accepted()).stillLive();
    assertThat(near).containsExactly(new StillLive(0, wider, 1));

    assertThat(client.revoke(near.getFirst().target()).await().ended()).isOne();
    assertThat(stillLive("/v1/revokes", "{'patient':'9','app':'fhir','scope':'labs'}")).isEmpty();
  }

  @Test
  void aPreviewAlsoLooksBesideATargetThatHits() {
    Target labs = grant("eve", "diary", "labs", 0);
    Target wider = grant("eve", "diary", "labs meds", 0);
    grant("eve", "diary", "notes", 0);

    assertThat(await(client.preview(List.of(labs))).stillLive())
        .containsExactly(new StillLive(0, wider, 1));
  }

  @Test
  void aRevokeThatHitsPointsToWhatItLeavesLive() {
    Target labs = grant("ida", "diary", "labs", 0);
    Target wider = grant("ida", "diary", "labs meds", 0);
    Target reference = grant("Patient/ida", "diary", "labs", 0);
    grant("ida", "diary", "notes", 0);

    assertThat(await(client.revoke(labs).accepted()).stillLive())
        .containsExactly(new StillLive(0, wider, 1), new StillLive(0, reference, 1));
    assertThat(client.revokeBatch(List.of(Targets.patient("ida"))).await().stillLive())
        .containsExactly(new StillLive(0, Targets.patient("Patient/ida"), 1));
  }

  @Test
  void aBatchDoesNotPointToWhatItEndedItselfAndItsReplyIsBounded() {
    Target reference = grant("Patient/fay", "batch", "labs", 0);
    assertThat(client.revokeBatch(List.of(Targets.patient("fay"), reference)).await().stillLive())
        .isEmpty();

    IntStream.range(0, 20).forEach(i -> grant("gus", "batch", i + "s".repeat(4_000), 0));
    Accepted many =
        client
            .revokeBatch(
                IntStream.range(0, 5_000)
                    .mapToObj(i -> Targets.grant("gus", "batch", "" + i))
                    .toList())
            .await();
    assertThat(many.endedNothing()).hasSize(5_000);
    assertThat(many.stillLive()).hasSizeBetween(20, 200);
  }

  @Test
  void aMisspeltRowIsFoundBehindThousandsThatWereRevokedBefore() {
    List<Target> rows = new ArrayList<>();
    IntStream.range(0, 3_000).forEach(i -> rows.add(Targets.grant("again" + i, "rerun", "labs")));
    await(client.grantBatch(rows.stream().map(row -> new Grant(row, 0)).toList(), false));
    client.revokeBatch(rows).await();
    Target reference = grant("Patient/hal", "rerun", "labs", 0);
    rows.add(Targets.grant("hal", "rerun", "labs"));

    assertThat(client.revokeBatch(rows).await().stillLive())
        .containsExactly(new StillLive(3_000, reference, 1));
  }

  private static String stillLive(String uri, String body, String... headers) {
    return http.post(uri, body, headers).json().path("still_live").toString().replace('"', '\'');
  }

  private static Search.Page search(Target target) {
    return await(client.search(Search.of(target)));
  }

  private static long revoke(Target target) {
    return client.revoke(target).await().id();
  }

  private static Target grant(String patient, String app, String scope, int epoch) {
    Target target = Targets.grant(patient, app, scope);
    await(client.grant(new Grant(target, epoch)));
    return target;
  }
}
