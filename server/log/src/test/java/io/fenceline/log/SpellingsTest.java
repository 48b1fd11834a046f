package io.fenceline.log;

import static io.fenceline.log.OneNode.target;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.log.ledger.Ledger;
import io.fenceline.protocol.pb.LookupRequest;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.StillLive;
import io.fenceline.protocol.pb.Target;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SpellingsTest extends OnOneNode {
  @ParameterizedTest
  @CsvSource({"Patient/1, 1", "1, Patient/1", "Patient0, Patient/Patient0", "p1, Patient/p1"})
  void theOnlyPatientIsFoundUnderItsOtherSpellingBeforeAndAfterARestart(
      String held, String asked, @TempDir Path scratch) throws IOException {
    Target grant = target(held, "app", "labs");
    node.grant(grant, 0);
    Request preview =
        Request.newBuilder()
            .setPreview(LookupRequest.newBuilder().addTargets(target(asked, "app", "labs")))
            .build();

    node.checkpoint(scratch.resolve("copy"));
    try (RocksStore copy = new RocksStore(scratch.resolve("copy"))) {
      Ledger restarted = new Ledger(copy, _ -> {}, new Ledger.Retention(16, 4));
      for (Ledger ledger : List.of(node.ledger, restarted)) {
        assertThat(ledger.read(preview).getStillLiveList())
            .extracting(StillLive::getTarget)
            .containsExactly(grant);
      }
    }
  }
}
