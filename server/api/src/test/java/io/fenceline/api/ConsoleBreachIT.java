package io.fenceline.api;

import static io.fenceline.api.Browser.soon;
import static io.fenceline.client.FencelineClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.Leftovers;
import io.fenceline.client.Targets;
import io.fenceline.receipt.AffectedGrant;
import io.fenceline.receipt.ListDigest;
import io.fenceline.receipt.ListStatement;
import io.fenceline.receipt.Verifier;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An officer's day in the console, from a suspicion to the list of whom to notify. */
@Timeout(180)
class ConsoleBreachIT {
  private Cluster cluster;
  private FencelineClient client;
  private Browser browser;

  @BeforeEach
  void start(@TempDir Path directory) throws Exception {
    cluster = Cluster.start(directory, 1);
    client = cluster.client(cluster.files.profile());
    browser = cluster.closing(new Browser());
    String token = cluster.profile("officer", Role.AUDIT, Role.REVOKE, Role.ADMIN).token();
    browser.signIn(cluster.files.config("n1"), token);
    browser.shows("#cluster", "leader");
  }

  @AfterEach
  void stop() throws Exception {
    cluster.close();
  }

  @Test
  void previewHoldCountRevokeAndSave(@TempDir Path downloads) throws Exception {
    browser.devTools(
        "Browser.setDownloadBehavior", Map.of("behavior", "allow", "downloadPath", "" + downloads));
    List<Grant> grants =
        List.of(
            Grant.of("007", "diary", "labs"),
            Grant.of("=1+\"1\"", "diary", "labs"),
            Grant.of("Zo\u00eb", "diary", "labs"),
            Grant.of("Zo\u00eb", "diary", "meds"));
    await(client.grantBatch(grants, false));
    await(client.grant(Grant.of("bystander", "ward", "labs")));

    list("app", "diary", "#count-list");
    browser.shows(
        "#affected-state",
        "For app \"diary\", at",
        "The app has 4 grants of 3 patients",
        "not signed");

    Map.of("app", "diary", "case", "B/1", "reason", "suspected")
        .forEach((name, text) -> browser.find("[name=hold-" + name + "]").sendKeys(text));
    browser.find("#place-hold button").click();
    agreeAndCloseTheReceipt();
    list("receipt", "1", "#count-list");
    browser.shows("#affected-state", "The hold stopped 4 grants of 3 patients, and ended none");

    browser.click("[aria-label='Bar hold 1']");
    agreeAndCloseTheReceipt();
    list("case", "B/1", "#save-list");
    browser.shows("#affected-state", "It ended 4 grants of 3 patients", "is exact", "Saved");
    browser.screenshot("console-breach");

    String saved = savedName();
    Path proof = downloads.resolve(saved + ".proof");
    soon(() -> assertThat(proof).isNotEmptyFile());
    soon(() ->
        assertThat(Files.readString(downloads.resolve(saved)))
            .isEqualTo(
                """
                \ufeffreceipt,patient,app,scope,status\r
                "2","'007","diary","labs","ended"\r
                "2","'=1+""1""\","diary","labs","ended"\r
                "2","Zo\u00eb","diary","labs","ended"\r
                "2","Zo\u00eb","diary","meds","ended"\r
                """));
    ListDigest digest = new ListDigest(ListDigest.Rows.NONE);
    grants.stream()
        .map(Grant::target)
        .forEach(t -> digest.add(new AffectedGrant(2, t.patient(), t.app(), t.scope(), false)));
    Verifier verifier = Verifier.parse(Files.readString(cluster.files.publicKeyFile()));
    ListStatement.Signed signed = ListStatement.Signed.read(Files.readAllBytes(proof));
    assertThat(verifier.verify(signed, digest.rows()).isExact()).isTrue();

    list("case", "B/1", "#save-list");
    soon(() -> assertThat(savedName()).isNotEqualTo(saved));
    soon(() ->
        assertThat(downloads.resolve(savedName()))
            .hasSameBinaryContentAs(downloads.resolve(saved)));
    soon(() -> assertThat(downloads.resolve(savedName() + ".proof")).isNotEmptyFile());
  }

  private String savedName() {
    String state = browser.find("#affected-state").getText();
    assertThat(state).containsPattern("Saved affected-case-B-1-\\d+\\.csv and");
    return state.replaceAll("(?s).* Saved (\\S+) and .*", "$1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"#place-hold button", "#bar"})
  void theSameValuesOnANewPageActOnceUntilTheirHoldIsClosed(String button) throws Exception {
    await(client.grant(Grant.of("ann", "diary", "labs")));
    String token = cluster.profile("deputy", Role.AUDIT, Role.REVOKE, Role.ADMIN).token();

    for (int open : List.of(1, 3)) {
      for (int tries = 0; tries < 2; tries++) {
        browser.signIn(cluster.files.config("n1"), token);
        browser.shows("#cluster", "leader");
        Map.of("app", "diary", "case", "B/1", "reason", "suspected")
            .forEach((name, text) -> browser.find("[name=hold-" + name + "]").sendKeys(text));
        browser.find(button).click();
        agreeAndCloseTheReceipt();
      }
      assertThat(await(client.lift(open, "")).id()).isEqualTo(open + 1);
    }
  }

  @Test
  void aListOfSeveralPagesIsCountedWholeAndAWrongOneSaysWhy() {
    for (int batch = 0; batch < 6; batch++) {
      await(
          client.grantBatch(
              IntStream.range(batch * 10_000, (batch + 1) * 10_000)
                  .mapToObj(i -> Grant.of("p" + i / 2, "diary", "scope-" + i % 2))
                  .toList(),
              false));
    }

    list("app", "diary", "#count-list");
    browser.shows("#affected-state", "The app has 60,000 grants of 30,000 patients");
    browser.find("[name=list-case]").sendKeys("B-2");
    assertThat(browser.text("#affected-state")).isEmpty();
    browser.click("#count-list");
    browser.shows("#affected-state", "Name one app, one receipt or one case");
    list("case", "B-2", "#save-list");
    browser.shows("#affected-state", "Cannot list them", "spelled exactly");
  }

  @Test
  void aCountThatComesLateNamesItsOwnApp() {
    await(client.grant(Grant.of("ann", "diary", "labs")));
    browser.driver.executeScript(
        """
        const real = fetch;
        const slow = new Promise((resolve) => (window.answer = resolve));
        window.fetch = async (path, request) => (path === "v1/affected" && (await slow), real(path, request));
        """);

    list("app", "diary", "#count-list");
    browser.find("[name=list-app]").sendKeys("-pro");
    browser.driver.executeScript("answer()");

    browser.shows("#affected-state", "For app \"diary\", at", "1 grant");
  }

  @Test
  void aListThatItsNodeDoesNotFinishIsSaidToBeGivenUp() {
    browser.driver.executeScript("window.fetch = () => new Promise(() => {})");

    list("app", "diary", "#save-list");

    Awaitility.await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> browser.text("#affected-state").contains("given up"));
  }

  @Test
  void aConfinedTokenIsToldWhyItCannotSignIn() throws Exception {
    Apps diary = Apps.only(List.of("diary"));

    browser.signIn(
        cluster.files.config("n1"),
        cluster.files.issueToken("partner", Set.of(Role.AUDIT), diary, Tokens.LIFETIME).text());

    browser.shows("#sign-in-error", "takes no token that is confined");
  }

  @Test
  void aCaseIsFollowedToItsErasure(@TempDir Path downloads) throws Exception {
    browser.devTools(
        "Browser.setDownloadBehavior", Map.of("behavior", "allow", "downloadPath", "" + downloads));
    await(client.stores().declare("lake", "admin", Duration.ofDays(1)));
    await(client.stores().declare("vendor", "partner", Duration.ofSeconds(1)));
    client.revoke(Targets.app("diary"), "key", "B-3").await();

    browser.search(Map.of("case", "B-3"));
    browser.shows("#erasure-state", "0 of 2 stores", "Overdue: 1");
    browser.shows("#stores tr:first-child", "vendor", "partner", "overdue since");
    browser.shows("#stores tr:last-child", "lake", "pending, and due by");

    var sweep = await(client.stores().beginSweep("lake"));
    await(
        client.stores().state("lake", sweep.generation(), sweep.completeThrough(), Leftovers.NONE));
    browser.shows("#erasure-state", "By their owners' word, 1 of 2 stores");
    browser.shows("#stores tr:last-child", "lake", "its owner stated at");

    browser.click("#save-erasure");
    browser.click("#bundle");
    Path bundle = downloads.resolve("case-B-3.bundle");
    soon(() -> assertThat(bundle).isNotEmptyFile());
    // Under this name, the verifiers find the report by themselves.
    Path file = Path.of(bundle + ".erasure.json");
    soon(() -> assertThat(file).isNotEmptyFile());
    Verifier verifier = Verifier.parse(Files.readString(cluster.files.publicKeyFile()));
    assertThat(verifier.verifyErasures(Files.readAllBytes(file)).stores()).hasSize(2);
  }

  private void list(String field, String text, String button) {
    browser.driver.executeScript("document.getElementById('affected').reset()");
    browser.find("[name=list-" + field + "]").sendKeys(text);
    browser.click(button);
  }

  private void agreeAndCloseTheReceipt() {
    soon(() -> browser.driver.switchTo().alert().accept());
    soon(() -> assertThat(browser.receiptPage()).isNotEmpty());
    browser.click("#close");
  }
}
