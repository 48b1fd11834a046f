package io.fenceline.log;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the threads that carry heartbeats and entries the {@link LoopPriority loop's priority}.
 * Each does little, but a heartbeat passes four of them, and on full cores it would wait its turn
 * at each until the followers gave their leader up. The Raft library starts most of them itself,
 * and only when it needs them, so they are looked for by name.
 */
final class RaftPriority implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RaftPriority.class);

  /** The kernel keeps 15 characters of a name. */
  private static final List<String> NAMES =
      List.of(
          "raft-to-",
          "raft-from-",
          "raft-heartbeat",
          "raft-callback",
          "JRaft-Node",
          "JRaft-Rpc-Clos",
          "JRaft-LogManage");

  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("log-priority").daemon().factory());
  private Set<Path> seenOnce = Set.of();
  private Set<Path> seenTwice = Set.of();

  void start() {
    var _ = timer.scheduleWithFixedDelay(this::look, 0, 1, SECONDS);
  }

  /** A new thread is looked at twice, since it has its parent's name at first. */
  private void look() {
    Set<Path> present = new HashSet<>();
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        if (!seenTwice.contains(thread)
            && NAMES.stream().anyMatch(Files.readString(thread.resolve("comm"))::startsWith)) {
          LoopPriority.raise(Long.parseLong(thread.getFileName().toString()));
        }
        present.add(thread);
      }
    } catch (IOException | DirectoryIteratorException e) {
      LOG.debug("a thread has ended meanwhile", e);
    }
    seenTwice = Sets.intersection(seenOnce, present).immutableCopy();
    seenOnce = present;
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }
}
