package io.fenceline.api;

import static io.fenceline.api.Browser.soon;
import static io.fenceline.client.FencelineClient.await;
import static java.time.temporal.ChronoUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.Hold;
import io.fenceline.client.Search;
import io.fenceline.client.Targets;
import io.fenceline.guard.Enforcement;
import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import io.fenceline.receipt.Declaration;
import io.fenceline.receipt.Target;
import java.nio.file.Path;
import java.time.Instant;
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
import org.openqa.selenium.interactions.Actions;

/** The console's verdicts are true of the question that stands above them. */
@Timeout(90)
class ConsoleVerdictsIT {
  private static Cluster cluster;
  private static FencelineClient client;
  private static Browser browser;

  @BeforeAll
  static void start(@TempDir Path directory) throws Exception {
    cluster = Cluster.start(directory, 1);
    cluster.startAgent("host");
    var options = GuardOptions.of(cluster.table("host"), "portal-1", "web", "ops");
    Guard guard =
        cluster.closing(
            Guard.open(options.withEnforcement(Enforcement.RECEIVER).withoutInterception()));
    assertThat(guard.awaitLease(Cluster.START)).isTrue();
    client = cluster.client(cluster.files.profile());
    browser = cluster.closing(new Browser());
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
  }

  @BeforeEach
  void signIn() throws Exception {
    browser.signIn(cluster.files.config("n1"), cluster.profile("auditor", Role.AUDIT).token());
    browser.shows("#cluster", "leader");
  }

  @Test
  void aComponentWithNoGateIsNamed() {
    grant("ada", "steps", "labs");
    client.revoke(Targets.patient("ada")).await();
    browser.search(Map.of("patient", "ada"));

    browser.shows("header", "1 component not fully guarded");
    browser.shows("#components", "portal-1", "no gate");
    browser.shows("#receipts .warn", "guarded work", "portal-1 not fully guarded");
  }

  @Test
  void aReceiptOfAnEarlierRegistryStillNamesAComponentWithNoGate() throws Exception {
    var options = GuardOptions.of(cluster.table("host"), "batch-1", "job", "ops");
    try (Guard brief =
        Guard.open(options.withEnforcement(Enforcement.RECEIVER).withoutInterception())) {
      assertThat(brief.awaitLease(Cluster.START)).isTrue();
      grant("al", "steps", "labs");
      client.revoke(Targets.patient("al")).await();
      browser.shows("header", "2 components not fully guarded");
    }
    browser.shows("header", "1 component not fully guarded");

    browser.search(Map.of("patient", "al"));

    browser.shows("#receipts .warn", "portal-1 and others not fully guarded");
  }

  @Test
  void aRevokeOfThePatientIsNotCreditedToAnAppThatTheyNeverHad() {
    grant("bo", "other", "labs");
    client.revoke(Targets.patient("bo")).await();

    browser.search(Map.of("patient", "bo", "app", "never"));

    browser.shows("#grants", "Never granted");
    browser.shows("#receipts [data-label='Ended']", "nothing that you searched for");
    assertThat(browser.count("#receipts .good")).isZero();
  }

  @Test
  void oneScopeThatIsGrantedAgainHidesNeitherTheOtherNorAnAbsence() {
    grant("cy", "diary", "labs");
    grant("cy", "diary", "meds notes");
    await(client.declare(List.of(new Declaration("billing", "", "finance", 1))));
    client.revoke(new Target("cy", "diary", "")).await();
    await(client.declare(List.of()));
    await(client.grant(new Grant(Targets.grant("cy", "diary", "labs"), 1)));

    browser.search(Map.of("patient", "cy", "app", "diary", "scope", "notes meds"));
    browser.shows("#receipts", "complete");
    assertThat(browser.text("#receipts")).contains("absent").doesNotContain("live now");

    browser.search(Map.of("patient", "cy", "app", "diary"));
    browser.shows("#receipts", "1 of its 2 grants is live now", "1 declared component absent");
  }

  @Test
  void aCaseIsCompleteOnlySoFar() {
    grant("di", "steps", "labs");
    client.revoke(Targets.patient("di"), "first-row", "running").await();

    browser.search(Map.of("case", "running"));

    browser.shows("#case", "Complete so far", "still being run");
    assertThat(browser.count("#case .good")).isZero();
  }

  @Test
  void anUnfinishedDateLeavesNoAnswerUnderAnotherName() {
    grant("eve", "first-app", "labs");
    browser.search(Map.of("patient", "eve"));
    browser.shows("#grants", "first-app");
    browser.shows("#patient h3", "eve");

    browser.find("[name=from]").sendKeys("01012027");
    browser.find("[name=patient]").clear();
    browser.find("[name=patient]").sendKeys("fay", Keys.ENTER);

    browser.shows("#search-error", "From (UTC)");
    assertThat(browser.text("main")).doesNotContain("first-app");
  }

  @Test
  void aDoubleClickTurnsOnePage() {
    client
        .revokeBatch(
            IntStream.range(0, 160).mapToObj(i -> Targets.grant("p" + i, "pages", "s")).toList())
        .await();
    browser.search(Map.of("app", "pages"));
    browser.shows("#receipts", "p49");

    new Actions(browser.driver).click(browser.find("#more")).perform();
    browser.shows("#receipts", "p50");
    browser.driver.executeAsyncScript(
        """
        document.getElementById("more").dispatchEvent(new MouseEvent("click", { detail: 2 }));
        setTimeout(arguments[0], 1000);
        """);

    assertThat(browser.text("#receipts")).contains("p50").doesNotContain("p100");
  }

  @Test
  void aSlowSaveLeavesAnotherReceiptsWarningAlone(@TempDir Path downloads) {
    browser.devTools(
        "Browser.setDownloadBehavior", Map.of("behavior", "allow", "downloadPath", "" + downloads));
    grant("gil", "steps", "labs");
    long saved = client.revoke(Targets.patient("gil")).await().id();
    client.revoke(Targets.patient("gil")).await();
    browser.search(Map.of("patient", "gil"));
    soon(() -> assertThat(browser.count("#receipts button")).isEqualTo(2));
    browser.driver.executeScript(
        """
        const real = fetch;
        const released = new Promise((resolve) => { window.release = resolve; });
        window.fetch = async (path, request) => {
          if (path.endsWith("format=full")) await released;
          return real(path, request);
        };
        """);
    browser.click("#receipts tr:first-child button");
    soon(() -> assertThat(browser.find("#save").isEnabled()).isTrue());
    browser.find("#save").click();
    browser.find("#close").click();
    browser.click("#receipts tr:last-child button");
    browser.shows("#receipt-note", "ended nothing");

    browser.driver.executeScript("release()");
    soon(() -> assertThat(downloads.resolve("receipt-" + saved + ".json")).isNotEmptyFile());

    assertThat(browser.text("#receipt-note")).contains("ended nothing");
  }

  @Test
  void aGrantThatRanOutIsSaidToHaveEndedAtItsDate() {
    Instant ends = Instant.now().plusSeconds(5).truncatedTo(SECONDS);
    await(client.grant(Grant.of("hal", "steps", "labs").until(ends)));

    browser.search(Map.of("patient", "hal"));

    browser.shows("#grants", "its end date, " + ends.toString().replace('T', ' ').replace("Z", ""));
    assertThat(browser.text("#grants")).doesNotContain("a revoke of");
  }

  @Test
  void aCredentialThatSoonEndsIsInTheHeadline() {
    browser.shows("#health", "Healthy");
    browser.driver.executeScript(
        """
        const real = fetch;
        window.fetch = async (path, request) => {
          const response = await real(path, request);
          if (path !== "v1/status") return response;
          const status = await response.json();
          status.credentials.in_trouble++;
          status.credentials.listed.unshift(
            { kind: "token", name: "portal", ends: "2031-02-03T04:05:06Z", trouble: "not renewed" });
          return Response.json(status);
        };
        """);

    browser.shows(
        "#health", "1 credential in trouble", "portal", "2031-02-03 04:05:06", "not renewed");
  }

  @Test
  void soIsADoubtAboutTheTime() {
    browser.shows("#health", "Healthy");
    browser.driver.executeScript(
        """
        const real = fetch;
        window.fetch = async (path, request) => {
          const response = await real(path, request);
          if (path !== "v1/status") return response;
          return Response.json({ ...(await response.json()), time_in_doubt: {} });
        };
        """);

    browser.shows("#health", "The time is in doubt");
  }

  @Test
  void aReceiptIsNotGreenWhileItsGuardsAreUnknown() {
    grant("ida", "steps", "labs");
    failRequests("v1/registry?version");
    await(client.declare(List.of(new Declaration("portal-1", "", "ops", 1))));
    client.revoke(Targets.patient("ida")).await();
    await(client.declare(List.of()));

    browser.search(Map.of("patient", "ida"));

    browser.shows("#grants", "steps");
    browser.shows("#receipts [data-label='Outcome'] .warn", "not known whether");
    browser.driver.executeScript("mend()");
    browser.shows("#receipts [data-label='Outcome'] .warn", "portal-1 not fully guarded");
  }

  @Test
  void theOtherSpellingIsNamedAfterItsGrantsHaveEnded() {
    grant("Patient/77", "steps", "labs");
    client.revoke(Targets.patient("Patient/77")).await();

    browser.search(Map.of("patient", "77"));

    browser.shows("#patient-note", "Patient/77", "have ended");
  }

  @Test
  void aGrantsStateIsUnknownAfterALapseUntilItHasBeenReadAgain() {
    grant("jo", "steps", "labs");
    browser.search(Map.of("patient", "jo"));
    browser.shows("#grants", "LIVE");
    failRequests("v1/status");
    browser.shows("#health", "Cannot confirm");
    client.revoke(Targets.patient("jo")).await();

    browser.driver.executeScript(
        """
        mend();
        const real = fetch;
        const released = new Promise((resolve) => { window.release = resolve; });
        window.fetch = async (path, request) => {
          if (path === "v1/grants/history") await released;
          return real(path, request);
        };
        """);

    browser.shows("#cluster", "leader");
    assertThat(browser.text("#grants")).contains("unknown").doesNotContain("LIVE");
    browser.driver.executeScript("release()");
    browser.shows("#grants", "revoked");
  }

  @Test
  void aHoldIsPlacedLiftedAndRevokedAndNeverShownAsARevoke() throws Exception {
    grant("kim", "steps", "labs");
    browser.signIn(cluster.files.config("n1"), cluster.files.profile().token());
    browser.shows("#holds", "No access is on hold");
    browser.search(Map.of("patient", "kim"));

    browser.find("[name=hold-patient]").sendKeys("kim");
    browser.find("[name=hold-case]").sendKeys("doubt");
    browser.find("[name=hold-reason]").sendKeys("stolen phone");
    confirm("#place-hold button");
    browser.shows("#holds", "kim", "stolen phone", "0 min");
    browser.shows("#grants", "ON HOLD", "doubt");
    browser.shows("#receipts", "nothing: a hold of 1 live grant", "only while the hold is open");
    browser.screenshot("console-hold");

    confirm("#holds [aria-label^=Lift]");
    browser.shows("#grants", "LIVE");
    browser.shows("#receipts", "was lifted");

    await(client.hold(Targets.patient("kim"), "doubt", "once more"));
    browser.shows("#holds", "once more");
    confirm("#holds [aria-label^=Revoke]");
    browser.shows("#grants .warn", "revoked, but 1 component not fully guarded");
    browser.shows("#grants", "had stopped its access since");
    browser.shows("#holds", "No access is on hold");
    browser.search(Map.of("case", "doubt"));
    browser.shows("#case .warn", "some components were not fully guarded");
  }

  @Test
  void everyHoldAndBarIsShownAsWhatItIs() {
    grant("lee", "suspect", "labs");
    grant("max", "honest", "labs");
    long own = await(client.hold(Targets.patient("lee"), "only-holds", "stolen phone")).id();
    long ofApp = await(client.hold(Targets.app("suspect"), "leak", "suspected")).id();
    browser.search(Map.of("patient", "lee"));
    browser.shows("#grants", "\"only-holds\", since", "\"leak\", since");
    browser.search(Map.of("case", "only-holds"));
    browser.shows("#case", "only holds and lifts");

    assertThatThrownBy(() -> await(client.revokeAndBar("suspect", Hold.IN_DOUBT, "why", "kept")))
        .hasMessageContaining("kept for the holds of connectors");
    long bar = await(client.revokeAndBarHeld(ofApp, "confirmed")).id();
    browser.shows("#holds-note", "1 hold and 1 bar open");
    browser.search(Map.of("patient", "max", "app", "suspect"));
    browser.shows("#receipts", "the app was barred");
    await(client.lift(bar, "mended"));
    await(client.lift(own, "found"));
    browser.shows("#receipts", "the app can be granted again");

    assertThatThrownBy(() -> await(client.search(Search.of(new Target("", "suspect ", "")))))
        .hasMessageContaining("white space");
    assertThatThrownBy(() -> await(client.grantHistory(new Target("lee", "suspect ", ""))))
        .hasMessageContaining("white space");
  }

  @Test
  void theHundredAndFirstHoldCanBeReached() throws Exception {
    browser.signIn(cluster.files.config("n1"), cluster.files.profile().token());
    List<Long> holds =
        IntStream.rangeClosed(1, 101)
            .mapToObj(i ->
                await(client.beginHold(Targets.patient("many-" + i), "many", "why", "many-" + i)))
            .toList();
    browser.shows("#holds-note", "101 holds");
    browser.shows("#more-holds", "Later holds");
    browser.click("#more-holds");
    browser.shows("#holds", "many-101", "Lift");
    holds.forEach(id -> await(client.beginLift(id, "done")));
  }

  @Test
  void onlyATokenThatMayCloseAHoldIsOfferedThat() throws Exception {
    long hold = await(client.hold(Targets.patient("offered"), "offers", "why")).id();
    try {
      browser.shows("#holds", "offered");
      assertThat(browser.text("#holds")).doesNotContain("Lift");
      browser.signIn(
          cluster.files.config("n1"), cluster.profile("desk", Role.AUDIT, Role.REVOKE).token());
      browser.shows("#holds", "offered");
      assertThat(browser.text("#holds")).as("an administrator's hold").doesNotContain("Lift");
    } finally {
      await(client.lift(hold, "done"));
    }
  }

  @Test
  void aQuestionThatStaysOpenForLongDoesNotEmptyTheForm() throws Exception {
    browser.signIn(cluster.files.config("n1"), cluster.files.profile().token());
    browser.shows("#cluster", "leader");
    browser.find("[name=hold-patient]").sendKeys("slow");
    browser.find("[name=hold-case]").sendKeys("doubt");
    browser.find("[name=hold-reason]").sendKeys("why");
    browser.driver.executeScript(
        "const now = Date.now; window.confirm = () => { Date.now = () => now() + 16000; return false; };");
    browser.find("#place-hold button").sendKeys(Keys.ENTER);
    client.revoke(Targets.patient("after-the-question")).await();
    browser.shows("#receipts", "after-the-question");
    assertThat(browser.find("[name=hold-patient]").getDomProperty("value")).isEqualTo("slow");
  }

  /** Presses a button, agrees, and closes the receipt that follows. */
  private static void confirm(String button) {
    browser.find(button).sendKeys(Keys.ENTER);
    soon(() -> browser.driver.switchTo().alert().accept());
    soon(() -> assertThat(browser.find("#close").isDisplayed()).isTrue());
    browser.find("#close").click();
  }

  /** Until the page's {@code mend()} is called. */
  private static void failRequests(String prefix) {
    browser.driver.executeScript(
        """
        const real = fetch;
        window.mend = () => { window.fetch = real; };
        window.fetch = (path, request) =>
          path.startsWith(arguments[0]) ? Promise.reject(new Error()) : real(path, request);
        """,
        prefix);
  }

  private static void grant(String patient, String app, String scope) {
    await(client.grant(Grant.of(patient, app, scope)));
  }
}
