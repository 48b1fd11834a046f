package io.fenceline.api;

import static io.fenceline.client.FencelineClient.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.fenceline.base.Ticket;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.Leftovers;
import io.fenceline.client.StatedSweep;
import io.fenceline.client.Stores;
import io.fenceline.client.Targets;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.history.History;
import io.fenceline.log.LogNode;
import io.fenceline.receipt.ErasureReport;
import io.fenceline.receipt.ErasureReport.State;
import io.fenceline.receipt.ErasureReport.Store;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.VerificationException;
import io.fenceline.receipt.Verifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;

/** Records of erasure, from a store's declaration to a proof. The token "team" owns "lake". */
class ErasureIT extends OnOwnNodes {
  private static final Duration DAY = Duration.ofDays(1);

  private FencelineClient team;
  private Stores owner;

  @BeforeEach
  void declare() throws IOException {
    await(client.stores().declare("lake", "team", DAY));
    signIn();
  }

  @Test
  void aCaseShowsEachStoreAndItsProofAllowsNoChange() throws Exception {
    for (String store : List.of("index", "old", "gone", "tapes")) {
      await(client.stores().declare(store, "team", DAY));
    }
    await(client.stores().declare("vendor", "vendor", Duration.ofSeconds(1)));
    await(client.stores().retire("gone"));
    Awaitility.await().pollDelay(Duration.ofSeconds(1)).until(() -> true);
    long first = revoke("ann", "B-1").id();
    long last = revoke("bob", "B-1").id();
    revoke("cat", "other");
    client.hold(Targets.patient("dan"), "B-1", "suspected").join();
    await(owner.state("lake", 0, last, Leftovers.NONE));
    await(owner.state("index", 0, first, Leftovers.NONE));
    await(owner.state("tapes", 0, last, new Leftovers(2, "last week's")));
    await(client.stores().retire("old"));
    Awaitility.await().atMost(Cluster.START).until(() -> report("B-1").count(State.OVERDUE) > 0);

    byte[] file = await(client.stores().reportFile("B-1", null, true));

    ErasureReport proven = verifier().verifyErasures(file);
    assertThat(proven.through()).isEqualTo(last);
    assertThat(proven.stores())
        .extracting(Store::name, Store::state)
        .containsExactly(
            tuple("index", State.PENDING),
            tuple("lake", State.ERASED),
            tuple("old", State.RETIRED),
            tuple("tapes", State.EXCEPTIONS),
            tuple("vendor", State.OVERDUE));
    assertThat(proven.describe())
        .contains("1 of 5 stores", "team stated", "EXCEPT 2 copies", "owner's statement");
    String json = new String(file, UTF_8);
    Map.of(
            "\"state\":\"overdue\"", "\"state\":\"erased\"",
            "\"kept\":2", "\"kept\":1",
            "last week's", "none",
            "\"case\":\"B-1\"", "\"case\":\"B-2\"",
            "\"owner\":\"vendor\"", "\"owner\":\"team\"",
            "\"format\":2", "\"format\":2,\"note\":1",
            "\"format\":2,", "\"format\":1,")
        .forEach((was, edit) -> assertRefused(json, json.replace(was, edit)));
    assertRefused(json, json.replaceFirst(",\\{\"name\":\"vendor\"[^}]*}", ""));
    assertThatThrownBy(
            () -> verifier().verifyErasures(await(client.stores().reportFile("B-1", null, false))))
        .hasMessageContaining("no proof");
    assertThatThrownBy(() -> report("b-1")).hasMessageContaining("spelled exactly");
  }

  @Test
  void aStoresTimeRunsFromTheOldestRevokeThatItHasNotStated() {
    List<Receipt> revokes =
        List.of(revoke("ann", "B-1"), revoke("bob", "B-1"), revoke("cat", "B-1"));

    for (Receipt next : revokes) {
      assertThat(lake("B-1").due()).isEqualTo(next.accepted().latest().plus(DAY));
      await(owner.state("lake", 0, next.id(), Leftovers.NONE));
    }

    assertThat(lake("B-1").due()).isNull();
    assertThat(lake(null).state()).isEqualTo(State.ERASED);
  }

  /** Each restore begins an era, and the newest two stay on the nodes. */
  @Test
  void aReportNeedsALostEraOnlyIfItsAnswerRestsOnThat(@TempDir(factory = InMemory.class) Path away)
      throws Exception {
    await(client.stores().declare("old", "team", DAY));
    for (int era = 1; era <= 2; era++) {
      revoke("era" + era, "B-1");
      restore(backUp(leader()));
      startAll();
    }
    signIn();
    Receipt last = revoke("ann", "B-1");
    await(client.takeBackupTo(leader(), away.toString()));
    List<History> histories =
        cluster.servers.values().stream()
            .map(node -> ((LogNode) node.service()).history())
            .toList();
    Awaitility.await()
        .atMost(Cluster.START)
        .until(() -> {
          histories.forEach(History::archiveSoon);
          return histories.stream().noneMatch(each -> each.archivedFiles().isEmpty());
        });
    String lost = histories.getFirst().archivedFiles().getFirst().name();
    // Only a snapshot from after the drop lacks the era, and a snapshot needs a new entry.
    await(client.stores().declare("lake", "team", DAY));
    compactAll();
    cluster.log.stopAll();
    for (Path place : List.of(away, directory)) {
      try (Stream<Path> files = Files.walk(place)) {
        for (Path copy : files.filter(file -> file.endsWith(lost)).toList()) {
          Files.delete(copy);
        }
      }
    }
    startAll();

    int generation = await(owner.beginSweep("lake")).generation();
    await(owner.state("lake", generation, last.id(), Leftovers.NONE));
    assertThatThrownBy(() -> report(null))
        .as("old's time runs from there")
        .hasMessageContaining(lost);
    await(owner.state("old", generation, last.id(), Leftovers.NONE));
    await(client.stores().retire("old"));
    await(client.stores().declare("new", "team", DAY));
    for (ErasureReport report : List.of(report(null), report("B-1"))) {
      assertThat(report.stores())
          .extracting(Store::name, Store::state)
          .containsExactly(
              tuple("lake", State.ERASED), tuple("new", State.PENDING), tuple("old", State.ERASED));
    }
  }

  /** Backups must be on another file system than the nodes' data. */
  static final class InMemory implements TempDirFactory {
    @Override
    public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext context)
        throws IOException {
      return Files.createTempDirectory(Path.of("/dev/shm"), "backups");
    }
  }

  @Test
  void laterStatementsLeaveAnEarlyOneToDateTheErasure() {
    await(owner.state("lake", 0, revoke("ann", "B-1").id(), Leftovers.NONE));
    Instant stated = lake("B-1").statement().at();

    for (int i = 0; i < 50; i++) {
      await(owner.state("lake", 0, revoke("p" + i, "later").id(), Leftovers.NONE));
    }
    assertThat(lake("later").state()).isEqualTo(State.ERASED);
    assertThat(lake("B-1").statement().at()).isEqualTo(stated);
    long last = revoke("bob", "later").id();
    await(owner.state("lake", 0, last, new Leftovers(1, "")));
    await(owner.state("lake", 0, 1, Leftovers.NONE));

    assertThat(lake("later").state()).isEqualTo(State.EXCEPTIONS);
    await(owner.state("lake", 0, last, Leftovers.NONE));
    assertThat(lake("B-1").statement().through()).as("after an admission").isEqualTo(last);
  }

  @Test
  void aLaterAdmissionOverrulesAnErasure() {
    long first = revoke("ann", "B-1").id();
    long second = revoke("bob", "B-2").id();
    await(owner.state("lake", 0, second, Leftovers.NONE));

    assertThatThrownBy(() -> await(owner.state("lake", 0, first, new Leftovers(1, ""))))
        .hasMessageContaining("no exception through " + second);
    await(owner.state("lake", 0, revoke("cat", "B-3").id(), new Leftovers(1, "")));

    assertThat(lake("B-1").state()).isEqualTo(State.EXCEPTIONS);
  }

  @Test
  void aNameThatIsDeclaredAgainStartsAnewButForWhatItOwed() {
    await(owner.state("lake", 0, revoke("ann", "stated").id(), Leftovers.NONE));
    Receipt owed = revoke("bob", "owed");
    await(client.stores().retire("lake"));
    Awaitility.await().pollDelay(Duration.ofSeconds(1)).until(() -> true);
    Instant meanwhile = revoke("cat", "meanwhile").accepted().latest();
    Awaitility.await().pollDelay(Duration.ofSeconds(1)).until(() -> true);

    await(client.stores().declare("lake", "others", DAY));

    assertThat(lake("stated").due())
        .isEqualTo(lake("meanwhile").due())
        .isAfter(meanwhile.plus(DAY));
    assertThat(lake("owed").due()).isEqualTo(owed.accepted().latest().plus(DAY));
    assertThat(lake(null).due()).isEqualTo(lake("owed").due());
  }

  @Test
  void theReportThroughAReceiptIsOfTheEarlierRevokesToo() throws Exception {
    await(client.stores().declare("vendor", "team", DAY));
    Receipt first = revoke("ann", "B-1");
    await(client.stores().retire("vendor"));
    Awaitility.await().pollDelay(Duration.ofSeconds(1)).until(() -> true);
    long second = revoke("bob", "B-2").id();
    revoke("cat", "B-3");

    ErasureReport report =
        verifier().verifyErasures(await(client.stores().reportFile(null, second, true)));

    assertThat(report.through()).isEqualTo(second);
    assertThat(report.stores())
        .extracting(Store::state)
        .containsExactly(State.PENDING, State.RETIRED);
    assertThat(report.stores().getFirst().due()).isEqualTo(first.accepted().latest().plus(DAY));
  }

  @Test
  void aSweepStatesNothingThatIsPendingOrThatItsTableLacked() throws Exception {
    long done = revoke("ann", "B-1").id();
    cluster.startAgent("host");
    Guard guard = cluster.openGuards("host", "worker", "team", List.of("worker")).getFirst();
    Ticket ticket = Ticket.parse(await(client.grant(Grant.of("bob", "app", "labs"))));
    AtomicLong table = new AtomicLong(done - 1);
    List<Long> swept = new ArrayList<>();
    StatedSweep sweep =
        new StatedSweep(
            team,
            "lake",
            table::get,
            through -> {
              swept.add(through);
              table.set(Long.MAX_VALUE);
              return Leftovers.NONE;
            });

    sweep.run();
    assertThat(lake("B-1").state()).isEqualTo(State.PENDING);
    long open;
    try (Permit _ = Cluster.beginStubbornEffect(guard, ticket)) {
      open = await(client.revoke(Targets.patient("bob")).accepted()).first();
      sweep.run();
      assertThatThrownBy(() -> await(owner.state("lake", 0, open, Leftovers.NONE)))
          .hasMessageContaining("complete only through " + done);
    }
    await(client.completeReceipt(open));
    sweep.run();

    assertThat(swept).containsExactly(done - 1, done, open);
    assertThat(lake(null).state()).isEqualTo(State.ERASED);
  }

  @Test
  void aRestoredStoreMustStateItAgainAndNoEarlierSweepCounts() {
    long id = revoke("ann", "B-1").id();
    await(owner.state("lake", 0, id, Leftovers.NONE));

    await(owner.reset("lake"));

    assertThatThrownBy(() -> await(owner.state("lake", 0, id, Leftovers.NONE)))
        .hasMessageContaining("generation 1");
    assertThat(lake("B-1").state()).isEqualTo(State.PENDING);
    await(owner.state("lake", await(owner.beginSweep("lake")).generation(), id, Leftovers.NONE));
    assertThat(lake("B-1").state()).isEqualTo(State.ERASED);
    await(client.stores().declare("lake", "team", DAY.multipliedBy(2)));
    assertThat(lake("B-1").state()).isEqualTo(State.ERASED);
    await(client.stores().declare("lake", "others", DAY));
    assertThat(lake("B-1").statement()).as("a new owner has said nothing").isNull();
  }

  @Test
  void onlyItsOwnerSpeaksForAStoreAndBadInputIsNamed() {
    assertThatThrownBy(() -> await(client.stores().state("lake", 0, 0, Leftovers.NONE)))
        .hasMessageContaining("owner 'admin'");
    assertThatThrownBy(() -> await(client.stores().declare("a b", "team", DAY)))
        .hasMessageContaining("a store's name");
    assertThatThrownBy(() -> await(client.stores().declare("a", "team", Duration.ZERO)))
        .hasMessageContaining("erase_within_seconds");
    assertThatThrownBy(() -> await(client.stores().retire("none")))
        .hasMessageContaining("no store");
    assertThatThrownBy(() -> await(owner.state("lake", 0, 0, new Leftovers(0, "x".repeat(129)))))
        .hasMessageContaining("128 bytes");
    assertThatThrownBy(() -> await(client.stores().reportFile(null, 9L, false)))
        .hasMessageContaining("no receipt 9");
  }

  @Test
  void statementsOutliveEachLeaderAndASnapshot() throws Exception {
    for (int round = 0; round < 2; round++) {
      long id = revoke("p" + round, "B-" + round).id();
      await(owner.state("lake", 0, id, Leftovers.NONE));
      await(client.stores().reportFile("B-" + round, null, true));
      compactAll();
      String leader = leader();
      cluster.log.stop(leader);
      assertThat(lake("B-" + round).state()).isEqualTo(State.ERASED);
      start(leader);
      awaitReady(NODES);
    }
    cluster.log.stopAll();
    startAll();

    assertThat(
            verifier()
                .verifyErasures(await(client.stores().reportFile(null, null, true)))
                .count(State.ERASED))
        .isOne();
  }

  @Test
  void aRecoveryMayHaveLostAResetSoEveryStoreMustStateItAgain() throws Exception {
    long id = revoke("ann", "B-1").id();
    await(owner.state("lake", 0, id, Leftovers.NONE));
    byte[] before = await(client.stores().reportFile("B-1", null, true));
    Path backup = backUp(leader());
    await(owner.reset("lake"));

    recover(backup);
    startAll();
    signIn();

    assertThat(lake("B-1").statement()).isNull();
    for (int lost : List.of(0, 1)) {
      assertThatThrownBy(() -> await(owner.state("lake", lost, id, Leftovers.NONE)))
          .hasMessageContaining("generation");
    }
    new StatedSweep(team, "lake", () -> Long.MAX_VALUE, _ -> Leftovers.NONE).run();
    String after = new String(await(client.stores().reportFile("B-1", null, true)), UTF_8);
    ErasureReport proven = verifier().verifyErasures(after.getBytes(UTF_8));
    assertThat(proven.count(State.ERASED)).isOne();
    assertThat(proven.describe()).contains("has lost any revoke from");
    assertRefused(after, after.replaceFirst("\"gaps\":\\[[^]]*],", ""));
    assertThat(verifier().verifyErasures(before).count(State.ERASED)).isOne();
  }

  @Test
  void aSweepThatFindsItsStoreRestoredVoidsWhatWasStatedBeforeItBegins() throws Exception {
    revoke("ann", "B-1");
    Lake lake = new Lake();
    sweepAnew(lake);
    sweepAnew(lake);
    assertThat(lake.found).containsExactly(State.PENDING, State.ERASED);

    lake.copy++;
    lake.left = new Leftovers(3, "");
    sweepAnew(lake);

    assertThat(lake.found).last().isEqualTo(State.PENDING);
    assertThat(lake("B-1").state()).isEqualTo(State.EXCEPTIONS);
    assertThat(await(owner.beginSweep("lake")).generation()).isOne();
  }

  @Test
  void aCleanStatementKeepsItsMarkEvenIfAnotherHasGoneFurther() throws Exception {
    long first = revoke("ann", "B-1").id();
    long second = revoke("bob", "B-2").id();
    await(owner.state("lake", 0, second, new Leftovers(3, ""), "before the backup"));

    await(owner.state("lake", 0, first, Leftovers.NONE, "after the backup"));

    assertThat(await(owner.beginSweep("lake")).marks())
        .containsExactlyInAnyOrder("before the backup", "after the backup");
  }

  @Test
  void aDelayedStatementHidesNoRestoreToBeforeALaterSweep() throws Exception {
    long first = revoke("ann", "B-1").id();
    long second = revoke("bob", "B-2").id();
    Lake lake = new Lake();
    await(owner.state("lake", 0, second, new Leftovers(3, ""), "lost with the restore"));
    await(owner.state("lake", 0, first, Leftovers.NONE, lake.mark()));

    sweepAnew(lake);

    assertThat(lake.found).containsExactly(State.PENDING);
    assertThat(await(owner.beginSweep("lake")).generation()).isOne();
  }

  @Test
  void aRestoreDuringASweepIsNotStated() throws Exception {
    revoke("ann", "B-1");
    Lake lake = new Lake();
    sweepAnew(lake);
    lake.restoresInASweep = 1;

    assertThatThrownBy(() -> sweepAnew(lake)).hasMessageContaining("restored during its sweep");

    assertThat(lake("B-1").state()).isEqualTo(State.PENDING);
  }

  /** A store whose mark counts its restores. It notes how its case stood at each sweep. */
  private final class Lake implements StatedSweep.Eraser {
    final List<State> found = new ArrayList<>();
    Leftovers left = Leftovers.NONE;
    int copy;
    int restoresInASweep;

    @Override
    public Leftovers erase(long through) {
      found.add(lake("B-1").state());
      copy += restoresInASweep;
      return left;
    }

    @Override
    public String mark() {
      return "copy " + copy;
    }

    @Override
    public boolean wasRestoredSince(String mark) {
      return !mark.equals(mark());
    }
  }

  /** As a purger that has just started, and remembers nothing. */
  private void sweepAnew(Lake lake) throws Exception {
    new StatedSweep(team, "lake", () -> Long.MAX_VALUE, lake).run();
  }

  private void signIn() throws IOException {
    team = cluster.client(cluster.profile("team", Role.MONITOR));
    owner = team.stores();
  }

  private void startAll() throws IOException {
    cluster.log.startAll();
    awaitReady(NODES);
  }

  private Receipt revoke(String patient, String caseReference) {
    return client.revoke(Targets.patient(patient), "key-" + patient, caseReference).await();
  }

  private ErasureReport report(String caseReference) {
    return await(client.stores().report(caseReference));
  }

  private Store lake(String caseReference) {
    return report(caseReference).stores().getFirst();
  }

  private Verifier verifier() throws IOException {
    return Verifier.parse(Files.readString(cluster.files.publicKeyFile()));
  }

  private void assertRefused(String original, String edited) {
    assertThat(edited).isNotEqualTo(original);
    assertThatThrownBy(() -> verifier().verifyErasures(edited.getBytes(UTF_8)))
        .isInstanceOf(VerificationException.class);
  }
}
