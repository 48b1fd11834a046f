package io.fenceline.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.fenceline.harness.Child;
import io.fenceline.harness.FreePorts;
import io.fenceline.harness.Wait;
import io.fenceline.testkit.DocExamples;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The Grafana dashboard's queries, on a Prometheus that is set up as the manual says. */
class DashboardIT extends OnSite {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final int port = FreePorts.one();

  @Test
  void everyQueryHasANumberForAWorkingCluster() throws Exception {
    trafficOn("h1");
    startPrometheus();
    JsonNode dashboard = JSON.readTree(Site.HOME.resolve("deploy/grafana/fenceline.json").toFile());
    List<String> queries = dashboard.findValuesAsText("expr");
    assertThat(queries).hasSizeGreaterThanOrEqualTo(dashboard.get("panels").size());
    for (String query : queries) {
      Wait.until(
          query, Duration.ofSeconds(30), () -> answers(query).stream().anyMatch(Double::isFinite));
    }
    assertThat(answers(queryOf(dashboard, "Leaders"))).containsExactly(1.0);
    assertThat(answers(queryOf(dashboard, "Hosts")))
        .as("not once for each node")
        .containsExactly(1.0);
  }

  private void startPrometheus() throws Exception {
    String config = DocExamples.blocks(Site.HOME.resolve("docs/monitoring.md"), "yaml").getFirst();
    for (String node : FOUNDERS) {
      config = config.replace("10.0.0." + node.substring(1) + ":7403", site.address(node, 2));
    }
    Files.writeString(site.file("prometheus.yml"), config.replace("interval: 5s", "interval: 1s"));
    Files.copy(Site.HOME.resolve("deploy/prometheus/alerts.yml"), site.file("alerts.yml"));
    Files.copy(site.file(".fenceline/authority.pem"), site.file("authority.pem"));
    String token = site.ok("token issue prometheus --role monitor").get("token").asText();
    Files.writeString(site.file("monitor.token"), token);
    Child prometheus =
        site.start(
            "prometheus",
            List.of(
                "prometheus",
                "--config.file=prometheus.yml",
                "--storage.tsdb.path=series",
                "--web.listen-address=127.0.0.1:" + port));
    prometheus.awaitOutput("ready to receive");
  }

  private static String queryOf(JsonNode dashboard, String title) {
    return dashboard
        .get("panels")
        .valueStream()
        .filter(panel -> panel.get("title").asText().equals(title))
        .findAny()
        .orElseThrow()
        .at("/targets/0/expr")
        .asText();
  }

  private List<Double> answers(String query) throws IOException {
    String filled = query.replace("$job", "fenceline").replace("$__rate_interval", "1m");
    URI address =
        URI.create(
            "http://127.0.0.1:" + port + "/api/v1/query?query=" + URLEncoder.encode(filled, UTF_8));
    try (InputStream answer = address.toURL().openStream()) {
      return JSON.readTree(answer)
          .at("/data/result")
          .valueStream()
          .map(series -> series.at("/value/1").asDouble(Double.NaN))
          .toList();
    }
  }
}
