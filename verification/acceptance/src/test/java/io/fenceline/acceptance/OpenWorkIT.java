package io.fenceline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fenceline.client.Revocation;
import io.fenceline.client.Targets;
import io.fenceline.harness.Child;
import io.fenceline.harness.JavaCommand;
import io.fenceline.receipt.OpenWork;
import io.fenceline.receipt.Receipt;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A receipt names the components that it waited for, and says when and how their work stopped. */
class OpenWorkIT extends OnSite {
  @Test
  void aReceiptNamesWhoWorkedOnAndWhoWasKilled() throws Exception {
    site.addHost("h1");
    site.guard("h1");
    grant("bob");
    // On a busy machine, new JVMs need up to 2 s to write and read their first receipt.
    client.revoke(Targets.patient("nobody")).await();
    Child slow = insideAnEffect("slow-importer", "ada");
    Child stuck = insideAnEffect("stuck-importer", "ada");

    Revocation<Receipt> held = client.revoke(Targets.patient("ada"));
    held.accepted().get();
    Instant due = Instant.now().plusMillis(1_600);
    Receipt bystander = client.revoke(Targets.patient("bob")).await();
    assertThat(Instant.now()).as("another's receipt does not wait for that work").isBefore(due);
    assertThat(held.complete()).isNotDone();
    assertThat(bystander.ended()).isOne();
    assertThat(bystander.openWork()).isEmpty();
    assertThat(bystander.counts().blocked()).isEqualTo(3);
    Thread.sleep(Duration.between(Instant.now(), due));
    Instant ending = Instant.now();
    slow.tell("end");
    assertThat(stuck.process().waitFor(Site.PATIENCE)).isTrue();
    Instant dead = Instant.now();
    Receipt receipt = held.await();

    assertThat(stuck.process().exitValue()).isEqualTo(128 + 9);
    assertThat(receipt.openWork())
        .extracting(work -> work.component().name())
        .containsExactly("slow-importer", "stuck-importer");
    OpenWork ended = receipt.openWork().getFirst();
    assertThat(ended.stoppedBy()).isBetween(ending, ending.plusSeconds(1));
    assertThat(ended.killedBy()).isNull();
    OpenWork killed = receipt.openWork().getLast();
    assertThat(killed.killedBy()).isBetween(ending, dead.plusSeconds(1));
    assertThat(killed.stoppedBy()).isAfterOrEqualTo(killed.killedBy());
    site.process("h1").awaitOutput("The component stuck-importer was killed");
    assertThat(site.process("h1").output()).doesNotContain("slow-importer was killed");

    assertThat(site.run(0, "receipt show " + receipt.id()).replaceAll("\\s+", " "))
        .contains("2 still had work open, which the receipt waited for; 1 was killed")
        .containsPattern("slow-importer [^a-z]+ its work ended")
        .containsPattern("stuck-importer [^a-z]+ killed at its deadline")
        .doesNotContain("had no work open");
    assertProven(receipt);
  }

  @Test
  void workThatALiftHasFreedGetsNoTimeOfStopping() throws Exception {
    site.addHost("h1");
    site.guard("h1");
    // New JVMs are slow at their first hold, lift and revoke, and the effect has a deadline.
    client.lift(client.hold(Targets.patient("nobody"), "warm", "why").get().id(), "").get();
    client.revoke(Targets.patient("nobody")).await();
    insideAnEffect("importer", "ada");

    long hold = client.beginHold(Targets.patient("ada"), "doubt", "why", "key").get();
    // This completes only once the host has the hold.
    client.revoke(Targets.patient("nobody")).await();
    client.lift(hold, "false alarm").get();

    OpenWork work = client.completeReceipt(hold).get().openWork().getFirst();
    assertThat(work.stoppedBy()).isNull();
    assertThat(site.run(0, "receipt show " + hold).replaceAll("\\s+", " "))
        .contains("may have gone on");
    site.ok("receipt export " + hold + " --out hold.json");
    assertThat(verify(0, "hold.json")).contains("freed by a lift: 1");
    Files.writeString(
        site.file("forged.json"),
        Files.readString(site.file("hold.json")).replace("lifted_by", "stopped_by"));
    verify(1, "forged.json");
  }

  private void assertProven(Receipt receipt) throws Exception {
    site.kill(List.of("n1"));
    site.startNodes(List.of("n1"));
    assertServed(List.of(receipt), FOUNDERS);
    String export = "receipt export " + receipt.id() + " --out ";
    site.ok(export + "true.json");
    assertThat(verify(0, "true.json")).contains("had work open: 2; killed: 1");
    site.ok("bundle all.bundle --from " + receipt.accepted().earliest());
    verify(0, "all.bundle");

    List<Consumer<JsonNode>> forgeries =
        List.of(
            json -> ((ObjectNode) json).remove("open_work"),
            json -> ((ObjectNode) json.at("/open_work/1")).remove("killed_by"),
            json -> {
              ((ObjectNode) json.at("/open_work/1")).remove("killed_by");
              ((ObjectNode) json.at("/proof/seal/open_work/1")).remove("killed_by");
            },
            json -> ((ObjectNode) json.at("/open_work/0/component")).put("name", "another"));
    for (int i = 0; i < forgeries.size(); i++) {
      site.ok(export + i + ".json");
      site.edit(i + ".json", forgeries.get(i)::accept);
      verify(1, i + ".json");
    }
  }

  /** Both verifiers must agree. Returns what the second one says. */
  private String verify(int status, String file) throws Exception {
    site.run(status, "verify " + file + " --key .fenceline/receipt.pub");
    String script = Site.HOME.resolve("receipt/verifier/verify.mjs").toString();
    Child second = site.start("verify", List.of("node", script, ".fenceline/receipt.pub", file));
    assertThat(second.process().waitFor()).as(second.output()).isEqualTo(status);
    return second.output();
  }

  private Child insideAnEffect(String name, String patient) throws Exception {
    Child component =
        site.start(
            name,
            JavaCommand.COMPONENT.forMain(ComponentMain.class.getName(), site.shared("h1"), name));
    component.awaitOutput("leased: true");
    component.tell(grant(patient).toString());
    component.awaitOutput("inside the effect");
    return component;
  }
}
