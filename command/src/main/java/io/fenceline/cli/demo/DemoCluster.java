package io.fenceline.cli.demo;

import io.fenceline.api.ClusterFiles;
import io.fenceline.base.Addresses;
import io.fenceline.cli.local.AgentConfig;
import io.fenceline.cli.local.LocalCluster;
import io.fenceline.harness.FaultProxy;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;

/** The demo's processes: three log nodes, and two hosts with an agent and three workers each. */
final class DemoCluster implements AutoCloseable {
  static final String NEAR_HOST = "host-a";
  static final String FAR_HOST = "host-b";

  private final LocalCluster cluster;
  private final List<FaultProxy> farLinks = new ArrayList<>();
  private final List<Worker> workers = new ArrayList<>();

  DemoCluster() throws IOException {
    cluster = LocalCluster.create(Files.createTempDirectory("fenceline-demo-"), 3, 0);
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  /** An interrupt's clean-up waits for this to end, so that no process starts after it. */
  synchronized void start() throws IOException, InterruptedException {
    cluster.addHost(NEAR_HOST);
    AgentConfig far = cluster.addHost(FAR_HOST);
    List<String> routes = new ArrayList<>();
    for (String log : far.logs()) {
      FaultProxy link = new FaultProxy(Addresses.resolve(log));
      farLinks.add(link);
      routes.add(link.address());
    }
    far.withLogs(routes).write(AgentConfig.fileOf(cluster.files(), FAR_HOST));
    cluster.start();
    startWorkers(NEAR_HOST, 1);
    startWorkers(FAR_HOST, 2);
    for (Worker worker : workers) {
      worker.awaitLease();
    }
  }

  private void startWorkers(String host, int number) throws IOException {
    for (String kind : List.of("importer", "cache", "exporter")) {
      workers.add(Worker.start(kind, host, number, cluster.sharedDirectory(host)));
    }
  }

  ClusterFiles files() {
    return cluster.files();
  }

  List<Worker> workers() {
    return workers;
  }

  List<Worker> workersOn(String host) {
    return workers.stream().filter(worker -> worker.host().equals(host)).toList();
  }

  /** Holds all traffic between the far host and the log nodes. */
  void cutOffFarHost() {
    farLinks.forEach(FaultProxy::hold);
  }

  void reconnectFarHost() {
    farLinks.forEach(FaultProxy::heal);
  }

  @Override
  public synchronized void close() {
    workers.forEach(worker -> worker.process().kill());
    cluster.discard();
    farLinks.forEach(FaultProxy::close);
  }
}
