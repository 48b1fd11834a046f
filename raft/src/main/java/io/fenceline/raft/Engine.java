package io.fenceline.raft;

import static java.util.stream.Collectors.toUnmodifiableSet;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.StateMachine;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.core.BallotBox;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.storage.LogManager;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The Raft library's node: its settings, and what the rest of this package needs to know of it. */
final class Engine {
  /**
   * A follower campaigns, and a leader steps down, after this long without contact, and its {@link
   * Patience}.
   */
  static final int ELECTION_TIMEOUT_MILLIS = 400;

  private static final String GROUP = "fenceline";

  private static final VarHandle LOG_MANAGER = field("logManager", LogManager.class);
  private static final VarHandle BALLOT_BOX = field("ballotBox", BallotBox.class);

  private final Self self;
  private final Storage storage;
  private final NodeImpl node;
  private volatile Membership recentMembership;

  Engine(Self self, Storage storage) {
    this.self = self;
    this.storage = storage;
    this.node = new NodeImpl(GROUP, self.member().peerId());
    this.recentMembership = self.configured();
  }

  /** Turns one of the library's calls into a future, which fails with the library's reason. */
  static CompletableFuture<Void> await(String action, Consumer<Closure> call) {
    CompletableFuture<Void> done = new CompletableFuture<>();
    Consumer<String> fail =
        reason ->
            done.completeExceptionally(
                new IllegalStateException("cannot " + action + ": " + reason));
    try {
      call.accept(status -> {
        if (status.isOk()) {
          done.complete(null);
        } else {
          fail.accept(status.getErrorMsg());
        }
      });
    } catch (IllegalArgumentException | IllegalStateException e) {
      fail.accept(String.valueOf(e.getMessage()));
    }
    return done;
  }

  /** Loads the latest snapshot into the state machine, and starts the timers. */
  void start(StateMachine machine, Outbound outbound, Path snapshots) throws IOException {
    NodeOptions options = settings(outbound);
    options.setFsm(machine);
    options.setServiceFactory(storage);
    options.setSnapshotUri(snapshots.toString());
    if (!self.joining()) {
      options.setInitialConf(
          new Configuration(self.configured().current().stream().map(Member::peerId).toList()));
    }
    NodeManager.getInstance().addAddress(node.getServerId().getEndpoint());
    if (!node.init(options)) {
      throw new IOException("the Raft library could not start from " + snapshots.getParent());
    }
    membership();
  }

  private static NodeOptions settings(Outbound outbound) {
    NodeOptions options = new RaftClient.Options(outbound);
    options.setElectionTimeoutMs(ELECTION_TIMEOUT_MILLIS);
    options.setLeaderLeaseTimeRatio(100);
    options.setSnapshotIntervalSecs(0); // The Compactor decides when.
    // Resuming throws on files from another leader's snapshot, and then no install ever works.
    options.setFilterBeforeCopyRemote(false);
    options.setRpcInstallSnapshotTimeout(3_600_000); // A broken link ends it sooner.
    options.setRpcProcessorThreadPoolSize(12);
    options.setTimerPoolSize(2);
    var raft = options.getRaftOptions();
    raft.setSync(true);
    raft.setMaxElectionDelayMs(ElectionPace.SPREAD_MILLIS);
    raft.setMaxByteCountPerRpc(SnapshotSender.CHUNK_BYTES);
    // The leader fills this window for a lagging follower under a lock that heartbeats also need.
    raft.setMaxReplicatorInflightMsgs(8);
    raft.setMaxEntriesSize(256);
    raft.setMaxAppendBufferSize(4 << 20);
    raft.setApplyBatch(256);
    // Above what a leader leaves uncommitted, so a follower always has room for the next leader.
    raft.setMaxLogsInMemoryBytes(3 * Proposals.MAX_OPEN_BYTES);
    return options;
  }

  NodeImpl node() {
    return node;
  }

  /** The library's own call for this would restart the timers, and slow the heartbeats too. */
  void setElectionTimeout(int millis) {
    node.getOptions().setElectionTimeoutMs(millis);
  }

  long term() {
    return storage.vote().getTerm();
  }

  boolean isLeading() {
    return node.isLeader(false);
  }

  /** The end of the log, with entries that are still on their way to the disk. */
  LogEnd logEnd() {
    return logEnd(false);
  }

  /** The end of the log, once it is all on the disk. */
  LogEnd syncedLogEnd() {
    return logEnd(true);
  }

  /** The last entry on the disk. It never waits. */
  long syncedIndex() {
    return storage.log().getLastLogIndex();
  }

  /** The members according to the log, or to the options while it is empty. */
  Membership membership() {
    ConfigurationEntry latest = log().checkAndSetConfiguration(new ConfigurationEntry());
    recentMembership =
        latest.isEmpty()
            ? self.configured()
            : new Membership(members(latest.getConf()), members(latest.getOldConf()));
    return recentMembership;
  }

  /** What {@link #membership} last returned. It never waits for a lock. */
  Membership recentMembership() {
    return recentMembership;
  }

  /** Moves on to at least this term, by way of a request for a vote that no log would grant. */
  void raiseTerm(long term) {
    if (term > term()) {
      node.handleRequestVoteRequest(
          RequestVoteRequest.newBuilder()
              .setGroupId(GROUP)
              .setServerId(node.getServerId().toString())
              .setPeerId(node.getServerId().toString())
              .setPreVote(false)
              .setTerm(term)
              .setLastLogTerm(-1)
              .setLastLogIndex(-1)
              .build());
    }
  }

  /** Applies up to a committed entry if the log holds it, and so holds all before it too. */
  boolean commitIfHeld(long term, long index) {
    BallotBox ballots = (BallotBox) BALLOT_BOX.get(node);
    if (index > ballots.getLastCommittedIndex()) {
      if (isLeading() || log().getTerm(index) != term) {
        return false;
      }
      ballots.setLastCommittedIndex(index);
    }
    return true;
  }

  /** The library would keep the entries since the snapshot before. */
  void dropEntriesInSnapshot() {
    log().clearBufferedLogs();
  }

  /** Completes once the library's threads have ended. */
  CompletableFuture<Void> stop() {
    return await("stop the log", node::shutdown);
  }

  private LogEnd logEnd(boolean synced) {
    LogId last = log().getLastLogId(synced);
    return new LogEnd(last.getTerm(), last.getIndex());
  }

  private LogManager log() {
    return (LogManager) LOG_MANAGER.get(node);
  }

  private static Set<Member> members(Configuration configuration) {
    return configuration.listPeers().stream().map(Member::of).collect(toUnmodifiableSet());
  }

  /** A field with no getter. A version of the library without it fails at the first start. */
  static VarHandle field(String name, Class<?> type) {
    try {
      return MethodHandles.privateLookupIn(NodeImpl.class, MethodHandles.lookup())
          .findVarHandle(NodeImpl.class, name, type);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of SOFAJRaft has no NodeImpl." + name, e);
    }
  }
}
