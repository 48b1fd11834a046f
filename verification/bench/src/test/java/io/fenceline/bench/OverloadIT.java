package io.fenceline.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/**
 * Five times the peak, offered to a real node with an agent and guards. A fast machine keeps up
 * with that, so the rate doubles until it does not. Every step must spare singles and leases.
 */
@Isolated("it takes every core that it can get")
class OverloadIT {
  private static final String COMMAND =
      "bench fenceline-overload --nodes 1 --hosts 1 --guards 4"
          + " --grants 100000 --singles 200 --warmup 4 --seconds 5";

  private static final int FIRST_RATE = 750_000;
  private static final int LAST_RATE = 8 * FIRST_RATE;

  @TempDir Path directory;

  @Test
  void theExcessIsRefusedWhileSingleRevokesAndLeasesGoOn() throws Exception {
    int rate = FIRST_RATE;
    JsonNode report = run(rate);
    while (!report.get("batches").has(BareCaller.REFUSED) && rate < LAST_RATE) {
      assertThat(report.get("batches").fieldNames()).toIterable().containsExactly(BareCaller.DONE);
      assertOthersGoOn(report);
      rate *= 2;
      report = run(rate);
    }

    assertThat(report.get("batches").fieldNames())
        .toIterable()
        .containsExactly(BareCaller.DONE, BareCaller.REFUSED);
    assertOthersGoOn(report);
  }

  private static void assertOthersGoOn(JsonNode report) {
    assertThat(report.at("/singles/done/calls").asInt()).isEqualTo(5 * 200);
    assertThat(report.at("/singles/done/ms/max").asDouble()).isLessThan(5_000);
    for (String other : List.of("grants", "lookups")) {
      assertThat(report.get(other).fieldNames())
          .toIterable()
          .as("single %s keep their share beside batches of revokes", other)
          .containsExactly(BareCaller.DONE);
      assertThat(report.get(other).at("/done/calls").asInt()).isEqualTo(5 * 100);
    }
    assertThat(report.get("looks_without_lease").asInt()).isZero();
  }

  private JsonNode run(int rate) throws Exception {
    return Bench.run(COMMAND + " --rate=" + rate, directory);
  }
}
