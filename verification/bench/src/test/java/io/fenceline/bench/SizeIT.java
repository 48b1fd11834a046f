package io.fenceline.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SizeIT {
  @Test
  void aNodeServesGeneratedGrantsAsIfTheyHadBeenLoaded(@TempDir Path directory) throws Exception {
    JsonNode check = Bench.run("bench size --nodes 1 --generated 80000 load=10000", directory);

    assertThat(check.get("grants_read").asInt()).isEqualTo(90_000);
    assertThat(check.get("live_grants").asInt()).isBetween(83_000, 85_000);
    assertThat(check.get("wrong").asInt()).isZero();
  }
}
