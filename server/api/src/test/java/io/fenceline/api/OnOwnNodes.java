package io.fenceline.api;

import static org.awaitility.Awaitility.await;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test three real nodes of its own, to damage, stop and restore. */
abstract class OnOwnNodes {
  static final List<String> NODES = List.of("n1", "n2", "n3");
  static final int RECEIPTS = 10_000;

  @TempDir Path directory;
  Cluster cluster;
  FencelineClient client;

  @BeforeEach
  void startNodes() throws IOException {
    cluster = Cluster.start(directory.resolve("cluster"), 3);
    client = cluster.client(cluster.files.profile());
  }

  @AfterEach
  void stopNodes() throws IOException {
    cluster.close();
  }

  /** Grants and revokes, and has every node put it all in tables. */
  void fill() {
    List<Grant> grants =
        IntStream.range(0, RECEIPTS).mapToObj(i -> Grant.of("p" + i, "app", "labs")).toList();
    client.grantBatch(grants, false).join();
    client.revokeBatch(grants.stream().map(Grant::target).toList()).await();
    compactAll();
  }

  void compactAll() {
    cluster.servers.keySet().forEach(node -> client.compact(node).join());
  }

  String leader() {
    return await()
        .atMost(Cluster.START)
        .until(
            () ->
                cluster.servers.keySet().stream()
                    .filter(node -> cluster.servers.get(node).service().leads())
                    .findAny(),
            Optional::isPresent)
        .orElseThrow();
  }

  List<String> othersThan(String node) {
    return NODES.stream().filter(other -> !other.equals(node)).toList();
  }

  ServerConfig config(String node) throws IOException {
    return cluster.files.config(node);
  }

  void start(String node) throws IOException {
    cluster.start(config(node));
  }

  /**
   * Waits for these nodes, and starts one again that has stopped by itself, as a supervisor does.
   */
  void awaitReady(List<String> nodes) {
    await()
        .atMost(Cluster.START)
        .pollInSameThread()
        .alias("the nodes are ready")
        .until(() -> {
          for (String node : nodes) {
            if (cluster.servers.get(node).stopped().isDone()) {
              cluster.log.stop(node);
              start(node);
            }
          }
          return nodes.stream().allMatch(node -> cluster.servers.get(node).service().inTouch());
        });
  }

  /** Of a sample that touches every tile and block, those that the node cannot serve in full. */
  List<Long> unprovable(String node) throws Exception {
    Http http = Http.to(cluster.files, node, HttpClient.Version.HTTP_2);
    List<Long> failed = new ArrayList<>();
    for (long id = 1; id <= RECEIPTS; id += 200) {
      String uri = "/v1/receipts/" + id + "?format=full";
      int status =
          await()
              .atMost(Cluster.START)
              .pollDelay(Duration.ZERO)
              .pollInSameThread()
              .ignoreExceptions()
              .until(
                  () -> {
                    if (cluster.servers.get(node).stopped().isDone()) {
                      awaitReady(List.of(node));
                    }
                    return http.get(uri).status();
                  },
                  answer -> answer != 503);
      if (status != 200) {
        failed.add(id);
      }
    }
    return failed;
  }

  /** Takes a backup, and copies it off its node. */
  Path backUp(String node) throws IOException {
    Path copy = Files.createTempDirectory(directory, "backup");
    FileUtils.copyDirectory(Path.of(client.backUp(node).join()).toFile(), copy.toFile());
    return copy;
  }

  /** Loses every disk, and restores. It starts nothing. */
  Restore restore(Path backup) throws IOException {
    return refound(backup, false);
  }

  /** The same, with a recovery. */
  void recover(Path backup) throws IOException {
    refound(backup, true);
  }

  private Restore refound(Path backup, boolean keepingGrants) throws IOException {
    cluster.log.stopAll();
    for (String node : NODES) {
      Files.deleteIfExists(config(node).restartMark());
      Disks.wipe(config(node).data());
    }
    Restore restore =
        keepingGrants
            ? Recover.run(cluster.files, backup, Instant.now()).restore()
            : Restore.run(cluster.files, backup);
    for (String node : NODES) {
      Path mark = config(node).restartMark();
      cluster.closing(() -> Files.deleteIfExists(mark));
    }
    client = cluster.client(cluster.files.profile());
    return restore;
  }
}
