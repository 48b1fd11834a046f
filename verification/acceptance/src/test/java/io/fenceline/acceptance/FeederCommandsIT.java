package io.fenceline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.harness.Child;
import io.fenceline.harness.FreePorts;
import io.fenceline.harness.Wait;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A feeder is issued, run, watched and withdrawn by the commands that the documents give. */
class FeederCommandsIT extends OnSite {
  private final String listen = "127.0.0.1:" + FreePorts.one();
  private final String metrics = "127.0.0.1:" + FreePorts.one();

  @Test
  void hostsUseAFeederUntilItIsWithdrawnByName() throws Exception {
    site.run(2, "credential issue f1 --feeder nowhere");
    assertThat(Files.exists(site.file(".fenceline/feeders/f1"))).isFalse();
    site.ok("credential issue f1 --site east --lifetime 80d --feeder " + listen);
    Child feeder =
        site.fenceline(
            "f1", "feeder --config .fenceline/feeders/f1/feeder.json --metrics " + metrics);
    feeder.awaitOutput("listens on");
    site.addHost("issued");
    site.ok("credential invite joined");
    site.ok(
        "credential join joined.join --out .fenceline/hosts/joined --site east --shared %s --feeders %s"
            .formatted(site.shared("joined"), listen));
    site.startAgent("joined");
    Traffic traffic =
        site.own(new Traffic(client, List.of(site.guard("issued"), site.guard("joined"))));
    Wait.until("two agents", Site.PATIENCE, () -> page().contains("fenceline_feeder_agents 2"));
    traffic.awaitProgress();
    assertThat(page()).contains("fenceline_feeder_in_touch 1");
    assertThat(site.ok("status").findValuesAsText("site")).contains("east");
    assertThat(site.run(0, "status")).contains("issue this feeder a new credential");

    String id = site.ok("credential show f1 --feeder").get("id").asText();
    assertThat(site.run(0, "credential list")).containsPattern(id + " +f1 +feeder");
    assertThat(site.run(0, "credential withdraw " + id)).contains("(feeder f1)");
    feeder.awaitOutput("has been withdrawn");
    Wait.until("no agents", Site.PATIENCE, () -> page().contains("fenceline_feeder_agents 0"));
    traffic.finish();
    assertThat(site.run(0, "status")).doesNotContain("issue this feeder");
  }

  private String page() throws IOException {
    try (InputStream page = URI.create("http://" + metrics + "/metrics").toURL().openStream()) {
      return new String(page.readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}
