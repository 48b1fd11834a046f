package io.fenceline.raft;

import io.fenceline.raft.storage.CorruptionException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** Has a table beside its list, of which each snapshot gets a copy. */
class TableReplica extends ListReplica {
  final AtomicInteger saves = new AtomicInteger();
  private final Path table;

  TableReplica(Path table) {
    this.table = table;
  }

  /** Gives every node such a replica, and returns the table. */
  static Path install(TestCluster cluster, Path directory, int bytes) throws IOException {
    byte[] noise = new byte[bytes];
    new Random(1).nextBytes(noise);
    Path table = Files.write(directory.resolve("table"), noise);
    cluster.nodes.forEach(node -> node.replicas = () -> new TableReplica(table));
    return table;
  }

  @Override
  public CompletableFuture<Void> save(Path directory) {
    try {
      Files.copy(table, directory.resolve("1.sst"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    saves.incrementAndGet();
    return super.save(directory);
  }

  @Override
  public void checkFile(Path file) throws IOException {
    if (Files.mismatch(file, table) >= 0) {
      throw new CorruptionException(file + " fails its own checksums");
    }
  }
}
