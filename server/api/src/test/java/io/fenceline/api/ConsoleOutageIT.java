package io.fenceline.api;

import static io.fenceline.api.Browser.soon;
import static io.fenceline.client.FencelineClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.agent.Agent;
import io.fenceline.base.Addresses;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.Targets;
import io.fenceline.harness.FreePorts;
import io.vertx.core.Vertx;
import io.vertx.core.net.NetClient;
import io.vertx.core.net.NetSocket;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * What the console says while log nodes, in processes of their own, freeze, die and are cut off.
 */
@Timeout(120)
class ConsoleOutageIT {
  /** The page's own limit is 2 s; the rest is for a busy machine. */
  private static final long WARNING_MILLIS = 3_500;

  private final Map<String, NodeProcess> nodes = new HashMap<>();
  private volatile String cutOff = "";
  private Cluster cluster;
  private FencelineClient client;
  private Browser browser;
  private Agent agent;

  @BeforeEach
  void start(@TempDir Path directory) throws Exception {
    cluster = new Cluster(directory, 3);
    Vertx network = Vertx.vertx();
    cluster.closing(() -> network.close().await());
    for (ServerConfig node : cluster.files.configs()) {
      Map<String, String> routes = new HashMap<>();
      node.members()
          .forEach((peer, address) -> {
            if (!peer.equals(node.name())) {
              routes.put(address, link(network, Set.of(node.name(), peer), address));
            }
          });
      Path file = cluster.files.configFile(node.name());
      node.withRoutes(routes).write(file);
      nodes.put(node.name(), cluster.closing(NodeProcess.start(file)));
    }
    browser = cluster.closing(new Browser());
    client = cluster.client(cluster.files.profile().withPatience(Cluster.START));
    await(client.grant(Grant.of("ada", "steps", "labs")));
    agent = cluster.startAgent("host-1");
    cluster.openGuards("host-1", "cache", "serving", List.of("cache-1"));
    client.revoke(Targets.patient("ada")).await();
  }

  @AfterEach
  void stop() throws Exception {
    cluster.close();
  }

  @Test
  void aFrozenOrDeadNodesPageShowsNothingAsCurrent() throws Exception {
    String leader = watchLeader();
    browser.driver.executeScript("scrollTo(0, document.body.scrollHeight)");
    browser.usePhoneScreen();
    nodes.get(leader).signal("STOP");
    showsNothingAsCurrent("frozen");

    nodes.get(leader).signal("CONT");
    browser.shows("#health", "Healthy");
    soon(() -> assertThat(browser.text("#search-note")).isEmpty());
    browser.click("#receipts button");
    soon(() -> assertThat(browser.find("#save").isEnabled()).isTrue());
    nodes.get(leader).close();
    showsNothingAsCurrent("dead");
    browser.find("#save").click();
    browser.shows("#receipt-note", "Nothing was saved", "does not answer");

    watchLeader();
    browser.shows("#health", "1 of 3 log nodes unreachable");
    agent.halt();
    browser.shows("#health", "Every host is fenced");
    browser.shows("#also", "1 of 3 log nodes unreachable");
    browser.screenshot("console-fenced");
  }

  @Test
  void aLeaderThatIsCutOffStopsCallingItselfHealthy() throws Exception {
    String leader = watchLeader();
    browser.shows("#health", "Healthy");
    cutOff = leader;
    showsNothingAsCurrent("cut-off");

    await(client.grant(Grant.of("ben", "steps", "labs")));
    client.revoke(Targets.patient("ben")).await();
    browser.search(Map.of("patient", "ben"));
    browser.shows("#receipts", "Unknown");
    assertThat(browser.text("#health")).contains("Cannot confirm");

    cutOff = "";
    browser.shows("#health", "Healthy");
    browser.shows("#receipts", "ben", "complete");
  }

  private String watchLeader() throws Exception {
    soon(() -> assertThat(await(client.status()).leader()).isNotNull());
    String leader = Objects.requireNonNull(await(client.status()).leader());
    browser.signIn(cluster.files.config(leader), cluster.files.profile().token());
    browser.shows("#nodes", "leader");
    browser.shows("#components", "cache-1");
    browser.shows("#receipts", "ada");
    return leader;
  }

  private void showsNothingAsCurrent(String fault) throws Exception {
    long start = System.nanoTime();
    browser.shows("#health", "Cannot confirm");
    long millis = (System.nanoTime() - start) / 1_000_000;
    System.out.println("the warning of a " + fault + " node came after " + millis + " ms");
    assertThat(millis).isLessThan(WARNING_MILLIS);

    assertThat(browser.text("main") + browser.text("#cluster"))
        .doesNotContain("leader", "follower", "renewing", "Nothing is holding", "waits for it");
    assertThat(browser.find("main").getCssValue("filter")).isEqualTo("grayscale(1)");
    Object top =
        browser.driver.executeScript(
            """
            scrollTo(0, document.body.scrollHeight);
            return document.getElementById("health").getBoundingClientRect().top;
            """);
    assertThat(((Number) Objects.requireNonNull(top)).intValue()).isBetween(0, 60);
    browser.screenshot("console-" + fault);
  }

  /** An address that leads to a peer, and passes nothing while either end is cut off. */
  private String link(Vertx network, Set<String> ends, String address) {
    NetClient dialer = network.createNetClient();
    int port =
        network
            .createNetServer()
            .connectHandler(near -> {
              near.pause();
              dialer
                  .connect(Addresses.resolve(address).getPort(), "127.0.0.1")
                  .onFailure(_ -> near.close())
                  .onSuccess(far -> {
                    pass(network, ends, near, far);
                    pass(network, ends, far, near);
                  });
            })
            .listen(FreePorts.one(), "127.0.0.1")
            .await()
            .actualPort();
    return "127.0.0.1:" + port;
  }

  private void pass(Vertx network, Set<String> ends, NetSocket from, NetSocket to) {
    from.closeHandler(_ -> to.close());
    from.handler(bytes -> {
      if (!ends.contains(cutOff)) {
        to.write(bytes);
        return;
      }
      from.pause();
      network.setPeriodic(
          50,
          timer -> {
            if (!ends.contains(cutOff) && network.cancelTimer(timer)) {
              to.write(bytes);
              from.resume();
            }
          });
    });
    from.resume();
  }
}
