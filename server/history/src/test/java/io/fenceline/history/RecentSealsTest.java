package io.fenceline.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.receipt.Cause;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The newest seals stay in memory, and one can name every component of a fleet. */
class RecentSealsTest {
  private static final int SEALS = 200;
  private static final int COMPONENTS = 20_000;

  @Test
  void sealsWithManyDifferentFencesAreKeptOnlyUpToTheirBytes() {
    assertThat(keptOf(1) * COMPONENTS * Long.BYTES).isBetween(1L << 20, 16L << 20);
  }

  @Test
  void thoseThatShareTheirFencesAreAllKept() {
    assertThat(keptOf(0)).isEqualTo(SEALS);
  }

  /** Each seal's fences begin so many components later than those of the one before. */
  private static long keptOf(int shift) {
    Script script = new Script();
    EventRecorder recorder = new EventRecorder(1 << 20);
    for (int i = 0; i < SEALS; i++) {
      long id = script.revoke(List.of(Script.grant("p" + i, "app")));
      var seal = Script.range(id, id);
      for (int component = 1; component <= COMPONENTS; component++) {
        seal.addFenced(Script.fence(component + i * shift, 0, Cause.LEASE_EXPIRED));
      }
      script.seal(seal);
      script.seals.clear();
      script.events.forEach(event -> recorder.record(event, (_, _) -> {}));
      // Events are numbered by their place, so this one is replaced to free it.
      script.events.set(script.events.size() - 1, script.events.getFirst());
    }
    return LongStream.rangeClosed(1, SEALS)
        .filter(id -> recorder.recent().seals.ceiling(id).orElseThrow().last() == id)
        .count();
  }
}
