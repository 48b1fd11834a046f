package io.fenceline.raft;

import static java.util.Comparator.comparing;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.fenceline.protocol.Credential;
import io.fenceline.raft.pb.Kind;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The replicated log, on SOFAJRaft. This class only puts the parts together; docs/log-nodes.md says
 * how they behave.
 */
public final class RaftLog implements ReplicatedLog {
  /** The largest entry, and the largest message between replicas. */
  public static final int MAX_BYTES = 8 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(RaftLog.class);
  private static final int MAX_WORKERS = 128;
  private static final int WATCH_MILLIS = 25;
  private static final int UPKEEP_MILLIS = 1_000;

  static {
    // Protobuf warns that the library's generated parsers can be made to work hard on unknown
    // fields. Only authenticated log nodes reach them.
    System.setProperty("com.google.protobuf.use_unsafe_pre22_gencode", "true");
  }

  private final RaftOptions options;
  private final Self self;
  private final Halt halt;
  private final Deque<AutoCloseable> parts;
  private final Gate gate = new Gate();
  private final Patience patience = new Patience();
  private final MarkFiles marks;
  private final Peers peers;
  private final Engine engine;
  private final Pulses pulses;
  private final Election election;
  private final ReplicaDriver driver;
  private final Proposals proposals;
  private final Compactor compactor;
  private final Succession succession;
  private final MemberChanges changes;
  private final AtomicBoolean closing = new AtomicBoolean();

  /** Set when an orderly stop begins. */
  private volatile @Nullable Map<String, Long> silentAtStop;

  /**
   * Checks the node's data, loads its latest snapshot into the replica, and starts. The start gate
   * opens later. The replica may be called before this returns.
   *
   * @throws IOException if the directory or the address cannot be used, with the cause
   */
  public static RaftLog start(RaftOptions options, Replica replica) throws IOException {
    Halt halt = new Halt();
    Deque<AutoCloseable> parts = new ConcurrentLinkedDeque<>();
    try {
      return new RaftLog(options, replica, halt, parts);
    } catch (IOException | RuntimeException e) {
      Throwable cause = halt.cause();
      stop(halt, parts);
      if (cause != null) {
        throw new IOException("cannot start " + options.name() + ": " + cause.getMessage(), cause);
      }
      throw e;
    }
  }

  /** Where a node keeps its restart mark in memory, whichever directory it is started with. */
  public static Path restartMark(Credential node) {
    return Path.of("/dev/shm", "fenceline-mark-" + node.id());
  }

  private RaftLog(RaftOptions options, Replica replica, Halt halt, Deque<AutoCloseable> parts)
      throws IOException {
    this.options = options;
    this.self = Self.of(options);
    this.halt = halt;
    this.parts = parts;
    DiskWatch disk = new DiskWatch(options.beforeSync(), halt::fail);
    DataDirectory directory = new DataDirectory(options.directory());
    parts.push(directory);
    marks = new MarkFiles(restartMark(options.credential()), directory.stopMark(), halt::fail);
    parts.push(marks);
    parts.push(this::leaveMark);
    RestartMark mark = marks.mark();
    Storage storage = Storage.open(directory, disk, mark, self);
    parts.push(storage.log());
    peers = new Peers(options, patience);
    parts.push(peers);

    engine = new Engine(self, storage);
    SnapshotSender sender = new SnapshotSender(directory.snapshots(), halt::fail);
    proposals = new Proposals(engine.node(), replica);
    CommitNotices commits = new CommitNotices(self.member(), engine, peers, proposals);
    LongSupplier millis = () -> NANOSECONDS.toMillis(options.clock().bootNanos());
    TrustRequest trust = TrustRequest.listen(options.directory(), self.incarnation());
    Gatekeeper gatekeeper =
        new Gatekeeper(
            self, gate, mark, new GateNode(engine, peers, directory, patience, trust), millis);
    pulses = new Pulses(self, options.clock(), engine, peers, gate, mark, disk, patience);
    driver = new ReplicaDriver(self.member(), replica, storage.snapshots(), commits, halt);
    election =
        new Election(
            self.member(), new ElectionNode(engine, gate, peers, pulses, patience), millis);
    compactor = new Compactor(options, engine, driver, sender);
    succession = new Succession(self.member(), engine, pulses);
    changes = new MemberChanges(engine, peers, pulses);
    parts.push(compactor::stop);
    parts.push(() -> engine.stop().get(10, SECONDS));
    Outbound outbound = new Outbound(self.member(), peers, gate, sender, engine::membership);
    engine.start(driver, outbound, directory.snapshots(), election, patience);
    mark.check(engine.term(), engine.syncedLogEnd());

    Executor workers = pool("raft-worker", MAX_WORKERS, new SynchronousQueue<>());
    // One thread, since a file is checked as its chunks are read, in order.
    Executor fileReader = pool("raft-files", 1, new ArrayBlockingQueue<>(MAX_WORKERS));
    Inbound inbound =
        new Inbound(
            engine.node(),
            engine::membership,
            gate,
            gatekeeper,
            pulses,
            election,
            commits,
            sender,
            replica,
            workers,
            fileReader,
            halt);
    parts.push(new PeerServer(options, self.member(), patience, inbound));
    halt.onFailure(this::failed);
    startJobs(gatekeeper, storage.log());
  }

  private Executor pool(String name, int maxThreads, BlockingQueue<Runnable> queue) {
    var pool =
        new ThreadPoolExecutor(
            1, maxThreads, 60, SECONDS, queue, new DefaultThreadFactory(name, true));
    parts.push(pool::shutdown);
    return pool;
  }

  private void startJobs(Gatekeeper gatekeeper, LogStore store) {
    halt.spawn(
        "raft-gate",
        () -> {
          for (gatekeeper.step(); !gate.isOpen(); gatekeeper.step()) {
            Thread.sleep(Gatekeeper.PERIOD_MILLIS);
          }
        });
    halt.repeat("raft-pulse", pulses::periodMillis, pulses::askNext);
    halt.repeat("raft-election", Election.PERIOD_MILLIS, election::step);
    halt.repeat("raft-compactor", WATCH_MILLIS, compactor::poll);
    halt.repeat(
        "raft-watch",
        WATCH_MILLIS,
        () -> {
          engine.membership();
          succession.leaveIfUnfit();
        });
    halt.repeat(
        "raft-upkeep",
        UPKEEP_MILLIS,
        () -> {
          peers.dropIdle();
          store.compact();
        });
  }

  @Override
  public void propose(long term, byte[] entry, Object proposal) {
    proposals.propose(term, entry, proposal);
  }

  @Override
  public void send(String node, byte[] message) {
    if (message.length > MAX_BYTES) {
      throw new IllegalArgumentException(
          "a message of %d bytes is over the limit of %d".formatted(message.length, MAX_BYTES));
    }
    Member leader = driver.leader();
    Optional<Member> to =
        leader != null && leader.name().equals(node)
            ? Optional.of(leader)
            : engine.recentMembership().all().stream().filter(m -> m.name().equals(node)).findAny();
    ByteString body = ByteString.copyFrom(message);
    to.ifPresent(member -> peers.link(member, Peers.Lane.MESSAGES).tell(Kind.KIND_MESSAGE, body));
  }

  @Override
  public Optional<String> leader() {
    boolean serving = gate.isOpen() && halt.cause() == null;
    return Optional.ofNullable(serving ? driver.leader() : null).map(Member::name);
  }

  @Override
  public long term() {
    return engine.term();
  }

  @Override
  public Stamp now() {
    return pulses.now();
  }

  @Override
  public List<NodeView> nodes() {
    return engine.recentMembership().all().stream()
        .sorted(comparing(Member::name))
        .map(pulses::view)
        .toList();
  }

  @Override
  public CompletableFuture<Void> compact() {
    return compactor.request();
  }

  @Override
  public CompletableFuture<Void> addNode(String node, String address) {
    return changes.add(node, address);
  }

  @Override
  public CompletableFuture<Void> removeNode(String node) {
    return changes.remove(node);
  }

  @Override
  public void handOver(List<String> nodes) {
    succession.offerTo(nodes);
  }

  @Override
  public void close() {
    try {
      if (!closing.getAndSet(true)) {
        silentAtStop = pulses.silentMillis();
        succession.leaveForGood();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    stop(halt, parts);
  }

  /** Runs once the log has closed, when the node can promise no more. */
  private void leaveMark() throws IOException {
    Map<String, Long> silentMillis = silentAtStop;
    if (silentMillis != null) {
      marks.leaveOnDisk(silentMillis);
    }
  }

  private void failed(Throwable cause) {
    LOG.error("{}: stopping: {}", self.name(), cause.getMessage(), cause);
    closing.set(true);
    stop(halt, parts);
    options.onFatal().accept(cause);
  }

  /** Closes the parts, last first. A second caller waits for the first. */
  private static void stop(Halt halt, Deque<AutoCloseable> parts) {
    synchronized (parts) {
      halt.interruptJobs();
      for (AutoCloseable part = parts.poll(); part != null; part = parts.poll()) {
        try {
          part.close();
        } catch (Exception e) {
          LOG.warn("a part of the log did not close", e);
        }
      }
    }
  }
}
