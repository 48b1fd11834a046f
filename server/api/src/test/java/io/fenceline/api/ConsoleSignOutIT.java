package io.fenceline.api;

import static io.fenceline.api.Browser.soon;
import static io.fenceline.client.FencelineClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.Targets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.openqa.selenium.Keys;

/** Once access has ended, the tab has no token and no patient, whatever the browser restores. */
@Timeout(120)
class ConsoleSignOutIT {
  private static final String PATIENT = "secret-patient";

  /** The page with its frames and its fields, and what it has stored. */
  private static final String EVERYTHING =
      """
      const frames = [...document.querySelectorAll("iframe")];
      return [
        document.documentElement.outerHTML,
        ...frames.map((frame) => frame.contentDocument?.documentElement?.outerHTML),
        ...[...document.querySelectorAll("input")].map((input) => input.value),
        JSON.stringify([{ ...sessionStorage }, { ...localStorage }]),
      ].join();
      """;

  private static Cluster cluster;
  private static FencelineClient client;
  static List<Browser> browsers;

  @BeforeAll
  static void start(@TempDir Path directory) throws Exception {
    cluster = Cluster.start(directory, 3);
    client = cluster.client(cluster.files.profile());
    await(client.grant(Grant.of(PATIENT, "steps", "labs")));
    client.revoke(Targets.patient(PATIENT)).await();
    browsers = List.of(cluster.closing(new Browser()), cluster.closing(Browser.firefox()));
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
  }

  @ParameterizedTest(autoCloseArguments = false)
  @FieldSource("browsers")
  void aPersonSignsInThroughAnIssuerAndIsSignedOutWithIt(Browser browser) throws Exception {
    try (MockIssuer issuer = new MockIssuer()) {
      await(client.issuers().trust("corp", issuer.with(MockIssuer.group("officers", "audit"))));
      browser.open(cluster.files.config("n1"));
      browser.click("#through-issuer");
      browser.shows("#approve", MockIssuer.USER_CODE);

      issuer.approved = issuer.sign(issuer.claims("ada", "officers"));
      browser.shows("#receipts", PATIENT);

      await(client.issuers().remove("corp"));
      showsOnlyTheForm(browser, "flt4~");
    }
  }

  @ParameterizedTest(autoCloseArguments = false)
  @FieldSource("browsers")
  void backAfterSigningOutAtAnotherNodeShowsTheForm(Browser browser) throws Exception {
    String token = cluster.profile("auditor", Role.AUDIT).token();
    browser.signIn(cluster.files.config("n1"), token);
    browser.shows("#receipts", PATIENT);
    browser.driver.get("https://" + cluster.files.config("n2").apiListen());
    browser.find("#token").sendKeys(token, Keys.ENTER);
    browser.shows("#receipts", PATIENT);
    browser.find("#sign-out").click();
    showsOnlyTheForm(browser, token);

    browser.driver.navigate().back();

    soon(() ->
        assertThat(browser.driver.getCurrentUrl())
            .contains(cluster.files.config("n1").apiListen()));
    showsOnlyTheForm(browser, token);
  }

  @ParameterizedTest(autoCloseArguments = false)
  @FieldSource("browsers")
  void signingOutLeavesNoReceiptBehind(Browser browser) throws Exception {
    String token = cluster.profile("auditor", Role.AUDIT).token();
    openTheReceipt(browser, token);
    browser.find("#close").click();

    browser.find("#sign-out").click();

    showsOnlyTheForm(browser, token);
    browser.driver.navigate().refresh();
    showsOnlyTheForm(browser, token);
  }

  @ParameterizedTest(autoCloseArguments = false)
  @FieldSource("browsers")
  void withdrawingTheTokenTakesAnOpenReceiptAway(Browser browser) throws Exception {
    var token = cluster.files.issueToken("leaver", Set.of(Role.AUDIT));
    openTheReceipt(browser, token.text());

    await(client.withdraw(token.id()));

    browser.shows("#sign-in-error", "withdrawn");
    showsOnlyTheForm(browser, token.text());
  }

  @ParameterizedTest(autoCloseArguments = false)
  @FieldSource("browsers")
  void aPageThatCannotConfirmItsTokenClearsItself(Browser browser) throws Exception {
    String token = cluster.profile("auditor", Role.AUDIT).token();
    openTheReceipt(browser, token);

    browser.driver.executeScript("window.fetch = () => new Promise(() => {})");

    soon(() -> assertThat(everything(browser)).doesNotContain(PATIENT));
    browser.shows("#health", "Cannot confirm");
  }

  private static void openTheReceipt(Browser browser, String token) throws Exception {
    browser.signIn(cluster.files.config("n1"), token);
    browser.shows("#cluster", "leader");
    browser.search(Map.of("patient", PATIENT));
    browser.shows("#grants", "revoked");
    browser.click("#grants button");
    soon(() -> assertThat(browser.receiptPage()).contains(PATIENT));
    browser.driver.switchTo().frame("page");
    browser.shows("body", PATIENT);
    browser.driver.switchTo().defaultContent();
  }

  /** The pause lets the page sign itself in, or the browser restore a frame, if either would. */
  private static void showsOnlyTheForm(Browser browser, String token) throws Exception {
    Thread.sleep(1_500);
    soon(() -> assertThat(browser.find("#sign-in").isDisplayed()).as("the form").isTrue());
    assertThat(everything(browser)).doesNotContain(PATIENT, token);
  }

  private static String everything(Browser browser) {
    return (String) browser.driver.executeScript(EVERYTHING);
  }
}
