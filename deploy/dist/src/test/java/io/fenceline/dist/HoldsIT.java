package io.fenceline.dist;

import static io.fenceline.client.FencelineClient.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fenceline.base.Ticket;
import io.fenceline.client.Grant;
import io.fenceline.client.Targets;
import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import io.fenceline.guard.Refused;
import io.fenceline.receipt.Receipt;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.Test;

/** A suspected app's whole story, with the command, the client, a guard and both verifiers. */
class HoldsIT extends OnLocalCluster {
  @Test
  void anAppIsHeldFreedHeldAgainAndBarred() throws Exception {
    Ticket ann = grant("ann", "diary");
    Ticket bo = grant("bo", "diary");
    Ticket other = grant("ann", "coach");
    var options = GuardOptions.of(shell.file(".fenceline/run/local"), "cache-1", "cache", "ops");
    try (Guard guard = Guard.open(options)) {
      works(guard, ann);

      assertThat(prose("hold place --app diary --case 14 --reason suspected"))
          .contains(
              "Hold receipt 1: complete", "2 live grants", "Nothing was revoked", "All 1 stopped")
          .doesNotContain("withdrawn");
      assertThatThrownBy(() -> guard.run(ann, _ -> {}))
          .isInstanceOfSatisfying(
              Refused.class,
              refused -> assertThat(refused.reason()).isEqualTo(Refused.Reason.LEASE_EXPIRED));
      soon()
          .untilAsserted(() ->
              assertThatThrownBy(() -> guard.run(ann, _ -> {})).hasMessageContaining("on hold"));
      works(guard, other);
      assertThat(prose("status")).contains("OPEN: 1, the oldest for");
      assertThat(prose("hold list")).contains("diary (all) 14", "suspected");
      soon()
          .untilAsserted(() ->
              assertThat(await(client.metrics("n1")))
                  .containsPattern("fenceline_holds_open\\S* 1.0"));

      client.revoke(Targets.patient("bo")).await();
      assertThat(prose("hold lift 1 --reason cleared")).contains("Lift receipt 3", "cleared");
      works(guard, ann);
      isRevoked(guard, bo);

      assertThat(await(client.hold(Targets.app("diary"), "14", "again")).id()).isEqualTo(4);
      assertThat(prose("hold revoke 4 --bar"))
          .contains("Revocation receipt 5", "ended 1 live grant", "barred");
      isRevoked(guard, ann);
    }
    assertThat(shell.fenceline("hold revoke 5").err()).contains("5 is a bar");
    write("new.csv", "patient,app,scope,epoch\ncy,diary,labs,1\ncy,coach,labs,0\n");
    assertThat(shell.fenceline("grant --file new.csv").expect(4).err())
        .contains("line 2", "hold 5 of case '14'");
    assertThat(await(client.lookUp(Targets.grant("cy", "coach", "labs"))).ticket()).isNotNull();

    List<Receipt> before = receipts();
    shell.ok("down");
    shell.ok("up");
    assertThat(receipts()).isEqualTo(before);
    bothVerifiersTellThemApart();
    theCommandSaysWhatAHoldsRevokeLeftLive();
  }

  private static void theCommandSaysWhatAHoldsRevokeLeftLive() throws Exception {
    List.of("8", "Patient/8", "di").forEach(patient -> grant(patient, "coach"));
    assertThat(shell.fenceline("hold revoke " + hold("8")).expect(4).err()).contains("Patient/8");
    grant("9", "coach");
    shell.ok("token issue desk --role revoke,grant --out desk");
    shell.ok("token issue colleague --role revoke,grant --out colleague");
    shell.ok("hold place --patient 9 --case 15 --reason why --dir desk");
    long desks = await(client.holdsOf("9")).getFirst().id();
    assertThat(shell.fenceline("hold revoke " + desks + " --dir colleague").expect(4).err())
        .contains("Could not look");
    assertThat(shell.fenceline("hold revoke " + hold("nobody")).expect(4).err())
        .contains("check the spelling");
    String revoke = "hold revoke " + hold("di");
    write("held.csv", "patient,app,scope\ndi,coach,labs\n");
    for (String run : List.of("", " --dry-run")) {
      assertThat(shell.fenceline("grant --file held.csv" + run).expect(4).err())
          .contains("of case '15'");
    }
    shell.ok(revoke);
    await(client.grant(new Grant(Targets.grant("di", "coach", "labs"), 1)));
    assertThat(shell.fenceline(revoke).expect(4).err()).contains("GRANTED AGAIN");

    String mangled = "LC_ALL=C \"$0\" hold list --case $'St\\303\\266rung'";
    assertThat(
            shell
                .run(List.of("bash", "-c", mangled, Shell.HOME + "/bin/fenceline"))
                .expect(2)
                .err())
        .contains("this locale cannot read");
  }

  private static long hold(String patient) {
    return await(client.hold(Targets.patient(patient), "15", "why")).id();
  }

  private static void bothVerifiersTellThemApart() throws Exception {
    export(1, "hold.json", _ -> {});
    export(3, "lift.json", _ -> {});
    export(5, "bar.json", _ -> {});
    shell.ok("bundle case.bundle --case 14");
    String sound = "hold.json lift.json bar.json case.bundle";
    assertThat(prose("verify " + sound))
        .contains("of a HOLD", "of a LIFT", "1 revoke ended 1 live grant");
    assertThat(secondVerifier(sound).expect(0).out())
        .contains("a HOLD of 2", "a LIFT of hold 1", "the app was barred", "1 revokes ended 1");
    assertThat(prose("revoke --evidence hold.json lift.json --dry-run"))
        .contains("prove 0 revokes");

    export(1, "a.json", r -> r.put("format", 2).remove("hold"));
    export(1, "b.json", r -> r.withObject("/hold").put("action", "revoke"));
    export(1, "c.json", r -> r.withObject("/hold").put("reason", "another"));
    export(1, "d.json", r -> r.withObject("/hold").put("covered", 3));
    export(3, "e.json", r -> r.withObject("/hold").put("action", "hold"));
    export(3, "f.json", r -> r.withObject("/hold").put("closes", 4));
    String forged = "a.json b.json c.json d.json e.json f.json";
    assertThat(shell.fenceline("verify " + forged).expect(1).out().lines())
        .hasSize(6)
        .allMatch(line -> line.startsWith("NOT VERIFIED"));
    assertThat(secondVerifier(forged).expect(1).out().lines())
        .hasSize(6)
        .allMatch(line -> line.startsWith("REFUSED"));
  }

  private static List<Receipt> receipts() {
    return LongStream.rangeClosed(1, 5).mapToObj(id -> await(client.receipt(id))).toList();
  }

  private static void export(long id, String name, Consumer<ObjectNode> edit) throws Exception {
    ObjectNode receipt = (ObjectNode) new ObjectMapper().readTree(await(client.receiptFile(id)));
    edit.accept(receipt);
    write(name, receipt.toString());
  }

  private static Shell.Result secondVerifier(String files) throws Exception {
    Files.writeString(shell.file("key"), await(client.publicKey()));
    List<String> command =
        new ArrayList<>(List.of("node", Shell.HOME + "/receipt/verifier/verify.mjs", "key"));
    command.addAll(List.of(files.split(" ")));
    return shell.run(command);
  }

  private static Ticket grant(String patient, String app) {
    return Ticket.parse(await(client.grant(Grant.of(patient, app, "labs"))));
  }

  /** A busy machine may be without a lease for a moment. */
  private static void works(Guard guard, Ticket ticket) {
    soon().ignoreException(Refused.class).untilAsserted(() -> guard.run(ticket, _ -> {}));
  }

  private static void isRevoked(Guard guard, Ticket ticket) {
    assertThatThrownBy(() -> guard.run(ticket, _ -> {})).isInstanceOf(Refused.class);
    soon()
        .untilAsserted(() ->
            assertThatThrownBy(() -> guard.run(ticket, _ -> {})).hasMessageContaining("revoked"));
  }

  private static ConditionFactory soon() {
    return Awaitility.await().pollInSameThread().atMost(Duration.ofSeconds(30));
  }

  private static String prose(String command) throws Exception {
    return shell.ok(command).out().replaceAll("\\s+", " ");
  }
}
