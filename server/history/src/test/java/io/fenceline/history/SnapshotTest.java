package io.fenceline.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.fenceline.protocol.pb.Event;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Target;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class SnapshotTest extends Nodes {
  private final Script script = Script.random(5, 1_200);

  @Test
  void aSnapshotTakenWhileAppendingReplaysToTheSameLog() throws Exception {
    History source = open("n1");
    List<CompletableFuture<Void>> saves = new ArrayList<>();
    List<List<Event>> parts = Lists.partition(script.events, 300);
    for (List<Event> part : parts) {
      source.append(part);
      saves.add(source.save(temp.resolve("snapshot-" + saves.size())));
    }
    source.held(script.events.size()).join();

    History replica = open("n2");
    for (int i = 0; i < saves.size(); i++) {
      saves.get(i).join();
      replica.load(temp.resolve("snapshot-" + i));
      assertThat(replica.held(parts.get(i).getLast().getNumber())).isCompleted();
      feed(replica, script);
      assertThat(replica.checkpoint(Script.SIGNER)).isEqualTo(source.checkpoint(Script.SIGNER));
      script.assertHeldBy(replica, 97);
    }
  }

  @Test
  void loadingWakesWaitersAndLeavesTheSourceAlone() throws Exception {
    Path snapshot = temp.resolve("snapshot");
    open("n1", script).save(snapshot).join();
    Map<Path, ByteString> before = contents(snapshot);
    History replica = open("n2");
    CompletableFuture<Void> waiting = replica.completion(1, 1);

    replica.load(snapshot);
    assertThat(waiting).isCompleted();
    script.revoke(List.of(Script.grant("ann", "fit")));
    feed(replica, script);
    replica.save(temp.resolve("later")).join();
    replica.close();
    assertThat(contents(snapshot)).isEqualTo(before);
    assertThat(temp.resolve("n2")).isEmptyDirectory();
  }

  @Test
  void readersRunThroughLoads() throws Exception {
    History history = open("n1", script);
    history.save(temp.resolve("snapshot")).join();
    Receipt expected = history.compact(1).orElseThrow();
    AtomicBoolean loading = new AtomicBoolean(true);
    CompletableFuture<Void> reader =
        CompletableFuture.runAsync(() -> {
          while (loading.get()) {
            assertThat(history.compact(1)).contains(expected);
          }
        });
    for (int i = 0; i < 10; i++) {
      history.load(temp.resolve("snapshot"));
    }
    loading.set(false);
    reader.join();
  }

  @Test
  void aFailedLoadChangesNothing() throws Exception {
    History history = open("n1", script);
    Files.createDirectories(temp.resolve("empty/store"));

    assertThatThrownBy(() -> history.load(temp.resolve("absent"))).isInstanceOf(IOException.class);
    assertThatThrownBy(() -> history.load(temp.resolve("empty")))
        .hasMessageContaining("no saved state");
    script.assertHeldBy(history, 97);
  }

  @Test
  void aSnapshotKeepsAnEarlierReleasesFormatUntilALaterEntryComes() {
    EventRecorder recorder = new EventRecorder(ERA_LEAVES);
    for (int version = 2; version <= Key.FORMAT; version++) {
      recorder.record(
          script.events.get(version - 2).toBuilder().setEntryVersion(version).build(),
          (_, _) -> {});
      assertThat(new Unpacker(recorder.save()).number()).isEqualTo(version);
    }
  }

  @Test
  void anotherFormatIsRefusedByName() {
    assertThatThrownBy(() -> EventRecorder.restore(new Packer().number(Key.FORMAT + 1).finish()))
        .hasMessageContaining("history format " + (Key.FORMAT + 1));
  }

  @Test
  void openingDeletesOnlyItsOwnLeftovers() throws Exception {
    Path leftover = Files.createDirectories(temp.resolve("n1/store-1"));
    Path other = Files.writeString(temp.resolve("n1/notes.txt"), "keep");
    open("n1");
    assertThat(leftover).doesNotExist();
    assertThat(other).exists();
  }

  @Test
  void damageIsAnErrorAndNeverAnotherAnswer() throws Exception {
    History sound = open("n1", script);
    Path snapshot = temp.resolve("snapshot");
    sound.save(snapshot).join();
    Path original = files(snapshot, ".sst").getFirst();
    byte[] bytes = Files.readAllBytes(original);
    Object expected = answers(sound);
    int errors = 0;
    for (int offset = 0; offset < bytes.length; offset += bytes.length / 25) {
      Files.delete(original);
      flip(Files.write(original, bytes), offset);
      try (History damaged = open("n2")) {
        damaged.load(snapshot);
        assertThat(answers(damaged)).isEqualTo(expected);
      } catch (IOException | HistoryException e) {
        assertThat(e).hasMessageMatching("(?s).*(is damaged|cannot load).*");
        errors++;
      }
    }
    assertThat(errors).isGreaterThan(12);
  }

  private List<Object> answers(History history) {
    return List.of(
        ids(history, new Target("p7", "", ""), null, null, 100),
        script.facts.keySet().stream()
            .filter(id -> id % 251 == 1)
            .map(id -> history.full(id, Script.SIGNER))
            .toList());
  }

  private static Map<Path, ByteString> contents(Path directory) throws IOException {
    Map<Path, ByteString> contents = new HashMap<>();
    for (Path file : files(directory, "")) {
      contents.put(file, ByteString.copyFrom(Files.readAllBytes(file)));
    }
    return contents;
  }
}
