package io.fenceline.cli.witness;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.fenceline.harness.FreePorts;
import io.fenceline.receipt.Checkpoint;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.Base64;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the answers of someone else's witness mean, for a checkpoint of size 7. */
class WitnessClientTest {
  private static final Checkpoint.Signed SIZE_7 =
      new Checkpoint.Signed("fenceline/c\n7\n%s\n\n— n1 %s\n".formatted(zeros(32), zeros(68)), "");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "409 7,409 7 | history has FORKED",
        "409 7,409 root hashes differ | history has FORKED",
        "409 7,422 root hashes differ | history has FORKED",
        "409 3,409 7,409 7 | history has FORKED",
        "409 3,422 bad proof | history has FORKED",
        "409 7,409 9 | history has SHRUNK",
        "409 3,409 3 | refuses with 409",
        "409 busy | refuses with 409",
        "409 3,409 7,503 busy | refuses with 503",
      })
  void onlyAConflictAtTheSameSizeOrAFailedProofIsAFork(String script, String message)
      throws IOException {
    Queue<String> answers = new ArrayDeque<>(List.of(script.split(",", -1)));
    HttpServer witness =
        HttpServer.create(
            new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), FreePorts.one()),
            0,
            WitnessServer.PATH,
            exchange -> {
              try (exchange) {
                String[] answer = answers.remove().split(" ", 2);
                exchange.sendResponseHeaders(Integer.parseInt(answer[0]), 0);
                exchange.getResponseBody().write((answer[1] + "\n").getBytes(UTF_8));
              }
            });
    witness.start();
    try {
      var client =
          new WitnessClient(URI.create("http://127.0.0.1:" + witness.getAddress().getPort()));
      assertThatThrownBy(() -> client.cosign(SIZE_7, _ -> List.of())).hasMessageContaining(message);
    } finally {
      witness.stop(0);
    }
    assertThat(answers).isEmpty();
  }

  private static String zeros(int bytes) {
    return Base64.getEncoder().encodeToString(new byte[bytes]);
  }
}
