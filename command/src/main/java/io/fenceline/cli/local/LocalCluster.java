package io.fenceline.cli.local;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import com.google.common.io.MoreFiles;
import io.fenceline.api.ClusterFiles;
import io.fenceline.api.ServerConfig;
import io.fenceline.base.KeyRingFile;
import io.fenceline.base.LeaseTerms;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.FencelineException;
import io.fenceline.client.Status;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** A cluster whose log nodes and agents all run on this machine, in the background. */
public final class LocalCluster {
  private static final Path SHARED_MEMORY = Path.of("/dev/shm");
  private static final String SHARED_PREFIX = "fenceline-";
  private static final Duration START_LIMIT = Duration.ofSeconds(90);
  private static final Duration STOP_LIMIT = Duration.ofSeconds(15);

  private final ClusterFiles files;

  private LocalCluster(Path directory) throws IOException {
    files = new ClusterFiles(directory.toRealPath());
  }

  /**
   * Makes its files in a directory that is new or empty.
   *
   * @param firstPort 0 for any free ports
   */
  public static LocalCluster create(Path directory, int nodes, int firstPort) throws IOException {
    if (Files.exists(directory) && !list(directory).isEmpty()) {
      throw new IOException(
          directory + " is not empty, and holds no cluster; choose another --dir");
    }
    ClusterFiles.create(directory, Ports.onLoopback(nodes, firstPort), LeaseTerms.DEFAULT);
    Files.createDirectory(sharedLinks(directory));
    return new LocalCluster(directory);
  }

  /** Opens what {@link #create} made, and never the files of a cluster on other machines. */
  public static LocalCluster open(Path directory) throws IOException {
    ClusterFiles.open(directory);
    if (!Files.isDirectory(sharedLinks(directory))) {
      throw new IOException(directory + " holds a cluster that 'fenceline up' did not make");
    }
    return new LocalCluster(directory);
  }

  public ClusterFiles files() {
    return files;
  }

  /** What a guard on this host is opened with. */
  public Path sharedDirectory(String host) {
    return sharedLinks(files.directory()).resolve(host);
  }

  /** Adds a host, whose configuration may be changed until it is started. */
  public AgentConfig addHost(String host) throws IOException {
    return addHost(host, "");
  }

  AgentConfig addHost(String host, String site) throws IOException {
    files.issueHost(host);
    linkSharedMemory(host);
    AgentConfig config = AgentConfig.of(files, host, sharedDirectory(host), site);
    config.write(AgentConfig.fileOf(files, host));
    return config;
  }

  /** Starts whatever is not running, and waits for a leader and for every host's lease. */
  public Status start() throws IOException, InterruptedException {
    for (String host : hosts()) {
      linkSharedMemory(host);
    }
    Map<Daemon, Process> started = new LinkedHashMap<>();
    try {
      for (Daemon daemon : Iterables.concat(delays(), nodes(), agents())) {
        if (daemon.process().isEmpty()) {
          started.put(daemon, daemon.start());
        }
      }
      return awaitServing(started);
    } catch (IOException | RuntimeException e) {
      started.values().forEach(Process::destroyForcibly);
      throw e;
    }
  }

  /** Gives a started host's components the trial's key ring, which is made the first time. */
  void linkKeyRing(String host) throws IOException {
    Path ring = files.directory().resolve(KeyRingFile.NAME);
    if (!Files.exists(ring)) {
      KeyRingFile.create(ring);
    }
    KeyRingFile.link(sharedDirectory(host), ring);
  }

  private Status awaitServing(Map<Daemon, Process> started)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + START_LIMIT.toNanos();
    String reason = "no node answers";
    try (FencelineClient client =
        FencelineClient.open(files.profile().withPatience(Duration.ofSeconds(1)))) {
      while (System.nanoTime() - deadlineNanos < 0) {
        requireAlive(started);
        try {
          Status status = FencelineClient.await(client.status());
          reason = whyNotServing(status);
          if (reason.isEmpty()) {
            return status;
          }
        } catch (FencelineException e) {
          reason = e.getMessage();
        }
        Thread.sleep(100);
      }
    }
    throw new IllegalStateException(
        "the cluster did not come up: %s; see output.log under %s"
            .formatted(reason, files.directory()));
  }

  private static void requireAlive(Map<Daemon, Process> started) throws IOException {
    for (Map.Entry<Daemon, Process> entry : started.entrySet()) {
      Daemon daemon = entry.getKey();
      if (!entry.getValue().isAlive()) {
        throw new IllegalStateException(
            "%s did not start; its output is in %s and ends:\n%s"
                .formatted(daemon.name(), daemon.output(), daemon.lastLine()));
      }
    }
  }

  private String whyNotServing(Status status) throws IOException {
    if (status.leader() == null) {
      return "there is no leader";
    }
    if (mayWithholdLeases(status)) {
      return "";
    }
    List<String> waiting = new ArrayList<>(hosts());
    waiting.removeAll(Objects.requireNonNullElse(status.setAside(), List.of()));
    status.hosts().stream()
        .filter(host -> !host.leaseExpired() && host.millisSinceRenewal() < 1_000)
        .forEach(host -> waiting.remove(host.host()));
    return waiting.isEmpty() ? "" : waiting + " got no lease";
  }

  /** Such a log must stay up without leases, so that an operator can confirm its time. */
  public static boolean mayWithholdLeases(Status status) {
    return status.timeInDoubt() != null
        && status.holds() != null
        && status.holds().stage().equals("off");
  }

  /** Stops the agents and then the log nodes, and returns the names of those that were running. */
  public List<String> stop() throws IOException, InterruptedException {
    return Streams.concat(stop(agents()), stop(nodes()), stop(delays())).toList();
  }

  private static Stream<String> stop(List<Daemon> daemons)
      throws IOException, InterruptedException {
    Map<Daemon, ProcessHandle> running = new LinkedHashMap<>();
    for (Daemon daemon : daemons) {
      daemon.process().ifPresent(process -> running.put(daemon, process));
    }
    running.values().forEach(ProcessHandle::destroy);
    long deadlineNanos = System.nanoTime() + STOP_LIMIT.toNanos();
    for (Map.Entry<Daemon, ProcessHandle> entry : running.entrySet()) {
      while (entry.getKey().isRunning(entry.getValue())) {
        if (System.nanoTime() - deadlineNanos > 0) {
          entry.getValue().destroyForcibly();
        }
        Thread.sleep(20);
      }
    }
    return running.keySet().stream().map(Daemon::name);
  }

  /** Removes a stopped cluster: its keys, its history and its hosts' tables. */
  public void delete() throws IOException {
    for (String host : hosts()) {
      if (hasSharedMemory(host)) {
        MoreFiles.deleteRecursively(sharedDirectory(host).toRealPath());
      }
    }
    MoreFiles.deleteRecursively(files.directory());
  }

  /** Stops and deletes a scratch cluster. It may be called twice, as from a shutdown hook too. */
  public synchronized void discard() {
    try {
      if (Files.exists(files.directory())) {
        stop();
        delete();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private List<Daemon> nodes() throws IOException {
    return files.configs().stream()
        .map(ServerConfig::name)
        .map(name -> new Daemon(name, "log", files.configFile(name)))
        .toList();
  }

  private List<Daemon> delays() {
    Path config = Delays.fileOf(files);
    return Files.exists(config) ? List.of(new Daemon("delays", "delays", config)) : List.of();
  }

  private List<Daemon> agents() throws IOException {
    return hosts().stream()
        .map(host -> new Daemon(host, "agent", AgentConfig.fileOf(files, host)))
        .toList();
  }

  private List<String> hosts() throws IOException {
    return list(sharedLinks(files.directory())).stream().map(Path::toString).toList();
  }

  /** A disk's writeback would stall the mapped table, so it lives in memory and a link names it. */
  private void linkSharedMemory(String host) throws IOException {
    if (!hasSharedMemory(host)) {
      Files.deleteIfExists(sharedDirectory(host));
      Files.createSymbolicLink(
          sharedDirectory(host), Files.createTempDirectory(SHARED_MEMORY, SHARED_PREFIX));
    }
  }

  /** After a reboot the link's target is gone, and another user could have taken its name. */
  private boolean hasSharedMemory(String host) throws IOException {
    Path link = sharedDirectory(host);
    if (!Files.isSymbolicLink(link)) {
      return false;
    }
    Path target = Files.readSymbolicLink(link);
    return target.toString().startsWith(SHARED_MEMORY.resolve(SHARED_PREFIX).toString())
        && Files.isDirectory(target, LinkOption.NOFOLLOW_LINKS)
        && Files.getOwner(target).equals(Files.getOwner(link, LinkOption.NOFOLLOW_LINKS));
  }

  private static Path sharedLinks(Path directory) {
    return directory.resolve("run");
  }

  private static List<Path> list(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.map(Path::getFileName).sorted().toList();
    }
  }
}
