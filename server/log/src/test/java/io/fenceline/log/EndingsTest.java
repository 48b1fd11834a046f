package io.fenceline.log;

import static io.fenceline.log.OneNode.granting;
import static io.fenceline.log.OneNode.revoking;
import static io.fenceline.log.OneNode.target;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.fenceline.history.Endings;
import io.fenceline.log.affected.AffectedLists;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.log.ledger.Requests;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.ListedGrant;
import io.fenceline.protocol.pb.LogEntry;
import io.fenceline.protocol.pb.LookupRequest;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.Target;
import io.fenceline.receipt.Receipt;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which revokes ended a patient's grants, against a model that simply writes it down. */
class EndingsTest extends OnOneNode {
  private static final int PATIENTS = 4;

  private final Set<Target> live = new HashSet<>();
  private final Map<Target, List<Long>> endedBy = new HashMap<>();
  private final Map<Target, Integer> restores = new HashMap<>();
  private WorkingState state;
  private long index;

  @BeforeEach
  void found() throws IOException {
    state = open(directory.resolve("first"));
    apply(founding().build());
  }

  @AfterEach
  void close() throws IOException {
    state.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void everyEndingIsFoundAndNothingElse(int seed) throws IOException {
    Random random = new Random(seed);
    for (int round = 0; round < 12; round++) {
      act(random, 50);
      if (random.nextInt(5) == 0) {
        restore(round + 1);
      }
      for (int patient = 0; patient < PATIENTS; patient++) {
        assertExact("p" + patient);
      }
    }
    assertThat(endedBy.values().stream().mapToInt(List::size).sum()).isGreaterThan(100);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aRevokesListIsExactThoughRowsChangeBetweenItsSteps(int seed) throws IOException {
    Random random = new Random(seed);
    act(random, 60);
    restore(1);
    act(random, 60);
    DirectLists lists = new DirectLists(state, () -> act(random, 2));

    for (long id : enders()) {
      AffectedLists.Draft list = lists.ofReceipt(id);
      assertThat(listed(list, false)).containsExactlyInAnyOrderElementsOf(endedBy(id));
      assertThat(list.statement().isExact()).isTrue();
    }
  }

  @Test
  void aListFromBeforeEpochsWereRecordedLacksNobodyAndSaysWhetherItIsExact() throws IOException {
    Random random = new Random(9);
    act(random, 200);
    state.close();
    state = open(directory.resolve("upgraded"));
    state.load(unzip("/snapshot-of-0.2.0.zip"));
    long upgradedAt = state.ledger().position();
    act(random, 200);

    int inexact = 0;
    for (long id : enders()) {
      AffectedLists.Draft list = new DirectLists(state, () -> {}).ofReceipt(id);
      assertThat(endedBy(id)).containsAll(listed(list, false));
      assertThat(Iterables.concat(listed(list, false), listed(list, true)))
          .containsAll(endedBy(id));
      assertThat(list.statement().isExact())
          .isEqualTo(listed(list, false).size() == endedBy(id).size());
      assertThat(list.statement().isExact() || id <= upgradedAt).isTrue();
      inexact += list.statement().isExact() ? 0 : 1;
    }
    assertThat(inexact).isPositive();
  }

  private List<Long> enders() {
    return endedBy.values().stream().flatMap(List::stream).distinct().sorted().toList();
  }

  private List<Target> endedBy(long id) {
    return endedBy.keySet().stream().filter(grant -> endedBy.get(grant).contains(id)).toList();
  }

  private static List<Target> listed(AffectedLists.Draft list, boolean perhaps) {
    return list.grants().stream()
        .filter(row -> row.perhaps() == perhaps)
        .map(row -> target(row.patient(), row.app(), row.scope()))
        .toList();
  }

  @Test
  void theAnswerIsOfTheListingsMomentThoughTheHistoryIsAhead() {
    grant(LABS);
    revoke(target("", "diary", ""));
    revoke(OTHER);
    Answer listing = list("p1");
    state.history().held(revoke(target("", "diary", ""), LABS).getEvent()).join();

    assertThat(endings("p1", listing).grants())
        .containsExactly(new Endings.OfGrant(List.of(1L), List.of(), 0));
  }

  @Test
  void forgottenRunsAreSettledByTheReceiptsOrElseLeftOpen() {
    grant(OTHER);
    grant(LABS);
    revoke(target("", "diary", ""), LABS);
    for (int i = 0; i < 40; i++) {
      grant(LABS);
      revoke(target("p1", "", ""), LABS);
    }

    List<Long> all = endedBy.get(LABS);
    assertThat(endings("p1", list("p1")).grants())
        .containsExactly(new Endings.OfGrant(all.subList(1, all.size()), List.of(1L), 0));
  }

  @Test
  void anAnswerThatOmitsOldRevokesSaysSo() {
    grant(LABS);
    revoke(LABS);
    revoke(Collections.nCopies(10_000, target("", "diary", "")).toArray(Target[]::new));
    grant(LABS);
    revoke(LABS);

    Endings endings = endings("p1", list("p1"));
    assertThat(endings.grants().getFirst().certain()).containsExactly(10_002L);
    assertThat(endings.omittedThrough()).isEqualTo(2);
  }

  @Test
  void repeatsThatNameThePatientAndEndNothingAreNoReasonToOmitAny() {
    grant(LABS);
    revoke(LABS);
    revoke(Collections.nCopies(10_000, LABS).toArray(Target[]::new));
    grant(LABS);
    revoke(LABS);

    Endings endings = endings("p1", list("p1"));
    assertThat(endings.grants().getFirst().certain()).containsExactly(1L, 10_002L);
    assertThat(endings.omittedThrough()).isNull();
  }

  /** Release 0.2.0 wrote the snapshot, after the same steps that the model takes here. */
  @Test
  void rowsOfTheLastReleaseTellWhatTheyCanAndNeverWhatIsNotSo() throws IOException {
    Random random = new Random(9);
    act(random, 200);
    state.close();
    state = open(directory.resolve("upgraded"));
    state.load(unzip("/snapshot-of-0.2.0.zip"));
    long upgradedAt = state.ledger().position();
    Map<Target, List<Long>> lastBefore = new HashMap<>();
    endedBy.forEach((grant, ids) ->
        lastBefore.put(grant, live.contains(grant) ? List.of() : List.of(ids.getLast())));
    act(random, 200);

    int unsure = 0;
    for (int patient = 0; patient < PATIENTS; patient++) {
      Answer listing = list("p" + patient);
      Endings endings = endings("p" + patient, listing);
      for (int i = 0; i < listing.getListedCount(); i++) {
        Target grant = named("p" + patient, listing.getListed(i));
        Endings.OfGrant found = endings.grants().get(i);
        assertThat(found.certain())
            .isSubsetOf(endedBy.get(grant))
            .containsAll(lastBefore.getOrDefault(grant, List.of()));
        assertThat(endedBy.get(grant))
            .allMatch(id -> found.certain().contains(id) || found.perhaps().contains(id));
        assertThat(found.perhaps()).allMatch(id -> id <= upgradedAt);
        unsure += found.perhaps().size();
      }
    }
    assertThat(unsure).isPositive();
  }

  @Test
  void aGrantKeepsTheTimeOfItsEpochAndOneOfTheLastReleaseGetsABound() throws IOException {
    act(new Random(9), 200);
    state.close();
    state = open(directory.resolve("upgraded"));
    state.load(unzip("/snapshot-of-0.2.0.zip"));
    List<ListedGrant> old = new ArrayList<>();
    Target grant = target("new", "new", "labs");
    Request lookup =
        Request.newBuilder().setLookup(LookupRequest.newBuilder().addTargets(grant)).build();
    int epoch = state.ledger().read(lookup).getGrants(0).getEpoch();
    askAt(1_000, granting(grant, epoch));
    askAt(2_000, granting(grant, epoch));
    for (int patient = 0; patient < PATIENTS; patient++) {
      old.addAll(list("p" + patient).getListedList());
    }
    assertThat(old)
        .anyMatch(ListedGrant::getLive)
        .allMatch(one -> one.getGrantedMillis() == 0)
        .allMatch(one -> one.getGrantedBeforeMillis() == (one.getLive() ? 1_010 : 0));
    assertThat(list("new").getListed(0).getGrantedMillis()).isEqualTo(1_000);
    askAt(3_000, revoking("", grant));
    assertThat(list("new").getListed(0).getGrantedMillis()).isZero();
    askAt(4_000, granting(grant, epoch + 1));
    assertThat(list("new").getListed(0).getGrantedMillis()).isEqualTo(4_000);
    assertThat(list("new").getListed(0).getGrantedBeforeMillis()).isZero();
  }

  /** A slow host may have made the date of such a grant early by any amount. */
  @Test
  void aGrantThatTheLastReleaseDatedGetsTheUpgradeForABound() throws IOException {
    grantBeforeTheUpgrade(true);
    askAt(5_000, granting(target("new", "new", "labs"), 0));
    askAt(6_000, granting(target("old", "new", "labs"), 0));

    assertThat(list("old").getListed(0).getGrantedMillis()).isEqualTo(1_000);
    assertThat(list("old").getListed(0).getGrantedBeforeMillis()).isEqualTo(5_000);
    assertThat(list("new").getListed(0).getGrantedBeforeMillis()).isZero();
  }

  @Test
  void aFirstRequestThatIsDatedAheadPutsNoLaterGrantInDoubt() throws IOException {
    grantBeforeTheUpgrade(true);
    askAt(9_000_000, granting(target("first", "new", "labs"), 0));
    askAt(5_000, granting(target("new", "new", "labs"), 0));

    assertThat(list("old").getListed(0).getGrantedBeforeMillis()).isEqualTo(5_000);
    assertThat(list("new").getListed(0).getGrantedBeforeMillis()).isZero();
  }

  @Test
  void aLogThatTakesNoHoldsLeavesSuchAGrantToBeRevokedByItsDate() throws IOException {
    grantBeforeTheUpgrade(false);
    askAt(5_000, granting(target("new", "new", "labs"), 0));

    assertThat(list("old").getListed(0).getGrantedBeforeMillis()).isZero();
  }

  private void grantBeforeTheUpgrade(boolean takesHolds) throws IOException {
    act(new Random(9), 200);
    state.close();
    state = open(directory.resolve("upgraded"));
    state.load(unzip("/snapshot-of-0.2.0.zip"));
    askAt(1_000, granting(target("old", "new", "labs"), 0), 8);
    if (takesHolds) {
      apply(LogEntry.newBuilder().setVersion(8).setBeginHolds(true).build());
    }
  }

  private void askAt(long millis, Request request) {
    askAt(millis, request, Ledger.FORMAT_VERSION);
  }

  private void askAt(long millis, Request request, int version) {
    LogEntry.Builder entry = LogEntry.newBuilder().setVersion(version);
    entry
        .getRequestBuilder()
        .setRequest(request)
        .getOrderedBuilder()
        .setEarliestMicros(millis * 1_000)
        .setLatestMicros((millis + 10) * 1_000);
    apply(entry.build());
  }

  private void assertExact(String patient) {
    Answer listing = list(patient);
    Endings endings = endings(patient, listing);
    Map<Target, Endings.OfGrant> found = new HashMap<>();
    for (int i = 0; i < listing.getListedCount(); i++) {
      Target grant = named(patient, listing.getListed(i));
      assertThat(listing.getListed(i).getLive()).isEqualTo(live.contains(grant));
      found.put(grant, endings.grants().get(i));
    }
    Map<Target, Endings.OfGrant> expected = new HashMap<>();
    Set<Long> receipts = new TreeSet<>();
    endedBy.forEach((grant, ids) -> {
      if (grant.getPatient().equals(patient)) {
        expected.put(grant, new Endings.OfGrant(ids, List.of(), restores.getOrDefault(grant, 0)));
        receipts.addAll(ids);
      }
    });
    assertThat(found).isEqualTo(expected);
    assertThat(endings.receipts()).extracting(Receipt::id).containsExactlyElementsOf(receipts);
    assertThat(endings.omittedThrough()).isNull();
  }

  private void act(Random random, int steps) {
    for (int i = 0; i < steps; i++) {
      String patient = "p" + random.nextInt(PATIENTS);
      String app = List.of("diary", "coach", "caf\u00e9").get(random.nextInt(3));
      String scope = List.of("labs", "labs meds").get(random.nextInt(2));
      switch (random.nextInt(12)) {
        case 0 -> revoke(target("", app, ""));
        case 1 -> revoke(target(patient, "", ""));
        case 2 -> revoke(target(patient, app, ""));
        case 3 -> revoke(target(patient, app, scope));
        case 4 -> revoke(target(patient, app, scope), target("", app, ""));
        default -> grant(target(patient, app, scope));
      }
    }
  }

  private void grant(Target grant) {
    Request lookup =
        Request.newBuilder().setLookup(LookupRequest.newBuilder().addTargets(grant)).build();
    ask(granting(grant, state.ledger().read(lookup).getGrants(0).getEpoch()));
    live.add(grant);
    endedBy.putIfAbsent(grant, new ArrayList<>());
  }

  private Answer revoke(Target... targets) {
    Answer answer = ask(revoking("", targets));
    for (int i = 0; i < targets.length; i++) {
      Target by = targets[i];
      for (Target grant : List.copyOf(live)) {
        if (List.of("", grant.getPatient()).contains(by.getPatient())
            && List.of("", grant.getApp()).contains(by.getApp())
            && List.of("", grant.getScope()).contains(by.getScope())) {
          live.remove(grant);
          endedBy.get(grant).add(answer.getFirstPosition() + i);
        }
      }
    }
    return answer;
  }

  private void restore(int cluster) throws IOException {
    LogEntry.Builder seals = founding();
    seals
        .getSealsBuilder()
        .addSealsBuilder()
        .setFirst(state.ledger().firstOpen())
        .setLast(state.ledger().position());
    apply(seals.build());
    LogEntry.Builder call = founding();
    call.getRollCallBuilder()
        .setFirst(state.ledger().calledThrough() + 1)
        .setLast(state.ledger().position());
    apply(call.build());
    Path copy = directory.resolve("restored-" + cluster);
    Backups.restore(state.backUp("", true).join(), copy);
    state.close();
    state = open(copy);
    state.loadBackup();
    LogEntry.Builder refound = founding();
    refound
        .getFoundBuilder()
        .setCluster(cluster)
        .setRestoredCluster(state.ledger().cluster())
        .setRestoredEvent(state.ledger().event());
    apply(refound.build());
    live.forEach(grant -> restores.merge(grant, 1, Integer::sum));
    live.clear();
  }

  private Answer list(String patient) {
    return state.ledger().read(Request.newBuilder().setList(target(patient, "", "")).build());
  }

  private Endings endings(String patient, Answer listing) {
    state.history().held(listing.getEvent()).join();
    return state.history().endings(patient, listing, Ledger.EPOCHS_SKIPPED_BY_RESTORE);
  }

  private static Target named(String patient, ListedGrant grant) {
    return target(patient, grant.getApp(), grant.getScope());
  }

  private Answer ask(Request request) {
    LogEntry.Builder entry = LogEntry.newBuilder().setVersion(Ledger.FORMAT_VERSION);
    entry.getRequestBuilder().setRequest(Requests.canonical(request));
    return apply(entry.build());
  }

  private Answer apply(LogEntry entry) {
    return state.ledger().apply(++index, entry, state.readAhead(entry), true);
  }

  private LogEntry.Builder founding() throws IOException {
    return LogEntry.parseFrom(node.entries.getFirst().data().duplicate()).toBuilder();
  }

  private static WorkingState open(Path directory) throws IOException {
    return new WorkingState(directory, "n1", Throwable::printStackTrace);
  }
}
