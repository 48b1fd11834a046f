package io.fenceline.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.fenceline.base.Addresses;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Targets;
import java.net.http.HttpClient;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LeakedConnectionsIT {
  private static final int FILES = 1_024;

  @Test
  void theyLeaveTheLogTheFilesThatItNeeds(@TempDir Path directory) throws Exception {
    try (Cluster cluster = new Cluster(directory, 1)) {
      cluster.closing(
          NodeProcess.start(cluster.files.configFile("n1"), "1g", "prlimit", "--nofile=" + FILES));
      FencelineClient client = cluster.client(cluster.files.profile().withPatience(Cluster.START));
      client.revoke(Targets.patient("before")).await();
      Http http = Http.to(cluster.files, "n1", HttpClient.Version.HTTP_1_1);
      assertThat(http.get("/healthz").status()).isEqualTo(200);

      Queue<RawCaller> leaked = new ConcurrentLinkedQueue<>();
      IntStream.range(0, FILES * 5 / 8)
          .boxed()
          .gather(Gatherers.mapConcurrent(16, _ -> isServed(http, leaked)))
          .forEach(_ -> {});
      leaked.forEach(cluster::closing);

      long open = leaked.stream().filter(LeakedConnectionsIT::isAnswered).count();
      assertThat(open).isBetween(FILES / 4L, FILES / 2L);
      Http newcomer = Http.to(cluster.files, "n1", HttpClient.Version.HTTP_1_1);
      assertThat(newcomer.get("/v1/status").status()).isEqualTo(200);
      assertThat(http.send("POST", "/v1/compactions", "").status()).isEqualTo(200);
    }
  }

  @Test
  void soDoThoseToTheAgentsPort(@TempDir Path directory) throws Exception {
    try (Cluster cluster = new Cluster(directory, 1)) {
      cluster.closing(
          NodeProcess.start(cluster.files.configFile("n1"), "1g", "prlimit", "--nofile=" + FILES));
      FencelineClient client = cluster.client(cluster.files.profile().withPatience(Cluster.START));
      client.revoke(Targets.patient("before")).await();
      Http http = Http.to(cluster.files, "n1", HttpClient.Version.HTTP_1_1);

      var agents = Addresses.resolve(cluster.files.configs().getFirst().agentListen());
      for (int i = 0; i < 2 * FILES; i++) {
        cluster.closing(SocketChannel.open(agents));
      }

      assertThat(http.send("POST", "/v1/compactions", "").status()).isEqualTo(200);
      client.revoke(Targets.patient("after")).await();
    }
  }

  private static boolean isAnswered(RawCaller caller) {
    return catchThrowable(() -> caller.head("GET /healthz", "a: b").lineStarting("{")) == null;
  }

  private static boolean isServed(Http http, Queue<RawCaller> leaked) {
    return catchThrowable(() -> {
      RawCaller caller = new RawCaller(http);
      leaked.add(caller);
      caller.head("GET /healthz", "a: b").lineStarting("{");
    })
        == null;
  }
}
