package io.fenceline.bench.size;

import static io.fenceline.client.FencelineClient.await;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Uninterruptibles;
import io.fenceline.api.ClusterFiles;
import io.fenceline.api.ServerConfig;
import io.fenceline.client.FencelineClient;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The processes and the files of a local cluster's log nodes. */
record Nodes(ClusterFiles files, FencelineClient client) {
  private static final MethodHandle OPEN = function("open", ADDRESS, JAVA_INT);
  private static final MethodHandle ADVISE =
      function("posix_fadvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
  private static final MethodHandle CLOSE = function("close", JAVA_INT);
  private static final int DONT_NEED = 4;

  List<String> names() throws IOException {
    return files.configs().stream().map(ServerConfig::name).toList();
  }

  String leader() {
    String leader = await(client.status()).leader();
    for (int tries = 0; leader == null && tries < 300; tries++) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200));
      leader = await(client.status()).leader();
    }
    return requireNonNull(leader, "there is no leader");
  }

  String follower() throws IOException {
    String leader = leader();
    return names().stream()
        .filter(name -> !name.equals(leader))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("this step needs three nodes"));
  }

  void kill(List<String> nodes) throws IOException, InterruptedException {
    List<ProcessHandle> killed = new ArrayList<>();
    for (String node : nodes) {
      process(node).filter(ProcessHandle::destroyForcibly).ifPresent(killed::add);
    }
    while (killed.stream().anyMatch(ProcessHandle::isAlive)) {
      Thread.sleep(5);
    }
  }

  /** What the running nodes have used since they started. */
  Duration cpu() throws IOException {
    Duration sum = Duration.ZERO;
    for (String node : names()) {
      sum = sum.plus(process(node).flatMap(p -> p.info().totalCpuDuration()).orElse(Duration.ZERO));
    }
    return sum;
  }

  /** Its own memory, without the files that the kernel caches for it. */
  long residentBytes(String node) throws IOException {
    return 1_024 * sum(node, "status", "Rss(Anon|Shmem):.*");
  }

  long bytesReadFromDisk(String node) throws IOException {
    return sum(node, "io", "read_bytes:.*");
  }

  private long sum(String node, String file, String lines) throws IOException {
    return Files.readAllLines(Path.of("/proc", "" + process(node).orElseThrow().pid(), file))
        .stream()
        .filter(line -> line.matches(lines))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
        .sum();
  }

  List<Path> ledgerTables(String node) throws IOException {
    return MoreFiles.listFiles(files.config(node).state().resolve("ledger")).stream()
        .filter(file -> file.toString().endsWith(".sst"))
        .toList();
  }

  /**
   * Drops four in five of the ledgers' tables from the kernel's cache, and always the same ones.
   */
  void uncacheLedgers() throws IOException {
    for (String node : names()) {
      for (Path table : ledgerTables(node)) {
        try {
          if (Nation.hash((Long) Files.getAttribute(table, "unix:ino")) % 5 != 0) {
            uncache(table);
          }
        } catch (NoSuchFileException _) {
          // A compaction has replaced it.
        }
      }
    }
  }

  private static void uncache(Path table) {
    try (Arena arena = Arena.ofConfined()) {
      int file = (int) OPEN.invoke(arena.allocateFrom(table.toString()), 0);
      if (file >= 0) {
        var _ = ADVISE.invoke(file, 0L, 0L, DONT_NEED);
        var _ = CLOSE.invoke(file);
      }
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call the C library", e);
    }
  }

  /** Only this program's own children, since a process id may have been used again. */
  private Optional<ProcessHandle> process(String node) throws IOException {
    long pid =
        Long.parseLong(Files.readString(files.configFile(node).resolveSibling("pid")).strip());
    return ProcessHandle.of(pid)
        .filter(found -> found.parent().equals(Optional.of(ProcessHandle.current())));
  }

  @SuppressWarnings("restricted")
  private static MethodHandle function(String name, MemoryLayout... arguments) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, arguments));
  }
}
