package io.fenceline.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.fenceline.harness.FreePorts;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.awaitility.Awaitility;
import org.awaitility.core.ThrowingRunnable;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebDriverException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.WindowType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.firefox.FirefoxDriver;
import org.openqa.selenium.firefox.FirefoxOptions;
import org.openqa.selenium.firefox.GeckoDriverService;
import org.openqa.selenium.remote.RemoteWebDriver;

/** The console in a headless browser, which is Chromium unless a test asks for Firefox. */
final class Browser implements AutoCloseable {
  final RemoteWebDriver driver;

  Browser() {
    this(chromium());
  }

  private Browser(RemoteWebDriver driver) {
    this.driver = driver;
  }

  static Browser firefox() {
    FirefoxOptions options =
        new FirefoxOptions()
            .setBinary(onPath("firefox-esr").toPath())
            .addArguments("--headless", "--width=1320", "--height=1290")
            // Whatever is not for loopback goes to a closed port there.
            .addPreference("network.proxy.type", 1)
            .addPreference("network.proxy.socks", "127.0.0.1")
            .addPreference("network.proxy.socks_port", FreePorts.one())
            .addPreference("network.proxy.socks5_remote_dns", true)
            .addPreference("network.proxy.failover_direct", false);
    options.setAcceptInsecureCerts(true);
    return new Browser(
        new FirefoxDriver(
            new GeckoDriverService.Builder().usingDriverExecutable(onPath("geckodriver")).build(),
            options));
  }

  /** Only in Chromium. */
  Map<String, Object> devTools(String command, Map<String, Object> parameters) {
    return ((ChromeDriver) driver).executeCdpCommand(command, parameters);
  }

  /** Opens a node's console in a new tab, which has a session of its own, and closes the last. */
  void open(ServerConfig node) {
    String last = driver.getWindowHandle();
    String next = driver.switchTo().newWindow(WindowType.TAB).getWindowHandle();
    driver.switchTo().window(last).close();
    driver.switchTo().window(next).get("https://" + node.apiListen());
  }

  void signIn(ServerConfig node, String token) {
    open(node);
    find("#token").sendKeys(token, Keys.ENTER);
  }

  /** Fills the search form with just these fields, and submits it. */
  void search(Map<String, String> fields) {
    driver.executeScript(
        """
        const form = document.getElementById("search");
        form.reset();
        for (const [name, value] of Object.entries(arguments[0])) form.elements[name].value = value;
        form.requestSubmit();
        """,
        fields);
  }

  WebElement find(String selector) {
    return driver.findElement(By.cssSelector(selector));
  }

  /** A refresh may draw the element anew just after it was found, and the click then misses. */
  void click(String selector) {
    soon(() -> find(selector).click());
  }

  /** The open receipt's HTML, read in one step since its frame may be replaced at any time. */
  String receiptPage() {
    return (String) driver.executeScript("return document.getElementById('page')?.srcdoc ?? ''");
  }

  /** Goes into the open receipt's frame, once the roll call has replaced it for the last time. */
  void enterReceipt() {
    soon(() -> assertThat(receiptPage()).contains(">roll call<"));
    driver.switchTo().frame("page");
  }

  int count(String selector) {
    return driver.findElements(By.cssSelector(selector)).size();
  }

  String text(String selector) {
    return (String)
        driver.executeScript(
            "return document.querySelector(arguments[0])?.innerText ?? ''", selector);
  }

  /** Waits until the element shows all of these. */
  void shows(String selector, String... texts) {
    soon(() -> assertThat(text(selector)).contains(texts));
  }

  static void soon(ThrowingRunnable assertion) {
    Awaitility.await()
        .atMost(Duration.ofSeconds(20))
        // A script fails if it meets the reload after a sign-out.
        .ignoreExceptionsInstanceOf(WebDriverException.class)
        .untilAsserted(assertion);
  }

  void usePhoneScreen() {
    devTools(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", 360, "height", 740, "deviceScaleFactor", 1, "mobile", true));
  }

  /** Leaves a picture in target. */
  void screenshot(String name) throws IOException {
    Files.write(Path.of("target", name + ".png"), driver.getScreenshotAs(OutputType.BYTES));
  }

  @Override
  public void close() {
    driver.quit();
  }

  private static ChromeDriver chromium() {
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(onPath("chromium"))
            .addArguments(
                "--headless",
                "--window-size=1320,1290",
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
                program + " is not on the PATH: install it, as .ci/run does"));
  }
}
