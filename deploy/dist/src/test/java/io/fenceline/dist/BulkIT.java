package io.fenceline.dist;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.Targets;
import io.fenceline.receipt.Target;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BulkIT extends OnLocalCluster {

  @Test
  void aKilledRunResumesWithNoRowRevokedTwice() throws Exception {
    int rows = 100_000;
    Stream<String> lines = IntStream.range(0, rows).mapToObj(i -> "p" + i + ",big,labs");
    Files.write(
        shell.file("big.csv"), Stream.concat(Stream.of("patient,app,scope"), lines).toList());
    assertThat(shell.ok("grant --file big.csv --json").json().at("/results/granted").asInt())
        .isEqualTo(rows);
    long start = position();

    Process first = shell.start("revoke --file big.csv");
    await()
        .atMost(Duration.ofMinutes(1))
        .pollInterval(Duration.ofMillis(5))
        .until(() -> position() > start);
    first.destroyForcibly().waitFor();
    Target regranted = Targets.grant("p0", "big", "labs");
    String ticket = FencelineClient.await(client.grant(new Grant(regranted, 1)));

    var resumed = shell.fenceline("revoke --file big.csv --json").expect(4);
    assertThat(resumed.err()).contains("line 2: granted again since receipt " + (start + 1));
    assertThat(resumed.json().at("/results/revoked").asInt()).isEqualTo(rows - 1);
    assertThat(resumed.json().at("/ended").asInt()).isEqualTo(rows);
    assertThat(resumed.json().at("/receipts/from_earlier_run").asInt()).isPositive();
    assertThat(position()).isEqualTo(start + rows);
    assertThat(FencelineClient.await(client.lookUp(regranted)).ticket()).isEqualTo(ticket);

    var again = shell.fenceline("revoke --file big.csv --json --again").expect(4).json();
    assertThat(again.at("/ended").asInt()).isEqualTo(1);
    assertThat(again.at("/results/not_granted_now").asInt()).isEqualTo(rows - 1);
    assertThat(position()).isEqualTo(start + 2L * rows);
    assertThat(FencelineClient.await(client.lookUp(regranted)).ticket()).isNull();
  }

  @Test
  void aRepeatNeverSucceedsWhileItsTargetIsGranted() throws Exception {
    Target target = Targets.grant("eve", "twice", "labs");
    write("twice.csv", "patient,app,scope\neve,twice,labs\n");
    for (int epoch = 0; epoch < 2; epoch++) {
      FencelineClient.await(client.grant(new Grant(target, epoch)));
      if (epoch > 0) {
        assertThat(shell.fenceline("revoke --file twice.csv").expect(4).err())
            .contains("line 2: granted again", "--again");
      }
      shell.ok("revoke --file twice.csv" + (epoch > 0 ? " --again" : ""));
      assertThat(FencelineClient.await(client.lookUp(target)).ticket()).isNull();
    }

    write("twice.csv.progress", "fenceline-progress 1 cluster=other rows=other run=first\n");
    long start = position();
    assertThat(shell.fenceline("revoke --file twice.csv").expect(2).err()).contains("--again");
    assertThat(shell.fenceline("revoke --file twice.csv --again").expect(4).err())
        .contains("line 2: ends no live grant");
    assertThat(position()).isEqualTo(start + 1);

    client.revoke(target, "case-1").await();
    FencelineClient.await(client.grant(new Grant(target, 4)));
    String repeat = "revoke --patient eve --app twice --scope labs --key case-1";
    assertThat(shell.fenceline(repeat).expect(4).err()).contains("GRANTED AGAIN");
  }

  @Test
  void aDryRunCountsARowOnceThoughALaterBatchRepeatsIt() throws Exception {
    List<String> rows = IntStream.range(0, 5_000).mapToObj(i -> "r" + i + ",echo,labs").toList();
    String once = "patient,app,scope\n" + String.join("\n", rows) + "\n";
    write("echo.csv", once);
    shell.ok("grant --file echo.csv");
    write("echo.csv", once + rows.getFirst() + "\n");

    var dryRun = shell.fenceline("revoke --file echo.csv --dry-run --json").expect(4).json();
    assertThat(dryRun.at("/ended").asInt()).isEqualTo(5_000);
    assertThat(dryRun.at("/results/would_revoke").asInt()).isEqualTo(5_000);
    assertThat(dryRun.at("/results/not_granted_now").asInt()).isEqualTo(1);
  }

  @Test
  void namesUnknownRowsAndConflictsByLine() throws Exception {
    FencelineClient.await(client.grant(Grant.of("007", "sleep", "labs")));
    write("typo.csv", "Patient ID;App;Scope\r\n007;sleep;labs\r\n\r\n7;sleep;labs\r\n");
    long start = position();

    assertThat(shell.fenceline("revoke --file typo.csv --dry-run").expect(4).err())
        .contains("line 4: matches no known grant");
    assertThat(position()).isEqualTo(start);

    shell.fenceline("revoke --file typo.csv --report done.csv").expect(4);
    assertThat(Files.readAllLines(shell.file("done.csv")))
        .containsExactly(
            "line,patient,app,scope,result,detail",
            "2,007,sleep,labs,revoked," + (start + 1),
            "4,7,sleep,labs,unknown," + (start + 2));

    assertThat(shell.fenceline("grant --file typo.csv").expect(4).err())
        .contains("line 2: not granted, as it is in epoch 1");
  }

  @Test
  void aRunThatWasRefusedAtOnceCanBeCorrected() throws Exception {
    write("case.csv", "patient,app,scope\nkay,sleep,labs\n");
    shell.ok("grant --file case.csv");
    String launcher = shell.launcher().toString();
    var spaced = shell.run(List.of(launcher, "revoke", "--file", "case.csv", "--case", "X "));
    assertThat(spaced.expect(2).err()).contains("the case starts or ends with white space");
    shell.ok("token issue reader --role audit --out reader");
    assertThat(
            shell
                .fenceline("revoke --file case.csv --case Y --profile reader/client.json")
                .expect(1)
                .err())
        .contains("role revoke");
    assertThat(shell.ok("revoke --file case.csv --case X").out()).contains("ended 1 live grant");
  }

  @Test
  void oneBadRowStopsTheWholeFile() throws Exception {
    write("gap.csv", "patient,app,scope\nada,sleep,labs\n,sleep,\n");
    long start = position();

    assertThat(shell.fenceline("revoke --file gap.csv").expect(2).err())
        .contains("line 3: the patient is missing", "nothing was sent");
    assertThat(position()).isEqualTo(start);
  }

  @Test
  void anUnknownHeadingRevokesNoMoreThanItsRows() throws Exception {
    grant("m1 wide labs", "m1 wide meds", "m1 other labs", "m2 wide labs");
    write("members.csv", "Member,App,Note\nm1,wide,phoned\n");
    long start = position();
    for (String whole : List.of("", " --whole", " --whole apps", " --whole pairs")) {
      shell.fenceline("revoke --file members.csv" + whole).expect(2);
    }
    String mapped = "revoke --file members.csv --whole pairs --column patient=Member --ignore Note";
    assertThat(shell.ok(mapped + " --dry-run").out()).contains("would end 2 live grants");
    assertThat(shell.ok("revoke --app wide --dry-run").out()).contains("would end 3 live grants");
    assertThat(position()).isEqualTo(start);

    assertThat(shell.ok(mapped).out()).contains("ended 2 live grants");
    write("apps.csv", "app\nwide\n");
    assertThat(shell.ok("revoke --file apps.csv --whole apps").out())
        .contains("ended 1 live grant");
    assertThat(
            shell
                .ok("grants --patient m1")
                .out()
                .lines()
                .takeWhile(line -> !line.isEmpty())
                .map(line -> line.replaceAll(" +", " ")))
        .containsExactlyInAnyOrder(
            "APP SCOPE EPOCH STATE ENDED BY",
            "other labs 0 live",
            "wide labs 2 revoked receipt " + (start + 1),
            "wide meds 2 revoked receipt " + (start + 1));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "--patient P --app A --scope labs",
        "--patient P --app A",
        "--patient P",
        "--app A"
      })
  void onlyATrueRetrySucceedsWithoutEndingAnything(String options) throws Exception {
    String name = "retry" + options.length();
    shell.ok("token issue " + name + " --role revoke,admin --out " + name);
    String revoke = "revoke --json --dir " + name + " " + options.replaceAll("[PA]", name);
    Target target = Targets.grant(name, name, "labs");
    FencelineClient.await(client.grant(new Grant(target, 0)));

    assertThat(shell.ok(revoke + " --key k").json().at("/ended").asInt()).isEqualTo(1);
    shell.ok(revoke + " --key k");
    assertThat(shell.fenceline(revoke).expect(4).err()).contains("no live grant");
    FencelineClient.await(client.grant(new Grant(target, 2)));
    assertThat(shell.fenceline(revoke + " --key k").expect(4).err()).contains("GRANTED AGAIN");
  }

  @Test
  void pointsOutAPatientsOtherSpelling() throws Exception {
    grant("88 fhir labs", "Patient/88 fhir labs", "99 fhir labs", "Patient/99 fhir labs");
    String warning = "patient 'Patient/88' has 1 live grant";
    assertThat(shell.ok("grants --patient 88").err()).contains(warning);
    assertThat(shell.fenceline("revoke --patient 88").expect(4).err()).contains(warning);

    write("ids.csv", "patient\nPatient/88\nPatient/99\n");
    assertThat(shell.fenceline("revoke --file ids.csv --whole patients --dry-run").expect(4).err())
        .contains("line 3: patient '99' has 1 live grant");
    write("ids.csv", "patient\nPatient/88\nPatient/99\n99\n");
    shell.ok("revoke --file ids.csv --whole patients --dry-run");
    shell.ok("revoke --file ids.csv --whole patients");
  }

  @Test
  void rowsTooLargeForOneRequestGoInSeveral() throws Exception {
    String scope = "s".repeat(2_000);
    Stream<String> lines = IntStream.range(0, 5_000).mapToObj(i -> "h" + i + ",heavy," + scope);
    Files.write(
        shell.file("heavy.csv"), Stream.concat(Stream.of("patient,app,scope"), lines).toList());
    shell.ok("grant --file heavy.csv");
    long start = position();

    assertThat(shell.ok("revoke --file heavy.csv --dry-run").out()).contains("5,000 live grants");
    assertThat(shell.ok("revoke --file heavy.csv").out()).contains("ended 5,000 live grants");
    assertThat(position()).isEqualTo(start + 5_000);
  }

  /** Each is a patient, an app and a scope. */
  private static void grant(String... grants) {
    for (String grant : grants) {
      String[] parts = grant.split(" ", -1);
      FencelineClient.await(client.grant(Grant.of(parts[0], parts[1], parts[2])));
    }
  }
}
