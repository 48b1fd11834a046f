package io.fenceline.cli.notice;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.fenceline.agent.DrainRequest;
import io.fenceline.harness.FreePorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Against a mock on loopback, which insists on each platform's headers. */
class NoticeWatcherTest {
  private static final Instant NOW = Instant.parse("2027-01-21T09:00:00Z");
  private static final String SPOT = "/latest/meta-data/spot/instance-action";
  private static final String SCHEDULED = "/latest/meta-data/events/maintenance/scheduled";
  private static final String PREEMPTED = "/computeMetadata/v1/instance/preempted";
  private static final String MAINTENANCE = "/computeMetadata/v1/instance/maintenance-event";
  private static final String EVENTS = "/metadata/scheduledevents";
  private static final String FAIL = "fail";
  private static final String HANG = "hang";
  private static final String REDIRECT = "redirect";

  @TempDir Path directory;

  private final Map<String, String> answers = new ConcurrentHashMap<>();
  private final List<String> asked = new CopyOnWriteArrayList<>();
  private volatile String token = "first";
  private HttpServer mock;
  private NoticeWatcher watcher;

  @BeforeEach
  void startMock() throws IOException {
    mock =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), FreePorts.one()), 0);
    mock.createContext("/", this::answer);
    mock.start();
    Files.createFile(directory.resolve("agent.lock"));
  }

  @AfterEach
  void stopMock() {
    mock.stop(0);
  }

  @Test
  void aSpotInterruptionDrainsUntilItIsGoneAlthoughTheTokenExpires() {
    watch(Cloud.AWS);
    assertThat(drains()).isFalse();
    token = "second";
    assertThat(drains()).isFalse();

    answers.put(SPOT, "{\"action\": \"hibernate\", \"time\": \"2027-01-21T09:02:00Z\"}");
    assertThat(drains()).isTrue();
    answers.remove(SPOT);
    assertThat(drains()).isFalse();
    assertThat(asked).filteredOn(each -> each.startsWith("PUT")).hasSize(2);
  }

  @Test
  void anEventOfAwsDrainsOnlyWhileItIsActiveAndNearItsWindow() {
    watch(Cloud.AWS);
    assertThat(drainsOn(SCHEDULED, ofAws("active", "09:04:00", "11:00:00"))).isFalse();
    assertThat(drainsOn(SCHEDULED, ofAws("active", "09:02:00", "11:00:00"))).isTrue();
    assertThat(drainsOn(SCHEDULED, ofAws("canceled", "09:02:00", "11:00:00"))).isFalse();
    assertThat(drainsOn(SCHEDULED, ofAws("active", "08:00:00", "10:00:00"))).isTrue();
    assertThat(drainsOn(SCHEDULED, ofAws("active", "06:00:00", "08:00:00"))).isFalse();
  }

  @Test
  void aResumeLastsUntilTheNextNotice() throws IOException {
    watch(Cloud.AWS);
    assertThat(drainsOn(SCHEDULED, ofAws("active", "08:00:00", "10:00:00"))).isTrue();

    new DrainRequest(directory).withdraw();

    assertThat(drains()).isFalse();
    assertThat(drainsOn(SPOT, "{\"action\": \"stop\"}")).isTrue();
  }

  @Test
  void googlesStopsDrainAndItsMigrationsDoNot() {
    watchGoogle();
    assertThat(drainsOn(MAINTENANCE, "TERMINATE_ON_HOST_MAINTENANCE")).isTrue();
    assertThat(drainsOn(MAINTENANCE, "MIGRATE_ON_HOST_MAINTENANCE")).isFalse();
    assertThat(drainsOn(PREEMPTED, "TRUE\n")).isTrue();
  }

  @Test
  void anEventOfAzureDrainsOnlyTheMachinesThatItNamesAndIsNeverApproved() {
    watch(Cloud.AZURE);
    answers.put("/metadata/instance/compute/name", "web_1");
    String soon = "Thu, 21 Jan 2027 09:00:30 GMT";
    String later = "Thu, 21 Jan 2027 09:15:00 GMT";
    assertThat(drainsOn(EVENTS, ofAzure("web_10", "Scheduled", soon, -1))).isFalse();
    assertThat(drainsOn(EVENTS, ofAzure("web_1", "Scheduled", later, -1))).isFalse();
    assertThat(drainsOn(EVENTS, ofAzure("web_1", "Scheduled", soon, 0))).isFalse();
    assertThat(drainsOn(EVENTS, ofAzure("Web_1", "Scheduled", soon, 9))).isTrue();
    assertThat(drainsOn(EVENTS, "{\"DocumentIncarnation\": 5, \"Events\": []}")).isFalse();
    assertThat(drainsOn(EVENTS, ofAzure("web_1", "Started", "", -1))).isTrue();
    assertThat(drainsOn(EVENTS, "{\"error\": \"busy\"}")).isTrue();
    assertThat(asked).allMatch(each -> each.startsWith("GET"));
  }

  @Test
  void aServiceThatFailsNeitherStartsNorEndsADrain() {
    watchGoogle();
    for (String trouble : List.of(FAIL, REDIRECT, "", "<html>", "TRUE".repeat(100_000), HANG)) {
      assertThat(drainsOn(PREEMPTED, "FALSE")).isFalse();
      assertThat(drainsOn(PREEMPTED, trouble)).isFalse();
      assertThat(drainsOn(PREEMPTED, "TRUE")).isTrue();
      assertThat(drainsOn(PREEMPTED, trouble)).isTrue();
    }
    assertThat(asked).doesNotContain("GET /elsewhere");
  }

  @Test
  void oneItemsFailureHidesNoOthersNotice() {
    watchGoogle();
    answers.put(PREEMPTED, FAIL);
    assertThat(drainsOn(MAINTENANCE, "TERMINATE_ON_HOST_MAINTENANCE")).isTrue();
  }

  @Test
  void anOperatorsDrainOutlastsTheEvent() throws IOException {
    watchGoogle();
    DrainRequest request = new DrainRequest(directory);
    assertThat(drainsOn(PREEMPTED, "TRUE")).isTrue();
    request.place();

    assertThat(drainsOn(PREEMPTED, "FALSE")).isFalse();
    assertThat(request.withdraw()).as("the operator's request stands").isTrue();
  }

  private void watchGoogle() {
    answers.putAll(Map.of(PREEMPTED, "FALSE", MAINTENANCE, "NONE"));
    watch(Cloud.GOOGLE);
  }

  private void watch(Cloud cloud) {
    URI address = URI.create("http://127.0.0.1:" + mock.getAddress().getPort());
    watcher = new NoticeWatcher(cloud, address, new DrainRequest(directory));
  }

  private boolean drainsOn(String path, String answer) {
    answers.put(path, answer);
    return drains();
  }

  private boolean drains() {
    watcher.look(NOW);
    return Files.exists(directory.resolve("notice"));
  }

  private static String ofAws(String state, String from, String to) {
    return """
    [{"Code": "system-reboot", "State": "%s",
      "NotBefore": "21 Jan 2027 %s GMT", "NotAfter": "21 Jan 2027 %s GMT"}]
    """
        .formatted(state, from, to);
  }

  private static String ofAzure(String machine, String status, String from, int seconds) {
    return """
    {"Events": [{"EventType": "Freeze", "Resources": ["web_0", "%s"], "EventStatus": "%s",
      "NotBefore": "%s", "DurationInSeconds": %d}]}
    """
        .formatted(machine, status, from, seconds);
  }

  private void answer(HttpExchange call) throws IOException {
    String path = call.getRequestURI().getPath();
    asked.add(call.getRequestMethod() + " " + path);
    String body = path.equals("/latest/api/token") ? token : answers.get(path);
    if (HANG.equals(body)) {
      return;
    }
    int status =
        !hasItsHeader(call, path)
            ? 401
            : switch (body) {
              case null -> 404;
              case FAIL -> 503;
              case REDIRECT -> 302;
              default -> 200;
            };
    try (call) {
      call.getResponseHeaders().add("Location", "/elsewhere");
      call.sendResponseHeaders(status, 0);
      call.getResponseBody().write(String.valueOf(body).getBytes(UTF_8));
    }
  }

  private boolean hasItsHeader(HttpExchange call, String path) {
    var headers = call.getRequestHeaders();
    if (path.equals("/latest/api/token")) {
      return call.getRequestMethod().equals("PUT")
          && headers.containsKey("X-aws-ec2-metadata-token-ttl-seconds");
    }
    return path.startsWith("/latest/")
        ? token.equals(headers.getFirst("X-aws-ec2-metadata-token"))
        : path.startsWith("/metadata/")
            ? "true".equals(headers.getFirst("Metadata"))
            : "Google".equals(headers.getFirst("Metadata-Flavor"));
  }
}
