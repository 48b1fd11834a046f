package io.fenceline.log;

import com.google.common.io.Closer;
import io.fenceline.base.Clock;
import io.fenceline.history.History;
import io.fenceline.log.affected.AffectedLists;
import io.fenceline.log.core.Core;
import io.fenceline.log.core.MemberCalls;
import io.fenceline.log.core.RoundTraces;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.log.ledger.Requests;
import io.fenceline.log.time.CredentialTime;
import io.fenceline.log.time.HostClockSamples;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.Call;
import io.fenceline.protocol.pb.ClusterStatus;
import io.fenceline.protocol.pb.Moment;
import io.fenceline.protocol.pb.NodeStatus;
import io.fenceline.protocol.pb.Progress;
import io.fenceline.protocol.pb.Rejection;
import io.fenceline.protocol.pb.Reply;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.SettingRequest;
import io.fenceline.raft.RaftLog;
import io.fenceline.raft.RaftOptions;
import io.fenceline.raft.ReplicatedLog;
import io.fenceline.receipt.Checkpoint;
import io.fenceline.receipt.ListStatement;
import io.fenceline.receipt.Tally;
import io.fenceline.receipt.Verifier;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A running log node: the replicated log, the ledger and history that it builds, and agents. */
public final class LogNode implements Service, AutoCloseable {
  /** A setting whose key is this and a credential's or token's id withdraws it. */
  public static final String WITHDRAWN = Ledger.WITHDRAWN;

  /** With a host's name after it, the setting that stops that host's leases. */
  public static final String SET_ASIDE = Ledger.SET_ASIDE;

  /** The setting that lists the archive's directories, with commas between them. */
  public static final String ARCHIVE = "archive";

  /** The setting that names the directory that backups were last sent to. */
  public static final String BACKUPS = "backups";

  /** The setting that lists the storages to which backups went before, parted by commas. */
  public static final String FORMER_BACKUPS = "former-backups";

  /** Begins each of a node's warnings that is about the archive. */
  public static final String ARCHIVE_WARNING = "archive: ";

  /** A setting whose key is this and a node's name says whose turn it is to add or remove it. */
  public static final String MEMBER_TURN = Ledger.MEMBER_TURN;

  static final String MARK = "mark";

  /** Removes a setting that is never set. Its entry only marks a moment in the log. */
  private static final Call NO_OP =
      Call.newBuilder()
          .setRequest(Request.newBuilder().setSetting(SettingRequest.newBuilder().setKey(MARK)))
          .build();

  private static final long CHORES_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final String name;

  private final Clock clock;
  private final String publicKey;
  private final HostClockSamples hostClocks = new HostClockSamples();
  private final WorkingState state;
  private final CoreHost host;
  private final ReplicatedLog log;

  private final AffectedLists lists;
  private final PeerSignatures signatures;
  private final HistoryRepair repair;
  private final StallRecorder stalls;
  private final LoggedWithdrawals loggedWithdrawals = new LoggedWithdrawals();
  private final Closer parts;
  private final Gauges gauges = new Gauges();
  private final RoomForGrants room = new RoomForGrants();
  private final HeapGoal heap = new HeapGoal();
  private final CatchUp catchUp = new CatchUp();
  private final ReadBarrier barrier = new ReadBarrier();
  private final AtomicBoolean stopped = new AtomicBoolean();
  private long lastChoresNanos = System.nanoTime();
  private volatile @Nullable CredentialTime credentialTime;
  private volatile @Nullable RoundTraces traces;
  private final ArchiveSettings archiveSettings = new ArchiveSettings();

  /** Starts a node. It answers once its start gate has opened and it knows a leader. */
  public static LogNode start(LogOptions options) throws IOException {
    OpenFiles.requireEnough();
    Closer parts = Closer.create();
    try {
      return new LogNode(options, parts);
    } catch (IOException | RuntimeException e) {
      parts.close();
      throw e;
    }
  }

  @SuppressWarnings("this-escape") // No step runs, and nothing is connected, until the end.
  private LogNode(LogOptions options, Closer parts) throws IOException {
    this.parts = parts;
    Consumer<Throwable> onFatal =
        cause -> {
          if (!stopped.getAndSet(true)) {
            options.onFatal().accept(cause);
          }
        };
    RaftOptions raft = options.raft().withdrawn(this::withdrawn).onFatal(onFatal).build();
    name = raft.name();
    MeterRegistry meters = options.meters();
    clock = raft.clock();
    publicKey = options.publicKey();
    state = new WorkingState(options.directory(), name, onFatal);
    parts.register(state::close);
    parts.register(
        ClockSampleFile.keep(options.directory().resolve("witnesses"), hostClocks, clock)::close);
    DataOrigin origin = new DataOrigin(options.unclaimed() ? raft.credential() : null);
    DiskSpace disk = parts.register(new DiskSpace());
    disk.watch(options.directory(), meters);
    host =
        new CoreHost(
            state, loggedWithdrawals, origin, disk, options.standIn(), this::chores, onFatal);
    parts.register(host::close);
    log = RaftLog.start(raft, host);
    parts.register(log::close);
    RaftPriority priority = new RaftPriority();
    parts.register(priority::close);
    priority.start();
    stalls =
        new StallRecorder(
            options.directory().resolve("stalls"),
            () ->
                "term "
                    + log.term()
                    + ", leader "
                    + log.leader().orElse("unknown")
                    + ", "
                    + log.nodes(),
            System.nanoTime());
    parts.register(stalls::close);
    stalls.start();
    lists =
        new AffectedLists(
            () -> new ListedLedger(state, host, state.ledger()),
            state.history(),
            options.signer(),
            Verifier.parse(publicKey));
    signatures = new PeerSignatures(name, log, state.history(), lists, options.signer());
    parts.register(signatures::close);
    repair = new HistoryRepair(name, log, state, this::inTouch, this::snapshotNow);
    parts.register(repair::close);
    AgentServer agents =
        new AgentServer(
            options.agentAddress(),
            raft.credential(),
            new HostAdmission(this, raft.credential()),
            host,
            () -> inTouch() && !lags(),
            meters);
    parts.register(agents::close);
    gauges.register(meters);
    Gauge.builder("fenceline.archive.troubles", () -> history().archiveTrouble().size())
        .register(meters);
    host.start(
        new Core.Setting(
            name,
            log,
            clock,
            hostClocks,
            this::now,
            hostClocks::against,
            new SecureRandom(),
            options.terms(),
            meters,
            host.thread(),
            entry -> CompletableFuture.supplyAsync(() -> state.readAhead(entry), state.readers())),
        this::isBehind,
        signatures::received,
        repair::received);
    repair.start(onFatal);
  }

  public History history() {
    return state.history();
  }

  /** How many hosts the registry had up to a second ago. */
  public int hosts() {
    return gauges.hostCount();
  }

  @Override
  public CompletableFuture<Answer> submit(Request request, Caller caller) {
    try {
      Limits.check(request);
    } catch (IllegalArgumentException e) {
      return refused(Rejection.Kind.KIND_INVALID, String.valueOf(e.getMessage()));
    }
    Request canonical = Requests.canonical(request);
    if (canonical.getSerializedSize() > Limits.REQUEST_BYTES) {
      return refused(
          Rejection.Kind.KIND_TOO_LARGE,
          "the request's names take over " + Limits.REQUEST_BYTES + " bytes; split it");
    }
    Request.Builder stamped = canonical.toBuilder();
    if (request.hasRevoke()) {
      stamped.getRevokeBuilder().setRequested(now());
    } else if (request.hasGroup()) {
      stamped.getGroupBuilder().setRequested(now());
    } else if (request.hasHold()) {
      stamped.getHoldBuilder().setRequested(now());
    } else if (request.hasLift()) {
      stamped.getLiftBuilder().setRequested(now());
    }
    return stalls
        .watch(room.pass(caller.newCall().setRequest(stamped), this::call))
        .thenApply(reply ->
            reply.hasRejection()
                ? Answer.newBuilder().setRejection(reply.getRejection()).build()
                : reply.getAnswer());
  }

  @Override
  public CompletableFuture<ClusterStatus> status() {
    return call(Call.newBuilder().setStatus(true))
        .thenCompose(reply ->
            reply.hasStatus()
                ? CompletableFuture.completedFuture(reply.getStatus())
                : host.ask(Core::ownStatus));
  }

  @Override
  public CompletableFuture<Progress> progress(long position) {
    return call(Call.newBuilder().setProgress(position))
        .thenApply(reply -> succeeded(reply).getProgress());
  }

  @Override
  public CompletableFuture<Void> catchUp() {
    return barrier.pass(() -> host.thread().execute(() -> {}));
  }

  @Override
  public List<CompletableFuture<Checkpoint.Signed>> askPeersToSign(Checkpoint checkpoint) {
    return signatures.ask(checkpoint);
  }

  @Override
  public List<CompletableFuture<Tally.Signed>> askPeersToSign(Tally tally, long event) {
    return signatures.ask(tally, event);
  }

  @Override
  public List<CompletableFuture<ListStatement.Signed>> askPeersToSign(
      ListStatement list, ListStatement.@Nullable Signed before) {
    return signatures.ask(list, before);
  }

  @Override
  public Optional<AffectedLists> lists() {
    return Optional.of(lists);
  }

  @Override
  public Map<String, String> settings() {
    return state.ledger().settings();
  }

  @Override
  public int limitedSettings() {
    return settings().size() - state.ledger().withdrawals();
  }

  @Override
  public boolean inTouch() {
    return !stopped.get() && log.leader().isPresent() && catchUp.isDone() && !host.isStalled();
  }

  @Override
  public Optional<Instant> agreedTime() {
    return Optional.ofNullable(credentialTime).map(CredentialTime::agreed);
  }

  @Override
  public Optional<Instant> wallTime() {
    return Optional.ofNullable(credentialTime).map(CredentialTime::wall);
  }

  @Override
  public boolean lags() {
    return leads() ? log.isStuck() : barrier.lags();
  }

  @Override
  public boolean leads() {
    return log.leader().filter(name::equals).isPresent();
  }

  @Override
  public void replied(long position) {
    RoundTraces current = traces;
    if (current != null) {
      current.replied(position);
    }
  }

  @Override
  public CompletableFuture<Void> compact() {
    return log.compact();
  }

  @Override
  public CompletableFuture<Path> backUp(boolean withArchive) {
    return repair
        .sought()
        .thenCompose(_ -> commitNoOp())
        .thenComposeAsync(_ -> state.backUp(publicKey, withArchive), host.thread());
  }

  @Override
  public CompletableFuture<Void> addNode(String node, String address, String turn) {
    NodeStatus.Builder added = NodeStatus.newBuilder().setName(node).setAddress(address);
    return MemberCalls.add(() -> call(Call.newBuilder().setAddNode(added).setTurn(turn)))
        .thenAccept(LogNode::succeeded);
  }

  @Override
  public CompletableFuture<Reply> confirmTime(long trueMicros, Caller caller) {
    return call(caller.newCall().setConfirmTime(trueMicros));
  }

  @Override
  public CompletableFuture<Void> removeNode(String node, String turn) {
    boolean member = log.nodes().stream().anyMatch(each -> each.name().equals(node));
    return MemberCalls.remove(
            node, member, () -> call(Call.newBuilder().setRemoveNode(node).setTurn(turn)))
        .thenAccept(LogNode::succeeded);
  }

  @Override
  public void close() {
    stopped.set(true);
    try {
      parts.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static CompletableFuture<Answer> refused(Rejection.Kind kind, String reason) {
    Rejection rejection = Requests.rejection(kind, reason);
    return CompletableFuture.completedFuture(Answer.newBuilder().setRejection(rejection).build());
  }

  private boolean isBehind() {
    return !inTouch() || lags();
  }

  private Moment now() {
    return hostClocks.check(log::now);
  }

  private CompletableFuture<Reply> call(Call.Builder builder) {
    Call call = builder.build();
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    Runnable turnAway =
        () -> {
          Rejection why =
              stopped.get()
                  ? Requests.rejection(Rejection.Kind.KIND_UNAVAILABLE, "this node has stopped")
                  : Requests.rejection(
                      Rejection.Kind.KIND_OVERLOADED, "too many requests are waiting");
          reply.complete(Reply.newBuilder().setRejection(why).build());
        };
    if (!host.offer(core -> core.call(call, reply::complete), turnAway, call)) {
      turnAway.run();
    }
    return reply;
  }

  private static Reply succeeded(Reply reply) {
    if (reply.hasRejection()) {
      throw new IllegalStateException(reply.getRejection().getReason());
    }
    return reply;
  }

  /** Completes once this node holds an entry that was put in order after this call. */
  private CompletableFuture<Void> commitNoOp() {
    return call(NO_OP.toBuilder())
        .thenCompose(reply -> history().held(succeeded(reply).getAnswer().getEvent()))
        .thenCompose(_ -> catchUp());
  }

  /** The log takes no snapshot unless an entry has come since the last. */
  private CompletableFuture<Void> snapshotNow() {
    return commitNoOp().thenCompose(_ -> log.compact());
  }

  private boolean withdrawn(String credential) {
    return state.ledger().withdrawn(credential);
  }

  /** Runs on the core's thread. */
  private void chores(Core core) {
    traces = core.traces();
    archiveSettings.follow(settings(), history());
    loggedWithdrawals.forget(state.ledger()::holds);
    catchUp.step(core, state.ledger(), log.leader().isPresent(), clock.bootNanos());
    barrier.step(core, state.ledger(), clock.bootNanos());
    boolean due = System.nanoTime() - lastChoresNanos >= CHORES_NANOS;
    if (due || credentialTime == null) {
      credentialTime = inTouch() ? core.credentialTime() : null;
    }
    if (!due) {
      return;
    }
    lastChoresNanos = System.nanoTime();
    if (inTouch() && !leads()) {
      // So that a follower which has stopped applying finds out, even if nobody asks it anything.
      var _ = catchUp();
    }
    ClusterStatus status = core.ownStatus();
    gauges.update(status, core.oldestOpenNanos(), state.ledger().apps().room());
    room.update(status.getNodesList());
    heap.fit(state.ledger().grantCount(), state.ledger().endDates().inMemory());
  }
}
