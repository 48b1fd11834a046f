package io.fenceline.api;

import static io.fenceline.api.Browser.soon;
import static io.fenceline.client.FencelineClient.await;
import static java.time.ZoneOffset.UTC;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.base.Ticket;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.Search;
import io.fenceline.client.Targets;
import io.fenceline.guard.Enforcement;
import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import io.fenceline.guard.Permit;
import io.fenceline.receipt.HoldStep;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Target;
import java.nio.file.Path;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;

/** What the console says of holds, and what it lets a token do with them. */
@Timeout(90)
class ConsoleHoldsIT {
  private static Cluster cluster;
  private static FencelineClient client;
  private static Browser browser;

  @BeforeAll
  static void start(@TempDir Path directory) throws Exception {
    cluster = Cluster.start(directory, 1);
    cluster.startAgent("host");
    client = cluster.client(cluster.files.profile());
    browser = cluster.closing(new Browser());
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
  }

  @BeforeEach
  void signIn() throws Exception {
    signIn(cluster.files.profile().token());
  }

  @Test
  void theTimeIsTheStartOfTheUnbrokenTimeWithoutAccess() throws Exception {
    List.of("barred", "held", "live", "ending").forEach(app -> grant("ann", app));
    Instant ends = Instant.parse("2041-01-01T00:00:00Z");
    await(client.grant(Grant.of("ann", "ending", "labs").until(ends)));
    Receipt first = hold(Targets.patientAndApp("ann", "barred"));
    long bar = await(client.revokeAndBarHeld(hold(Targets.app("barred")).id(), "proved")).id();
    Receipt lifted = hold(Targets.grant("ann", "held", "labs"));
    long second = hold(Targets.app("held")).id();
    long lift = await(client.lift(lifted.id(), "one is enough")).id();
    hold(Targets.patientAndApp("ann", "ending"));

    browser.search(Map.of("patient", "ann"));

    browser.shows(row(0), "revoked", proves(first), "bar " + bar, "is open");
    browser.shows(row(1), "ON HOLD", proves(lifted), "hold " + second + " of case");
    browser.shows(row(3), "ON HOLD, ends 2041-01-01 00:00:00 UTC");
    assertThat(colour(row(1))).isNotEqualTo(colour(row(2)));
    browser.shows("#receipts tr[data-key='" + lifted.id() + "']", "lifted by receipt " + lift);
    browser.driver.executeScript("document.getElementById('patient').scrollIntoView()");
    browser.screenshot("console-grants");
    browser.click(row(1) + " button");
    browser.shows("#receipt-note", "lifted by receipt " + lift);
  }

  @Test
  void aHoldsTimeIsTheOneThatItsReceiptProves() throws Exception {
    var options = GuardOptions.of(cluster.table("host"), "worker", "job", "ops");
    Ticket ticket = Ticket.parse(grant("bo", "diary"));
    long id;
    try (Guard guard =
        Guard.open(options.withEnforcement(Enforcement.RECEIVER).withoutInterception())) {
      assertThat(guard.awaitLease(Cluster.START)).isTrue();
      browser.search(Map.of("patient", "bo"));
      browser.shows("#grants", "LIVE");
      try (Permit _ = Cluster.beginStubbornEffect(guard, ticket)) {
        id = await(client.beginHold(Targets.patient("bo"), "case", "why", "slow"));
        browser.shows("#holders", "on the held or revoked grant");
        browser.shows("#health", "on a held or revoked grant");
        soon(() -> assertThat(await(client.receipt(id)).isComplete()).isTrue());
      }
    }
    Receipt slow = await(client.receipt(id));
    assertThat(slow.lastStale()).isAfter(slow.accepted().latest().plusSeconds(1));

    browser.shows("#grants", proves(slow));
  }

  @Test
  void everyGrantOfAPatientCanBeReached() {
    await(
        client.grantBatch(
            IntStream.range(0, 120).mapToObj(i -> Grant.of("cy", "app" + i, "labs")).toList(),
            false));
    client.revoke(Targets.patientAndApp("cy", "app7"), "one", "small").await();

    browser.search(Map.of("patient", "cy", "case", "small"));
    browser.shows("#patient-title", "1 to 100 of 120");
    browser.shows("#case", "of the whole case");
    browser.click("#more-grants");

    browser.shows("#patient-title", "101 to 120 of 120");
    browser.shows("#grants tr:last-child", "app7", "revoked");
  }

  @Test
  void anAppsHoldFromBeforeAPatientsGrantIsNotHers() {
    grant("early", "notes");
    await(client.lift(hold(Targets.app("notes")).id(), "false alarm"));
    grant("late", "notes");

    browser.search(Map.of("patient", "early"));
    browser.shows("#receipts", "a hold of 1 live grant");
    browser.search(Map.of("patient", "late"));
    browser.shows("#receipts", "No receipt matches");
    browser.search(Map.of("patient", "late", "app", "notes"));
    browser.shows("#receipts", "of none that you searched for");
  }

  @Test
  void nobodyIsAskedAboutWhatWouldBeRefused() throws Exception {
    submit("#place-hold button", Map.of("app", "any", "scope", "labs"));
    browser.shows("#holds-error", "A scope needs both");
    submit("#bar", Map.of("patient", "di", "app", "any"));
    browser.shows("#holds-error", "Only a whole app");

    signIn(cluster.profile("desk", Role.AUDIT, Role.REVOKE).token());
    assertThat(browser.find("#bar").isDisplayed()).isFalse();
    submit("#place-hold button", Map.of("app", "any"));
    browser.shows("#holds-error", "needs the role admin");

    signIn(cluster.profile("auditor", Role.AUDIT).token());
    assertThat(browser.find("#place-hold").isDisplayed()).isFalse();
  }

  @Test
  void anAppIsBarredAndAHoldIsClosedWithAReason() {
    grant("eve", "leaky");
    submit("#bar", Map.of("app", "leaky"));
    answer("");
    long bar = last("leaky").id();
    assertThat(last("leaky").ended()).isOne();
    press("Lift hold " + bar);
    answer("it was mended");
    assertThat(last("leaky").hold().reason()).isEqualTo("it was mended");

    long hold = hold(Targets.app("leaky")).id();
    press("Bar hold " + hold);
    answer("it leaks again");
    assertThat(last("leaky").hold())
        .isEqualTo(new HoldStep(HoldStep.Action.REVOKE_AND_BAR, 0, hold, "it leaks again"));
  }

  private static void signIn(String token) throws Exception {
    browser.signIn(cluster.files.config("n1"), token);
    browser.shows("#cluster", "leader");
  }

  private static void submit(String button, Map<String, String> target) {
    browser.driver.executeScript("document.getElementById('place-hold').reset()");
    target.forEach((name, value) -> browser.find("[name=hold-" + name + "]").sendKeys(value));
    browser.find("[name=hold-case]").sendKeys("case");
    browser.find("[name=hold-reason]").sendKeys("why");
    browser.find(button).sendKeys(Keys.ENTER);
  }

  private static void press(String label) {
    String button = "#holds [aria-label='" + label + "']";
    soon(() -> assertThat(browser.count(button)).isOne());
    browser.find(button).sendKeys(Keys.ENTER);
  }

  /** Agrees, with a reason unless that is empty, and closes the receipt that follows. */
  private static void answer(String reason) {
    soon(() -> assertThat(browser.driver.switchTo().alert()).isNotNull());
    if (!reason.isEmpty()) {
      browser.driver.switchTo().alert().sendKeys(reason);
    }
    browser.driver.switchTo().alert().accept();
    soon(() -> assertThat(browser.find("#close").isDisplayed()).isTrue());
    browser.find("#close").click();
  }

  private static Receipt last(String app) {
    return await(client.search(Search.of(Targets.app(app)).includingHolds())).receipts().getLast();
  }

  private static String proves(Receipt receipt) {
    var format = DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss.SSS", Locale.ROOT);
    return "receipt %d proves that it has had no access since %s UTC"
        .formatted(
            receipt.id(), receipt.lastStale().plusNanos(999_999).atOffset(UTC).format(format));
  }

  private static String row(int place) {
    return "#grants tr[data-key='" + place + "']";
  }

  private static Object colour(String row) {
    return browser.driver.executeScript(
        "return getComputedStyle(document.querySelector(arguments[0])).color",
        row + " [data-label='Now'] span[class]");
  }

  private static Receipt hold(Target target) {
    return await(client.hold(target, "case", "why"));
  }

  private static String grant(String patient, String app) {
    return await(client.grant(Grant.of(patient, app, "labs")));
  }
}
