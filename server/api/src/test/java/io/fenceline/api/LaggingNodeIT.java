package io.fenceline.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.Status;
import io.fenceline.client.Targets;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A token is withdrawn while a node is paused, and then used on that node as it wakes. */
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
  void itGetsNoAnswerAndHasNoEffect(@TempDir Path directory) throws Exception {
    try (Cluster cluster = new Cluster(directory, 3)) {
      Map<String, NodeProcess> nodes = new HashMap<>();
      for (String name : List.of("n1", "n2", "n3")) {
        nodes.put(name, cluster.closing(NodeProcess.start(cluster.files.configFile(name))));
      }
      FencelineClient client = cluster.client(cluster.files.profile().withPatience(Cluster.START));
      client.revoke(Targets.patient("alice")).await();

      for (boolean leader : List.of(false, true, false, true)) {
        Status status = await().until(() -> client.status().join(), now -> now.leader() != null);
        String paused = leader ? status.leader() : status.leader().equals("n1") ? "n2" : "n1";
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

  private static RawCaller connected(Http http) throws IOException {
    RawCaller caller = new RawCaller(http).head("GET /healthz", "a: b");
    caller.lineStarting("{");
    return caller;
  }
}
