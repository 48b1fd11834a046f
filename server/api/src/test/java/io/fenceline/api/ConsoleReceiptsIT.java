package io.fenceline.api;

import static io.fenceline.api.Browser.soon;
import static io.fenceline.client.FencelineClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.agent.Agent;
import io.fenceline.base.Ticket;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.Targets;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.receipt.Declaration;
import io.fenceline.receipt.Target;
import io.fenceline.receipt.Verifier;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;

/** Signing in, searching and reading receipts in the console, as people really do. */
@Timeout(90)
class ConsoleReceiptsIT {
  private static Cluster cluster;
  private static FencelineClient client;
  private static Guard worker;
  private static Browser browser;
  private static String token;

  @BeforeAll
  static void start(@TempDir Path directory) throws Exception {
    cluster = Cluster.start(directory, 1);
    cluster.startAgent("host");
    worker = cluster.openGuards("host", "exporter", "exports", List.of("exporter-1")).getFirst();
    client = cluster.client(cluster.files.profile());
    token = cluster.profile("auditor", Role.AUDIT).token();
    browser = cluster.closing(new Browser());
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
  }

  @BeforeEach
  void signIn() throws Exception {
    browser.signIn(cluster.files.config("n1"), token);
    browser.shows("#cluster", "leader");
  }

  @Test
  void aMangledTokenIsNamedAndTheFormStays() throws Exception {
    for (String mangled : List.of("“" + token + "”", token.substring(0, 20) + "…")) {
      browser.signIn(cluster.files.config("n1"), mangled);
      browser.shows("#sign-in-error", "no token holds", "U+20");
      assertThat(browser.text("body")).doesNotContain("does not answer");
    }
    browser.find("#token").clear();
    browser.find("#token").sendKeys(token + "\n");
    browser.shows("#cluster", "leader");
  }

  @Test
  void aSearchAnswersTheQuestionThatWasAsked() {
    long id = grantAndRevoke(Targets.grant("ann", "steps", "labs"));
    long other = grantAndRevoke(Targets.grant("bo", "steps", "labs"));
    client.revoke(Targets.app("steps")).await();

    browser.search(Map.of("patient", "\u200b ann\u00a0 "));
    soon(() -> assertThat(browser.text("#receipts button")).isEqualTo("" + id));
    assertThat(browser.count("#receipts button"))
        .as("the app's revoke ended nothing of hers")
        .isOne();
    browser.search(Map.of("app", "steps"));
    browser.shows("#receipts", "every patient");
    browser.shows("#search-note", "whole patient are left out");

    browser.search(Map.of("id", "" + other, "patient", "ann"));
    browser.shows("#search-error", "clear the other fields");
    assertThat(browser.count("#receipts button")).isZero();

    browser.search(Map.of("from", "2027-02-01T00:00", "until", "2027-01-01T00:00"));
    browser.shows("#search-error", "must be before");
    assertThat(browser.text("#receipts")).doesNotContain("No receipt matches");
  }

  @Test
  void aPatientsSearchSaysWhatIsLiveNowAndWhatEndedIt() throws Exception {
    await(client.grant(Grant.of("ida", "tracker", "labs")));
    await(client.grant(Grant.of("ida", "coach", "notes")));
    long own = grantAndRevoke(Targets.grant("ida", "diary", "labs meds"));
    long whole = client.revoke(Targets.app("tracker")).await().id();

    browser.search(Map.of("patient", "ida"));
    browser.shows("#grants tr[data-key='0']", "revoked", "receipt " + whole, "the whole app");
    browser.shows("#grants tr[data-key='1']", "coach", "LIVE");
    browser.shows("#grants tr[data-key='2']", "revoked", "receipt " + own, "this grant");
    browser.shows("#receipts tr:last-child", "every patient", "1 grant of this patient");

    await(client.grant(new Grant(Targets.grant("ida", "tracker", "labs"), 1)));
    browser.shows("#grants tr[data-key='0']", "LIVE, granted again", "receipt " + whole);
    browser.screenshot("console-patient");
    browser.search(Map.of("patient", "ida", "app", "tracker"));
    soon(() -> assertThat(browser.text("#grants")).contains("LIVE").doesNotContain("coach"));
    browser.shows("#receipts", "the grant is live now");
    assertThat(browser.count("#grants .good, #receipts .good")).isZero();
    browser.click("#grants button");
    soon(() -> assertThat(browser.receiptPage()).contains("tracker"));
    browser.find("#close").click();

    browser.search(Map.of("patient", "Patient/ida", "app", "tracker"));
    browser.shows("#grants", "Never granted");
    browser.shows("#patient-note", "\"ida\" has 2 live grants");
    browser.shows("#receipts", "No receipt matches");
    browser.screenshot("console-never-granted");
  }

  @Test
  void theLatestSearchWinsWhicheverIsAnsweredLast() {
    grantAndRevoke(Targets.grant("slow", "race", "labs"));
    grantAndRevoke(Targets.grant("quick", "race", "labs"));
    browser.driver.executeScript(
        """
        const real = fetch;
        const released = new Promise((resolve) => { window.release = resolve; });
        window.fetch = async (path, request) => {
          const response = await real(path, request);
          if (request.body?.includes("slow")) await released;
          return response;
        };
        """);
    browser.search(Map.of("patient", "slow"));
    browser.search(Map.of("patient", "quick"));
    soon(() -> assertThat(browser.text("#receipts")).contains("quick").doesNotContain("slow"));

    browser.driver.executeAsyncScript("release(); setTimeout(arguments[0], 300)");
    assertThat(browser.text("#receipts")).contains("quick").doesNotContain("slow");
  }

  @Test
  void aPendingReceiptIsFollowedAndSavedOnlyWithItsProof(@TempDir Path downloads) throws Exception {
    browser.devTools(
        "Browser.setDownloadBehavior", Map.of("behavior", "allow", "downloadPath", "" + downloads));
    Ticket ticket = Ticket.parse(await(client.grant(Grant.of("cy", "held", "labs"))));
    browser.search(Map.of("patient", "cy"));
    browser.shows("#receipts", "No receipt matches");
    long id;
    try (Permit _ = Cluster.beginStubbornEffect(worker, ticket)) {
      id = await(client.revoke(Targets.patient("cy")).accepted()).first();
      browser.shows("#receipts", "pending");
      browser.click("#receipts button");
      browser.shows("#receipt-note", "no proof to save yet");
      assertThat(browser.find("#save").isEnabled()).isFalse();
    }
    browser.shows("#receipts .warn", "complete", "exporter-1 had work open");
    soon(() -> assertThat(browser.find("#save").isEnabled()).isTrue());
    assertThat(browser.receiptPage()).isNotEmpty().doesNotContainIgnoringCase("pending");

    browser.find("#save").click();
    Path file = downloads.resolve("receipt-" + id + ".json");
    soon(() -> assertThat(file).isNotEmptyFile());
    Path call = downloads.resolve("receipt-" + id + ".roll-call");
    soon(() -> assertThat(call).isNotEmptyFile());
    Verifier verifier = Verifier.parse(Files.readString(cluster.files.publicKeyFile()));
    verifier.verifyRollCall(Files.readAllBytes(call), verifier.verify(Files.readAllBytes(file)));
    soon(() ->
        assertThat(browser.receiptPage()).containsPattern("All . stopped; . confirmed; . silent"));
  }

  @Test
  void aCompleteReceiptStaysIfItsNodeDiesJustAfterTheRollCall() {
    long id = grantAndRevoke(Targets.grant("hal", "late", "labs"));
    soon(() -> assertThat(browser.text("#receipts button")).isEqualTo("" + id));
    browser.driver.executeScript(
        """
        const real = fetch;
        let dead = false;
        window.fetch = async (path, request) => {
          if (dead) {
            window.lostPage ||= path.endsWith("format=html");
            throw new TypeError("Failed to fetch");
          }
          const response = await real(path, request);
          dead ||= path.includes("roll-calls");
          return response;
        };
        """);
    browser.click("#receipts button");
    soon(() -> assertThat(browser.driver.executeScript("return window.lostPage")).isEqualTo(true));
    assertThat(browser.receiptPage()).contains("hal");

    browser.find("#save").click();
    browser.driver.executeAsyncScript("setTimeout(arguments[0], 1200)");
    assertThat(browser.text("#receipt-note")).contains("Nothing was saved", "does not answer");
  }

  @Test
  void aRevokeThatEndedNothingIsNotGreen() {
    Target target = Targets.grant("di", "once", "labs");
    grantAndRevoke(target);
    client.revoke(target).await();
    client.revoke(Targets.grant("dii", "once", "labs")).await();

    browser.search(Map.of("app", "once"));
    soon(() -> assertThat(browser.count("#receipts tr")).isEqualTo(3));
    browser.shows("#receipts tr:nth-child(1)", "1 grant", "complete: all ", " stopped");
    browser.shows("#receipts tr:nth-child(2)", "nothing: no live grant", "it ended nothing");
    browser.shows("#receipts tr:nth-child(3)", "nothing: never granted", "it ended nothing");
    assertThat(browser.count("#receipts tr:not(:first-child) .good")).isZero();
  }

  @Test
  void aCaseCanBeSearched() {
    client.revoke(Targets.patient("filed"), "filed", "case 9").await();
    client.revoke(Targets.patient("caseless")).await();

    browser.search(Map.of("case", "case 9"));
    soon(() -> assertThat(browser.text("#receipts")).contains("filed").doesNotContain("caseless"));
  }

  @Test
  void aDeclaredComponentThatNeverRegisteredShows() {
    await(client.declare(List.of(new Declaration("billing", "", "finance", 1))));
    try {
      grantAndRevoke(Targets.grant("flo", "declared", "labs"));
      browser.search(Map.of("patient", "flo"));

      browser.shows("header", "1 declared component absent");
      browser.shows("#components tr:first-child", "billing", "finance", "absent: 0 of 1");
      browser.shows("#receipts .warn", "complete, but 1 declared component absent");
    } finally {
      await(client.declare(List.of()));
    }
  }

  @Test
  void identifiersKeepTheirPlacesAndTheirSpaces() throws Exception {
    grantAndRevoke(Targets.grant("مريض", "تطبيق", "نطاق"));
    grantAndRevoke(Targets.grant("e\u202eve", "two  spaces", "labs"));

    browser.shows("#receipts", "e<U+202E>ve", "two  spaces");
    soon(() -> {
      List<Integer> lefts =
          IntStream.rangeClosed(3, 5)
              .mapToObj(i -> browser.find("#receipts tr:nth-child(2) td:nth-child(" + i + ") bdi"))
              .map(part -> part.getRect().x)
              .toList();
      assertThat(lefts).isSorted().doesNotHaveDuplicates();
    });
    browser.screenshot("console-names");

    browser.click("#receipts button");
    soon(() -> assertThat(browser.find("#save").isEnabled()).isTrue());
    browser.enterReceipt();
    browser.shows("body", "e<U+202E>ve", "two  spaces");
  }

  @Test
  void aPhoneShowsEveryColumn() throws Exception {
    grantAndRevoke(Targets.grant("x".repeat(120), "phone", "patient/Observation.rs"));
    browser.usePhoneScreen();
    browser.search(Map.of("patient", "x".repeat(120)));
    browser.shows("#grants", "phone", "revoked");
    browser.shows("#receipts", "phone");

    Object cutOff =
        browser.driver.executeScript(
            """
            return [...document.querySelectorAll("td, td *, input, button, header *")]
              .filter((each) => each.getBoundingClientRect().right > 360)
              .map((each) => each.outerHTML);
            """);
    browser.screenshot("console-phone");
    browser.driver.executeScript("document.getElementById('receipts').scrollIntoView()");
    browser.screenshot("console-phone-receipts");
    assertThat((List<?>) cutOff).isEmpty();
  }

  @Test
  void theKeyboardKeepsItsPlaceThroughRefreshesAndPages() {
    long id = grantAndRevoke(Targets.grant("fay", "keys", "labs"));
    soon(() -> assertThat(browser.text("#receipts button")).isEqualTo("" + id));
    WebElement link = browser.find("#receipts button");
    browser.driver.executeScript("arguments[0].focus()", link);
    List<Target> later =
        IntStream.range(0, 120).mapToObj(i -> Targets.grant("p" + i, "keys", "labs")).toList();
    long last = client.revokeBatch(later).await().last();
    soon(() -> assertThat(browser.text("#receipts button")).isEqualTo("" + last));
    assertThat(browser.driver.switchTo().activeElement()).isEqualTo(link);

    browser.search(Map.of("app", "keys"));
    browser.shows("#receipts", "fay", "p48");
    browser.find("#more").sendKeys(Keys.ENTER);
    browser.shows("#receipts", "p49", "p98");
    browser.driver.switchTo().activeElement().sendKeys(Keys.ENTER);
    browser.shows("#receipts", "p119");
    assertThat(browser.driver.switchTo().activeElement().getTagName()).isEqualTo("table");
  }

  @Test
  void aSlowReceiptShowsThatAccessStoppedInTime() throws Exception {
    Agent agent = cluster.startAgent("lost");
    cluster.openGuards("lost", "cache", "serving", List.of("cache-1"));
    await(client.grant(Grant.of("gil", "slow", "labs")));
    agent.halt();
    var receipt = client.revoke(Targets.patient("gil")).await();

    browser.search(Map.of("id", "" + receipt.id()));
    browser.shows("#receipts", "gil", "complete");
    String stopped = browser.text("#receipts [data-label='Stopped within']");
    browser.shows("#receipts .warn", "lease expired on host lost");
    assertThat(stopped).endsWith(" s");
    assertThat(1000 * Double.parseDouble(stopped.replace(" s", "")))
        .isLessThanOrEqualTo(receipt.boundMillis());
  }

  private static long grantAndRevoke(Target target) {
    await(client.grant(new Grant(target, 0)));
    return client.revoke(target).await().id();
  }
}
