package io.fenceline.api;

import static io.fenceline.client.FencelineClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.fenceline.agent.Agent;
import io.fenceline.base.Ticket;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.Targets;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebDriverException;
import org.openqa.selenium.WindowType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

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
  private static ChromeDriver browser;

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
    browser = chromium();
    cluster.closing(browser::quit);
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
  }

  @Test
  void itShowsTheFleetThePaceAndWhoHoldsAReceiptOpen() throws Exception {
    signIn(cluster.profile("auditor", Role.AUDIT).token());
    shows("#health", "Healthy");
    shows("#fleet", "%,d".formatted(HOSTS * GUARDS));
    Ticket ticket =
        Ticket.parse(await(client.grant(Grant.of("patient-1207", "sleep-coach", "labs"))));
    FencelineClient portal = cluster.client(cluster.profile("patient-portal", Role.REVOKE));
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
        .until(() -> text("#rate").matches("[1-9].*") && text("#complete").endsWith("s"));
    Awaitility.await().until(() -> await(client.status()).position() > 200);

    String name = KINDS.get((HOSTS - 1) % KINDS.size()) + "-" + (HOSTS * GUARDS - 1);
    try (Permit _ = Cluster.beginStubbornEffect(worker, ticket)) {
      long id = await(portal.revoke(Targets.patient("patient-1207")).accepted()).first();
      shows("#holders", name, "inside an effect", "" + id);
      Files.write(Path.of("target/console.png"), browser.getScreenshotAs(OutputType.BYTES));
    }
    storm.join();
    shows("#holders", "Nothing is holding");

    Object millis =
        browser.executeScript(
            """
            const start = performance.now();
            document.getElementById("filter").dispatchEvent(new Event("input"));
            document.body.offsetHeight;
            return performance.now() - start;
            """);
    System.out.println("redrawing " + HOSTS * GUARDS + " components took " + millis + " ms");
    System.out.println("the slowest request of each kind, in ms: " + slowestRequests());
    assertThat(browser.findElements(By.cssSelector("#components tr"))).hasSize(101);
    browser.findElement(By.id("filter")).sendKeys(name);
    assertThat(browser.findElements(By.cssSelector("#components tr"))).hasSize(1);

    AGENTS.getFirst().close();
    var held = portal.revoke(Targets.patient("patient-9"));
    shows("#holders", "host-0", "agent is silent");
    held.await();
    shows("#hosts", "fenced: lease expired");
  }

  @Test
  void aSearchLeadsToTheReadableReceiptAndTextStaysText() throws Exception {
    long id = client.revoke(Targets.patient(MARKUP)).await().id();
    signIn(cluster.profile("auditor", Role.AUDIT).token());
    shows("#health", "Healthy");

    browser.findElement(By.name("patient")).sendKeys(MARKUP + "\n");
    Awaitility.await()
        .until(() -> text("#receipts").lines().count() == 1 && text("#receipts").contains(MARKUP));
    browser.findElement(By.cssSelector("#receipts button")).click();
    Awaitility.await().until(() -> browser.findElement(By.id("page")).isDisplayed());
    browser.switchTo().frame("page");
    shows("body", "" + id, "<img src=x", "importer-0");
    assertThat(browser.findElements(By.tagName("img"))).isEmpty();
    browser.switchTo().defaultContent();

    Files.write(Path.of("target/console-receipt.png"), browser.getScreenshotAs(OutputType.BYTES));
    assertThat(browser.findElements(By.tagName("img"))).isEmpty();
  }

  @Test
  void itShowsOnlyWhatTheTokenAllows() throws Exception {
    client.revoke(Targets.patient("hidden-patient")).await();
    signIn("wrong");
    shows("#sign-in-error", "not a token");

    signIn(cluster.profile("operator", Role.MONITOR).token());

    shows("#components", "importer-");
    shows("#complete-note", "needs the role audit");
    assertThat(text("body")).doesNotContain("hidden-patient");
  }

  private static Object slowestRequests() {
    return browser.executeScript(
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
    // Each tab has a session of its own.
    browser.switchTo().newWindow(WindowType.TAB);
    browser.get("https://" + cluster.files.config(cluster.follower()).apiListen());
    browser.findElement(By.id("token")).sendKeys(token + "\n");
  }

  private static void shows(String selector, String... texts) {
    Awaitility.await()
        .atMost(Duration.ofSeconds(20))
        // A script fails if it meets the reload after a refused sign-in.
        .ignoreExceptionsInstanceOf(WebDriverException.class)
        .untilAsserted(() -> assertThat(text(selector)).contains(texts));
  }

  private static String text(String selector) {
    return (String)
        browser.executeScript(
            "return document.querySelector(arguments[0])?.innerText ?? ''", selector);
  }

  private static ChromeDriver chromium() {
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(onPath("chromium"))
            .addArguments(
                "--headless",
                "--window-size=1320,1180",
                "--disable-gpu",
                "--disable-dev-shm-usage",
                "--disable-quic",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    options.setAcceptInsecureCerts(true);
    return new ChromeDriver(
        new ChromeDriverService.Builder().usingDriverExecutable(onPath("chromedriver")).build(),
        options);
  }

  private static File onPath(String program) {
    return Splitter.on(File.pathSeparator)
        .splitToStream(System.getenv("PATH"))
        .map(directory -> new File(directory, program))
        .filter(File::canExecute)
        .findFirst()
        .orElseThrow(() ->
            new IllegalStateException(
                program + " is not on the PATH: install chromium and chromium-driver"));
  }
}
