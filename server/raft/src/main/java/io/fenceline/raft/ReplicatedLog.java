package io.fenceline.raft;

import io.fenceline.raft.time.Stamp;
import io.fenceline.raft.time.WallClocks;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One node's share of the replicated log. No method blocks, and any thread may call. */
public interface ReplicatedLog extends AutoCloseable {
  /**
   * Appends an entry if this node leads in {@code term}. One thread's entries keep their order.
   *
   * @param proposal handed back to this node's {@link Replica}: with the entry, or as abandoned
   */
  void propose(long term, byte[] entry, Object proposal);

  /** Runs the task. The small entries that it proposes share an append, and so a sync. */
  default void together(Runnable proposing) {
    proposing.run();
  }

  /**
   * Raft's ReadIndex, which writes nothing. Completes once a majority has confirmed, after this
   * call, that this node leads, and the {@link Replica} has been given every entry that was
   * committed before it. Fails within 2 s otherwise.
   */
  CompletableFuture<Void> readIndex();

  /** Sends to another node's {@link Replica#received}, in order, or drops the message. */
  void send(String node, byte[] message);

  /**
   * Who leads, as far as this node knows. Empty until the start gate has opened, and while no
   * message could be sent to the leader.
   */
  Optional<String> leader();

  /** Whether this node leads, and has committed none of its proposals for seconds. */
  default boolean isStuck() {
    return false;
  }

  /**
   * How long this node's entries would take to commit if none waited behind another, by the
   * majority's recent round trips and writes.
   */
  default long commitNanos() {
    return 0;
  }

  long term();

  /** The time on which a majority of the nodes agree. */
  Stamp now();

  /** The same, but perhaps some 20 ms less certain. Calling it does not make a node ask oftener. */
  default Stamp roughlyNow() {
    return now();
  }

  /**
   * What the members' wall clocks read. After one has stepped, {@link #now} allows for both its old
   * and its new time, and this gives only the new one.
   */
  default WallClocks wallClocks() {
    Stamp agreed = roughlyNow();
    return new WallClocks(agreed.bootNanos(), List.of(agreed.time()), 1);
  }

  /** Has {@link #now} forget what this node's wall clock read before it stepped. */
  default void believeWallClock() {}

  /** Whether the other nodes show that the rate of this node's clock is outside the allowance. */
  default boolean isClockAtFault() {
    return false;
  }

  /** Every member, as this node sees it. */
  List<NodeView> nodes();

  /** Takes a snapshot and drops the entries that it covers. */
  CompletableFuture<Void> compact();

  /**
   * Adds a running node that was started to join. Leader only.
   *
   * @param wanted asked, on any thread, at the last moment before the change begins
   */
  CompletableFuture<Void> addNode(String node, String address, BooleanSupplier wanted);

  default CompletableFuture<Void> addNode(String node, String address) {
    return addNode(node, address, () -> true);
  }

  /** Removes a node. Leader only. */
  CompletableFuture<Void> removeNode(String node, BooleanSupplier wanted);

  default CompletableFuture<Void> removeNode(String node) {
    return removeNode(node, () -> true);
  }

  /** Hands the lead to one of these nodes, if this one leads and one is fit for it. */
  void handOver(List<String> nodes);

  /** While that is so, this node would hand the lead back, and so its site does not attract it. */
  default void followsOlderRelease(boolean follows) {}

  /** Stops, handing the lead to another node first. */
  @Override
  void close();

  /**
   * A member of the group.
   *
   * @param trouble what is known to be wrong, such as a closed gate or a drifting clock
   * @param warnings see {@link Replica#warnings}
   * @param site as it last said, or empty
   */
  record NodeView(
      String name,
      String address,
      boolean reachable,
      @Nullable String trouble,
      List<String> warnings,
      String site) {
    public NodeView(String name, String address, boolean reachable, @Nullable String trouble) {
      this(name, address, reachable, trouble, List.of(), "");
    }
  }
}
