package io.fenceline.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.Status;
import io.fenceline.client.Targets;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Something changes while a node is paused, and that node is asked about it as it wakes. */
@Timeout(180)
class LaggingNodeIT {
  private static final String GRANT = "{\"patient\":\"new\",\"app\":\"a\",\"scope\":\"s\"}";
  private static final Map<String, String> REQUESTS =
      Map.of(
          "GET /v1/receipts/1", "",
          "GET /v1/receipts/1?format=full", "",
          "GET /v1/receipts/1?wait=5s", "",
          "GET /v1/completion?first=1&last=1", "",
          "POST /v1/searches", "{}",
          "POST /v1/lookups", GRANT,
          "POST /v1/grants", GRANT,
          "POST /v1/revokes", "{\"patient\":\"bob\"}",
          "POST /v1/compactions", "");

  @Test
  void aWithdrawnTokenGetsNoAnswerAndHasNoEffect(@TempDir Path directory) throws Exception {
    try (Cluster cluster = new Cluster(directory, 3)) {
      Map<String, NodeProcess> nodes = startAll(cluster);
      FencelineClient client = cluster.client(cluster.files.profile().withPatience(Cluster.START));
      client.revoke(Targets.patient("alice")).await();

      for (boolean leader : List.of(false, true, false, true)) {
        String paused = pick(client, leader);
        Token token = cluster.files.issueToken("lost", Role.ORDINARY);
        Http http = Http.to(cluster.files, paused, HttpClient.Version.HTTP_1_1).as(token.text());
        await().atMost(Cluster.START).until(() -> http.get("/v1/receipts/1").status() == 200);
        List<RawCaller> callers = new ArrayList<>();
        for (int i = 0; i < REQUESTS.size(); i++) {
          callers.add(cluster.closing(connected(http)));
        }
        RawCaller stream = cluster.closing(RawCaller.stream(http));
        stream.lineStarting("HTTP/1.1 200");

        nodes.get(paused).signal("STOP");
        FencelineClient.await(client.withdraw(token.id()));
        var next = callers.iterator();
        for (Map.Entry<String, String> request : REQUESTS.entrySet()) {
          String body = request.getValue();
          next.next().head(request.getKey(), "content-length: " + body.length()).write(body);
        }
        stream.chunk("1 grant " + GRANT + "\n");
        nodes.get(paused).signal("CONT");

        for (RawCaller caller : callers) {
          assertThat(caller.lineStarting("HTTP")).containsAnyOf(" 401 ", " 503 ");
        }
        assertThat(stream.lineStarting("1 ")).startsWith("1 problem");
      }
      assertThat(client.lookUp(Targets.grant("new", "a", "s")).join().ticket()).isNull();
      assertThat(client.revoke(Targets.patient("last")).await().id()).isEqualTo(2);
    }
  }

  @Test
  void noReadMissesARevoke(@TempDir Path directory) throws Exception {
    try (Cluster cluster = new Cluster(directory, 3)) {
      Map<String, NodeProcess> nodes = startAll(cluster);
      FencelineClient client = cluster.client(cluster.files.profile().withPatience(Cluster.START));
      for (int round = 0; round < 4; round++) {
        String patient = "p" + round;
        FencelineClient.await(client.grant(Grant.of(patient, "a", "s")));
        String paused = pick(client, round % 2 == 1);
        Http http = Http.to(cluster.files, paused, HttpClient.Version.HTTP_1_1);
        String named = "{'patient':'" + patient + "'";
        List<Read> reads =
            List.of(
                new Read("/v1/lookups", named + ",'app':'a','scope':'s'}", "/epoch", "1"),
                new Read("/v1/grants/list", named + "}", "/grants/0/live", "false"),
                new Read("/v1/revokes/preview", "{'targets':[" + named + "}]}", "/ended", "0"),
                new Read("/v1/searches", named + "}", "/receipts/0/target/patient", patient));
        // Each leaves a connection open, so that its next request waits in the node's socket.
        await()
            .atMost(Cluster.START)
            .until(() -> ask(http, reads).stream().allMatch(each -> each.join().status() == 200));

        nodes.get(paused).signal("STOP");
        client.revoke(Targets.patient(patient)).await();
        List<CompletableFuture<Http.Response>> replies = ask(http, reads);
        nodes.get(paused).signal("CONT");

        // Those that the node answers after it has caught up are held to the same rule.
        for (int fresh = 0; fresh < reads.size(); replies = ask(http, reads)) {
          fresh = 0;
          for (int i = 0; i < reads.size(); i++) {
            Http.Response reply = replies.get(i).join();
            if (reply.status() != 503) {
              assertThat(reply.json().at(reads.get(i).field).asText())
                  .as("%s", reply.raw().body())
                  .isEqualTo(reads.get(i).afterRevoke);
              fresh++;
            }
          }
        }
      }
    }
  }

  private record Read(String path, String body, String field, String afterRevoke) {}

  private static List<CompletableFuture<Http.Response>> ask(Http http, List<Read> reads) {
    return reads.stream().map(read -> http.sendAsync("POST", read.path, read.body)).toList();
  }

  private static Map<String, NodeProcess> startAll(Cluster cluster) throws IOException {
    Map<String, NodeProcess> nodes = new HashMap<>();
    for (String name : List.of("n1", "n2", "n3")) {
      nodes.put(name, cluster.closing(NodeProcess.start(cluster.files.configFile(name))));
    }
    return nodes;
  }

  private static String pick(FencelineClient client, boolean leader) {
    Status status = await().until(() -> client.status().join(), now -> now.leader() != null);
    return leader ? status.leader() : status.leader().equals("n1") ? "n2" : "n1";
  }

  private static RawCaller connected(Http http) throws IOException {
    RawCaller caller = new RawCaller(http).head("GET /healthz", "a: b");
    caller.lineStarting("{");
    return caller;
  }
}
