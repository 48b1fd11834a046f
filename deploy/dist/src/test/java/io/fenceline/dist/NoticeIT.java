package io.fenceline.dist;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.fenceline.base.Ticket;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import io.fenceline.harness.FreePorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A host leaves by itself when a mock of its cloud announces its end. */
class NoticeIT extends OnLocalCluster {
  private static final String HOST = ".fenceline/run/local";
  private static final String AGENT = "agent --config .fenceline/hosts/local/agent.json ";
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final String HANGING = "";

  private final AtomicInteger looks = new AtomicInteger();
  private volatile String preempted = HANGING;

  @Test
  void aHostLeavesOnNoticeAndReturnsUnlessAnOperatorHasDrainedIt() throws Exception {
    Ticket ticket =
        Ticket.parse(FencelineClient.await(client.grant(Grant.of("ada", "sleep", "labs"))));
    var mock =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), FreePorts.one()), 0);
    mock.createContext("/", this::answer);
    mock.start();
    String address = "--notice-address http://127.0.0.1:" + mock.getAddress().getPort();
    shell.fenceline(AGENT + "--check " + address).expect(2);
    Process agent =
        shell.start(AGENT + "--standby --ready-file ready --drain-on-notice google " + address);
    try (Guard guard = Guard.open(GuardOptions.of(shell.file(HOST), "cache-1", "cache", "ops"))) {
      await().atMost(PATIENCE).until(() -> Files.exists(shell.file("ready")));
      String first = Files.readString(shell.file(".fenceline/hosts/local/pid")).strip();
      shell.run(List.of("sh", "-c", "kill " + first)).expect(0);
      awaitLooks();
      assertThat(guard.awaitLease(PATIENCE)).as("serves while the service hangs").isTrue();

      preempted = "TRUE";
      await().atMost(PATIENCE).until(() -> shell.ok("status --json").json().get("hosts").isEmpty());
      assertThatThrownBy(() -> guard.check(List.of(ticket))).hasMessageContaining("drained");
      preempted = "FALSE";
      assertThat(guard.awaitLease(PATIENCE)).isTrue();

      preempted = "TRUE";
      await().atMost(PATIENCE).until(() -> !guard.hasLease());
      shell.ok("agent drain --timeout 120 --host-directory " + HOST);
      preempted = "FALSE";
      awaitLooks();
      assertThatThrownBy(() -> guard.check(List.of(ticket))).hasMessageContaining("drained");
      shell.ok("agent resume --host-directory " + HOST);
      assertThat(guard.awaitLease(PATIENCE)).isTrue();
    } finally {
      agent.destroyForcibly().waitFor();
      mock.stop(0);
    }
  }

  private void awaitLooks() {
    int before = looks.get();
    await().atMost(PATIENCE).until(() -> looks.get() >= before + 2);
  }

  private void answer(HttpExchange call) throws IOException {
    String body = "NONE";
    if (call.getRequestURI().getPath().endsWith("/preempted")) {
      looks.incrementAndGet();
      body = preempted;
    }
    if (!body.equals(HANGING)) {
      try (call) {
        call.sendResponseHeaders(200, body.length());
        call.getResponseBody().write(body.getBytes(UTF_8));
      }
    }
  }
}
