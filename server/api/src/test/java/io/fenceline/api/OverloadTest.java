package io.fenceline.api;

import static io.fenceline.client.FencelineClient.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.api.http.RequestKind;
import io.fenceline.base.Clock;
import io.fenceline.client.ApiProtocol;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Problem;
import io.fenceline.client.Targets;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A real node, whose disk is held until it has turned some of a flood away. */
@Timeout(120)
class OverloadTest {
  private static final int OFFERED = 5 * RequestKind.REVOKE.maxOpen;
  private static final String REFUSALS = "endpoint=\"POST /v1/revokes\",status=\"429\"";

  @Test
  void theExcessIsRefusedWithoutWaitingForTheLogAndTheRestCompletes(@TempDir Path directory)
      throws Exception {
    var disk = new AtomicReference<>(CompletableFuture.<Void>completedFuture(null));
    try (Cluster cluster = new Cluster(directory, 1)) {
      cluster.closing(
          Server.start(cluster.files.config("n1"), Clock.system(), () -> disk.get().join()));
      cluster.startAgent("h1");
      cluster.openGuards("h1", "cache", "team", List.of("cache-1"));
      FencelineClient client = cluster.client(cluster.files.profile());
      Http http = Http.to(cluster.files, "n1", HttpClient.Version.HTTP_2);
      String flood =
          IntStream.rangeClosed(1, OFFERED)
              .mapToObj(i -> i + " revoke key-" + i + " {'patient':'p" + i + "'}\n")
              .collect(joining());

      CompletableFuture<Http.Response> reply;
      disk.set(new CompletableFuture<>());
      try {
        reply = http.sendAsync("POST", "/v1/calls", flood);
        Awaitility.await()
            .atMost(Cluster.START)
            .until(() -> await(client.metrics("n1")).contains(REFUSALS));
      } finally {
        disk.get().complete(null);
      }

      List<Problem> refused = overloads(reply.get().raw().body());
      int admitted = OFFERED - refused.size();
      assertThat(refused).isNotEmpty().allMatch(each -> each.retryAfterMillis() > 0);
      assertThat(admitted).isGreaterThanOrEqualTo(RequestKind.REVOKE.maxOpen);
      assertThat(client.revoke(Targets.patient("last")).await().id()).isEqualTo(admitted + 1L);
      assertThat(await(client.completion(1, admitted)).complete()).isTrue();
    }
  }

  private static List<Problem> overloads(String lines) {
    return lines
        .lines()
        .map(line -> line.split(" ", 3))
        .filter(words -> words[1].equals(ApiProtocol.LINE_PROBLEM))
        .map(words -> ApiProtocol.decode(words[2].getBytes(UTF_8), Problem.class))
        .filter(problem -> problem.is(Problem.Kind.OVERLOADED))
        .toList();
  }
}
