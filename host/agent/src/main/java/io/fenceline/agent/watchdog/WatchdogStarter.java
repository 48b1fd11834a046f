package io.fenceline.agent.watchdog;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.base.Clock;
import io.fenceline.base.Libc;
import io.fenceline.guard.internal.linux.LocalSocket;
import io.fenceline.guard.internal.linux.Poll;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.URISyntaxException;
import java.net.URL;
import java.nio.file.FileSystemNotFoundException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts the {@link SocketWatchdog} when a component first calls for it, so that a host that sends
 * nothing pays nothing. Till then it listens in the watchdog's place.
 */
public final class WatchdogStarter implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WatchdogStarter.class);
  private static final List<String> JVM_OPTIONS =
      List.of(
          "-Xmx32m",
          "-Xmn2m",
          "-XX:+UseSerialGC",
          "-XX:TieredStopAtLevel=1",
          // That file is mapped, so a stalled disk could stop the process.
          "-XX:-UsePerfData",
          "--enable-native-access=ALL-UNNAMED");

  /** These could add a log file, with the same result. */
  private static final Set<String> INHERITED_OPTIONS =
      Set.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS");

  private final Path address;
  private final int mode;
  private final Poll poll = new Poll();
  private @Nullable LocalSocket standIn;
  private CompletableFuture<?> running = CompletableFuture.completedFuture(null);

  /** An earlier agent's watchdog goes on serving the components that are connected to it. */
  public WatchdogStarter(Path address, int mode) throws IOException {
    this.address = address;
    this.mode = mode;
    startIfWanted();
  }

  /** Call it often. It does not wait. */
  public void startIfWanted() throws IOException {
    if (Files.notExists(address)) {
      close();
      running = CompletableFuture.completedFuture(null);
    }
    if (!running.isDone()) {
      return;
    }
    LocalSocket listener = standIn != null ? standIn : LocalSocket.listen(address, mode);
    standIn = listener;
    poll.await(List.of(listener), 0);
    if (poll.isReadable(0)) {
      close();
      var ended = new CompletableFuture<Boolean>();
      running = ended;
      Thread.ofPlatform().name("fenceline-watchdog").daemon().start(() -> ended.complete(run()));
    }
  }

  private boolean run() {
    try {
      var builder = new ProcessBuilder(command()).redirectOutput(Redirect.DISCARD);
      builder.environment().keySet().removeAll(INHERITED_OPTIONS);
      Process process = builder.start();
      String errors = new String(process.getErrorStream().readAllBytes(), UTF_8);
      if (process.waitFor() != 0) {
        LOG.warn("The socket watchdog ended with status {}. {}", process.exitValue(), errors);
      }
    } catch (IOException | InterruptedException e) {
      LOG.warn("Cannot start the socket watchdog, so nothing can be sent: {}", e.getMessage());
    }
    return true;
  }

  private List<String> command() throws IOException {
    List<String> classPath = new ArrayList<>();
    List<URL> jars = new ArrayList<>(Libc.jars());
    for (Class<?> part : List.of(SocketWatchdog.class, LocalSocket.class, Clock.class)) {
      jars.add(part.getProtectionDomain().getCodeSource().getLocation());
    }
    for (URL jar : jars) {
      try {
        classPath.add(Path.of(jar.toURI()).toString());
      } catch (URISyntaxException | IllegalArgumentException | FileSystemNotFoundException e) {
        throw new IOException("the agent's jars must be files, and not inside another jar", e);
      }
    }
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(JVM_OPTIONS);
    command.addAll(List.of("-cp", String.join(File.pathSeparator, classPath)));
    command.add(SocketWatchdog.class.getName());
    command.addAll(List.of(address.toString(), Integer.toOctalString(mode)));
    return command;
  }

  /** A watchdog that runs is left to finish its work. */
  @Override
  public void close() {
    if (standIn != null) {
      standIn.close();
      standIn = null;
    }
  }
}
