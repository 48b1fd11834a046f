package io.fenceline.api;

import io.fenceline.base.Clock;
import io.fenceline.base.LeaseTerms;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;

/** A throwaway cluster's log nodes, on loopback and in this JVM: for tests and training runs. */
public final class EmbeddedLog implements AutoCloseable {
  private final ClusterFiles files;
  private final List<Path> restartMarks = new ArrayList<>();
  private final Map<String, Server> servers = new LinkedHashMap<>();

  /** Makes the files of nodes named n1, n2 and so on, and starts none. */
  public EmbeddedLog(Path directory, int nodes, IntSupplier freePorts) throws IOException {
    this(directory, "n", nodes, freePorts);
  }

  EmbeddedLog(Path directory, String prefix, int nodes, IntSupplier freePorts) throws IOException {
    List<ClusterFiles.Node> founders =
        IntStream.rangeClosed(1, nodes).mapToObj(i -> node(prefix + i, freePorts)).toList();
    files = ClusterFiles.create(directory, founders, LeaseTerms.DEFAULT);
    for (ServerConfig config : files.configs()) {
      restartMarks.add(config.restartMark());
    }
  }

  static ClusterFiles.Node node(String name, IntSupplier freePorts) {
    String host = "127.0.0.1:";
    return new ClusterFiles.Node(
        name,
        host + freePorts.getAsInt(),
        host + freePorts.getAsInt(),
        host + freePorts.getAsInt());
  }

  public ClusterFiles files() {
    return files;
  }

  /** A view of the nodes that have been started, by name. */
  public Map<String, Server> servers() {
    return Collections.unmodifiableMap(servers);
  }

  public void startAll() throws IOException {
    for (ServerConfig config : files.configs()) {
      start(config);
    }
  }

  public Server start(ServerConfig config) throws IOException {
    return start(config, Clock.system(), () -> {});
  }

  /** Starts a node as {@link Server#start(ServerConfig, Clock, Runnable)} does. */
  public Server start(ServerConfig config, Clock clock, Runnable beforeSync) throws IOException {
    Server server = Server.start(config, clock, beforeSync);
    Server earlier = servers.put(config.name(), server);
    if (earlier != null) {
      earlier.close();
    }
    return server;
  }

  public void stop(String name) {
    Objects.requireNonNull(servers.remove(name), name).close();
  }

  public void stopAll() {
    List.copyOf(servers.keySet()).forEach(this::stop);
  }

  /** Stops the nodes, and removes what they keep in memory outside the cluster's directory. */
  @Override
  public void close() throws IOException {
    stopAll();
    for (Path mark : restartMarks) {
      Files.deleteIfExists(mark);
    }
  }
}
