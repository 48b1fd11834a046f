package io.fenceline.cli.evidence;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.cli.witness.WitnessClient.Ahead;
import java.net.URI;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/**
 * A witness that is ahead of a checkpoint, because others use it too or because history is lost.
 */
class WitnessOptionTest {
  private static final URI WITNESS = URI.create("http://127.0.0.1:7480");

  private final AtomicLong size = new AtomicLong(100);

  @Test
  void aHistoryThatOnlyGrowsIsNotSaidToHaveShrunk() {
    assertThatThrownBy(() -> WitnessOption.fresh(() -> behind(size.get(), size.addAndGet(10))))
        .hasMessageContaining("try again")
        .hasMessageNotContaining("SHRUNK");
  }

  @Test
  void oneThatStaysBelowWhatTheWitnessHadSeenBeforeIs() {
    assertThatThrownBy(() -> WitnessOption.fresh(() -> behind(size.addAndGet(10), 1_000)))
        .hasMessageContaining("history has SHRUNK");
  }

  @Test
  void aLaterFetchThatTheWitnessTakesIsReturned() {
    String result = WitnessOption.fresh(() -> size.addAndGet(10) < 130 ? behind(110, 130) : "done");

    assertThat(result).isEqualTo("done");
  }

  private static String behind(long shown, long seen) {
    throw new Ahead(WITNESS, seen, shown);
  }
}
