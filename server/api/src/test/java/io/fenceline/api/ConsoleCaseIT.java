package io.fenceline.api;

import static io.fenceline.api.Browser.soon;
import static io.fenceline.client.FencelineClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.agent.Agent;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.Targets;
import io.fenceline.receipt.BundleVerifier;
import io.fenceline.receipt.Target;
import io.fenceline.receipt.Verifier;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A whole case in the console, and a receipt's components on a phone and on paper. */
@Timeout(120)
class ConsoleCaseIT {
  private Cluster cluster;
  private FencelineClient client;
  private Browser browser;
  private Agent agent;
  private String token;

  @BeforeEach
  void start(@TempDir Path directory) throws Exception {
    cluster = Cluster.start(directory, 1);
    agent = cluster.startAgent("east-1");
    cluster.openGuards(
        "east-1", "exporter", "interoperability", List.of("exporter-1", "x".repeat(100)));
    client = cluster.client(cluster.files.profile());
    browser = cluster.closing(new Browser());
    token = cluster.profile("auditor", Role.AUDIT).token();
    browser.signIn(cluster.files.config("n1"), token);
    browser.shows("#cluster", "leader");
  }

  @AfterEach
  void stop() throws Exception {
    cluster.close();
  }

  @Test
  void aCaseHasItsTotalItsMissesAndItsBundle(@TempDir Path downloads) throws Exception {
    browser.devTools(
        "Browser.setDownloadBehavior", Map.of("behavior", "allow", "downloadPath", "" + downloads));
    for (int batch = 0; batch < 2; batch++) {
      List<Target> rows = rows(6_000 * batch, 6_000);
      await(
          client.grantBatch(
              rows.stream()
                  .filter(row -> !row.patient().endsWith("999"))
                  .map(row -> new Grant(row, 0))
                  .toList(),
              false));
      client.revokeBatch(rows, "batch-" + batch, "2027/014").await();
      client.revoke(Targets.patient("of-no-case")).await();
    }

    browser.search(Map.of("case", "2027/014"));
    browser.shows(
        "#case",
        "Complete so far, but 12 revokes ended nothing",
        "12,000 revokes ended 11,988 live grants",
        "1 to 10 of 12");
    browser.shows("#misses tr:first-child", "p999", "never granted");
    browser.driver.executeScript("document.getElementById('search').scrollIntoView()");
    browser.screenshot("console-case");
    browser.find("#more-misses").click();
    browser.shows("#misses", "p10999", "p11999");
    assertThat(browser.count("#misses tr")).isEqualTo(2);

    client.revoke(Targets.patient("p0"), "late", "2027/014").await();
    browser.shows("#case", "12,001 revokes ended 11,988", "of 13", "nothing: no live grant");

    browser.find("#bundle").click();
    Path file = downloads.resolve("case-2027-014.bundle");
    soon(() -> assertThat(file).isNotEmptyFile());
    Verifier verifier = Verifier.parse(Files.readString(cluster.files.publicKeyFile()));
    assertThat(new BundleVerifier(verifier).verify(Files.readAllBytes(file)).summary().revokes())
        .isEqualTo(12_001);

    browser.search(Map.of("case", "2027/14"));
    browser.shows("#case", "No revoke is of this case");
    assertThat(browser.find("#bundle").isEnabled()).isFalse();
  }

  @Test
  void aFullLastPageOffersNoNextOne() {
    client.revokeBatch(rows(0, 100), "two-pages", "even").await();
    client.revokeBatch(rows(100, 10)).await();

    browser.search(Map.of("case", "even"));
    browser.shows("#receipts", "p49");
    browser.find("#more").click();
    browser.shows("#receipts", "p50", "p99");
    assertThat(browser.find("#more").isDisplayed()).isFalse();
  }

  @Test
  void eachRowSaysWhetherItAnsweredAndNoWordIsBroken() throws Exception {
    Agent paused = cluster.startAgent("west-1");
    cluster.openGuards("west-1", "cache", "serving", List.of("cache-1", "cache-2"));
    await(
        client.grantBatch(
            List.of(Grant.of("ann", "steps", "labs"), Grant.of("bo", "steps", "labs")), false));
    paused.halt();
    open(client.revoke(Targets.patient("ann")).await().id());

    browser.shows("main", "All 4 stopped; 2 confirmed; 2 silent", "2 did not report in time");
    assertThat(browser.text("main"))
        .containsPattern("cache-1\\s+fenced: lease expired\\s+silent, with its host")
        .containsPattern("exporter-1\\s+stopped: blocked at its host\\s+answered");
    browser.screenshot("receipt-wide");
    browser.driver.switchTo().defaultContent();
    browser.usePhoneScreen();
    assertWordsAreWhole("receipt-phone");
    // The width of A4 between its margins, and the dialog's own edges.
    browser.devTools(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", 708, "height", 1000, "deviceScaleFactor", 1, "mobile", false));
    browser.devTools("Emulation.setEmulatedMedia", Map.of("media", "print"));
    assertWordsAreWhole("receipt-print");

    browser.signIn(cluster.files.config("n1"), token);
    browser.shows("#cluster", "leader");
    agent.halt();
    open(client.revoke(Targets.patient("bo")).await().id());
    browser.shows("main", "0 confirmed", "No host reported in time");
    assertThat(browser.text("main"))
        .containsPattern("exporter-1\\s+fenced: lease expired\\s+silent");
  }

  private void open(long id) {
    browser.search(Map.of("id", "" + id));
    soon(() -> assertThat(browser.text("#receipts button")).isEqualTo("" + id));
    browser.click("#receipts button");
    browser.enterReceipt();
  }

  private void assertWordsAreWhole(String picture) throws Exception {
    browser.driver.switchTo().frame("page");
    Object broken =
        browser.driver.executeScript(
            """
            document.querySelector("table:last-of-type").scrollIntoView();
            const page = document.documentElement;
            const broken = page.scrollWidth > page.clientWidth ? ["(the page is too wide)"] : [];
            for (const { firstChild: text } of document.querySelectorAll("td, th")) {
              for (const word of text?.data.matchAll(/\\b[a-z][a-z0-9-]{1,15}\\b/g) ?? []) {
                const range = new Range();
                range.setStart(text, word.index);
                range.setEnd(text, word.index + word[0].length);
                if (range.getClientRects().length > 1) broken.push(word[0]);
              }
            }
            return broken;
            """);
    browser.driver.switchTo().defaultContent();
    browser.screenshot(picture);
    assertThat((List<?>) broken).as(picture).isEmpty();
  }

  private static List<Target> rows(int first, int count) {
    return IntStream.range(first, first + count)
        .mapToObj(i -> Targets.grant("p" + i, "breached", "labs"))
        .toList();
  }
}
