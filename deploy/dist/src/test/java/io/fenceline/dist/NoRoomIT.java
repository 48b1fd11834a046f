package io.fenceline.dist;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.Grant;
import java.time.Instant;
import org.junit.jupiter.api.Test;

/** A token's limit of new apps is refused as a full disk is, and is easier to reach. */
class NoRoomIT extends OnLocalCluster {
  @Test
  void aFileOfGrantsStillBringsAnEndForwardAndNamesTheRest() throws Exception {
    Grant late = Grant.of("late", "diary", "labs");
    client.grant(late).get();
    Instant end = Instant.parse("2090-01-01T00:00:00Z");
    StringBuilder rows = new StringBuilder("patient,app,scope,ends\n");
    for (int i = 0; i < 125_000; i++) {
      rows.append("p%d,app%d,labs,\n".formatted(i, i));
    }
    write("grants.csv", rows + "late,diary,labs," + end + "\nlast,another,labs,\n");

    Shell.Result result = shell.fenceline("grant --file grants.csv");

    assertThat(client.lookUp(late.target()).get().ends()).isEqualTo(end);
    assertThat(result.out()).contains("NOT GRANTED");
    assertThat(result.status()).isEqualTo(4);
  }
}
