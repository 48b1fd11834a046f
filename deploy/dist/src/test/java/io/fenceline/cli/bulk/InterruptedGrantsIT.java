package io.fenceline.cli.bulk;

import static io.fenceline.client.FencelineClient.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.ConsentRecord;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.Hold;
import io.fenceline.testkit.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A file shortens a grant from 2050 to 2040, and its first run dies once it has begun the batch.
 */
class InterruptedGrantsIT {
  private static TestCluster cluster;
  private static FencelineClient client;

  private final Grant grant = Grant.of("p" + UUID.randomUUID(), "diary", "labs");
  @TempDir private Path directory;
  private BulkFile file;
  private String key;

  @BeforeAll
  static void start(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory, 1);
    client = cluster.client();
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
  }

  @BeforeEach
  void begin() throws Exception {
    var before = await(client.grantState(grant.until(year(2050))));
    String rows =
        "patient,app,scope,ends\n" + grant.target().patient() + ",diary,labs," + year(2040);
    read(rows);
    var batches = new GrantedBatches(client, file.digest());
    key = await(batches.begin(await(batches.read(0)), List.of(before))).key();
  }

  @Test
  void aRepeatSendsABatchThatNeverArrived() throws Exception {
    assertThat(endAfterARepeat()).isEqualTo(year(2040));
  }

  @ParameterizedTest
  @ValueSource(ints = {2045, 2050})
  void aRepeatLeavesAnEndThatWasMovedAfterTheBatchArrived(int moved) throws Exception {
    await(client.grantBatch(List.of(grant.until(year(2040))), false, Set.of(), key));
    await(client.grant(grant.until(year(moved)).extending(year(2040))));
    assertThat(endAfterARepeat()).isEqualTo(year(moved));
  }

  @Test
  void aRepeatThatMayExtendShortensNothingAgain() throws Exception {
    assertThat(endAfterARepeat()).isEqualTo(year(2040));
    await(client.grant(grant.until(year(2045)).extending(year(2040))));
    assertThat(endAfterARepeat(true)).isEqualTo(year(2045));
  }

  @Test
  void aRepeatThatMayExtendUndoesNoEarlierEndThatCameAfterItsOwn() throws Exception {
    assertThat(endAfterARepeat()).isEqualTo(year(2040));
    await(client.grant(grant.until(year(2035))));
    assertThat(endAfterARepeat(true)).isEqualTo(year(2035));
  }

  @Test
  void aRepeatOfRowsWithoutEndsExtendsOnlyThoseThatItsFirstRunNamed() throws Exception {
    Grant other = Grant.of(grant.target().patient(), "coach", "labs");
    read("patient,app,scope\n%s,diary,labs\n%<s,coach,labs".formatted(other.target().patient()));
    run(false, false);
    await(client.grant(other.until(year(2035))));
    run(true, false);
    assertThat(await(client.lookUp(other.target())).ends()).isEqualTo(year(2035));
    assertThat(await(client.lookUp(grant.target())).ends()).isNull();
  }

  @Test
  void aRepeatThatMayExtendLeavesAnEndThatWasMovedAfterItWasNamed() throws Exception {
    await(client.grant(grant.until(year(2035))));
    run(false, true);
    await(client.grant(grant.until(year(2033))));
    assertThat(endAfterARepeat(true)).as("her newer end").isEqualTo(year(2033));
  }

  @Test
  void aFullBatchOfNamedRowsIsExtendedButForTheOneThatMoved() throws Exception {
    List<Grant> grants =
        IntStream.range(0, BulkFile.BATCH_ROWS)
            .mapToObj(i -> Grant.of("full" + i, "a", "s").until(year(3000 + i).plusNanos(1_000)))
            .toList();
    await(client.grantBatch(grants, false));
    read(
        grants.stream()
            .map(one -> one.target().patient() + ",a,s")
            .collect(Collectors.joining("\n", "patient,app,scope\n", "")));
    run(false, false);
    await(client.grant(grants.get(7).until(year(2033))));
    run(false, false);
    run(true, false);
    run(true, false);
    assertThat(await(client.lookUpBatch(grants.stream().map(Grant::target).toList())))
        .filteredOn(state -> state.ends() != null)
        .singleElement()
        .matches(state -> year(2033).equals(state.ends()));
  }

  @Test
  void aRecordThatLacksTheNamedEndsExtendsOnlyAnew() throws Exception {
    await(client.grant(grant.until(year(2035))));
    var begun = await(new GrantedBatches(client, file.digest()).read(0));
    var older = new ConsentRecord(begun.name(), begun.revision(), "1 false  01  ", false);
    await(client.writeConsentRecords(List.of(older)));
    assertThat(endAfterARepeat(true)).isEqualTo(year(2035));
    run(true, true);
    assertThat(await(client.lookUp(grant.target())).ends()).isEqualTo(year(2040));
  }

  @Test
  void aRepeatThatMayExtendSetsAnEndThatTheFirstRunCouldNot() throws Exception {
    await(client.grant(grant.until(year(2035))));
    run(false, true);
    assertThat(endAfterARepeat()).isEqualTo(year(2035));
    assertThat(endAfterARepeat(true)).isEqualTo(year(2040));
  }

  @Test
  void aRowThatAHoldRefusedGetsItsEndAfterTheLift() throws Exception {
    assertThat(endAfterARepeat()).isEqualTo(year(2040));
    await(client.grant(grant.until(year(2045)).extending(year(2040))));
    long hold = await(client.beginHold(grant.target(), Hold.WITHDRAWN, "a file", key));
    run(false, false);
    await(client.lift(hold, ""));
    assertThat(endAfterARepeat()).as("of a row that was done before").isEqualTo(year(2045));

    hold = await(client.beginHold(grant.target(), Hold.WITHDRAWN, "a file", key + "-2"));
    run(false, true);
    await(client.lift(hold, ""));
    assertThat(endAfterARepeat()).isEqualTo(year(2040));
  }

  @Test
  void aHoldThatHasNoGrantToConfirmRefusesNoRow() throws Exception {
    Grant other = Grant.of(grant.target().patient(), "coach", "labs");
    await(client.hold(other.target(), Hold.UNCONFIRMED, "a lost consent"));
    read("patient,app,scope\n" + other.target().patient() + ",coach,labs");
    run(false, false);
    assertThat(await(client.lookUp(other.target())).ticket()).isNotNull();
  }

  private void read(String rows) throws Exception {
    Path path = Files.writeString(directory.resolve("grants.csv"), rows + "\n");
    var rules = new RowRules(true, TargetKind.GRANTS, new Headings(List.of(), List.of()));
    file = BulkFile.check(new BulkFile.Source(path, UTF_8, 0, rules), _ -> {});
  }

  private Instant endAfterARepeat() throws Exception {
    return endAfterARepeat(false);
  }

  private void run(boolean mayExtend, boolean again) throws Exception {
    try (RowReport report = new RowReport(1, null, _ -> {})) {
      new BulkGrant(client, file, report, mayExtend).send(again);
    }
  }

  private Instant endAfterARepeat(boolean mayExtend) throws Exception {
    run(mayExtend, false);
    return Objects.requireNonNull(await(client.lookUp(grant.target())).ends());
  }

  private static Instant year(int year) {
    return Instant.parse(year + "-01-01T00:00:00Z");
  }
}
