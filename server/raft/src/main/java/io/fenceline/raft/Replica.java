package io.fenceline.raft;

import io.fenceline.raft.startup.Witness;
import io.fenceline.raft.storage.CorruptionException;
import io.fenceline.raft.storage.StateChecks;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * What the log replicates. It starts empty, unless it has a state to {@link #begin} from. All calls
 * but {@link #received}, {@link #appended} and {@link #abandoned} come from one thread, in log
 * order, and an exception from them stops the node.
 */
public interface Replica extends StateChecks {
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

  /** This entry is on the disk at the start, and may never commit. No link is open yet. */
  default void found(long index, ByteBuffer data) {}

  /**
   * Refuses a disk that is not this node's. Called once its entries are found and its snapshot is
   * loaded, and before the node answers any other.
   */
  default void checkOrigin() throws IOException {}

  /** Whether followers should hear at once that this proposal's entry is committed. */
  default boolean isUrgent(Object proposal) {
    return false;
  }

  /**
   * Whether it will propose again within milliseconds, and followers can wait to hear of a commit
   * with that entry. Any thread may call.
   */
  default boolean proposesSoon() {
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

  /** As {@link #load}, for a state with damaged files that {@link #checkState} has let pass. */
  default void salvage(Path directory) throws IOException {
    throw new CorruptionException(directory + " is damaged");
  }

  /**
   * Called at a start with no snapshot to load. Returns whether the replica has a state of its own
   * to begin from, which then becomes a new log's first snapshot.
   */
  default boolean begin() throws IOException {
    return false;
  }

  /**
   * A file of a snapshot that is being made or sent is damaged. Returns whether the replica will
   * mend its state and ask for another snapshot. If not, the node stops. Any thread may call.
   */
  default boolean mends(Path damaged) {
    return false;
  }

  /**
   * The start is held up, perhaps for long, until the result is closed.
   *
   * @param self says why
   */
  default Closeable heldUp(ReplicatedLog.NodeView self) throws IOException {
    return () -> {};
  }

  /**
   * Whether an entry that it has not applied withdraws this credential. Its holder is sent no
   * entries, but is still heard: it may lead, and bring the news that the entry is void. Any thread
   * may call.
   */
  default boolean mayBeWithdrawn(String credential) {
    return false;
  }

  /** Tells its state from every other cluster's, or is 0 if it has none. Any thread may call. */
  default long cluster() {
    return 0;
  }

  /** Who outside the log has heard of the latest of this cluster's entries. Any thread may call. */
  default Optional<Witness> furthestWitness() {
    return Optional.empty();
  }

  /** The thread that does its work, so that the log can time it. */
  default Executor thread() {
    return Runnable::run;
  }

  /** Whether it is blocked, as by a disk, and so cannot lead. Any thread may call. */
  default boolean isStalled() {
    return false;
  }

  /** What an operator should know, though it does not unfit the node. Any thread may call. */
  default List<String> warnings() {
    return List.of();
  }

  /** A message from another node. Called on a network thread, so it must not block. */
  void received(String node, byte[] message);
}
