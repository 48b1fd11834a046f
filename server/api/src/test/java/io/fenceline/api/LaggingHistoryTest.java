package io.fenceline.api;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.protocol.pb.Answer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The log has sealed a revoke, and this node has the revoke but not yet its seal. */
class LaggingHistoryTest extends OnHeldNode {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          GET  | /v1/receipts/1                 | ``                            | "state":"complete"
          GET  | /v1/receipts/1?wait=1ms        | ``                            | "state":"complete"
          GET  | /v1/completion?first=1&last=1  | ``                            | "complete":true
          GET  | /v1/summary?first=1&last=1     | ``                            | "pending":0
          POST | /v1/searches                   | {}                            | "state":"complete"
          POST | /v1/revokes                    | {'patient':'p'}               | "state":"complete"
          POST | /v1/revokes/batch              | {'targets':[{'patient':'p'}]} | "complete":true
          """)
  void noReplySaysPending(String method, String uri, String body, String expected)
      throws Exception {
    node.applyRevokes(1);
    node.history().held(2).get();

    CompletableFuture<Http.Response> reply = http.sendAsync(method, uri, body);
    HeldService.Held asked = node.service().held.poll(10, SECONDS);
    assertThat(asked).as("the node asks the log before it answers").isNotNull();
    asked
        .answer()
        .complete(Answer.newBuilder().setFirstPosition(1).setRepeated(true).setEvent(3).build());
    assertThatThrownBy(() -> reply.get(100, MILLISECONDS)).isInstanceOf(TimeoutException.class);
    node.applySeal(1);

    assertThat(reply.get(10, SECONDS).raw().body()).contains(expected);
  }
}
