package io.fenceline.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.fenceline.base.Addresses;
import io.fenceline.client.Accepted;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.Profile;
import io.fenceline.client.Targets;
import io.fenceline.harness.FaultProxy;
import io.fenceline.receipt.Target;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A call that arrives twice acts once, however late its second copy is. */
class RepeatedCallsTest extends OnThreeNodes {
  private final Instant soon =
      Instant.now().plus(Duration.ofDays(1)).truncatedTo(ChronoUnit.SECONDS);
  private final Instant later = soon.plus(Duration.ofDays(365));

  @Test
  void aGrantThatTheClientHasMovedToAnotherNodeDoesNotComeBack() throws Exception {
    Map<String, FaultProxy> links = new HashMap<>();
    for (ServerConfig node : cluster.files.configs()) {
      links.put(node.name(), cluster.closing(new FaultProxy(Addresses.resolve(node.apiListen()))));
    }
    Profile direct = cluster.files.profile();
    FencelineClient caller =
        cluster.client(direct.withNodes(links.values().stream().map(FaultProxy::address).toList()));
    Grant grant = Grant.of("moved", "diary", "labs");
    caller.grant(Grant.of("warm", "diary", "labs").until(soon)).join();
    FaultProxy toLeader = links.get(caller.status().join().leader());
    caller.lookUp(grant.target()).join();

    toLeader.hold();
    caller.grant(grant.until(soon)).join();
    caller.grant(grant.until(later).extending(soon)).join();
    toLeader.heal();

    await()
        .during(Duration.ofSeconds(2))
        .untilAsserted(() ->
            assertThat(client.lookUp(grant.target()).join().ends())
                .as("the confirmed end")
                .isEqualTo(later));
  }

  @Test
  void aLateCopyNeitherShortensNorExtendsAndGetsThePresentState() {
    String grant = "'patient': 'late', 'app': 'diary', 'scope': 'labs'";
    String shorten = "{%s, 'ends': '%s'}".formatted(grant, soon);
    String extend =
        "{'grants': [{%s, 'ends': '%s', 'extends': '%s'}]}".formatted(grant, later, soon);
    String ticket = keyed("POST", "/v1/grants", shorten, "a").json().path("ticket").asText();
    keyed("POST", "/v1/grants/batch", extend, "b");

    JsonNode late = keyed("POST", "/v1/grants", shorten, "a").json();
    assertThat(Instant.parse(late.path("ends").asText())).isEqualTo(later);
    assertThat(late.path("ticket").asText()).isEqualTo(ticket);

    assertThat(http.post("/v1/calls", "1 grant-once a " + shorten + "\n").raw().body())
        .startsWith("1 done ")
        .contains(ticket, late.path("ends").asText());

    // The same key with another request is another call.
    keyed("POST", "/v1/grants", shorten, "b");
    keyed("POST", "/v1/grants/batch", extend, "b");
    assertThat(client.lookUp(Targets.grant("late", "diary", "labs")).join().ends()).isEqualTo(soon);

    client.revoke(Targets.patient("late")).await();
    assertThat(keyed("POST", "/v1/grants", shorten, "a").status()).isEqualTo(409);
  }

  @Test
  void aRefusedGrantIsNotCalledDoneWhenItIsRepeated() {
    String early =
        "{'patient': 'early', 'app': 'diary', 'scope': 'labs', 'epoch': 1, 'ends': '%s'}"
            .formatted(soon);
    Target target = Targets.grant("early", "diary", "labs");
    assertThat(keyed("POST", "/v1/grants", early, "e").status()).isEqualTo(409);
    client.revoke(target).await();
    client.grant(new Grant(target, 1)).join();

    assertThat(keyed("POST", "/v1/grants", early, "e").status()).isEqualTo(409);

    assertThat(client.lookUp(target).join().ends()).isNull();
    assertThat(keyed("POST", "/v1/grants", early, "f").status()).isEqualTo(200);
  }

  @Test
  void aGrantThatAHoldRefusedStaysRefusedUnderItsKey() {
    String grant =
        "{'patient': 'held', 'app': 'diary', 'scope': 'labs', 'ends': '%s'}".formatted(soon);
    long hold = client.hold(Targets.patient("held"), "case", "why").join().id();
    assertThat(keyed("POST", "/v1/grants", grant, "h").status()).isEqualTo(409);

    client.lift(hold, "").join();
    assertThat(keyed("POST", "/v1/grants", grant, "h").detail()).contains("use a new one");
    client.grant(Grant.of("held", "diary", "labs")).join();
    assertThat(keyed("POST", "/v1/grants", grant, "h").status()).isEqualTo(409);
    assertThat(keyed("POST", "/v1/grants", grant, "i").status()).isEqualTo(200);
  }

  @Test
  void aCopyThatHasNoKeyUndoesNoMoveOfAnEnd() {
    String grant = "'patient': 'keyless', 'app': 'diary', 'scope': 'labs'";
    String shorten = "{%s, 'ends': '%s'}".formatted(grant, soon);
    String extend = "{%s, 'ends': '%s', 'extends': '%s'}".formatted(grant, later, soon);
    Target target = Targets.grant("keyless", "diary", "labs");
    for (String body : List.of(shorten, extend, extend)) {
      assertThat(http.post("/v1/grants", body).status()).isEqualTo(200);
    }

    assertThat(http.post("/v1/grants", shorten).detail()).contains("Idempotency-Key");
    assertThat(client.lookUp(target).join().ends()).isEqualTo(later);

    keyed("POST", "/v1/grants", shorten, "k");
    assertThat(http.post("/v1/grants", extend).status()).isEqualTo(409);
    assertThat(client.lookUp(target).join().ends()).isEqualTo(soon);
  }

  @Test
  void norDoesOneOfADeclarationOrOfTheArchivesSetting(@TempDir Path archive) {
    String declare = "{'declared': [{'name': 'importer', 'owner': 'team'}]}";
    String set = "{'directories': ['%s']}".formatted(archive);
    assertThat(keyed("PUT", "/v1/declarations", declare, "d").status()).isEqualTo(200);
    assertThat(keyed("PUT", "/v1/archive", set, "s").status()).isEqualTo(200);
    client.declare(List.of()).join();
    client.setArchive(List.of()).join();

    keyed("PUT", "/v1/declarations", declare, "d");
    keyed("PUT", "/v1/archive", set, "s");

    assertThat(client.registry().join().declared()).isNullOrEmpty();
    assertThat(client.archive().join().directories()).isEmpty();
  }

  @Test
  void norDoesOneOfAChangeOfMembers() throws Exception {
    ServerConfig fourth = cluster.files.issueJoiningNode(Cluster.node("n4"));
    cluster.closing(() -> Files.deleteIfExists(fourth.restartMark()));
    cluster.start(fourth);
    String add = "{'address': '%s'}".formatted(fourth.peerAddress());
    assertThat(keyed("PUT", "/v1/nodes/n4", add, "add").status()).isEqualTo(200);
    assertThat(keyed("PUT", "/v1/nodes/n4", add, "add").status()).isEqualTo(200);
    assertThat(keyed("DELETE", "/v1/nodes/n4", "", "remove").status()).isEqualTo(200);

    keyed("PUT", "/v1/nodes/n4", add, "add");
    assertThat(client.status().join().nodes()).hasSize(3);

    client.addNode("n4", fourth.peerAddress()).join();
    assertThat(keyed("DELETE", "/v1/nodes/n4", "", "remove").detail()).contains("overtaken");
    assertThat(client.status().join().nodes()).hasSize(4);
    client.removeNode("n4").join();
    cluster.log.stop("n4");
  }

  @Test
  void aRepeatedKeyGetsItsFirstAnswerThoughItsRowsHaveGrownPastTheLimit() {
    grantApps("large", 0, 100);
    List<Target> justWithin = Collections.nCopies(4_999, Targets.patient("large"));
    Accepted first = client.revokeBatch(justWithin, "heavy").await();
    grantApps("large", 100, 101);

    Accepted again = client.revokeBatch(justWithin, "heavy").await();
    assertThat(again.repeated()).isTrue();
    assertThat(again.first()).isEqualTo(first.first());
    assertThat(again.liveAgain()).hasSize(justWithin.size());
    assertThat(again.liveAgainChecked()).isNull();

    grantApps("large", 101, 1_000);
    Accepted cut = client.revokeBatch(justWithin, "heavy").await();
    assertThat(cut.first()).isEqualTo(first.first());
    assertThat(cut.liveAgainChecked()).isPositive().isLessThan(justWithin.size());
    assertThat(cut.liveAgain()).hasSize(cut.liveAgainChecked());
    assertThatThrownBy(() -> client.revokeBatch(justWithin, "new").await())
        .hasMessageContaining("split it");
  }

  private static void grantApps(String patient, int from, int until) {
    int epoch =
        from == 0 ? 0 : client.lookUp(Targets.grant(patient, "app" + from, "s")).join().epoch();
    List<Grant> grants =
        IntStream.range(from, until)
            .mapToObj(i -> new Grant(Targets.grant(patient, "app" + i, "s"), epoch))
            .toList();
    assertThat(client.grantBatch(grants, false).join().granted()).isEqualTo(grants.size());
  }

  private static Http.Response keyed(String method, String uri, String body, String key) {
    return http.send(method, uri, body, "idempotency-key", key);
  }
}
