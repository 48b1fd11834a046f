package io.fenceline.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.fenceline.protocol.pb.Event;
import io.fenceline.protocol.pb.Progress;
import io.fenceline.receipt.Cause;
import io.fenceline.receipt.Checkpoint;
import io.fenceline.receipt.ConsistencyProof;
import io.fenceline.receipt.Counts;
import io.fenceline.receipt.ExpiredHost;
import io.fenceline.receipt.Moment;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.ReceiptJson;
import io.fenceline.receipt.Roster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class HistoryTest extends Nodes {
  private final Script script = new Script();

  @Test
  void everyReceiptMatchesTheModelFromMemoryAndFromDisk() throws Exception {
    Script busy = Script.random(1, 2_000);
    History first = open("n1", busy);
    busy.assertHeldBy(first, 23);
    first.save(temp.resolve("snapshot")).join();
    History second = open("n2");
    second.load(temp.resolve("snapshot"));
    busy.assertHeldBy(second, 19);
    for (int version = 0; version < busy.versions.size(); version++) {
      assertThat(second.roster(version).map(Roster::members)).contains(busy.versions.get(version));
    }
    assertThat(second.roster(busy.versions.size())).isEmpty();
    assertThat(fatal).isEmpty();
  }

  @Test
  void staleWorkEndsAtTheSealOrTheBoundWhicheverIsFirst() throws Exception {
    script.change(1, 3, List.of());
    script.revoke(
        List.of(Script.grant("ann", "fit"), Script.grant("bo", "fit"), Script.grant("cy", "fit")));
    script.seal(Script.range(1, 1));
    script.nowMicros += 4_500_000;
    script.seal(Script.range(2, 2).addExpiredTables(1));
    History history = open("n1", script);

    assertThat(
            LongStream.of(1, 2, 3)
                .mapToObj(id -> history.compact(id).orElseThrow())
                .map(r -> Moment.micros(r.lastStale()) - Script.START_MICROS))
        .containsExactly(5_000L, 4_000_000L, 4_000_000L);
    assertThat(history.compact(2).orElseThrow().expiredHosts())
        .containsExactly(new ExpiredHost("host-1", 1, 3));
    assertThat(history.compact(3).orElseThrow().counts()).isEqualTo(new Counts(3, 0, 0, 3, 0));
    assertThat(history.compact(0)).isEmpty();
    assertThat(history.compact(4)).isEmpty();
  }

  @Test
  void theCompactFormStaysSmallWhenThousandsAreFenced() throws Exception {
    script.change(1, 2_000, List.of());
    IntStream.rangeClosed(2, 600).forEach(table -> script.change(table, 1, List.of()));
    script.revoke(List.of(Script.grant("ann", "fit")));
    script.seal(
        Script.range(1, 1)
            .addAllFenced(
                IntStream.rangeClosed(1, 1_500)
                    .mapToObj(c -> Script.fence(c, 0, Cause.EXITED))
                    .toList())
            .addAllExpiredTables(IntStream.rangeClosed(2, 600).boxed().toList()));
    History history = open("n1", script);

    Receipt compact = history.compact(1).orElseThrow();
    assertThat(compact.counts()).isEqualTo(new Counts(2_599, 500, 2_099, 0, 0));
    assertThat(compact.isAbridged()).isTrue();
    assertThat(ReceiptJson.write(compact).length).isLessThan(64 << 10);
    script.assertHeldBy(history, 1);
    assertNodeVerifies(history, List.of(1L));
  }

  @Test
  void theSecondVerifierAcceptsABusyHistory() throws Exception {
    Script busy = Script.random(7, 1_000);
    assertNodeVerifies(
        open("n1", busy), busy.seals.keySet().stream().filter(id -> id % 17 == 0).toList());
  }

  private void assertNodeVerifies(History history, List<Long> ids) throws Exception {
    Path key =
        Files.writeString(temp.resolve("cluster.pub"), Script.CLUSTER_KEY.publicKey().toString());
    List<String> command =
        new ArrayList<>(List.of("node", "../../receipt/verifier/verify.mjs", key.toString()));
    for (long id : ids) {
      command.add(
          Files.write(
                  temp.resolve(id + ".json"),
                  ReceiptJson.write(history.full(id, Script.SIGNER).orElseThrow()))
              .toString());
    }
    Process node = new ProcessBuilder(command).redirectErrorStream(true).start();
    assertThat(new String(node.getInputStream().readAllBytes(), UTF_8).lines())
        .hasSize(ids.size())
        .allMatch(line -> line.startsWith("VERIFIED"));
  }

  @Test
  void aPendingReceiptShowsTheLeadersProgress() throws Exception {
    IntStream.rangeClosed(1, 3).forEach(table -> script.change(table, 2, List.of()));
    script.revoke(List.of(Script.grant("ann", "fit")));
    History history = open("n1", script);
    Progress progress =
        Progress.newBuilder()
            .addPendingTables(1)
            .addExpiredTables(2)
            .putComponentsValue(2, Cause.EXITED.code())
            .putComponentsValue(5, 0)
            .build();

    Receipt receipt = history.pending(1, progress).orElseThrow();
    assertThat(receipt.components())
        .extracting(c -> c.outcome() + " " + c.cause())
        .containsExactly(
            "PENDING null",
            "FENCED EXITED",
            "FENCED LEASE_EXPIRED",
            "FENCED LEASE_EXPIRED",
            "PENDING null",
            "FENCED BLOCKED_AT_HOST");
    assertThat(receipt.counts()).isEqualTo(new Counts(6, 0, 4, 2, 1));
    assertThat(history.pending(1, Progress.getDefaultInstance()).orElseThrow().isComplete())
        .isFalse();
    assertThat(
            history
                .pending(1, Progress.newBuilder().setSealed(true).build())
                .orElseThrow()
                .counts()
                .pending())
        .isEqualTo(6);
  }

  @Test
  void aRangeCompletesOnlyOnceEveryPartIsSealed() throws Exception {
    History history = open("n1", script);
    CompletableFuture<Void> all = history.completion(1, 3);
    CompletableFuture<Void> last = history.completion(3, 3);
    script.revoke(Collections.nCopies(3, Script.grant("ann", "fit")));
    script.seal(Script.range(3, 3));
    script.seal(Script.range(1, 1));
    feed(history, script);
    last.get(10, TimeUnit.SECONDS);
    assertThat(all).isNotDone();

    script.seal(Script.range(2, 2));
    feed(history, script);
    all.get(10, TimeUnit.SECONDS);
    assertThat(history.completion(1, 3)).isCompleted();
  }

  @Test
  void waitersAreBoundedAndCancellingFreesAPlace() throws Exception {
    History history = open("n1", script);
    List<CompletableFuture<Void>> waiting =
        LongStream.rangeClosed(1, Waiters.LIMIT)
            .mapToObj(id -> history.completion(id, id))
            .toList();
    assertThatThrownBy(history.completion(1, 1)::join)
        .hasCauseInstanceOf(RejectedExecutionException.class);
    waiting.getFirst().cancel(false);
    CompletableFuture<Void> admitted = history.completion(1, 1);
    assertThat(admitted).isNotDone();

    history.close();
    assertThatThrownBy(admitted::join).hasMessageContaining("closed");
    assertThatThrownBy(() -> history.compact(1)).hasMessageContaining("closed");
  }

  @Test
  void anImpossibleEventStopsTheHistory() throws Exception {
    script.revoke(List.of(Script.grant("ann", "fit")));
    script.seal(Script.range(1, 1));
    History history = open("n1", script);
    script.seal(Script.range(1, 1).addExpiredTables(1));
    history.append(script.events);

    assertThatThrownBy(history.held(4)::join).hasMessageContaining("not open");
    assertThatThrownBy(() -> history.compact(1)).isInstanceOf(HistoryException.class);
    history.close();
    assertThat(fatal).singleElement().asString().contains("not open");
  }

  @Test
  void aMissingEventStopsTheHistory() throws Exception {
    script.change(1, 1, List.of());
    script.change(1, 1, List.of());
    History history = open("n1");
    history.append(List.of(script.events.get(0), script.events.get(2)));
    assertThatThrownBy(history.held(3)::join).hasMessageContaining("event 3 came after event 1");
  }

  @Test
  void checkpointsAreConsistentUnlessHistoryWasRewritten() throws Exception {
    Script busy = Script.random(2, 1_000);
    History history = open("n1");
    List<Checkpoint.Signed> kept = new ArrayList<>();
    for (List<Event> events : Lists.partition(busy.events, 40)) {
      history.append(events);
      history.held(events.getLast().getNumber()).join();
      kept.add(history.checkpoint(Script.CLUSTER_KEY.newSigner("n1", 1)));
    }
    long size = Script.VERIFIER.verify(kept.getLast()).size();
    for (Checkpoint.Signed old : kept) {
      Script.VERIFIER.verifyConsistency(
          old, kept.getLast(), history.consistency(Script.VERIFIER.verify(old).size(), size));
    }
    assertThatThrownBy(() -> history.consistency(1, size + 1))
        .isInstanceOf(IllegalArgumentException.class);

    History forged = open("n2", Script.random(3, 1_000));
    Checkpoint.Signed now = forged.checkpoint(Script.SIGNER);
    ConsistencyProof proof =
        forged.consistency(
            Script.VERIFIER.verify(kept.getFirst()).size(), Script.VERIFIER.verify(now).size());
    assertThatThrownBy(() -> Script.VERIFIER.verifyConsistency(kept.getFirst(), now, proof))
        .hasMessageContaining("does not extend");
  }

  @Test
  void aReceiptShowsNothingOfItsNeighbours() throws Exception {
    script.revoke(List.of(Script.grant("ann-1", "fit"), Script.grant("bob-2", "diet")));
    script.seal(Script.range(1, 2));
    History history = open("n1", script);
    Receipt ann = history.full(1, Script.SIGNER).orElseThrow();
    Receipt bob = history.full(2, Script.SIGNER).orElseThrow();

    assertThat(new String(ReceiptJson.write(ann), UTF_8))
        .doesNotContain("bob-2", "\"diet\"", bob.proof().salt());
  }

  @Test
  void proofsSpanThreeLevelsOfTiles() throws Exception {
    for (int i = 0; i < 7; i++) {
      long first = script.revoke(Collections.nCopies(10_000, Script.grant("ann", "fit")));
      script.seal(Script.range(first, script.position));
    }
    script.assertHeldBy(open("n1", script), 4_099);
  }
}
