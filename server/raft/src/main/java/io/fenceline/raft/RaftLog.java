package io.fenceline.raft;

import static java.util.Comparator.comparing;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.fenceline.protocol.Credential;
import io.fenceline.raft.election.Election;
import io.fenceline.raft.group.LocalNode;
import io.fenceline.raft.group.Member;
import io.fenceline.raft.jraft.JRaftNode;
import io.fenceline.raft.jraft.OutboundRpc;
import io.fenceline.raft.jraft.SnapshotSender;
import io.fenceline.raft.service.PauseShare;
import io.fenceline.raft.service.ThreadPace;
import io.fenceline.raft.service.TrialRunner;
import io.fenceline.raft.startup.Acquaintance;
import io.fenceline.raft.startup.HearsayInquiry;
import io.fenceline.raft.startup.ImageCheck;
import io.fenceline.raft.startup.ProofInquiry;
import io.fenceline.raft.startup.StartGate;
import io.fenceline.raft.startup.StartupRecovery;
import io.fenceline.raft.startup.TrustRequest;
import io.fenceline.raft.storage.DataDirectory;
import io.fenceline.raft.storage.DiskMonitor;
import io.fenceline.raft.storage.MarkFiles;
import io.fenceline.raft.storage.OldParsers;
import io.fenceline.raft.storage.RestartMark;
import io.fenceline.raft.storage.Storage;
import io.fenceline.raft.storage.VmGeneration;
import io.fenceline.raft.time.Stamp;
import io.fenceline.raft.time.WallClocks;
import io.fenceline.raft.transport.AdaptiveTimeout;
import io.fenceline.raft.transport.PeerServer;
import io.fenceline.raft.transport.Peers;
import io.fenceline.raft.transport.pb.Kind;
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
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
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

  /** Hosts begin to lose their leases once nothing has committed for this long. */
  private static final int STUCK_MILLIS = 2_000;

  static {
    OldParsers.allow();
  }

  private final RaftOptions options;
  private final LocalNode self;
  private final FatalErrors fatalErrors;
  private final Deque<AutoCloseable> parts;
  private final StartGate gate = new StartGate();
  private final AdaptiveTimeout timeout = new AdaptiveTimeout();
  private final MarkFiles marks;
  private final Peers peers;
  private final Acquaintance acquaintance;
  private final JRaftNode jraft;
  private final PeerProbes probes;
  private final Election election;
  private final ReplicaDriver driver;
  private final Proposals proposals;
  private final Compactor compactor;
  private final Candidacy candidacy;
  private final LeaderTransfer leaderTransfer;
  private final ServiceWatch service;
  private final MemberChanges changes;

  /** A node that asked for its own removal is no member by the time that it is answered. */
  private final Map<String, Member> leaving = new ConcurrentHashMap<>();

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
    FatalErrors fatalErrors = new FatalErrors();
    Deque<AutoCloseable> parts = new ConcurrentLinkedDeque<>();
    try {
      return new RaftLog(options, replica, fatalErrors, parts);
    } catch (IOException | RuntimeException e) {
      Throwable cause = fatalErrors.cause();
      stop(fatalErrors, parts);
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

  private RaftLog(
      RaftOptions options, Replica replica, FatalErrors fatalErrors, Deque<AutoCloseable> parts)
      throws IOException {
    this.options = options;
    this.self = LocalNode.of(options);
    this.fatalErrors = fatalErrors;
    this.parts = parts;
    DiskMonitor disk = new DiskMonitor(options.beforeSync(), fatalErrors::fail);
    DataDirectory directory = new DataDirectory(options.directory());
    parts.push(directory);
    directory.refuseCopy(self.name());
    VmGeneration generation = new VmGeneration(options.vmClock());
    marks =
        new MarkFiles(
            restartMark(options.credential()), directory.stopMark(), generation, fatalErrors::fail);
    parts.push(marks);
    parts.push(this::leaveMark);
    RestartMark mark = marks.mark();
    ImageCheck images = new ImageCheck(mark, generation, options.runningNanos(), fatalErrors::fail);
    peers = new Peers(options, timeout, images, replica::mayBeWithdrawn);
    parts.push(peers);
    ProofInquiry proofs = new ProofInquiry(self.member(), mark, peers);
    acquaintance = new Acquaintance(self.member(), mark, proofs, timeout);
    Storage storage =
        Storage.open(
            directory,
            disk,
            mark,
            self,
            replica,
            new SnapshotBorrower(options, self, peers, mark, timeout, replica),
            options.snapshotBytes());
    parts.push(storage.log());
    storage.begin(replica, self.configured());

    jraft = new JRaftNode(self, storage);
    SnapshotSender sender =
        new SnapshotSender(
            directory.snapshots(),
            (file, cause) -> {
              if (!replica.mends(file)) {
                fatalErrors.fail(cause);
              }
            });
    proposals = new Proposals(jraft.node(), replica);
    CommitNotices commits = new CommitNotices(self.member(), jraft, peers, proposals);
    LongSupplier millis = () -> NANOSECONDS.toMillis(options.clock().bootNanos());
    TrustRequest trust = TrustRequest.listen(options.directory(), self.incarnation());
    StartupRecovery recovery =
        new StartupRecovery(
            self,
            gate,
            mark,
            new RecoveryNode(
                jraft, peers, directory, timeout, trust, replica, acquaintance, images),
            millis);
    driver = new ReplicaDriver(self.member(), replica, storage.snapshots(), commits, fatalErrors);
    candidacy = new Candidacy(options, driver::appliedIndex, millis);
    probes =
        new PeerProbes(
            self, options, jraft, peers, gate, mark, images, disk, timeout, replica, candidacy);
    election =
        new Election(self.member(), new ElectionNode(jraft, gate, peers, probes, timeout), millis);
    compactor = new Compactor(options, jraft, driver, sender, storage.log());
    leaderTransfer = new LeaderTransfer(self.member(), jraft, peers, probes, candidacy);
    PauseShare pauses = new PauseShare();
    service =
        new ServiceWatch(
            self.member(),
            jraft,
            peers,
            probes,
            proposals,
            driver,
            candidacy,
            pauses,
            new ThreadPace(replica.thread()),
            disk,
            leaderTransfer,
            millis);
    changes = new MemberChanges(jraft, peers, probes, replica);
    parts.push(compactor::stop);
    parts.push(() -> jraft.stop().get(10, SECONDS));
    OutboundRpc outbound =
        new OutboundRpc(
            self.member(), peers, gate, sender, storage.log().retained(), jraft, probes::logEnd);
    jraft.start(
        driver, outbound, directory.snapshots(), election::isLeaderless, peers::hears, timeout);
    replica.checkOrigin();
    directory.claim(self.name());
    mark.check(jraft.term(), jraft.syncedLogEnd());

    Executor workers = pool("raft-worker", MAX_WORKERS, new SynchronousQueue<>());
    // One thread, since a file is checked as its chunks are read, in order.
    Executor fileReader = pool("raft-files", 1, new ArrayBlockingQueue<>(MAX_WORKERS));
    InboundRpc inbound =
        new InboundRpc(
            self,
            jraft.node(),
            jraft::membership,
            candidate -> storage.log().countedForVoteOf(self.member(), candidate),
            jraft::term,
            gate,
            mark,
            recovery,
            probes,
            election,
            new TrialRunner(self.member(), peers, jraft::recentMembership, pauses),
            commits,
            sender,
            new SnapshotLender(directory.snapshots()),
            new EmptiedEntries(),
            replica,
            workers,
            fileReader,
            fatalErrors);
    parts.push(new PeerServer(options, self.member(), timeout, images, inbound));
    fatalErrors.onFailure(this::failed);
    fatalErrors.spawn("raft-check", () -> storage.deferred().finish(replica::mends));
    fatalErrors.repeat(
        "raft-hearsay", HearsayInquiry.PERIOD_MILLIS, new HearsayInquiry(mark, proofs)::run);
    startJobs(recovery);
  }

  private Executor pool(String name, int maxThreads, BlockingQueue<Runnable> queue) {
    var pool =
        new ThreadPoolExecutor(
            1, maxThreads, 60, SECONDS, queue, new DefaultThreadFactory(name, true));
    parts.push(pool::shutdown);
    return pool;
  }

  private void startJobs(StartupRecovery recovery) {
    fatalErrors.spawn(
        "raft-gate",
        () -> {
          for (recovery.step(); !gate.isOpen(); recovery.step()) {
            Thread.sleep(StartupRecovery.PERIOD_MILLIS);
          }
          marks.dropFromDisk();
        });
    fatalErrors.repeat("raft-probe", probes::periodMillis, probes::askNext);
    fatalErrors.repeat("raft-election", Election.PERIOD_MILLIS, election::step);
    fatalErrors.repeat("raft-service", ServiceWatch.PERIOD_MILLIS, service::step);
    fatalErrors.repeat("raft-compactor", WATCH_MILLIS, compactor::poll);
    fatalErrors.repeat(
        "raft-watch",
        WATCH_MILLIS,
        () -> {
          jraft.membership();
          leaderTransfer.transferIfUnfit();
        });
    fatalErrors.repeat(
        "raft-upkeep",
        UPKEEP_MILLIS,
        () -> {
          peers.dropIdle();
          compactor.dropOldEntries();
        });
  }

  @Override
  public void propose(long term, byte[] entry, Object proposal) {
    proposals.propose(term, entry, proposal);
  }

  @Override
  public void together(Runnable proposing) {
    proposals.together(proposing);
  }

  @Override
  public CompletableFuture<Void> readIndex() {
    return service.timeRead(jraft.readIndex());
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
            : member(node).or(() -> Optional.ofNullable(leaving.get(node)));
    ByteString body = ByteString.copyFrom(message);
    to.ifPresent(member -> peers.link(member, Peers.Lane.MESSAGES).tell(Kind.KIND_MESSAGE, body));
  }

  private Optional<Member> member(String node) {
    return jraft.recentMembership().all().stream().filter(m -> m.name().equals(node)).findAny();
  }

  @Override
  public Optional<String> leader() {
    boolean serving = gate.isOpen() && fatalErrors.cause() == null;
    return Optional.ofNullable(serving ? driver.leader() : null)
        .filter(this::canBeCalled)
        .map(Member::name);
  }

  /** A leader's heartbeats come by its own connections, and say nothing of this node's. */
  private boolean canBeCalled(Member leader) {
    return leader.equals(self.member())
        ? jraft.role() == Election.Role.LEADER
        : peers.link(leader, Peers.Lane.MESSAGES).connection() != null;
  }

  @Override
  public boolean isStuck() {
    return service.stuckMillis() > STUCK_MILLIS;
  }

  @Override
  public long commitNanos() {
    return service.commitNanos();
  }

  @Override
  public long term() {
    return jraft.term();
  }

  @Override
  public Stamp now() {
    return probes.now();
  }

  @Override
  public Stamp roughlyNow() {
    return probes.roughlyNow();
  }

  @Override
  public WallClocks wallClocks() {
    return probes.wallClocks();
  }

  @Override
  public void believeWallClock() {
    probes.believeWallClock();
  }

  @Override
  public boolean isClockAtFault() {
    return probes.isClockAtFault();
  }

  @Override
  public List<NodeView> nodes() {
    return jraft.recentMembership().all().stream()
        .sorted(comparing(Member::name))
        .map(probes::view)
        .toList();
  }

  @Override
  public CompletableFuture<Void> compact() {
    return compactor.request();
  }

  @Override
  public CompletableFuture<Void> addNode(String node, String address, BooleanSupplier wanted) {
    return changes.add(node, address, wanted);
  }

  @Override
  public CompletableFuture<Void> removeNode(String node, BooleanSupplier wanted) {
    member(node).ifPresent(member -> leaving.put(node, member));
    return changes.remove(node, wanted);
  }

  @Override
  public void handOver(List<String> nodes) {
    leaderTransfer.offerTo(nodes);
  }

  @Override
  public void followsOlderRelease(boolean follows) {
    candidacy.followsOlderRelease(follows);
  }

  @Override
  public void close() {
    try {
      if (!closing.getAndSet(true)) {
        if (gate.isLearned()) {
          // After a pause of this node's own, the last answers would make sound nodes look gone.
          probes.askAll();
          acquaintance.awaitRemembered();
        }
        silentAtStop = probes.silentMillis();
        leaderTransfer.transferBeforeStop();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    stop(fatalErrors, parts);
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
    stop(fatalErrors, parts);
    options.onFatal().accept(cause);
  }

  /** Closes the parts, last first. A second caller waits for the first. */
  private static void stop(FatalErrors fatalErrors, Deque<AutoCloseable> parts) {
    synchronized (parts) {
      fatalErrors.interruptJobs();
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
