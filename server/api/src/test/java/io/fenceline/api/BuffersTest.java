package io.fenceline.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fenceline.api.http.ApiLimits;
import io.fenceline.api.http.Dispatcher;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.FencelineException;
import io.fenceline.client.Grant;
import io.fenceline.client.Problem;
import io.fenceline.client.Targets;
import io.fenceline.protocol.pb.Answer;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What a caller can make a node or the client keep in memory, and for how long. */
@Timeout(60)
class BuffersTest extends OnHeldNode {
  private static final ApiLimits LIMITS = new ApiLimits(64 << 20, Duration.ofSeconds(2));

  @Override
  ApiLimits limits() {
    return LIMITS;
  }

  @Test
  void streamsThatAreNeverReadStayWithinTheirTokensShareAndAreCutOff() throws Exception {
    Http hog = as("hog", Role.GRANT);
    String lines = "1 lookup {}\n".repeat(5_000);
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      List<Future<?>> streams = new ArrayList<>();
      for (int i = 0; i < 20; i++) {
        RawCaller stream = RawCaller.stream(hog);
        streams.add(threads.submit(() -> writeUntilCutOff(stream, lines, true)));
      }
      double most = 0;
      while (!streams.stream().allMatch(Future::isDone)) {
        most = Math.max(most, held("calls"));
        Thread.sleep(20);
      }
      assertThat(most).isBetween(1e6, 0.8 * LIMITS.callBytes());
    }
    await().until(() -> held("calls") < 20_000);
  }

  @Test
  void batchesAreWeighedBeforeTheyAreReadAndLeaveRoomForOthers() throws Exception {
    Http hog = as("hog", Role.REVOKE);
    String declared = "content-length: " + (1 << 20);
    try (RawCaller _ = new RawCaller(hog).head("POST /v1/revokes/batch", declared)) {
      await().until(() -> held("batches") == 4 << 20);
      try (RawCaller second = new RawCaller(hog).head("POST /v1/revokes/batch", declared);
          RawCaller chunked =
              new RawCaller(hog).head("POST /v1/revokes/batch", "transfer-encoding: chunked")) {
        assertThat(second.lineStarting("HTTP")).contains("429");
        assertThat(chunked.chunk("{").lineStarting("HTTP")).contains("429");
      }
      var _ = hog.sendAsync("POST", "/v1/revokes", "{'patient':'p'}");
      var _ = http.sendAsync("POST", "/v1/revokes/batch", "{'targets':[{'patient':'p'}]}");
      await().until(() -> node.service().held.size() == 2);
    }
    await().until(() -> held("batches") < 1_000);
  }

  @Test
  void aBodyThatIsOneHugeTextIsRefusedWithItsCause() {
    String body = "{'targets':[{'patient':'" + "x".repeat(900_000) + "'}]}";
    assertThat(http.post("/v1/revokes/batch", body).detail()).contains("too long");
    assertThat(node.service().held).isEmpty();
  }

  @Test
  void waitsAreLimitedInBytesForEachToken() throws Exception {
    node.applyRevokes(1);
    Http hog = as("hog", Role.AUDIT);
    List<CompletableFuture<Http.Response>> waits = new ArrayList<>();
    hog.get("/readyz");
    for (int i = 0; i < 1_000; i++) {
      waits.add(hog.sendAsync("GET", "/v1/receipts/1?wait=30s", "", "padding", "x".repeat(6_000)));
    }
    await().until(() -> waits.stream().anyMatch(CompletableFuture::isDone));

    assertThat(held("calls")).isLessThan(0.51 * LIMITS.callBytes());
    node.applySeal(1);
    assertThat(waits.stream().map(wait -> wait.join().status())).containsOnly(200, 429);
  }

  @Test
  void aCallerWithNoTokenThatNeverReadsIsCutOffAtOnce() throws Exception {
    long began = System.nanoTime();
    writeUntilCutOff(new RawCaller(http), "GET /openapi.yaml HTTP/1.1\r\nhost: x\r\n\r\n", false);

    assertThat(Duration.ofNanos(System.nanoTime() - began).toMillis())
        .isLessThan(Dispatcher.SEND_MILLIS);
    assertThat(http.get("/readyz").status()).isEqualTo(200);
  }

  @Test
  void onlySoManyRequestsMayQueueBehindOneThatWaits() throws Exception {
    node.applyRevokes(1);
    String probe = "GET /readyz HTTP/1.1\r\nhost: x\r\n\r\n";
    try (RawCaller few = new RawCaller(http).head("GET /v1/receipts/1?wait=30s", "a: b");
        RawCaller many = new RawCaller(http).head("GET /v1/receipts/1?wait=30s", "a: b")) {
      few.write(probe.repeat(20));
      assertThatThrownBy(() -> many.write(probe.repeat(400)).lineStarting("HTTP"))
          .isInstanceOf(IOException.class)
          .hasMessageNotContaining("timed out");
      node.applySeal(1);
      for (int i = 0; i < 21; i++) {
        assertThat(few.lineStarting("HTTP")).contains("200");
      }
    }
  }

  @Test
  void aConnectionIsClosedOnlyWhenNoCallHasBeenOpenOnItForAWhile() throws Exception {
    try (RawCaller busy = RawCaller.stream(http);
        RawCaller slow = new RawCaller(http).head("POST /v1/revokes", "content-length: 15")) {
      slow.write("{\"patient\":\"p\"}");
      for (int i = 1; i <= 25; i++) {
        busy.chunk(i + " lookup {}\n").lineStarting(i + " problem");
        Thread.sleep(200);
      }
      node.applyRevokes(1);
      node.service()
          .held
          .take()
          .answer()
          .complete(Answer.newBuilder().setFirstPosition(1).setEvent(2).build());

      assertThat(slow.lineStarting("HTTP")).contains("202");
      assertThatThrownBy(() -> busy.lineStarting("26")).hasMessageContaining("closed before");
    }
  }

  @Test
  void theClientLetsGoOfFailedCallsThatQueueBehindLiveOnes() throws Exception {
    node.service().inTouch = false;
    FencelineClient client =
        cluster.client(cluster.files.profile().withPatience(Duration.ofSeconds(1)));
    client.revoke(Targets.patient("p"));
    var lookup = new WeakReference<>(client.lookUp(Targets.grant("p", "a", "s")));

    await()
        .atMost(Duration.ofSeconds(15))
        .until(() -> {
          client.revoke(Targets.patient("p"));
          System.gc();
          return lookup.refersTo(null);
        });
  }

  @Test
  void theClientHoldsOnlySoManyBytes() throws Exception {
    node.service().inTouch = false;
    FencelineClient client = cluster.client(cluster.files.profile());
    List<Grant> large = Collections.nCopies(10_000, Grant.of("p".repeat(128), "a", "s"));

    var calls = IntStream.range(0, 100).mapToObj(_ -> client.grantBatch(large, false)).toList();

    assertThat(calls.subList(0, 50)).noneMatch(CompletableFuture::isDone);
    assertThatThrownBy(() -> FencelineClient.await(calls.getLast()))
        .isInstanceOfSatisfying(
            FencelineException.class,
            refusal -> assertThat(refusal.problem().is(Problem.Kind.OVERLOADED)).isTrue());
    calls.forEach(call -> call.cancel(false));
    await().until(() -> !client.grantBatch(large, false).isDone());
  }

  private static void writeUntilCutOff(RawCaller caller, String text, boolean chunked) {
    assertThatThrownBy(
            () -> {
              try (caller) {
                while (true) {
                  var _ = chunked ? caller.chunk(text) : caller.write(text);
                }
              }
            })
        .isInstanceOf(IOException.class);
  }

  private Http as(String name, Role role) throws IOException {
    return http.as(cluster.files.issueToken(name, Set.of(role)).text());
  }

  private double held(String kind) {
    String name = "fenceline_api_held_bytes{kind=\"" + kind + "\"} ";
    String metrics = http.get("/metrics").raw().body();
    String line = metrics.lines().filter(each -> each.startsWith(name)).findAny().orElseThrow();
    return Double.parseDouble(line.substring(name.length()));
  }
}
