package io.fenceline.log;

import com.google.common.base.Ascii;
import com.google.common.base.Suppliers;
import com.google.common.base.Throwables;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.protobuf.InvalidProtocolBufferException;
import io.fenceline.history.History;
import io.fenceline.log.core.Committed;
import io.fenceline.log.core.Core;
import io.fenceline.log.core.StatusReport;
import io.fenceline.log.ledger.Requests;
import io.fenceline.protocol.pb.Call;
import io.fenceline.protocol.pb.Hello;
import io.fenceline.protocol.pb.NodeState;
import io.fenceline.protocol.pb.PeerMessage;
import io.fenceline.raft.Replica;
import io.fenceline.raft.ReplicatedLog;
import io.fenceline.raft.startup.Witness;
import io.netty.channel.EventLoop;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import java.util.function.BinaryOperator;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries everything that the replicated log and the agents bring onto the core's thread. */
final class CoreHost implements Replica, AgentServer.Listener, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CoreHost.class);

  /** Such an entry is applied while the next is prepared, and not held back until all are. */
  private static final int LARGE_ENTRY_BYTES = 16 << 10;

  /** So many entries are applied while as many more are prepared. */
  private static final int BACKLOG_PART = 128;

  /** Warnings travel with every probe. */
  private static final int ARCHIVE_WARNINGS = 3;

  private static final int WARNING_CHARACTERS = 300;

  private interface Loading {
    void run() throws IOException;
  }

  private final WorkingState state;
  private final LoggedWithdrawals withdrawals;
  private final DataOrigin origin;
  private final DiskSpace disk;
  private final LogOptions.StandIn standIn;
  private final AppendedEntries appended;
  private final CoreThread thread;
  private final Consumer<Core> afterStep;

  /** The log loads its snapshot before it can be handed over, so the core is made later. */
  private final CompletableFuture<Core.Setting> setting = new CompletableFuture<>();

  private volatile BiConsumer<String, PeerMessage> onSigning = (_, _) -> {};
  private volatile BiConsumer<String, PeerMessage> onRecords = (_, _) -> {};

  /** By cluster. An agent hangs up on a node that is not ready, so its word outlives its link. */
  private final Cache<Long, Witness> witnesses =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(16).build();

  /** Hundreds of probes a second ask for them. */
  private final Supplier<List<String>> diskWarnings =
      Suppliers.memoizeWithExpiration(this::findDiskWarnings, Duration.ofMillis(100));

  private volatile BooleanSupplier behind = () -> false;
  private volatile boolean proposesSoon;
  private @Nullable Core core;
  private CompletableFuture<?> applying = CompletableFuture.completedFuture(null);

  CoreHost(
      WorkingState state,
      LoggedWithdrawals withdrawals,
      DataOrigin origin,
      DiskSpace disk,
      LogOptions.StandIn standIn,
      Consumer<Core> afterStep,
      Consumer<Throwable> onFatal) {
    this.state = state;
    this.withdrawals = withdrawals;
    this.origin = origin;
    this.disk = disk;
    this.standIn = standIn;
    this.afterStep = afterStep;
    appended = new AppendedEntries(state::readAhead, state.readers());
    thread = new CoreThread(this::step, onFatal);
    thread.start();
  }

  @Override
  public CoreThread thread() {
    return thread;
  }

  /**
   * Messages about signatures and lost records go to their own handlers, and never wait for the
   * core.
   *
   * @param isBehind whether the node would fail its check of readiness
   */
  void start(
      Core.Setting ready,
      BooleanSupplier isBehind,
      BiConsumer<String, PeerMessage> signing,
      BiConsumer<String, PeerMessage> records) {
    behind = isBehind;
    onRecords = records;
    onSigning = signing;
    setting.complete(ready);
  }

  /** As below, for other work of a user's, of so many bytes. */
  boolean offer(Consumer<Core> task, Runnable turnAway, int bytes) {
    return thread.offerCall(() -> task.accept(core()), turnAway, bytes, "", false);
  }

  /** Has the core's thread serve a user's call. False if too much is waiting. */
  boolean offer(Consumer<Core> task, Runnable turnAway, Call call) {
    return thread.offerCall(
        () -> task.accept(core()),
        turnAway,
        call.getSerializedSize(),
        call.getToken(),
        Requests.isFed(call.getRequest()));
  }

  <T> CompletableFuture<T> ask(Function<Core, T> question) {
    return thread.submit(() -> question.apply(core()));
  }

  @Override
  public void appended(long index, ByteBuffer data) {
    withdrawals.note(index, data);
    appended.add(index, data);
  }

  @Override
  public void found(long index, ByteBuffer data) {
    withdrawals.note(index, data);
    origin.note(data);
  }

  @Override
  public void checkOrigin() throws IOException {
    origin.check(state.ledger());
  }

  /** The log prepares its next entries while these are applied, and no further ahead. */
  @Override
  public void apply(List<Entry> entries) {
    List<List<Entry>> parts = Lists.partition(entries, BACKLOG_PART);
    for (int i = 0; i < parts.size(); i++) {
      if (i + 1 < parts.size()) {
        appended.addCommitted(parts.get(i + 1));
      }
      applyPart(parts.get(i), parts.size() == 1 ? thread::executeHereIfIdle : thread);
    }
  }

  /** With nothing more to prepare meanwhile, this thread may as well apply the last ones itself. */
  private void applyPart(List<Entry> entries, Executor forLast) {
    List<Committed> ready = new ArrayList<>();
    for (Entry entry : entries) {
      boolean large = entry.data().remaining() > LARGE_ENTRY_BYTES;
      ready.add(appended.prepare(entry));
      if (large) {
        handOver(ready, thread);
        ready = new ArrayList<>();
      }
    }
    if (!ready.isEmpty()) {
      handOver(ready, forLast);
    }
  }

  /**
   * A node whose rows or history lag pauses here, and not on the loop, which goes on serving its
   * links. A leader's requests then stay in flight, and so its intake lets no more in.
   */
  private void handOver(List<Committed> decoded, Executor loop) {
    thread.await(applying);
    appended.waitIn(state::awaitRoom);
    CompletableFuture<?> applied = new CompletableFuture<>();
    applying = applied;
    loop.execute(() -> {
      for (Committed entry : decoded) {
        core().apply(entry);
        thread.stepIfDue();
      }
      applied.complete(null);
    });
  }

  @Override
  public boolean isUrgent(Object proposal) {
    return Core.isUrgent(proposal);
  }

  @Override
  public boolean proposesSoon() {
    return proposesSoon;
  }

  @Override
  public void abandoned(Object proposal) {
    thread.execute(() -> core().abandoned(proposal));
  }

  @Override
  public void leading(long term) {
    thread.execute(() -> core().leading(term));
  }

  @Override
  public void following() {
    thread.execute(() -> core().following());
  }

  @Override
  public CompletableFuture<Void> save(Path directory) {
    return CompletableFuture.completedFuture(directory).thenComposeAsync(state::save, thread);
  }

  @Override
  public void load(Path directory) throws IOException {
    replace("cannot load the snapshot in " + directory, () -> state.load(directory));
  }

  @Override
  public void salvage(Path directory) throws IOException {
    replace("cannot load the snapshot in " + directory, () -> state.salvage(directory));
  }

  @Override
  public boolean begin() throws IOException {
    boolean restored = state.hasBackup();
    if (restored) {
      replace(
          "cannot load this node's copy of the restored backup (move its data away and start it"
              + " again, and it takes another node's)",
          state::loadBackup);
    }
    return restored;
  }

  private void replace(String failure, Loading loading) throws IOException {
    Callable<Boolean> load =
        () -> {
          if (core != null) {
            core.retire("this node is loading a snapshot");
            core = null;
          }
          loading.run();
          return true;
        };
    try {
      thread.await(thread.submit(load));
    } catch (CompletionException e) {
      thread.close();
      throw new IOException(failure + ": " + Throwables.getRootCause(e).getMessage(), e.getCause());
    }
  }

  @Override
  public void checkFile(Path file) throws IOException {
    SavedStates.checkFile(file);
  }

  @Override
  public void checkState(Path directory, Set<Path> damaged) throws IOException {
    SavedStates.checkState(directory, damaged);
  }

  @Override
  public boolean mends(Path damaged) {
    return state.mends(damaged);
  }

  @Override
  public Closeable heldUp(ReplicatedLog.NodeView self) throws IOException {
    return standIn.serve(new HeldUpService(self), state.history());
  }

  @Override
  public boolean mayBeWithdrawn(String credential) {
    return withdrawals.contains(credential);
  }

  @Override
  public long cluster() {
    long applied = state.cluster();
    return applied != 0 ? applied : origin.cluster();
  }

  @Override
  public Optional<Witness> furthestWitness() {
    return Optional.ofNullable(witnesses.getIfPresent(cluster()));
  }

  @Override
  public boolean isStalled() {
    return thread.isStalled() || appended.isStalled();
  }

  @Override
  public List<String> warnings() {
    return behind.getAsBoolean()
        ? Stream.concat(Stream.of(StatusReport.NOT_READY), diskWarnings.get().stream()).toList()
        : diskWarnings.get();
  }

  private List<String> findDiskWarnings() {
    History history = state.history();
    return Streams.concat(
            disk.warning().stream(),
            history
                .mending()
                .describeLoss()
                .map(lost -> "a damaged disk has lost " + lost)
                .stream(),
            history.archiveTrouble().stream()
                .limit(ARCHIVE_WARNINGS)
                .map(cause ->
                    Ascii.truncate(LogNode.ARCHIVE_WARNING + cause, WARNING_CHARACTERS, "...")))
        .toList();
  }

  @Override
  public void received(String node, byte[] bytes) {
    try {
      PeerMessage message = PeerMessage.parseFrom(bytes);
      if (message.hasSignRequest() || message.hasSignReply()) {
        onSigning.accept(node, message);
      } else if (!message.getRecordsWanted().isEmpty() || !message.getRecordsSupplied().isEmpty()) {
        onRecords.accept(node, message);
      } else if (setting.isDone() && message.hasCall()) {
        offer(
            running -> running.received(node, message),
            () -> core().turnAway(node, message.getCall()),
            message.getCall());
      } else if (setting.isDone()) {
        thread.offer(() -> core().received(node, message), bytes.length);
      }
    } catch (InvalidProtocolBufferException e) {
      LOG.warn("dropped a message from {}: {}", node, e.getMessage());
    }
  }

  @Override
  public void greeted(String host, Hello hello) {
    if (hello.hasFurthest()) {
      NodeState heard = hello.getFurthest();
      witnesses
          .asMap()
          .merge(
              heard.getCluster(),
              new Witness(host, heard.getAppliedIndex()),
              BinaryOperator.maxBy(Comparator.comparingLong(Witness::index)));
    }
  }

  @Override
  public EventLoop loop() {
    return thread.loop();
  }

  @Override
  public void onCore(Consumer<Core> task) {
    thread.takeFromSocket(() -> task.accept(core()));
  }

  @Override
  public void close() {
    setting.cancel(false);
    appended.close();
    thread.close();
    if (core != null) {
      core.retire("this node is stopping");
    }
  }

  private long step() {
    if (setting.state() != Future.State.SUCCESS) {
      return Long.MAX_VALUE;
    }
    core().step();
    proposesSoon = core().proposesSoon();
    afterStep.accept(core());
    return core().nanosUntilDue();
  }

  private Core core() {
    if (core == null) {
      core = new Core(setting.join(), state.ledger());
    }
    return core;
  }
}
