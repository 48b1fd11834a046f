package io.fenceline.api;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.protocol.pb.Event;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An event that cannot be recorded stops the history by the same path as a full disk. */
class StoppedHistoryTest extends OnHeldNode {
  @Test
  void aCallerIsSentToAnotherNode() throws Exception {
    node.applyRevokes(1);
    node.history().append(List.of(Event.newBuilder().setNumber(3).build()));
    assertThatThrownBy(() -> node.history().held(3).get(10, SECONDS))
        .hasMessageContaining("the history has stopped");

    Http.Response reply = http.sendAsync("GET", "/v1/receipts/1", "").get(10, SECONDS);

    assertThat(reply.status()).isEqualTo(503);
    assertThat(reply.detail()).contains("try another");
  }
}
