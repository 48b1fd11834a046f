package io.fenceline.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.protocol.pb.Event;
import io.fenceline.receipt.Target;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Revokes of a patient who has thousands of apps. */
class WideChunksTest extends Nodes {
  private static final Target ANN = new Target("ann", "", "");
  private static final List<String> APPS =
      IntStream.range(0, 10_000).mapToObj(i -> "app-%0100d".formatted(i)).toList();

  @Test
  void theRecordsThatASearchReadsHaveNoneOfTheApps() {
    List<Integer> sizes = new ArrayList<>();
    EventRecorder recorder = new EventRecorder(ERA_LEAVES);

    for (Event event : wideRevokes(Key.FORMAT).events) {
      recorder.record(
          event,
          (key, value) -> {
            if (key.kind() == Key.Kind.REVOKES) {
              sizes.add(value.length);
            }
          });
    }

    assertThat(sizes).hasSize(5).allMatch(bytes -> bytes < 100);
  }

  @ParameterizedTest
  @ValueSource(ints = {8, Key.FORMAT})
  void theStreamHasThemAll(int entryVersion) throws Exception {
    History history = open("n1", wideRevokes(entryVersion));

    for (long id = 1; id <= 5; id++) {
      Changes.Entry entry = history.changes(id - 1, id).entries().getFirst();
      assertThat(entry.revoke().id()).isEqualTo(id);
      assertThat(entry.apps()).isEqualTo(APPS);
    }
    assertThat(ids(history, ANN, null, null, 2)).containsExactly(1L, 2L, 3L, 4L, 5L);
  }

  private static Script wideRevokes(int entryVersion) {
    Script script = new Script();
    for (int i = 0; i < 5; i++) {
      script.revoke(List.of(ANN));
      Event.Builder event = script.events.removeLast().toBuilder().setEntryVersion(entryVersion);
      event.getRevokedBuilder().getItemsBuilder(0).addAllApps(APPS);
      script.events.add(event.build());
    }
    return script;
  }
}
