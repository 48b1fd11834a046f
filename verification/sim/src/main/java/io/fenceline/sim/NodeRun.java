package io.fenceline.sim;

import static io.fenceline.sim.Timeline.MILLIS;

import com.google.protobuf.InvalidProtocolBufferException;
import io.fenceline.log.core.Committed;
import io.fenceline.log.core.Core;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.log.time.HostClockSamples;
import io.fenceline.log.time.HostsTime;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.PeerMessage;
import io.fenceline.raft.Replica;
import io.fenceline.raft.ReplicatedLog;
import io.fenceline.raft.time.Interval;
import io.fenceline.raft.time.Stamp;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One run of a log node: the product's core, and its view of the fake replicated log. */
final class NodeRun implements ReplicatedLog, Connection.Parent {
  private static final long TICK_NANOS = 20 * MILLIS;
  private static final long FOLLOW_UP_NANOS = 2 * MILLIS;
  private static final long SILENCE_NANOS = 500 * MILLIS;

  final Node node;
  final Program program;
  private final List<Connection> connections = new ArrayList<>();

  /** Until then its disk hangs: it replicates and learns nothing, while its core runs on. */
  long stalledUntilNanos;

  private final World world;
  private final Timeline time;
  private final List<Object> proposals = new ArrayList<>();
  private MemoryStore rows;
  private Ledger ledger;
  private Core core;
  private int applied;
  private @Nullable Node knownLeader;
  private long knownTerm;
  private long ledTerm;
  private long heardNanos;
  private long coreHungUntilNanos;
  private boolean followUpDue;

  NodeRun(Node node, World world) {
    this.node = node;
    this.world = world;
    time = world.time;
    program = new Program(node.machine.name, node.machine, time);
    load(node.snapshot);
    program.after(time.random.nextLong(TICK_NANOS), this::tick);
  }

  /** Gives the core an input on its thread, and steps it then and once more shortly after. */
  void input(Consumer<Core> input) {
    program.run(() -> {
      input.accept(core);
      core.step();
      if (!followUpDue) {
        followUpDue = true;
        program.after(FOLLOW_UP_NANOS, this::followUp);
      }
    });
  }

  @Override
  public Program program() {
    return program;
  }

  @Override
  public List<Connection> connections() {
    return connections;
  }

  @Override
  public void received(Connection from, FromAgent message, BooleanSupplier wanted) {
    input(running -> {
      if (wanted.getAsBoolean()) {
        running.received(from, message);
      }
    });
  }

  @Override
  public void closed(Connection from) {
    input(running -> running.closed(from));
  }

  long position() {
    return ledger.position();
  }

  boolean replicating() {
    return (program.awake() || time.now() < coreHungUntilNanos) && time.now() >= stalledUntilNanos;
  }

  /** Pauses the core, while the replicated log runs on. */
  void hangCore(long nanos) {
    if (program.awake()) {
      coreHungUntilNanos = time.now() + nanos;
      program.pause(nanos);
    }
  }

  void kill() {
    coreHungUntilNanos = 0;
    program.kill();
    List.copyOf(connections).forEach(Connection::close);
  }

  /** The leader of a term says that the log has this many committed entries. */
  void hear(Node leader, long term, int length) {
    if (term < knownTerm || !replicating()) {
      return;
    }
    heardNanos = time.now();
    boolean news = term > knownTerm || knownLeader == null;
    knownLeader = leader;
    knownTerm = term;
    if (news || length > applied) {
      input(_ -> follow(leader, term, length));
    }
  }

  void dropped(Object proposal) {
    input(running -> {
      if (proposals.remove(proposal)) {
        running.abandoned(proposal);
      }
    });
  }

  void noticeSilence() {
    if (knownLeader != null && replicating() && time.now() - heardNanos > SILENCE_NANOS) {
      knownLeader = null;
      world.consensus.steppedDown(this, knownTerm);
      input(_ -> stepDown());
    }
  }

  /**
   * Takes a snapshot whose rows are copied some time after it began, and which counts later still.
   */
  void save() {
    int index = applied;
    MemoryStore live = rows;
    long gapNanos = time.span(1, 200 * MILLIS);
    program.after(
        gapNanos,
        () -> {
          MemoryStore copy = live.copy();
          program.after(gapNanos, () -> node.snapshot = new Node.Snapshot(index, copy));
        });
  }

  private void follow(Node leader, long term, int length) {
    if (ledTerm != term) {
      stepDown();
    }
    if (leader.snapshot.index() > applied && !leader.equals(node)) {
      time.trace(() -> node + " installs a snapshot at " + leader.snapshot.index());
      core.retire("this node is loading a snapshot");
      node.snapshot = leader.snapshot;
      load(node.snapshot);
    }
    long dueNanos = time.now() - (leader.equals(node) ? 0 : node.lagNanos.getAsLong());
    while (applied < length && world.consensus.committed.get(applied).proposedNanos() <= dueNanos) {
      apply(world.consensus.committed.get(applied++));
      if (time.chance(0.3)) {
        core.step();
      }
    }
    if (leader.equals(node) && ledTerm != term) {
      ledTerm = term;
      core.leading(term);
    }
  }

  private void apply(Consensus.Entry entry) {
    Object proposal = proposals.remove(entry.proposal()) ? entry.proposal() : null;
    core.apply(
        Committed.decode(
            new Replica.Entry(applied, ByteBuffer.wrap(entry.data()), proposal),
            ledger::readAhead));
  }

  private void stepDown() {
    if (ledTerm != 0) {
      ledTerm = 0;
      core.following();
      List<Object> lost = List.copyOf(proposals);
      proposals.clear();
      lost.forEach(core::abandoned);
    }
  }

  private void load(Node.Snapshot snapshot) {
    applied = snapshot.index();
    rows = snapshot.rows().copy();
    ledger = new Ledger(rows, world.receipts::add, world.retention);
    var meters = new CompositeMeterRegistry();
    var random = time.random.split();
    // Hosts are asked the time, but receipts get the exact one, so that no width hides a bad seal.
    core =
        new Core(
            new Core.Setting(
                node.toString(),
                this,
                program,
                new HostClockSamples(),
                () -> now().time().toMoment(),
                _ -> HostsTime.UNKNOWN,
                random,
                world.terms,
                meters,
                program::run,
                entry -> CompletableFuture.completedFuture(ledger.readAhead(entry))),
            ledger);
  }

  private void tick() {
    program.after(TICK_NANOS, this::tick);
    core.step();
  }

  private void followUp() {
    followUpDue = false;
    core.step();
  }

  @Override
  public void propose(long term, byte[] entry, Object proposal) {
    program.mayBeHeldUp();
    proposals.add(proposal);
    world.consensus.propose(this, term, new Consensus.Entry(entry, time.now(), proposal));
  }

  @Override
  public CompletableFuture<Void> readIndex() {
    throw new IllegalStateException("simulated clients only grant and revoke");
  }

  @Override
  public void send(String to, byte[] message) {
    Node other = world.node(to);
    if (time.now() < Math.max(node.muteUntilNanos, other.deafUntilNanos)) {
      return;
    }
    PeerMessage parsed;
    try {
      parsed = PeerMessage.parseFrom(message);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(e);
    }
    world.onPeerMessage.accept(parsed);
    world.network.post(
        node.machine,
        other.machine,
        () -> other.run().input(c -> c.received(node.toString(), parsed)));
  }

  @Override
  public Optional<String> leader() {
    return Optional.ofNullable(knownLeader).map(Node::toString);
  }

  @Override
  public long term() {
    return knownTerm;
  }

  /** The narrowest true interval, which leaves a receipt's times no room to be wrong. */
  @Override
  public Stamp now() {
    program.mayBeHeldUp();
    long nanos = time.now();
    return new Stamp(
        node.machine.bootNanos(),
        new Interval(Math.floorDiv(nanos, Timeline.MICROS), Math.ceilDiv(nanos, Timeline.MICROS)));
  }

  @Override
  public List<NodeView> nodes() {
    return world.consensus.nodes.stream()
        .map(each ->
            new NodeView(
                each.toString(),
                each.toString(),
                true,
                null,
                List.of(),
                world.siteOf(each.machine)))
        .toList();
  }

  @Override
  public CompletableFuture<Void> compact() {
    save();
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public CompletableFuture<Void> addNode(String name, String address, BooleanSupplier wanted) {
    return removeNode(name);
  }

  @Override
  public CompletableFuture<Void> removeNode(String name, BooleanSupplier wanted) {
    return CompletableFuture.failedFuture(new IllegalStateException("the group's size is fixed"));
  }

  @Override
  public void handOver(List<String> nodes) {
    throw new IllegalStateException("every node runs the same release");
  }

  @Override
  public void close() {
    kill();
  }
}
