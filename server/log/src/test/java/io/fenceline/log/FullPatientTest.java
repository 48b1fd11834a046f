package io.fenceline.log;

import static io.fenceline.log.OneNode.granting;
import static io.fenceline.log.OneNode.target;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.harness.KnownBug;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FullPatientTest extends OnOneNode {
  @Test
  @KnownBug(name = "ended-grants-fill-a-patient", failsWith = "why another app's grant is refused")
  void revokingACarelessAppGivesItsPatientRoomAgain() {
    node.grantAll(
        IntStream.range(0, Limits.GRANTS_PER_PATIENT)
            .mapToObj(i -> target("ann", "careless", "session-" + i))
            .toList());
    long id = node.revoke(target("ann", "careless", ""));
    node.pass(60_000);
    assertThat(node.sealOf(id)).isPresent();

    assertThat(node.ask(granting(target("ann", "diary", "labs"), 0)).getRejection().getReason())
        .as("why another app's grant is refused")
        .isEmpty();
  }
}
