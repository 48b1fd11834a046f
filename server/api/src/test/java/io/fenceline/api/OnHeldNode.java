package io.fenceline.api;

import io.fenceline.api.http.ApiLimits;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a new {@link HeldNode}, and a plain HTTPS client for it. */
abstract class OnHeldNode {
  Cluster cluster;
  HeldNode node;
  Http http;

  @BeforeEach
  void start(@TempDir Path directory) throws Exception {
    cluster = new Cluster(directory, 1);
    node = cluster.closing(HeldNode.start(cluster.files.config("n1"), limits()));
    http = Http.to(cluster.files, "n1", HttpClient.Version.HTTP_2);
  }

  ApiLimits limits() {
    return ApiLimits.DEFAULT;
  }

  @AfterEach
  void stop() throws IOException {
    cluster.close();
  }
}
