package io.fenceline.dist;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fenceline.base.Ticket;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.Standing;
import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Target;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A host goes away, with notice and without. */
class DrainIT extends OnLocalCluster {
  private static final String HOST = ".fenceline/run/local";
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  @Test
  void aDrainedHostRefusesWorkThroughAChangeOfAgentUntilItIsResumed() throws Exception {
    Ticket ticket =
        Ticket.parse(FencelineClient.await(client.grant(Grant.of("ada", "sleep", "labs"))));
    Process standby =
        shell.start(
            "agent --standby --drain-on-stop --ready-file ready --config .fenceline/hosts/local/agent.json");
    try (Guard guard = Guard.open(GuardOptions.of(shell.file(HOST), "cache-1", "cache", "ops"))) {
      assertThat(guard.awaitLease(PATIENCE)).isTrue();
      await().atMost(PATIENCE).until(() -> Files.exists(shell.file("ready")));

      shell.fenceline("agent drain --host-directory .").expect(2);
      shell.ok("agent drain --timeout 120 --host-directory " + HOST);
      assertThatThrownBy(() -> guard.check(List.of(ticket))).hasMessageContaining("drained");
      assertThat(shell.ok("status --json").json().get("hosts")).isEmpty();

      signal("KILL", Files.readString(shell.file(".fenceline/hosts/local/pid")).strip());
      await()
          .atMost(PATIENCE)
          .until(() -> Files.readString(shell.file("background.log")).contains("is drained"));
      assertThatThrownBy(() -> guard.check(List.of(ticket))).hasMessageContaining("drained");

      shell.ok("agent resume --host-directory " + HOST);
      assertThat(guard.awaitLease(PATIENCE)).isTrue();
      assertThatASilentHostIsNamed(standby, guard);

      standby.destroy();
      standby.waitFor();
      assertThatThrownBy(() -> guard.check(List.of(ticket))).hasMessageContaining("drained");
      shell.fenceline("agent drain --timeout 0 --host-directory " + HOST).expect(3);
    } finally {
      standby.destroyForcibly().waitFor();
    }
  }

  /** On a starved machine the lease may be out before the answer, which shows nothing. */
  private static void assertThatASilentHostIsNamed(Process agent, Guard guard) throws Exception {
    Standing standing =
        await()
            .atMost(PATIENCE)
            .pollInSameThread()
            .until(() -> revokeWhileFrozen(agent, guard), each -> !each.complete());

    assertThat(standing.exceptOn()).containsExactly(new Standing.Host("local", 1, true));
    Receipt receipt = FencelineClient.await(client.completeReceipt(standing.id()));
    assertThat(receipt.lastStale()).isBeforeOrEqualTo(standing.stoppedBy());
    assertThat(shell.ok("receipt wait --reachable " + standing.id()).out()).contains("is complete");
  }

  private static Standing revokeWhileFrozen(Process agent, Guard guard) throws Exception {
    assertThat(guard.awaitLease(PATIENCE)).isTrue();
    signal("STOP", agent.pid());
    try {
      var revocation = client.revokeBatch(List.of(new Target("bob", "sleep", "labs")));
      return FencelineClient.await(
          client.standing(FencelineClient.await(revocation.accepted()).first()));
    } finally {
      signal("CONT", agent.pid());
    }
  }

  private static void signal(String name, Object pid) throws Exception {
    shell.run(List.of("sh", "-c", "kill -" + name + " " + pid)).expect(0);
  }
}
