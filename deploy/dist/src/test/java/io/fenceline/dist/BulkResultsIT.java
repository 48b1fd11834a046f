package io.fenceline.dist;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.ConsentRecord;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.Targets;
import io.fenceline.receipt.Target;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
  void aFileOfAnotherNameIsANewRevokeOnceConfirmedAndACopyElsewhereIsNot() throws Exception {
    Target target = Targets.grant("twice", "listed", "labs");
    String rows = "patient,app,scope\ntwice,listed,labs\n";
    FencelineClient.await(client.grant(new Grant(target, 0)));
    Files.createDirectories(shell.file("copies"));
    for (String name : List.of("march.csv", "april.csv", "copies/march.csv")) {
      write(name, rows);
    }
    shell.ok("revoke --file march.csv");
    FencelineClient.await(client.grant(new Grant(target, 1)));
    shell.fenceline("revoke --file april.csv").expect(1);
    shell.ok("revoke --file april.csv --again");
    String ticket = FencelineClient.await(client.grant(new Grant(target, 2)));
    shell.fenceline("revoke --file copies/march.csv").expect(4);
    assertThat(FencelineClient.await(client.lookUp(target)).ticket()).isEqualTo(ticket);
  }

  @Test
  void aFileThatIsRenamedAndRepeatedEndsNoLaterConsent() throws Exception {
    Target target = Targets.grant("renamed", "list", "labs");
    FencelineClient.await(client.grant(new Grant(target, 0)));
    write("may.csv", "patient,app,scope\nrenamed,list,labs\n");
    shell.ok("revoke --file may.csv");
    String ticket = FencelineClient.await(client.grant(new Grant(target, 1)));
    Files.move(shell.file("may.csv"), shell.file("may-1.csv"));
    shell.fenceline("revoke --file may-1.csv");
    assertThat(FencelineClient.await(client.lookUp(target)).ticket())
        .as("the consent that was given since")
        .isEqualTo(ticket);
  }

  @Test
  void aRenamedFileIsKnownByItsNewNameTooAndAnewOnceItIsWritten() throws Exception {
    Target target = Targets.grant("moved", "list", "labs");
    FencelineClient.await(client.grant(new Grant(target, 0)));
    write("june.csv", "patient,app,scope\nmoved,list,labs\n");
    shell.ok("revoke --file june.csv");
    String ticket = FencelineClient.await(client.grant(new Grant(target, 1)));
    Path done = Files.move(shell.file("june.csv"), shell.file("done.csv"));
    Files.copy(done, Files.createDirectories(shell.file("mailed")).resolve("done.csv"));
    for (String name : List.of("done.csv", "mailed/done.csv")) {
      assertThat(shell.fenceline("revoke --file " + name).expect(4).err()).contains("--again");
    }
    assertThat(FencelineClient.await(client.lookUp(target)).ticket()).isEqualTo(ticket);
    Path next = Files.move(done, shell.file("july.csv"));
    Files.writeString(next, Files.readString(next));
    shell.fenceline("revoke --file july.csv").expect(1);
    shell.ok("revoke --file july.csv --again");
    assertThat(FencelineClient.await(client.lookUp(target)).ticket()).isNull();
  }

  @Test
  void aCopyUnderAnotherNameEndsNoLaterConsent() throws Exception {
    Target target = Targets.grant("copied", "list", "labs");
    FencelineClient.await(client.grant(new Grant(target, 0)));
    write("august.csv", "patient,app,scope\ncopied,list,labs\n");
    shell.ok("revoke --file august.csv");
    String ticket = FencelineClient.await(client.grant(new Grant(target, 1)));
    Files.copy(shell.file("august.csv"), shell.file("august-1.csv"));
    for (int attempt = 0; attempt < 2; attempt++) {
      var copy = shell.fenceline("revoke --file august-1.csv");
      assertThat(FencelineClient.await(client.lookUp(target)).ticket())
          .as("the consent that was given since")
          .isEqualTo(ticket);
      assertThat(copy.expect(1).err()).contains("NOTHING WAS REVOKED", "--again");
      assertThat(shell.file("august-1.csv.progress")).doesNotExist();
    }
  }

  @Test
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
  void aFileThatWasFirstRunWithAgainEndsNoLaterConsent() throws Exception {
    Target target = Targets.grant("first", "again", "labs");
    FencelineClient.await(client.grant(new Grant(target, 0)));
    write("first.csv", "patient,app,scope\nfirst,again,labs\n");
    shell.ok("token issue plain --role revoke --out plain");
    shell.ok("revoke --file first.csv --again --dir plain");
    for (int epoch = 1; epoch < 3; epoch++) {
      String ticket = FencelineClient.await(client.grant(new Grant(target, epoch)));
      var repeat = shell.fenceline("revoke --file first.csv --dir plain");
      assertThat(FencelineClient.await(client.lookUp(target)).ticket()).isEqualTo(ticket);
      assertThat(repeat.expect(4).err()).contains("since receipt " + position());
      shell.ok("revoke --file first.csv --again --dir plain");
    }
  }

  /** The first run's command died after it had noted the batch in the log as about to be sent. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anotherTokenSendsABatchInDoubtOnlyIfItWasNotAccepted(boolean accepted) throws Exception {
    String name = "doubt-" + accepted;
    List<Target> rows = List.of(Targets.grant(name, "a", "s"), Targets.grant(name, "b", "s"));
    rows.forEach(row -> FencelineClient.await(client.grant(new Grant(row, 0))));
    write(name, "patient,app,scope\n%s,a,s\n%<s,b,s\n".formatted(name));
    shell.ok("token issue " + name + " --role revoke,audit --out by-" + name);
    long before = position();
    // A lost result leaves the progress file, which has the run's names.
    shell.run(List.of("sh", "-c", shell.launcher() + " revoke --file " + name + " > /dev/full"));
    Path progress = shell.file(name + ".progress");
    Matcher run =
        Pattern.compile("cluster=(.+) rows=(.+) run=(.+)").matcher(Files.readString(progress));
    assertThat(run.find()).isTrue();
    Files.delete(progress);
    String key = ConsentRecord.OF_BULK_REVOKES + run.group(3) + "/" + run.group(2) + "/0";
    ConsentRecord stored = FencelineClient.await(client.readConsentRecords(List.of(key))).get(0);
    long revision = stored.revision();
    assertThat(revision).isPositive();
    String sender = FencelineClient.await(client.receipt(before + 1)).requester();
    String itsRun = accepted ? stored.value().split(" ", -1)[2] : "on-its-way";
    String doubt = "1 SENDING %s %s %d".formatted(itsRun, sender, accepted ? before : position());
    FencelineClient.await(
        client.writeConsentRecords(List.of(new ConsentRecord(key, revision, doubt, false))));
    // The first row alone, by the same sender, is not the batch.
    client.revoke(rows.get(0)).await();
    String ticket = FencelineClient.await(client.grant(new Grant(rows.get(1), 1)));

    shell.fenceline("revoke --file " + name + " --dir by-" + name).expect(4);

    assertThat(FencelineClient.await(client.lookUp(rows.get(1))).ticket())
        .isEqualTo(accepted ? ticket : null);

    String since =
        FencelineClient.await(
            client.grant(
                new Grant(rows.get(0), FencelineClient.await(client.lookUp(rows.get(0))).epoch())));
    String late = "file-%s-%s-0".formatted(run.group(2), itsRun);
    FencelineClient.await(client.revokeBatch(rows, late).accepted());
    assertThat(FencelineClient.await(client.lookUp(rows.get(0))).ticket())
        .as("a consent from before the first run's batch arrived")
        .isEqualTo(since);
  }

  @Test
  void aFileThatRelease040HasSentEndsNoLaterConsent() throws Exception {
    Target row = Targets.grant("left", "early", "labs");
    write("early.csv", "patient,app,scope\nleft,early,labs\n");
    FencelineClient.await(client.grant(new Grant(row, 0)));
    String key =
        "file-%s-on-%s-0"
            .formatted(
                "b19d0acd0622162ed3fe3bc16b18b1f939c22195253392a983072766f62bbd81",
                FencelineClient.await(client.status()).cluster());
    client.revokeBatch(List.of(row), key).await();
    String ticket = FencelineClient.await(client.grant(new Grant(row, 1)));
    shell.fenceline("revoke --file early.csv").expect(4);
    assertThat(FencelineClient.await(client.lookUp(row)).ticket()).isEqualTo(ticket);
  }

  @Test
  void aRepeatedFileOfGrantsMovesNoEndBackUnlessItIsMeantAnew() throws Exception {
    Target row = Targets.grant("renews", "twice", "labs");
    Instant end = Instant.parse("2040-01-01T00:00:00Z");
    Instant later = end.plusSeconds(60);
    write("twice.csv", "patient,app,scope,ends\nrenews,twice,labs," + end + "\n");
    shell.ok("token issue granter --role grant --out granter");
    shell.ok("grant --file twice.csv --dir granter");
    FencelineClient.await(client.grant(new Grant(row, 0).until(later).extending(end)));
    assertThat(shell.fenceline("grant --file twice.csv").expect(4).err()).contains("--again");
    assertThat(FencelineClient.await(client.lookUp(row)).ends()).isEqualTo(later);
    shell.ok("grant --file twice.csv --again");
    assertThat(FencelineClient.await(client.lookUp(row)).ends()).isEqualTo(end);
  }

  /** A file with a corrected row begins and ends as the one that had the slip. */
  @Test
  void aBatchInDoubtIsNotTakenForAnotherWithTheSameFirstAndLastRows() throws Exception {
    List<Target> rows =
        IntStream.range(0, 1_500).mapToObj(i -> Targets.grant("mid" + i, "a", "s")).toList();
    write(
        "mid.csv",
        rows.stream()
            .map(row -> row.patient() + ",a,s\n")
            .collect(Collectors.joining("", "patient,app,scope\n", "")));
    shell.ok("token issue finisher --role revoke,audit --out finisher");
    shell.run(List.of("sh", "-c", shell.launcher() + " revoke --file mid.csv > /dev/full"));
    Path progress = shell.file("mid.csv.progress");
    Matcher run = Pattern.compile("rows=(.+) run=(.+)").matcher(Files.readString(progress));
    assertThat(run.find()).isTrue();
    Files.delete(progress);
    String key = ConsentRecord.OF_BULK_REVOKES + run.group(2) + "/" + run.group(1) + "/0";
    String sender = FencelineClient.await(client.receipt(position())).requester();
    String doubt = "1 SENDING on-its-way %s %d".formatted(sender, position());
    var record = new ConsentRecord(key, 2, doubt, false);
    assertThat(FencelineClient.await(client.writeConsentRecords(List.of(record))))
        .containsExactly(true);
    Target corrected = rows.get(1_200);
    FencelineClient.await(client.grant(new Grant(corrected, 1)));
    List<Target> withTheSlip = new ArrayList<>(rows);
    withTheSlip.set(1_200, Targets.grant("slip", "a", "s"));
    client.revokeBatch(withTheSlip).await();

    shell.fenceline("revoke --file mid.csv --dir finisher").expect(4);

    assertThat(FencelineClient.await(client.lookUp(corrected)).ticket()).isNull();
  }

  @Test
  void aBatchThatWasRefusedLeavesNoDoubtForAnotherToken() throws Exception {
    FencelineClient.await(client.grant(Grant.of("any", "breached", "labs")));
    write("apps.csv", "app\nbreached\n");
    shell.ok("token issue clerk --role revoke --out clerk");
    shell.ok("token issue chief --role revoke,admin --out chief");
    String command = "revoke --file apps.csv --whole apps --dir ";
    assertThat(shell.fenceline(command + "clerk").expect(1).err()).contains("role admin");
    assertThat(shell.ok(command + "chief --json").json().at("/ended").asInt()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"revoke,file-1", "'revoke,audit',other-1"})
  void onlyAFilesKeyCanBeUsedForAnotherTokenAndOnlyWithTheRoleAudit(String roles, String key)
      throws Exception {
    shell.ok("token issue helper --role " + roles + " --out helper-" + key);
    try (FencelineClient helper =
        FencelineClient.open(shell.file("helper-" + key + "/client.json"))) {
      var sent = helper.revokeBatchFor("ann", List.of(Targets.patient("nobody")), key, null);
      assertThatThrownBy(() -> FencelineClient.await(sent.accepted()))
          .hasMessageContaining("key_owner");
    }
  }

  @Test
  void aTokenThatOnlyRevokesCannotReachTheRecordsOfConsents() throws Exception {
    shell.ok("token issue narrow --role revoke --out narrow");
    try (FencelineClient narrow = FencelineClient.open(shell.file("narrow/client.json"))) {
      var record = new ConsentRecord("Patient/ann", 0, "v", false);
      assertThatThrownBy(
              () -> FencelineClient.await(narrow.readConsentRecords(List.of(record.key()))))
          .hasMessageContaining("role grant");
      assertThatThrownBy(() -> FencelineClient.await(narrow.writeConsentRecords(List.of(record))))
          .hasMessageContaining("role grant");
    }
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
