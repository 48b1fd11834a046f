package io.fenceline.api;

import static io.fenceline.client.FencelineClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.agent.Agent;
import io.fenceline.base.Ticket;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.Targets;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;

/**
 * The console in headless Chromium, on a real cluster. With {@code -Dconsole.hosts=16
 * -Dconsole.guards=250} the fleet is full size. It leaves target/console.png.
 */
@Timeout(180)
class ConsoleIT {
  private static final int HOSTS = Integer.getInteger("console.hosts", 3);
  private static final int GUARDS = Integer.getInteger("console.guards", 40);
  private static final List<String> KINDS =
      List.of("importer", "cache", "view-builder", "exporter");
  private static final List<String> OWNERS = List.of("ingest", "serving", "analytics", "exports");
  private static final String MARKUP = "<img src=x onerror=\"document.title='run'\">";

  private static final List<Agent> AGENTS = new ArrayList<>();
  private static Cluster cluster;
  private static FencelineClient client;
  private static Guard worker;
  private static Browser browser;

  @BeforeAll
  static void start(@TempDir Path directory) throws Exception {
    cluster = Cluster.start(directory, 3);
    for (int host = 0; host < HOSTS; host++) {
      String kind = KINDS.get(host % KINDS.size());
      List<String> names =
          IntStream.range(host * GUARDS, (host + 1) * GUARDS)
              .mapToObj(i -> kind + "-" + i)
              .toList();
      AGENTS.add(cluster.startAgent("host-" + host));
      String owner = OWNERS.get(host % OWNERS.size());
      if (host == HOSTS - 1) {
        worker = cluster.openGuards("host-" + host, kind, owner, names).getLast();
      } else {
        cluster.closing(IdleGuards.start(cluster.table("host-" + host), kind, owner, names));
      }
    }
    client = cluster.client(cluster.files.profile());
    Awaitility.await()
        .atMost(Duration.ofMinutes(2))
        .until(() -> await(client.status()).countComponents() == HOSTS * GUARDS);
    browser = cluster.closing(new Browser());
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
  }

  @Test
  void itShowsTheFleetThePaceAndWhoHoldsAReceiptOpen() throws Exception {
    signIn(cluster.profile("auditor", Role.AUDIT).token());
    browser.shows("#health", "Healthy");
    browser.shows("#fleet", "%,d".formatted(HOSTS * GUARDS));
    Ticket ticket =
        Ticket.parse(await(client.grant(Grant.of("patient-1207", "sleep-coach", "labs"))));
    FencelineClient portal = cluster.client(cluster.profile("patient-portal", Role.REVOKE));
    List<Grant> grants =
        IntStream.range(0, 2_000)
            .mapToObj(i -> Grant.of("patient-" + i * 7919, "fit-track", "vitals"))
            .toList();
    await(client.grantBatch(grants, false));
    var storm =
        CompletableFuture.runAsync(() ->
            Load.run(
                50,
                Duration.ofSeconds(8),
                i ->
                    portal
                        .revoke(Targets.grant("patient-" + i * 7919, "fit-track", "vitals"))
                        .complete()));
    Awaitility.await()
        .until(() ->
            browser.text("#rate").matches("[1-9].*") && browser.text("#complete").endsWith("s"));
    Awaitility.await().until(() -> await(client.status()).position() > 200);

    String name = KINDS.get((HOSTS - 1) % KINDS.size()) + "-" + (HOSTS * GUARDS - 1);
    try (Permit _ = Cluster.beginStubbornEffect(worker, ticket)) {
      long id = await(portal.revoke(Targets.patient("patient-1207")).accepted()).first();
      browser.shows("#holders", name, "inside an effect", "" + id);
      browser.shows("#health", "in an effect on a revoked grant");
      browser.screenshot("console");
    }
    storm.join();
    browser.shows("#holders", "Nothing is holding");

    Object millis =
        browser.driver.executeScript(
            """
            const start = performance.now();
            document.getElementById("filter").dispatchEvent(new Event("input"));
            document.body.offsetHeight;
            return performance.now() - start;
            """);
    System.out.println("redrawing " + HOSTS * GUARDS + " components took " + millis + " ms");
    System.out.println("the slowest request of each kind, in ms: " + slowestRequests());
    assertThat(browser.driver.findElements(By.cssSelector("#components tr"))).hasSize(101);
    browser.driver.findElement(By.id("filter")).sendKeys(name);
    assertThat(browser.driver.findElements(By.cssSelector("#components tr"))).hasSize(1);

    AGENTS.getFirst().halt();
    var held = portal.revoke(Targets.patient("patient-9"));
    browser.shows("#holders", "host-0", "agent is silent");
    held.await();
    browser.shows("#hosts", "fenced: lease expired");
    browser.shows("#health", "1 of " + HOSTS + " hosts fenced");
  }

  @Test
  void aSearchLeadsToTheReadableReceiptAndTextStaysText() throws Exception {
    long id = client.revoke(Targets.patient(MARKUP)).await().id();
    signIn(cluster.profile("auditor", Role.AUDIT).token());
    browser.shows("#cluster", "leader");

    browser.driver.findElement(By.name("patient")).sendKeys(MARKUP + "\n");
    Awaitility.await()
        .until(
            () -> browser.count("#receipts tr") == 1 && browser.text("#receipts").contains(MARKUP));
    browser.click("#receipts button");
    Awaitility.await().until(() -> browser.find("#save").isEnabled());
    browser.enterReceipt();
    browser.shows("body", "" + id, "<img src=x", "importer-0");
    assertThat(browser.driver.findElements(By.tagName("img"))).isEmpty();
    browser.driver.switchTo().defaultContent();

    browser.screenshot("console-receipt");
    assertThat(browser.driver.findElements(By.tagName("img"))).isEmpty();
  }

  @Test
  void itShowsOnlyWhatTheTokenAllows() throws Exception {
    client.revoke(Targets.patient("hidden-patient")).await();
    signIn("wrong");
    browser.shows("#sign-in-error", "not a token");

    signIn(cluster.profile("operator", Role.MONITOR).token());

    browser.shows("#components", "no revoke waits for it");
    browser.find("#filter").sendKeys("importer");
    browser.shows("#components", "importer-");
    browser.shows("#complete-note", "needs the role audit");
    browser.shows("#receipts", "needs the role audit");
    browser.search(Map.of("patient", "hidden-patient"));
    browser.shows("#search-error", "needs the role audit");
    browser.search(Map.of());
    browser.shows("#receipts", "needs the role audit");
    assertThat(browser.text("body")).doesNotContain("hidden-patient", "no revoke yet");
  }

  private static Object slowestRequests() {
    return browser.driver.executeScript(
        """
        const slowest = {};
        for (const { name, duration } of performance.getEntriesByType("resource")) {
          const kind = name.match(/v1.\\w+/)?.[0] ?? "files";
          slowest[kind] = Math.max(slowest[kind] ?? 0, Math.round(duration));
        }
        return slowest;
        """);
  }

  private static void signIn(String token) throws Exception {
    browser.signIn(cluster.files.config(cluster.follower()), token);
  }
}
