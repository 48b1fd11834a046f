package io.fenceline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.base.Ticket;
import io.fenceline.client.Grant;
import io.fenceline.client.GrantState;
import io.fenceline.client.Targets;
import io.fenceline.guard.Guard;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Target;
import io.fenceline.testkit.Wait;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestoreIT extends OnSite {
  private static final Target ADA = Targets.grant("ada", "sleep", "labs");

  @Test
  void aRestoreKeepsReceiptsAndBringsBackNoTicket() throws Exception {
    Traffic traffic = trafficOn("h1");
    Guard guard = site.guard("h1");
    Ticket revokedLater = grant("ada");
    Ticket neverRevoked = grant("bob");
    List<Receipt> backedUp = traffic.receipts();
    site.ok("checkpoint before.json");
    Path backup = new Recovery(site).backUp();
    traffic.finish();
    Receipt lost = client.revoke(ADA).await();
    site.ok("receipt export " + lost.id() + " --out lost.json");
    site.ok("checkpoint after.json");

    new Recovery(site).restore(backup);
    assertServed(backedUp, FOUNDERS);
    site.ok("verify lost.json");
    site.ok("checkpoint before.json");
    site.run(1, "checkpoint after.json");
    assertThatThrownBy(() -> grant("ada")).hasMessageContaining("epoch");
    GrantState state = client.lookUp(ADA).get();
    assertThat(state.ticket()).isNull();

    site.process("h1").awaitOutput("To move the host, stop its agent and remove the table");
    Wait.until("the lease to end", Site.PATIENCE, () -> !job(guard, neverRevoked).equals("RAN"));
    assertThat(job(guard, revokedLater)).isEqualTo("REVOKED");

    site.stop(List.of("h1"));
    Files.delete(site.shared("h1").resolve("table"));
    site.startAgent("h1");
    assertThat(guard.awaitLease(Site.PATIENCE)).isTrue();
    Ticket fresh = Ticket.parse(client.grant(new Grant(ADA, state.epoch())).get());
    assertThat(job(guard, fresh)).isEqualTo("RAN");
    for (Ticket old : List.of(revokedLater, neverRevoked)) {
      assertThat(guard.isForeign(old)).isTrue();
      assertThatThrownBy(() -> job(guard, old)).isInstanceOf(IllegalArgumentException.class);
    }
    Receipt next = client.revoke(ADA).await();
    assertThat(next.id()).isGreaterThan(lost.id());
    assertServed(List.of(next), FOUNDERS);
    assertThat(site.run(1, "receipt show " + lost.id())).contains("no receipt " + lost.id());
    assertThat(job(guard, fresh)).isEqualTo("REVOKED");
  }
}
