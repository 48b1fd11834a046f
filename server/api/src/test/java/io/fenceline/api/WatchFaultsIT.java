package io.fenceline.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import io.fenceline.client.Change;
import io.fenceline.client.Change.Kind;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.FencelineException;
import io.fenceline.client.Grant;
import io.fenceline.client.Problem;
import io.fenceline.client.Targets;
import io.fenceline.receipt.Target;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The stream of changes, and a confined token, across failovers, restores and recoveries. */
class WatchFaultsIT extends OnOwnNodes {
  private static final int APPS = 10;

  /** Follows one app until a call fails. */
  private static final class Reader {
    final List<Long> seen = new CopyOnWriteArrayList<>();
    final CompletableFuture<Void> failed = new CompletableFuture<>();

    void follow(FencelineClient client, String app, String cursor) {
      var _ =
          client
              .changes(app, cursor, true)
              .whenComplete((page, failure) -> {
                if (failure != null) {
                  failed.completeExceptionally(failure);
                } else {
                  seen.addAll(page.events().stream().map(Change::receipt).toList());
                  follow(client, app, page.cursor());
                }
              });
    }
  }

  @Test
  void aThousandReadersMissNothingWhileEachLeaderStops() throws IOException {
    List<Reader> readers = IntStream.range(0, 1_000).mapToObj(_ -> new Reader()).toList();
    List<FencelineClient> clients = List.of(partner(), partner());
    for (int i = 0; i < readers.size(); i++) {
      readers.get(i).follow(clients.get(i % 2), "app-" + i % APPS, null);
    }
    List<List<Long>> expected =
        IntStream.range(0, APPS).<List<Long>>mapToObj(_ -> new ArrayList<>()).toList();

    for (int round = 0; round < 3; round++) {
      String name = "round-" + round + "-";
      List<Grant> grants =
          IntStream.range(0, 300)
              .mapToObj(i -> Grant.of(name + i, "app-" + i % APPS, "labs"))
              .toList();
      client.grantBatch(grants, false).join();
      var revokes =
          IntStream.range(0, grants.size())
              .mapToObj(i ->
                  client.revoke(i % 3 == 0 ? Targets.patient(name + i) : grants.get(i).target()))
              .toList();
      String leader = leader();
      cluster.log.stop(leader);
      for (int i = 0; i < revokes.size(); i++) {
        expected.get(i % APPS).add(revokes.get(i).await().id());
      }
      start(leader);
      awaitReady(NODES);
    }

    expected.forEach(ids -> ids.sort(null));
    await()
        .atMost(Cluster.START)
        .until(
            () -> readers.stream().allMatch(one -> one.failed.isDone() || one.seen.size() >= 90));
    for (int i = 0; i < readers.size(); i++) {
      assertThat(readers.get(i).failed).isNotDone();
      assertThat(readers.get(i).seen).isEqualTo(expected.get(i % APPS));
    }
  }

  @Test
  void aRecoveryIsAGapAndThenAHoldAndItsLostCursorsAreRefused() throws IOException {
    String token = partnerToken();
    Places places = loseSomeHistory();

    recover(places.backup);
    startAll();

    List<Change> events = assertResumesAtTheGap(places);
    assertThat(events)
        .extracting(Change::kind, Change::patient, Change::app)
        .containsExactly(tuple(Kind.GAP, null, null), tuple(Kind.HOLD, null, null));
    assertThat(events.getFirst().recovery().id()).isEqualTo(events.getLast().receipt());
    FencelineClient partner = partner();
    assertThat(WatchTest.all(partner, null, places.kept))
        .extracting(Change::kind, Change::grants)
        .containsExactly(tuple(Kind.GAP, null), tuple(Kind.HOLD, null));
    FencelineClient former = cluster.client(cluster.files.profile().withToken(token));
    assertThatThrownBy(() -> FencelineClient.await(former.changes("other", null, false)))
        .isInstanceOf(FencelineException.class);
  }

  @Test
  void aRestoreIsAGapAndTheStreamGoesOnAfterTheJump() throws IOException {
    Places places = loseSomeHistory();

    restore(places.backup);
    startAll();
    assertThat(assertResumesAtTheGap(places))
        .extracting(Change::kind, Change::recovery)
        .containsExactly(tuple(Kind.GAP, null));
    String afterGap = client.changes(null, places.kept, false).join().cursor();
    long id = client.revoke(grant("new")).await().id();

    assertThat(WatchTest.all(client, "app-0", afterGap))
        .extracting(Change::receipt)
        .containsExactly(id);
    assertThat(WatchTest.all(client, "app-0", null))
        .extracting(Change::kind, Change::patient)
        .containsExactly(
            tuple(Kind.REVOKE, "kept"), tuple(Kind.GAP, null), tuple(Kind.REVOKE, "new"));
  }

  @Test
  void aRecoveryThatConfirmsNothingClosesItsHoldOnce() throws IOException {
    Places places = loseSomeHistory();
    recover(places.backup);
    startAll();
    long hold = client.openRecovery().join().orElseThrow().recovery().id();

    client.revoke(grant("live")).await();
    client.revoke(grant("lost")).await();

    assertThat(WatchTest.all(partner(), null, places.kept))
        .extracting(Change::kind, Change::patient, Change::closes)
        .containsExactly(
            tuple(Kind.GAP, null, null),
            tuple(Kind.HOLD, null, null),
            tuple(Kind.REVOKE, "live", null),
            tuple(Kind.CONFIRM, null, hold),
            tuple(Kind.UNATTRIBUTED, null, null));
  }

  @Test
  void theNextGapClosesTheHoldOfARecoveryThatWasNeverFinished() throws IOException {
    Places places = loseSomeHistory();
    recover(places.backup);
    startAll();
    long hold = client.openRecovery().join().orElseThrow().recovery().id();

    restore(backUp(leader()));
    startAll();

    assertThat(WatchTest.all(partner(), null, places.kept))
        .extracting(Change::kind, Change::closes)
        .containsExactly(tuple(Kind.GAP, null), tuple(Kind.HOLD, null), tuple(Kind.GAP, hold));
  }

  private record Places(Path backup, String kept, String lost) {}

  private Places loseSomeHistory() throws IOException {
    client
        .grantBatch(
            List.of(Grant.of("kept", "app-0", "labs"), Grant.of("live", "app-0", "labs")), false)
        .join();
    client.revoke(Targets.patient("kept")).await();
    String kept = client.changes(null, Change.NOW, false).join().cursor();
    Path backup = backUp(leader());
    client.revoke(grant("lost")).await();
    return new Places(backup, kept, client.changes(null, kept, false).join().cursor());
  }

  private List<Change> assertResumesAtTheGap(Places places) {
    assertThatThrownBy(() -> FencelineClient.await(client.changes(null, places.lost, false)))
        .isInstanceOfSatisfying(
            FencelineException.class, e -> assertThat(e.problem().is(Problem.Kind.GONE)).isTrue())
        .hasMessageEndingWith("go on after " + places.kept);
    return WatchTest.all(client, null, places.kept);
  }

  private void startAll() throws IOException {
    cluster.log.startAll();
    awaitReady(NODES);
  }

  private static Target grant(String patient) {
    return Targets.grant(patient, "app-0", "labs");
  }

  private FencelineClient partner() throws IOException {
    return cluster.client(cluster.files.profile().withToken(partnerToken()));
  }

  private String partnerToken() throws IOException {
    Apps apps = Apps.only(IntStream.range(0, APPS).mapToObj(i -> "app-" + i).toList());
    return cluster.files.issueToken("partner", Set.of(Role.AUDIT), apps, Tokens.LIFETIME).text();
  }
}
