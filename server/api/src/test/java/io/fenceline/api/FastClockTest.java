package io.fenceline.api;

import static io.fenceline.client.ApiProtocol.CLOSES;
import static io.fenceline.client.ApiProtocol.ONLY_NAMED;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.GrantState;
import io.fenceline.protocol.pb.GrantState.Refusal;
import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A node whose clock is ahead of the log's, so that it has passed an end which the log has not. */
class FastClockTest extends OnHeldNode {
  @ParameterizedTest
  @EnumSource(names = {"REFUSAL_HELD", "REFUSAL_UNSTATED"})
  void itStillSaysThatAHoldRefusedTheGrant(Refusal stated) throws Exception {
    String grant =
        "{'patient':'ann','app':'diary','scope':'labs','ends':'%s'}"
            .formatted(Instant.ofEpochSecond(Instant.now().getEpochSecond() - 1_800));
    var reply = http.sendAsync("POST", "/v1/grants", grant, CLOSES, ONLY_NAMED);

    var refused = GrantState.newBuilder().setRefusal(stated).setHold(7).setHoldCase("case");
    node.service()
        .held
        .poll(30, SECONDS)
        .answer()
        .complete(Answer.newBuilder().addGrants(refused).build());

    assertThat(reply.join().status()).isEqualTo(409);
    assertThat(reply.join().json().at("/hold/id").asLong()).isEqualTo(7);
  }
}
