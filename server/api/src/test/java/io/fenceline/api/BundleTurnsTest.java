package io.fenceline.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.protocol.pb.Answer;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class BundleTurnsTest extends OnHeldNode {
  @Test
  void twoTokensBundlesAreMadeOneAfterTheOther() throws Exception {
    String body = "{'case': 'none'}";
    Http other = http.as(cluster.files.issueToken("other", Set.of(Role.AUDIT)).text());
    var first = http.sendAsync("POST", "/v1/bundles", body);
    HeldService.Held begun = node.service().held.poll(10, TimeUnit.SECONDS);
    var second = other.sendAsync("POST", "/v1/bundles", body);

    assertThat(node.service().held.poll(1, TimeUnit.SECONDS)).as("a second bundle").isNull();

    Answer current = Answer.newBuilder().setEvent(1).setIndex(1).build();
    begun.answer().complete(current);
    node.service().held.poll(10, TimeUnit.SECONDS).answer().complete(current);
    assertThat(first.get(10, TimeUnit.SECONDS).status()).isEqualTo(404);
    assertThat(second.get(10, TimeUnit.SECONDS).status()).isEqualTo(404);
  }
}
