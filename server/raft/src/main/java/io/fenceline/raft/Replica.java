package io.fenceline.raft;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What the log replicates. It starts empty. All calls but {@link #received}, {@link #appended} and
 * {@link #abandoned} come from one thread, in log order, and an exception from them stops the node.
 */
public interface Replica {
  /**
   * An entry that is on a majority's disks. Indexes rise, with gaps.
   *
   * @param proposal what was given to {@link ReplicatedLog#propose}, if that was on this node
   */
  record Entry(long index, ByteBuffer data, @Nullable Object proposal) {}

  void apply(List<Entry> entries);

  /**
   * The leader has sent this entry, which may come again, or never commit. Called on a network
   * thread, so it must not block.
   */
  default void appended(long index, ByteBuffer data) {}

  /** Whether followers should hear at once that this proposal's entry is committed. */
  default boolean isUrgent(Object proposal) {
    return false;
  }

  /** The proposal will not be handed back with an entry. The entry may commit all the same. */
  void abandoned(Object proposal);

  /** This node leads, and has been given every entry of earlier terms. */
  void leading(long term);

  void following();

  /**
   * Writes a state that holds at least the entries applied so far into an empty directory, as a
   * tree of files. The log checksums and syncs them. A file whose name ends in {@code .sst} or
   * {@code .seg} never changes and may be a hard link.
   */
  CompletableFuture<Void> save(Path directory);

  /** Replaces the state with what {@link #save} wrote, here or on another node. */
  void load(Path directory) throws IOException;

  /** A message from another node. Called on a network thread, so it must not block. */
  void received(String node, byte[] message);
}
