package io.fenceline.dist;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fenceline.base.Ticket;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import io.fenceline.guard.Refused;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An operator stops a host's leases from the log's side, and resumes them. */
class SetAsideIT extends OnLocalCluster {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  @Test
  void aHostThatIsSetAsideIsFencedUntilItIsReadmitted() throws Exception {
    Ticket kept = grant("ada");
    Ticket revoked = grant("bob");
    var options = GuardOptions.of(shell.file(".fenceline/run/local"), "cache-1", "cache", "ops");
    try (Guard guard = Guard.open(options)) {
      assertThat(guard.awaitLease(PATIENCE)).isTrue();
      assertThat(shell.fenceline("host set-aside locl").err()).contains("no host named locl");

      shell.ok("host set-aside local");
      await()
          .atMost(PATIENCE)
          .until(() -> shell.ok("status --json").json().at("/hosts/0/lease_expired").asBoolean());
      assertThat(guard.hasLease()).isFalse();
      assertThat(shell.ok("status").out()).contains("SET ASIDE: local.");
      shell.ok("revoke --patient bob --app sleep --scope labs");

      shell.ok("host readmit local");
      assertThat(guard.awaitLease(PATIENCE)).isTrue();
      guard.check(List.of(kept));
      assertThatThrownBy(() -> guard.check(List.of(revoked)))
          .isInstanceOfSatisfying(
              Refused.class, why -> assertThat(why.reason()).isEqualTo(Refused.Reason.REVOKED));
      assertThat(shell.ok("status").out()).doesNotContain("SET ASIDE");
    }
  }

  @Test
  void aClusterComesUpWithAHostThatIsSetAside() throws Exception {
    shell.ok("host set-aside local");
    shell.ok("down");

    shell.ok("up");

    assertThat(shell.ok("status").out()).contains("SET ASIDE: local.");
    shell.ok("host readmit local");
  }

  private static Ticket grant(String patient) {
    return Ticket.parse(FencelineClient.await(client.grant(Grant.of(patient, "sleep", "labs"))));
  }
}
