package io.fenceline.api;

import static io.fenceline.client.FencelineClient.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.Search;
import io.fenceline.client.Targets;
import io.fenceline.receipt.Bundle;
import io.fenceline.receipt.BundleVerifier;
import io.fenceline.receipt.Declaration;
import io.fenceline.receipt.Manifest.Selection;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Revoke;
import io.fenceline.receipt.VerificationException;
import io.fenceline.receipt.Verifier;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Cases, bundles and declarations, on three nodes and one host. */
class CasesTest {
  private static Cluster cluster;
  private static FencelineClient client;
  private static Http http;

  @BeforeAll
  static void start(@TempDir Path directory) throws Exception {
    cluster = Cluster.start(directory, 3);
    client = cluster.client(cluster.files.profile());
    http = Http.to(cluster.files, cluster.follower(), HttpClient.Version.HTTP_1_1);
    cluster.startAgent("h1");
    cluster.openGuards("h1", "cache", "ops", List.of("cache-1"));
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
  }

  @Test
  void aCaseIsSignedFoundAndExportedHoweverItsRevokesCame() throws Exception {
    String reference = "F\u00fcr 17/a&b";
    Receipt single = client.revoke(Targets.patient("a"), "one", reference).await();
    client.revoke(Targets.patient("other")).await();
    client.revokeBatch(List.of(Targets.patient("b"), Targets.app("c")), "two", reference).await();
    http.post("/v1/revokes?case=Fu%CC%88r%2017%2Fa%26b", "{'patient':'d'}");

    assertThat(single.caseReference()).isEqualTo(reference);
    assertThat(await(client.search(Search.ALL.withCase(reference))).receipts()).hasSize(4);
    Bundle bundle = bundle(new Selection(reference, null, null));
    assertThat(bundle.evidence().revokes())
        .extracting(r -> r.target().patient())
        .containsExactly("a", "b", "", "d");
    assertThat(bundle.summary().withoutRollCall()).isZero();
    assertThat(bundle.header().manifest().requester()).isEqualTo("admin");
  }

  @Test
  void aKeyCannotMoveARevokeToAnotherCase() {
    long id = client.revoke(Targets.patient("e"), "three", "first").await().id();

    assertThat(client.revoke(Targets.patient("e"), "three", "first").await().id()).isEqualTo(id);
    assertThatThrownBy(() -> client.revoke(Targets.patient("e"), "three", "second").await())
        .hasMessageContaining("different revoke");
    assertThatThrownBy(() -> client.revoke(Targets.patient("e"), "three").await())
        .hasMessageContaining("different revoke");
  }

  @Test
  void aRangeWithNoEndIsExportedWhileRevokesKeepComing() throws Exception {
    Receipt first = client.revoke(Targets.patient("f")).await();
    AtomicBoolean done = new AtomicBoolean();
    CompletableFuture<Void> traffic =
        CompletableFuture.runAsync(() -> {
          while (!done.get()) {
            client.revoke(Targets.patient("g")).await();
          }
        });
    try {
      Bundle bundle = bundle(new Selection(null, first.accepted().latest(), null));
      assertThat(bundle.evidence().revokes())
          .extracting(Revoke::id)
          .contains(first.id(), bundle.header().manifest().through());
    } finally {
      done.set(true);
      traffic.join();
    }
  }

  @Test
  void badInputIsNamedAndChangesNothing() {
    long version = await(client.registry()).version();
    assertThat(http.post("/v1/revokes?case=", "{'patient':'h'}").detail()).contains("the case");
    assertThat(http.post("/v1/revokes?case=" + "x".repeat(129), "{'patient':'h'}").detail())
        .contains("the case");
    assertThat(http.post("/v1/bundles", "{}").detail()).contains("needs a case");
    assertThat(http.post("/v1/bundles", "{'case':'misspelt'}").detail()).contains("no revoke");
    assertThat(
            http.post(
                    "/v1/bundles",
                    "{'from':'" + Instant.now() + "','until':'2020-01-01T00:00:00Z'}")
                .detail())
        .contains("before");
    for (String declared :
        List.of(
            "{}",
            "{'name':'a','kind':'b'}",
            "{'name':'a','count':0}",
            "{'name':'a'},{'name':'a'}",
            "{'nmae':'a'}",
            "{'name':' a'}",
            "'a'")) {
      assertThat(
              http.send("PUT", "/v1/declarations", "{'declared':[" + declared + "]}")
                  .raw()
                  .statusCode())
          .as(declared)
          .isEqualTo(400);
    }
    assertThat(await(client.registry()).version()).isEqualTo(version);
  }

  @Test
  void aDeclaredComponentIsAbsentUntilItRegisters() throws Exception {
    await(
        client.declare(
            List.of(
                new Declaration("billing", "", "finance", 1),
                new Declaration("", "cache", "", 1))));
    Receipt before = client.revoke(Targets.patient("i")).await();

    assertThat(before.absent().declarations())
        .extracting(each -> each.declared().name())
        .containsExactly("billing");
    assertThat(await(client.summary(before.id(), before.id())).mostAbsent()).isOne();
    assertThat(await(client.status()).absent()).isEqualTo(before.absent());
    Awaitility.await()
        .until(() -> http.get("/metrics").raw().body().contains("fenceline_components_absent 1.0"));

    cluster.openGuards("h1", "importer", "finance", List.of("billing"));
    assertThat(client.revoke(Targets.patient("i")).await().absent()).isNull();
    assertThat(await(client.status()).absent()).isNull();
    assertThat(verifier().verify(await(client.receiptFile(before.id()))).absent())
        .isEqualTo(before.absent());
  }

  private static Bundle bundle(Selection of) throws IOException, VerificationException {
    return new BundleVerifier(verifier()).verify(await(client.bundleFile(of)));
  }

  private static Verifier verifier() throws IOException {
    return Verifier.parse(Files.readString(cluster.files.publicKeyFile()));
  }
}
