package io.fenceline.sim;

import static io.fenceline.sim.Timeline.MICROS;
import static io.fenceline.sim.Timeline.MILLIS;

import com.google.protobuf.InvalidProtocolBufferException;
import io.fenceline.protocol.pb.LogEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for Raft, and gives no more than Raft promises. One order of committed entries exists.
 * Nodes learn of it late. A deposed leader goes on believing that it leads, and its successor
 * inherits any prefix of what it had not yet committed.
 */
final class Consensus {
  private static final long HEARTBEAT_NANOS = 50 * MILLIS;

  /** A link that is slower than this carries no heartbeat in time. */
  private static final long PATIENCE_NANOS = 300 * MILLIS;

  /** Its index in the log is its place in {@link #committed} plus one. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Entry(byte[] data, long proposedNanos, Object proposal) {
    LogEntry parsed() {
      try {
        return LogEntry.parseFrom(data);
      } catch (InvalidProtocolBufferException e) {
        throw new IllegalStateException(e);
      }
    }
  }

  final List<Entry> committed = new ArrayList<>();
  final List<Node> nodes = new ArrayList<>();

  /** What a slow disk adds to each commit, while heartbeats go on. */
  long slownessNanos;

  /** The proposals that the log turns down, though it takes the next. */
  Predicate<Entry> drops = _ -> false;

  private final List<Entry> uncommitted = new ArrayList<>();
  private final Timeline time;
  private final Network network;
  private final Consumer<Entry> onCommit;
  private @Nullable NodeRun leader;
  private long term;
  private long electionDueNanos;

  Consensus(Timeline time, Network network, Consumer<Entry> onCommit) {
    this.time = time;
    this.network = network;
    this.onCommit = onCommit;
    time.after(0, this::heartbeat);
  }

  /** The leader's node, or any node if there is none. */
  Node leadingNode() {
    return leader == null ? time.pick(nodes) : leader.node;
  }

  void propose(NodeRun from, long itsTerm, Entry entry) {
    if (drops.test(entry)) {
      time.after(time.span(MICROS, 1_000 * MILLIS), () -> from.dropped(entry.proposal));
    } else if (from.equals(leader) && itsTerm == term) {
      uncommitted.add(entry);
      long syncNanos = time.span(200 * MICROS, 4 * MILLIS) + slownessNanos;
      long roundTripNanos = 2 * (network.hopNanos() + network.queueNanos(from.node.machine));
      time.after(roundTripNanos + syncNanos, () -> commitThrough(entry));
    }
  }

  /** Chooses a leader among the nodes that reach a majority. It may be the same one again. */
  void elect() {
    List<NodeRun> able = nodes.stream().map(Node::run).filter(this::hasMajority).toList();
    if (able.isEmpty()) {
      return;
    }
    NodeRun next = time.pick(able);
    leader = next;
    term++;
    time.trace(() -> next.node + " wins term " + term);
    commit(time.random.nextInt(uncommitted.size() + 1));
    uncommitted.clear();
    spread();
  }

  void steppedDown(NodeRun run, long itsTerm) {
    if (run.equals(leader) && itsTerm == term) {
      leader = null;
    }
  }

  /** What a restore from a backup does: all entries after the first few are gone for good. */
  void rewind(int entries) {
    committed.subList(entries, committed.size()).clear();
    uncommitted.clear();
  }

  private void heartbeat() {
    time.after(HEARTBEAT_NANOS, this::heartbeat);
    if (leader != null && hasMajority(leader)) {
      electionDueNanos = time.now() + time.random.nextLong(300 * MILLIS, 700 * MILLIS);
      spread();
      uncommitted.stream()
          .filter(entry -> time.now() - entry.proposedNanos > HEARTBEAT_NANOS + slownessNanos)
          .reduce((_, later) -> later)
          .ifPresent(this::commitThrough);
    } else if (time.now() >= electionDueNanos) {
      elect();
    }
    nodes.forEach(node -> node.run().noticeSilence());
  }

  private void commitThrough(Entry entry) {
    int count = uncommitted.indexOf(entry) + 1;
    if (count > 0 && leader != null && hasMajority(leader)) {
      commit(count);
      spread();
    }
  }

  private void commit(int count) {
    List<Entry> entries = uncommitted.subList(0, count);
    committed.addAll(entries);
    entries.forEach(onCommit);
    entries.clear();
  }

  private void spread() {
    NodeRun from = leader;
    long itsTerm = term;
    int length = committed.size();
    for (Node node : nodes) {
      NodeRun run = node.run();
      if (from != null && inTouch(from, run)) {
        long delayNanos =
            network.extraNanos(from.node.machine, node.machine)
                + network.queueNanos(from.node.machine)
                + network.queueNanos(node.machine);
        // A leader may be slower to apply an entry than its followers are.
        time.after(
            run.equals(from) ? time.span(MICROS, 5 * MILLIS) : delayNanos + network.hopNanos(),
            () -> run.hear(from.node, itsTerm, length));
      }
    }
  }

  private boolean hasMajority(NodeRun run) {
    int votes = 0;
    for (Node node : nodes) {
      votes += inTouch(run, node.run()) ? 1 : 0;
    }
    return 2 * votes > nodes.size();
  }

  private boolean inTouch(NodeRun one, NodeRun other) {
    return one.replicating()
        && other.replicating()
        && network.extraNanos(one.node.machine, other.node.machine) < PATIENCE_NANOS
        && network.extraNanos(other.node.machine, one.node.machine) < PATIENCE_NANOS;
  }
}
