package io.fenceline.history;

import static io.fenceline.history.Script.SIGNER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * Wherever a bit changes, a receipt is either right or named as lost, and a peer supplies the rest.
 */
class MendingTest extends Nodes {
  private final Script script = Script.random(7, 500);

  @Test
  void everyPartOfATableCanBeCutOutAndSuppliedAgain() throws Exception {
    History sound = open("sound", script);
    int salvaged = 0;
    int withLoss = 0;
    for (int percent = 0; percent <= 100; percent += 5) {
      Path snapshot = damagedSnapshot(sound, percent);
      try {
        History.check(snapshot, true);
      } catch (TableFiles.DamageException _) {
        // The saved state is hit, so the node needs another's whole snapshot.
        continue;
      }
      History history = open("at" + percent);
      history.salvage(snapshot);
      history.mending().countLoss();
      salvaged++;
      withLoss += history.mending().lostReceipts().isEmpty() ? 0 : 1;

      assertRightOrNamed(history, sound);
      mend(history, sound);
      script.assertHeldBy(history, 29);
      assertThat(history.mending().describeLoss()).isEmpty();
    }
    assertThat(salvaged).isGreaterThan(14);
    assertThat(withLoss).isGreaterThan(8);
    assertThat(fatal).isEmpty();
  }

  @Test
  void aLostTileIsComputedAgainWithoutAnyPeer() throws Exception {
    History sound = open("sound", script);
    int regained = 0;
    for (int percent = 5; percent < 100; percent += 5) {
      Path snapshot = damagedSnapshot(sound, percent);
      try {
        History.check(snapshot, true);
      } catch (TableFiles.DamageException _) {
        continue;
      }
      History counted = open("counted" + percent);
      counted.salvage(snapshot);
      counted.mending().countLoss();
      History mended = open("mended" + percent);
      mended.salvage(snapshot);
      mended.mending().recompute();
      mended.mending().countLoss();

      assertRightOrNamed(mended, sound);
      if (!counted.mending().lostReceipts().isEmpty()
          && mended.mending().lostReceipts().isEmpty()) {
        regained++;
      }
    }
    assertThat(regained).as("faults that cost proofs, and then none").isPositive();
    assertThat(fatal).isEmpty();
  }

  @Test
  void aRunningHistoryMendsItselfAndKeepsWhatComesMeanwhile() throws Exception {
    History sound = open("sound", script);
    History history = open("damaged", script);
    history.save(temp.resolve("flushed")).join();
    Path table = largest(temp.resolve("damaged"));
    flip(table, (int) Files.size(table) / 2);
    history.mending().suspect();

    CompletableFuture<Void> appending =
        CompletableFuture.runAsync(() -> {
          for (int i = 0; i < 300; i++) {
            long id = script.revoke(List.of(Script.grant("later" + i, "app")));
            script.seal(Script.range(id, id));
            history.append(script.events.subList(script.events.size() - 2, script.events.size()));
          }
        });
    assertThat(history.mending().salvageIfSuspect()).isTrue();
    appending.join();

    assertThat(history.mending().wanted()).isPresent();
    mend(history, sound);
    script.assertHeldBy(history, 7);
  }

  @Test
  void aSnapshotWithLostRecordsDoesNotTakeThemFromANodeThatHasThem() throws Exception {
    History sound = open("sound", script);
    History damaged = open("damaged");
    damaged.salvage(damagedSnapshot(sound, 50));
    damaged.save(temp.resolve("with-loss")).join();
    History empty = open("empty");

    assertThat(sound.load(temp.resolve("with-loss"))).as("it needs a snapshot").isTrue();
    assertThat(empty.load(temp.resolve("with-loss"))).isFalse();

    assertThat(sound.mending().wanted()).isEmpty();
    script.assertHeldBy(sound, 3);
    assertThat(empty.mending().wanted()).isEqualTo(damaged.mending().wanted()).isPresent();
    assertThat(empty.mending().supply(damaged.mending().wanted().orElseThrow())).isEmpty();
  }

  private Path damagedSnapshot(History history, int percent) throws IOException {
    Path saved = temp.resolve("saved" + percent);
    history.save(saved).join();
    Path table = largest(saved);
    // The table is a link to the history's own.
    byte[] bytes = Files.readAllBytes(table);
    Files.delete(table);
    flip(Files.write(table, bytes), (int) ((bytes.length - 1L) * percent / 100));
    assertThatThrownBy(() -> TableFiles.check(table))
        .isInstanceOf(TableFiles.DamageException.class);
    return saved;
  }

  private void assertRightOrNamed(History history, History sound) {
    for (long id : script.facts.keySet()) {
      if (id % 11 != 0) {
        continue;
      }
      if (history.mending().lostReceipts().contains(id)) {
        assertThatThrownBy(() -> history.full(id, SIGNER), "receipt %s", id)
            .hasMessageContaining("has lost");
      } else {
        assertThat(history.full(id, SIGNER)).isEqualTo(sound.full(id, SIGNER));
      }
    }
  }

  private static void mend(History history, History from) {
    while (history.mending().wanted().isPresent()) {
      ByteString wanted = history.mending().wanted().orElseThrow();
      assertThat(history.mending().take(from.mending().supply(wanted).orElseThrow())).isTrue();
    }
  }

  private static Path largest(Path directory) throws IOException {
    return Collections.max(
        files(directory, ".sst"), Comparator.comparingLong(file -> file.toFile().length()));
  }
}
