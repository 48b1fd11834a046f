package io.fenceline.dist;

import static io.fenceline.client.FencelineClient.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.base.Ticket;
import io.fenceline.client.Grant;
import io.fenceline.client.GrantState;
import io.fenceline.client.Targets;
import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import io.fenceline.guard.Refused;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EndDatesIT extends OnLocalCluster {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  @Test
  void workStopsAtTheEndAndTheReceiptVerifies() throws Exception {
    try (Guard guard = guard()) {
      Instant end = Instant.now().plusSeconds(2);
      Ticket ticket = Ticket.parse(await(client.grant(Grant.of("ann", "a", "s").until(end))));
      while (!guard.isKnownRevoked(ticket)) {
        assertThat(Instant.now()).isBefore(end.plusSeconds(5));
        Thread.sleep(5);
      }
      assertThat(Instant.now()).isAfter(end);
    }
    var receipt = shell.ok("receipt search --patient ann --json").json().at("/receipts/0");
    assertThat(receipt.get("requester").asText()).isEqualTo("(end date)");
    shell.ok("receipt export " + receipt.get("id"));
    shell.ok("verify receipt-" + receipt.get("id") + ".json --key .fenceline/receipt.pub");
  }

  @Test
  void theFirstLeaseAfterAnOutageHoldsEveryOverdueRevoke() throws Exception {
    Instant end = Instant.now().plusSeconds(6);
    List<Grant> grants =
        IntStream.range(0, 10_000).mapToObj(i -> Grant.of("p" + i, "b", "s").until(end)).toList();
    Ticket last = Ticket.parse(await(client.grantBatch(grants, true)).tickets().getLast());
    shell.ok("down");
    Thread.sleep(Duration.between(Instant.now(), end.plusSeconds(1)));
    Process starting = shell.start("up");
    try (Guard guard = guard()) {
      assertThatThrownBy(() -> guard.run(last, _ -> {}))
          .isInstanceOf(Refused.class)
          .hasMessageStartingWith("revoked");
    }
    assertThat(starting.waitFor()).isZero();
  }

  @Test
  void theCommandSetsShowsAndExtendsAnEnd() throws Exception {
    String grant = "grant --patient bob --app a --scope s --ends ";
    String ticket = shell.ok(grant + "2999-01-01T01:00:00+01:00").out();
    assertThat(shell.fenceline(grant + "3000-01-01T00:00:00Z").expect(4).err())
        .contains("--extends 2999-01-01T00:00:00Z");
    assertThat(shell.ok(grant + "3000-01-01T00:00:00Z --extends 2999-01-01T00:00:00Z").out())
        .isEqualTo(ticket);
    assertThat(shell.ok("grants --patient bob").out()).contains("live until 3000-01-01T00:00:00Z");
    assertThat(shell.fenceline(grant + "2001-01-01T00:00:00Z").expect(2).err()).contains("passed");
  }

  @Test
  void aFileGivesEndsAndNeverLosesOne() throws Exception {
    Path file = shell.file("ends.csv");
    String rows = "patient,app,scope,End date\ncy,a,s,2999-01-01T00:00:00Z\ncy,a,t,\n";
    Files.writeString(file, rows + "cy,a,u,31/01/2999\n");
    assertThat(shell.fenceline("grant --file ends.csv").expect(2).err()).contains("line 4");
    Files.writeString(file, rows + "cy,a,u,2001-01-01T00:00:00Z\n");
    assertThat(shell.fenceline("grant --file ends.csv").expect(4).err())
        .contains("line 4: not granted, as its end has passed");
    assertThat(shell.ok("grants --patient cy --json").json().get("grants"))
        .map(listed -> listed.path("ends").asText())
        .containsExactly("2999-01-01T00:00:00.000000Z", "");
  }

  @Test
  void aFileSaysWhenAGrantKeepsAnEarlierEndAndMovesItOnlyIfTold() throws Exception {
    String ticket =
        shell.ok("grant --patient di --app a --scope s --ends 2998-01-01T00:00:00Z").out();
    for (String later : List.of("2999-01-01T00:00:00Z", "")) {
      Files.writeString(shell.file("later.csv"), "patient,app,scope,ends\ndi,a,s," + later);
      for (String run : List.of("grant --file later.csv --dry-run", "grant --file later.csv")) {
        assertThat(shell.fenceline(run).expect(4).err()).contains("line 2: the live grant keeps");
      }
      shell.ok("grant --file later.csv --extend");
      assertThat(await(client.lookUp(Targets.grant("di", "a", "s"))))
          .isEqualTo(
              new GrantState(0, ticket.strip(), later.isEmpty() ? null : Instant.parse(later)));
    }
    Files.writeString(shell.file("less.csv"), "patient,app,scope,ends\ndi,a,s,2990-01-01T00:00Z");
    assertThat(shell.fenceline("grant --file less.csv --dry-run").expect(4).err())
        .contains("line 2: the live grant would end earlier");
  }

  @Test
  void severalPeriodsOfOneGrantGiveTheLatestEndInAnyOrder() throws Exception {
    shell.ok("grant --patient ed --app a --scope lone");
    Files.writeString(
        shell.file("periods.csv"),
        """
        patient,app,scope,ends
        ed,a,lone,2020-01-01 00:00:00+00
        ed,a,s t,2999-01-01 00:00:00+00
        ed,a,s t,2020-01-01 00:00:00+00
        ed,a,t s,2998-01-01 00:00:00+00
        ed,a,u,2998-01-01 00:00:00+00
        ed,a,u,9999-12-31T23:59:59-05:00
        """);
    assertThat(shell.fenceline("grant --file periods.csv --json").expect(4).out())
        .contains("\"granted\":4", "\"end_passed\":2");
    assertThat(await(client.grantsOf(Targets.patient("ed"))))
        .allMatch(listed -> listed.live() && listed.epoch() == 0)
        .map(listed -> String.valueOf(listed.ends()))
        .containsExactly("null", "2999-01-01T00:00:00Z", "null");
  }

  private static Guard guard() throws Exception {
    Guard guard = Guard.open(GuardOptions.of(shell.file(".fenceline/run/local"), "g", "k", "o"));
    assertThat(guard.awaitLease(PATIENCE)).isTrue();
    return guard;
  }
}
