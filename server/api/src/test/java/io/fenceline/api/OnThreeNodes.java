package io.fenceline.api;

import io.fenceline.client.FencelineClient;
import java.net.http.HttpClient;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** Gives a class's tests three real nodes, the Java client, and plain HTTP to a follower. */
abstract class OnThreeNodes {
  static Cluster cluster;
  static FencelineClient client;
  static Http http;

  @BeforeAll
  static void startNodes(@TempDir Path directory) throws Exception {
    cluster = Cluster.start(directory, 3);
    client = cluster.client(cluster.files.profile());
    http = Http.to(cluster.files, cluster.follower(), HttpClient.Version.HTTP_2);
  }

  @AfterAll
  static void stopNodes() throws Exception {
    cluster.close();
  }
}
