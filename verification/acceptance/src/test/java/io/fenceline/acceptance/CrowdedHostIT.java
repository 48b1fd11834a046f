package io.fenceline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.base.Ticket;
import io.fenceline.client.Targets;
import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import io.fenceline.harness.Child;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A host with more guards than its agent has file descriptors for. */
class CrowdedHostIT extends OnSite {
  private static final int DESCRIPTORS = 512;

  @Test
  void agentTurnsTheExcessAwayAndRestartsWithAllOthers() throws Exception {
    site.ok("credential issue h1 --shared " + site.shared("h1"));
    Child first = startAgent();
    Ticket ticket = grant("ada");
    List<Guard> guards = new ArrayList<>();
    for (int i = 0; i < DESCRIPTORS / 2; i++) {
      guards.add(site.own(Guard.open(GuardOptions.of(site.shared("h1"), "g" + i, "job", "test"))));
    }
    first.awaitOutput("too few file descriptors");
    List<Guard> admitted = guards.subList(0, DESCRIPTORS / 4);
    for (Guard guard : admitted) {
      assertThat(guard.awaitLease(Site.PATIENCE)).isTrue();
    }

    first.close();
    Child second = startAgent();
    long revoke = client.revoke(Targets.patient("nobody")).await().id();
    for (Guard guard : admitted) {
      assertThat(guard.awaitPositionAfter(revoke - 1, Duration.ofSeconds(10))).isEqualTo(revoke);
      assertThat(guard.awaitLease(Site.PATIENCE)).isTrue();
      assertThat(job(guard, ticket)).isEqualTo("RAN");
    }
    assertThat(second.process().isAlive()).isTrue();
  }

  private Child startAgent() throws Exception {
    String command = "prlimit --nofile=%d %s agent --config %s";
    String words =
        command.formatted(DESCRIPTORS, Site.HOME.resolve("bin/fenceline"), Site.agentFile("h1"));
    Child agent = site.start("agent", List.of(words.split(" ")));
    agent.awaitOutput("serves the guards");
    return agent;
  }
}
