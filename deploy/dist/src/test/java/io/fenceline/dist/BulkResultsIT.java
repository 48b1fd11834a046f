package io.fenceline.dist;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.Targets;
import io.fenceline.harness.KnownBug;
import io.fenceline.receipt.Target;
import java.nio.channels.FileChannel;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a bulk run says of its rows, and what becomes of one that cannot say it. */
class BulkResultsIT extends OnLocalCluster {
  @Test
  void pointsOutAnOverlappingScopeOnAnyRow() throws Exception {
    List<String> rows = IntStream.range(0, 2_000).mapToObj(i -> "o" + i + ",lap,labs").toList();
    String text = "patient,app,scope\n" + String.join("\n", rows) + "\n";
    write("lap.csv", text + "o1999,lap,meds labs\n");
    shell.ok("grant --file lap.csv");
    shell.ok("revoke --file lap.csv --dry-run");
    write("lap.csv", text);
    for (String option : List.of(" --dry-run", "")) {
      assertThat(shell.fenceline("revoke --file lap.csv" + option).expect(4).err())
          .contains("line 2001: patient 'o1999' has a LIVE grant", "'labs meds'");
    }
  }

  @Test
  void aDryRunCountsOneScopeOnceInEitherOrderOfItsWords() throws Exception {
    FencelineClient.await(client.grant(Grant.of("w", "order", "a b")));
    write(
        "order.csv",
        "patient,app,scope\nw,order,a b\n" + "nobody,order,c\n".repeat(5_000) + "w,order,b a\n");
    var dryRun = shell.fenceline("revoke --file order.csv --dry-run --json").expect(4).json();
    assertThat(dryRun.at("/ended").asInt()).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"--report /dev/full", "> /dev/full"})
  void aRunWhoseResultIsLostFailsAndResumes(String lost) throws Exception {
    String name = "lost" + lost.length();
    Target target = Targets.grant(name, "full", "labs");
    FencelineClient.await(client.grant(new Grant(target, 0)));
    write(name, "patient,app,scope\n" + name + ",full,labs\n");
    String command = shell.launcher() + " revoke --json --file " + name + " " + lost;
    assertThat(shell.run(List.of("sh", "-c", command)).expect(2).out().lines().count())
        .isLessThan(2);
    String ticket = FencelineClient.await(client.grant(new Grant(target, 1)));
    shell.fenceline("revoke --file " + name).expect(4);
    assertThat(FencelineClient.await(client.lookUp(target)).ticket()).isEqualTo(ticket);
  }

  @ParameterizedTest
  @ValueSource(strings = {"held.csv.progress", "held-report.csv"})
  void aRunThatIsRefusedLeavesTheReportOfOneThatIsUnderWay(String held) throws Exception {
    write("held.csv", "patient,app,scope\nhal,held,labs\n");
    write("held-report.csv", "the first run's rows");
    try (FileChannel channel = FileChannel.open(shell.file(held), CREATE, WRITE);
        var _ = channel.lock()) {
      assertThat(shell.fenceline("revoke --file held.csv --report held-report.csv").expect(1).err())
          .contains("under way");
    }
    assertThat(shell.file("held-report.csv")).hasContent("the first run's rows");
  }

  @Test
  void namesAnEndThatARevokeDoesNotReadAndRefusesMoreKindsOfDamage() throws Exception {
    write("ends.csv", "patient,app,scope,End date\nnobody,sleep,labs,2040-01-01T00:00:00Z\n");
    assertThat(shell.fenceline("revoke --file ends.csv --dry-run").err())
        .contains("not read: 'End date'");
    write("damage.csv", "patient,app,scope\n1.23457e+11,a,b\n#NV,a,b\nErr:502,a,b\n");
    assertThat(shell.fenceline("grant --file damage.csv --dry-run").expect(2).err())
        .contains("3 bad rows");
  }

  @Test
  void aFileWhoseProgressIsGoneEndsNoLaterConsent() throws Exception {
    Target target = Targets.grant("gone", "progress", "labs");
    FencelineClient.await(client.grant(new Grant(target, 0)));
    write("gone.csv", "patient,app,scope\ngone,progress,labs\n");
    shell.ok("revoke --file gone.csv");
    String ticket = FencelineClient.await(client.grant(new Grant(target, 1)));
    shell.fenceline("revoke --file gone.csv").expect(4);
    assertThat(FencelineClient.await(client.lookUp(target)).ticket())
        .as("the consent that was given since")
        .isEqualTo(ticket);
  }

  @Test
  @KnownBug(name = "forgotten-file-revokes-again", failsWith = "the consent that was given since")
  void aFileThatAnotherTokenRepeatsEndsNoLaterConsent() throws Exception {
    Target target = Targets.grant("handed", "over", "labs");
    FencelineClient.await(client.grant(new Grant(target, 0)));
    write("handed.csv", "patient,app,scope\nhanded,over,labs\n");
    shell.ok("revoke --file handed.csv");
    String ticket = FencelineClient.await(client.grant(new Grant(target, 1)));
    shell.ok("token issue colleague --role revoke,audit --out colleague");
    shell.fenceline("revoke --file handed.csv --dir colleague");
    assertThat(FencelineClient.await(client.lookUp(target)).ticket())
        .as("the consent that was given since")
        .isEqualTo(ticket);
  }

  @Test
  void aRevokeInJavaThatEndsAGrantNamesTheOverlappingOne() {
    FencelineClient.await(client.grant(Grant.of("near", "miss", "labs")));
    FencelineClient.await(client.grant(Grant.of("near", "miss", "labs meds")));
    var revocation = client.revoke(Targets.grant("near", "miss", "labs"));
    var accepted = FencelineClient.await(revocation.accepted());
    assertThat(accepted.ended()).isOne();
    assertThat(accepted.stillLive()).as("the grants that it leaves live").hasSize(1);
  }
}
