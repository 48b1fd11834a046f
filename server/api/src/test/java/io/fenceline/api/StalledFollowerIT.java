package io.fenceline.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fenceline.base.Clock;
import io.fenceline.client.Targets;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class StalledFollowerIT extends OnOwnNodes {
  @Test
  void itIsNotReadyWhileItCannotKeepUp() throws Exception {
    String sick = othersThan(leader()).getFirst();
    var disk = new AtomicReference<>(CompletableFuture.<Void>completedFuture(null));
    cluster.log.stop(sick);
    cluster.log.start(config(sick), Clock.system(), () -> disk.get().join());
    Http http = Http.to(cluster.files, sick, HttpClient.Version.HTTP_2);
    await().atMost(Cluster.START).until(() -> http.get("/readyz").status() == 200);

    disk.set(new CompletableFuture<>());
    try {
      await()
          .atMost(Cluster.START)
          .pollInterval(Duration.ofMillis(10))
          .alias("the stalled node is not ready")
          .until(() -> {
            client.revoke(Targets.patient("p")).accepted().join();
            return http.get("/readyz").status() == 503;
          });
    } finally {
      disk.get().complete(null);
    }

    await().atMost(Cluster.START).until(() -> http.get("/readyz").status() == 200);
  }

  /** Its disk and its clock are sound, and its gate is open. */
  @Test
  void theStatusNamesAFollowerThatIsNotReadyForAnyReason() throws Exception {
    String sick = othersThan(leader()).getFirst();
    othersThan(sick).forEach(cluster.log::stop);
    Http http = Http.to(cluster.files, sick, HttpClient.Version.HTTP_2);
    await().atMost(Cluster.START).until(() -> http.get("/readyz").status() == 503);

    assertThat(cluster.servers.get(sick).service().status().join().getNodesList())
        .filteredOn(node -> node.getName().equals(sick))
        .singleElement()
        .satisfies(node -> assertThat(node.getTrouble()).isNotEmpty());
  }
}
