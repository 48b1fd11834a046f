package io.fenceline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.base.Ticket;
import io.fenceline.client.Grant;
import io.fenceline.client.GrantState;
import io.fenceline.client.Search;
import io.fenceline.client.Targets;
import io.fenceline.guard.Guard;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Target;
import io.fenceline.testkit.Child;
import io.fenceline.testkit.Wait;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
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
    Path backup = backUp();
    traffic.finish();
    Receipt lost = client.revoke(ADA).await();
    site.ok("receipt export " + lost.id() + " --out lost.json");
    site.ok("checkpoint after.json");

    restore(backup);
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

  /** An era ends after four million leaves, or at a restore, which is quicker to arrange. */
  @Test
  void archivedHistoryIsStillServed() throws Exception {
    List<Receipt> oldest = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      grant("patient-" + i);
      oldest.add(client.revoke(Targets.patient("patient-" + i)).await());
    }
    restore(backUp());
    restore(backUp());
    Traffic traffic = trafficOn("h1");
    Path first = Files.createDirectory(site.file("archive-a"));
    Path second = Files.createDirectory(site.file("archive-b"));

    site.ok("archive --set " + first + "," + second);
    for (String node : FOUNDERS) {
      site.process(node).awaitOutput("is now in the archive alone");
    }
    traffic.finish();
    assertServed(oldest, FOUNDERS);
    assertThat(client.search(Search.of(Targets.patient("patient-3"))).get().receipts())
        .containsExactly(oldest.get(3));

    // A node that starts empty needs one sound copy.
    site.kill(List.of("n1"));
    Files.move(site.data("n1"), site.file("lost"));
    client.compact("n2").get();
    client.compact("n3").get();
    try (Stream<Path> files = Files.list(first)) {
      Path segment = files.filter(file -> file.toString().endsWith(".seg")).findAny().orElseThrow();
      Files.writeString(segment, "damaged");
    }
    site.startNodes(List.of("n1"));
    assertServed(oldest, List.of("n1"));
  }

  private Path backUp() throws Exception {
    site.awaitHealthy(FOUNDERS);
    String onNode = site.ok("backup n2").get("directory").asText();
    Path copy = Files.createTempDirectory(site.file(""), "backup").resolve("copy");
    site.start("copy", List.of("cp", "-r", onNode, copy.toString())).finish();
    return copy;
  }

  /** Loses every node, and founds the cluster again from the backup. */
  private void restore(Path backup) throws Exception {
    site.kill(FOUNDERS);
    List<Child> restoring = new ArrayList<>();
    for (String node : FOUNDERS) {
      Files.move(site.data(node), backup.resolveSibling("lost-" + node));
      restoring.add(
          site.fenceline("restore", "restore " + backup + " --config " + Site.nodeFile(node)));
    }
    for (Child child : restoring) {
      child.finish();
    }
    site.startNodes(FOUNDERS);
  }
}
