package io.fenceline.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fenceline.log.ledger.Ledger;
import io.fenceline.log.ledger.ReadAhead;
import io.fenceline.log.ledger.SettledEntries;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.LogEntry;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.RollCall;
import io.fenceline.protocol.pb.Seal;
import io.fenceline.protocol.pb.Sealed;
import io.fenceline.protocol.pb.Target;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** No log is replayed over a restored backup, so all of its parts must be of one moment. */
class BackupTest extends OnOneNode {
  private static final int BEFORE = 10;

  private long index;

  @Test
  void aBackupTakenUnderLoadHoldsExactlyWhatCameBeforeIt() throws Exception {
    Path copy = directory.resolve("restored");
    Backups.restore(backUpWhileRevoking(), copy);
    try (WorkingState restored = open(copy)) {
      restored.loadBackup();
      Ledger ledger = restored.ledger();
      restored.history().completion(1, BEFORE).get(1, TimeUnit.MINUTES);
      assertThat(restored.history().position()).isEqualTo(ledger.position());
      assertThat(ledger.position()).isEqualTo(BEFORE);
      assertThat(ledger.calledThrough()).as("the roll calls").isEqualTo(BEFORE);
      restored.history().called(BEFORE).get(1, TimeUnit.MINUTES);
      assertThat(ledger.cells().part(0, 2).getEpochsList()).containsExactly(BEFORE, 0);

      LogEntry.Builder refound = founding().toBuilder();
      refound
          .getFoundBuilder()
          .setCluster(7)
          .setRestoredCluster(ledger.cluster())
          .setRestoredEvent(ledger.event());
      apply(restored, refound.build());
      Answer answer = apply(restored, revoking(OTHER));
      restored.history().held(answer.getEvent()).get(1, TimeUnit.MINUTES);
      assertThat(restored.history().compact(answer.getEach(0).getFirstPosition()))
          .hasValueSatisfying(receipt -> assertThat(receipt.target().patient()).isEqualTo("p2"));
    }
  }

  @Test
  void aSurvivorsRowsCatchUpWithAHistoryThatItsSnapshotSavedLater() throws Exception {
    Path early = Files.createDirectory(directory.resolve("early"));
    Path snapshot = Files.createDirectory(directory.resolve("snapshot"));
    LogEntry revoke = revoking(OTHER);
    long at;
    try (WorkingState live = open(directory.resolve("survivor"))) {
      apply(live, founding());
      live.save(early).get();
      at = apply(live, revoke).getIndex();
      live.save(snapshot).get();
    }
    Files.move(snapshot.resolve("ledger"), early.resolve("unused"));
    Files.move(early.resolve("ledger"), snapshot.resolve("ledger"));

    try (WorkingState lost = open(directory.resolve("lost"))) {
      lost.load(snapshot);
      SettledEntries entries = new SettledEntries(lost.ledger());
      assertThatThrownBy(() -> LostLog.evenOut(lost, entries))
          .hasMessageContaining("lacks entries");
      entries.add(at, revoke);
      entries.add(at + 1, revoke);

      LostLog.evenOut(lost, entries);

      assertThat(lost.ledger().event()).isEqualTo(lost.history().event());
      assertThat(entries.unsettled()).hasSize(1);
    }
  }

  @Test
  void aBackupFailsIfItsNodeSkipsTheEntriesThatItWaitsFor() throws Exception {
    Path snapshot = Files.createDirectory(directory.resolve("snapshot"));
    try (WorkingState lagging = open(directory.resolve("lagging"));
        WorkingState leader = open(directory.resolve("leader"))) {
      var seal = Sealed.newBuilder().addSeals(Seal.newBuilder().setFirst(1).setLast(1));
      for (LogEntry entry :
          List.of(founding(), revoking(LABS), founding().toBuilder().setSeals(seal).build())) {
        apply(lagging, entry);
        apply(leader, entry);
      }
      CompletableFuture<Path> backup = lagging.backUp("", true);
      apply(leader, rollCall(1));
      apply(leader, revoking(NOTES));
      leader.save(snapshot).join();

      lagging.load(snapshot);
      apply(lagging, rollCall(2));

      assertThatThrownBy(backup::join).hasMessageContaining("fell behind");
      assertThat(directory.resolve("lagging").resolve(Backups.TAKEN)).isEmptyDirectory();
    }
  }

  private LogEntry rollCall(long position) throws IOException {
    var call = RollCall.newBuilder().setFirst(position).setLast(position);
    return founding().toBuilder().setRollCall(call).build();
  }

  private Path backUpWhileRevoking() throws IOException {
    List<LogEntry> later = List.of(revoking(LABS), revoking(NOTES));
    try (WorkingState state = open(directory.resolve("lost"))) {
      apply(state, founding());
      apply(state, entryOf(OneNode.granting(List.of(LABS, NOTES))));
      for (int i = 0; i < BEFORE; i++) {
        apply(state, later.getFirst());
      }
      CompletableFuture<Path> backup = state.backUp("", true);
      later.forEach(entry -> apply(state, entry));
      var seal = Seal.newBuilder().setFirst(1).setLast(BEFORE + 1);
      apply(state, founding().toBuilder().setSeals(Sealed.newBuilder().addSeals(seal)).build());
      // The backup must wait for the roll call too, so it has time to finish without.
      await().during(Duration.ofMillis(500)).until(() -> !backup.isDone());
      var call = RollCall.newBuilder().setFirst(1).setLast(BEFORE + 1);
      apply(state, founding().toBuilder().setRollCall(call).build());
      do {
        later.forEach(entry -> apply(state, entry));
      } while (!backup.isDone());
      return backup.join();
    }
  }

  private Answer apply(WorkingState state, LogEntry entry) {
    return state.ledger().apply(++index, entry, ReadAhead.NONE, true);
  }

  private LogEntry founding() throws IOException {
    return LogEntry.parseFrom(node.entries.getFirst().data().duplicate());
  }

  private LogEntry revoking(Target target) throws IOException {
    return entryOf(OneNode.revoking("", target));
  }

  private LogEntry entryOf(Request request) throws IOException {
    node.offer(request).cancel(false);
    node.core.step();
    return LogEntry.parseFrom(node.entries.getLast().data().duplicate());
  }

  private static WorkingState open(Path directory) throws IOException {
    return new WorkingState(directory, "n1", Throwable::printStackTrace);
  }
}
