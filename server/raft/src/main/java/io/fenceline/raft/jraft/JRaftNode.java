package io.fenceline.raft.jraft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.StateMachine;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.closure.ReadIndexClosure;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.ReadOnlyOption;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.util.ThreadPoolsFactory;
import com.alipay.sofa.jraft.util.Utils;
import com.alipay.sofa.jraft.util.concurrent.DefaultFixedThreadsExecutorGroupFactory;
import com.alipay.sofa.jraft.util.concurrent.FixedThreadsExecutorGroup;
import io.fenceline.raft.election.Election;
import io.fenceline.raft.group.LocalNode;
import io.fenceline.raft.group.LogEnd;
import io.fenceline.raft.group.Member;
import io.fenceline.raft.group.Membership;
import io.fenceline.raft.storage.Storage;
import io.fenceline.raft.transport.AdaptiveTimeout;
import io.fenceline.raft.transport.PeerTimings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The Raft library's node: its settings, and what the rest of this module needs to know of it. */
public final class JRaftNode {

  /** The most that a leader may have proposed and not yet applied. */
  public static final long MAX_UNAPPLIED_BYTES = 128L << 20;

  private static final long READ_TIMEOUT_MILLIS = 2_000;

  private static final String GROUP = "fenceline";

  /**
   * The library keeps the answers to a read's heartbeats in one field, and counts them in a second
   * step. On several threads it would count one follower's consent in place of others' refusals.
   */
  private static final FixedThreadsExecutorGroup ONE_THREAD =
      DefaultFixedThreadsExecutorGroupFactory.INSTANCE.newExecutorGroup(
          1, "raft-heartbeat-answers", Utils.MAX_APPEND_ENTRIES_TASKS_PER_THREAD);

  static {
    ThreadPoolsFactory.registerThreadPool(GROUP, new LibraryPool());
  }

  /** Something that may soon pass is in the way, such as an earlier operation of the same kind. */
  public static final class BusyException extends IllegalStateException {
    public BusyException(String message) {
      super(message);
    }
  }

  private final LocalNode self;
  private final Storage storage;
  private final NodeImpl node;
  private final TimerFactory.ElectionTimers timers =
      new TimerFactory.ElectionTimers(new ManualTimer(), new ManualTimer());
  private volatile Membership recentMembership;
  private volatile boolean started;
  private final AtomicInteger adding = new AtomicInteger();

  public JRaftNode(LocalNode self, Storage storage) {
    this.self = self;
    this.storage = storage;
    this.node = new NodeImpl(GROUP, self.member().peerId());
    this.recentMembership = self.configured();
  }

  /** Turns one of the library's calls into a future, which fails with the library's reason. */
  public static CompletableFuture<Void> await(String action, Consumer<Closure> call) {
    CompletableFuture<Void> done = new CompletableFuture<>();
    String cannot = "cannot " + action + ": ";
    try {
      call.accept(status -> {
        if (status.isOk()) {
          done.complete(null);
        } else if (status.getRaftError() == RaftError.EBUSY) {
          done.completeExceptionally(new BusyException(cannot + status.getErrorMsg()));
        } else {
          done.completeExceptionally(new IllegalStateException(cannot + status.getErrorMsg()));
        }
      });
    } catch (IllegalArgumentException | IllegalStateException e) {
      done.completeExceptionally(new IllegalStateException(cannot + e.getMessage()));
    }
    return done;
  }

  /** Loads the latest snapshot into the state machine, and starts the timers. */
  public void start(
      StateMachine machine,
      Outbound outbound,
      Path snapshots,
      BooleanSupplier leaderless,
      Predicate<Member> heard,
      AdaptiveTimeout timeout)
      throws IOException {
    NodeOptions options =
        new RaftClient.Options(outbound) {
          /**
           * The library neither campaigns nor grants a pre-vote within this long of a heartbeat.
           */
          @Override
          public int getElectionTimeoutMs() {
            if (adding.get() > 0 && node.getNodeState() == State.STATE_LEADER) {
              return PeerTimings.CALL_TIMEOUT + usualMillis();
            }
            boolean following = node.getNodeState() == State.STATE_FOLLOWER;
            return following && leaderless.getAsBoolean() && started ? 0 : usualMillis();
          }

          /**
           * A leader steps down unless a majority has answered a request sent within this long. One
           * heartbeat is out at a time, so on a lossy path that can take seconds with nothing
           * wrong.
           */
          @Override
          public int getLeaderLeaseTimeoutMs() {
            boolean inTouch =
                recentMembership.isQuorum(each -> each.equals(self.member()) || heard.test(each));
            return inTouch ? PeerTimings.CALL_TIMEOUT + usualMillis() : usualMillis();
          }

          private int usualMillis() {
            return PeerTimings.LONGEST_LEADER_SILENCE + timeout.extraMillis();
          }
        };
    configure(options);
    options.setFsm(machine);
    options.setServiceFactory(storage);
    options.setSnapshotUri(snapshots.toString());
    if (!self.joining()) {
      options.setInitialConf(
          new Configuration(self.configured().current().stream().map(Member::peerId).toList()));
    }
    NodeManager.getInstance().addAddress(node.getServerId().getEndpoint());
    if (!ScopedValue.where(TimerFactory.STARTING, timers).call(() -> node.init(options))) {
      throw new IOException("the Raft library could not start from " + snapshots.getParent());
    }
    started = true;
    membership();
  }

  private static void configure(NodeOptions options) {
    options.setSnapshotIntervalSecs(0); // The Compactor decides when.
    // Resuming throws on files from another leader's snapshot, and then no install ever works.
    options.setFilterBeforeCopyRemote(false);
    options.setRpcInstallSnapshotTimeout(3_600_000); // A broken link ends it sooner.
    options.setRpcProcessorThreadPoolSize(12);
    options.setTimerPoolSize(2);
    options.setAppendEntriesExecutors(ONE_THREAD);
    var raft = new AppendWindow.Options();
    options.setRaftOptions(raft);
    raft.setSync(true);
    raft.setEnableLogEntryChecksum(true);
    raft.setMaxByteCountPerRpc(SnapshotSender.CHUNK_BYTES);
    raft.setMaxEntriesSize(256);
    raft.setMaxAppendBufferSize(4 << 20);
    raft.setApplyBatch(256);
    // Above what a leader leaves uncommitted, so a follower always has room for the next leader.
    raft.setMaxLogsInMemoryBytes(3 * MAX_UNAPPLIED_BYTES);
  }

  public NodeImpl node() {
    return node;
  }

  /**
   * The library drops a newcomer that is silent for an election timeout, which makes no allowance
   * for one distant node. So a leader's is longer meanwhile. Its lease is timed apart from that.
   *
   * <p>The library also begins to send before it listens for the newcomer to catch up. In an idle
   * log it would wait for ever for one that had been quicker than that.
   */
  public CompletableFuture<Void> add(Member member) {
    adding.incrementAndGet();
    return await(
            "add " + member,
            done -> RaftClient.sendingAfter(() -> node.addPeer(member.peerId(), done)))
        .whenComplete((_, _) -> adding.decrementAndGet());
  }

  public Election.Role role() {
    return switch (node.getNodeState()) {
      case STATE_LEADER, STATE_TRANSFERRING -> Election.Role.LEADER;
      case STATE_CANDIDATE -> Election.Role.CANDIDATE;
      case STATE_FOLLOWER -> Election.Role.FOLLOWER;
      default -> Election.Role.STARTING;
    };
  }

  /** Gives up any candidacy, and asks for pre-votes. It waits for the disk. */
  public void campaign(Election.Role role) {
    (role == Election.Role.CANDIDATE ? timers.candidate() : timers.follower()).fire();
  }

  public long term() {
    return storage.vote().getTerm();
  }

  public boolean isLeading() {
    return node.isLeader(false);
  }

  /**
   * The end of the log on the disk, or later if this node has led since: its followers can commit
   * an entry before its own disk has it.
   */
  public LogEnd logEnd() {
    long heldIndex = heldIndex();
    LogEnd synced = syncedLogEnd();
    long stoodTerm = storage.vote().lastVoteFor(self.member());
    return heldIndex > synced.index() && stoodTerm >= Math.max(1, synced.term())
        ? new LogEnd(stoodTerm, heldIndex)
        : synced;
  }

  /** The end of the log on the disk. It never waits. */
  public LogEnd syncedLogEnd() {
    return storage.log().end();
  }

  /** The last entry on the disk. It never waits. */
  public long syncedIndex() {
    return storage.log().getLastLogIndex();
  }

  /** The members according to the log, or to the options while it is empty. */
  public Membership membership() {
    var _ = heldIndex(); // Takes the locks under which the library changes the members.
    ConfigurationEntry latest = storage.log().latestConfiguration();
    recentMembership = latest.isEmpty() ? self.configured() : Membership.of(latest);
    return recentMembership;
  }

  /** Whether this node knows that the change which made it a member has been committed. */
  boolean isEstablished() {
    try {
      return storage.log().isEstablished(self.member(), node.getLastCommittedIndex());
    } catch (IllegalStateException stopped) {
      return false;
    }
  }

  /** What {@link #membership} last returned. It never waits for a lock. */
  public Membership recentMembership() {
    return recentMembership;
  }

  /** Moves on to at least this term, by way of a request for a vote that no log would grant. */
  public void raiseTerm(long term) {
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

  /**
   * Applies up to an entry that the leader of its term has committed, if the log holds it. To the
   * library that news is a heartbeat.
   */
  public boolean commitIfHeld(Member leader, long term, long index) {
    if (term != term() || index > heldIndex()) {
      return term < term();
    }
    AppendEntriesRequest heartbeat =
        AppendEntriesRequest.newBuilder()
            .setGroupId(GROUP)
            .setServerId(leader.peerId().toString())
            .setPeerId(node.getServerId().toString())
            .setTerm(term)
            .setPrevLogTerm(term)
            .setPrevLogIndex(index)
            .setCommittedIndex(index)
            .build();
    return node.handleAppendEntriesRequest(heartbeat, null) instanceof AppendEntriesResponse answer
        && answer.getSuccess();
  }

  /** Has a follower in this term campaign at once, with no pre-vote. */
  public TimeoutNowRequest callToCampaign(Member follower, long term) {
    return TimeoutNowRequest.newBuilder()
        .setGroupId(GROUP)
        .setServerId(node.getServerId().toString())
        .setPeerId(follower.peerId().toString())
        .setTerm(term)
        .build();
  }

  /** Asks a majority each time. A leader's lease would rest on clocks and on no pause. */
  public CompletableFuture<Void> readIndex() {
    return await("confirm the lead", this::readIndex);
  }

  /** The library's own timer for reads would tick a hundred times a second, for good. */
  private void readIndex(Closure done) {
    CompletableFuture<Status> answer = new CompletableFuture<>();
    var _ = answer.thenAccept(done::run);
    node.readIndex(
        ReadOnlyOption.ReadOnlySafe,
        new byte[0],
        new ReadIndexClosure(-1) {
          @Override
          public void run(Status status, long index, byte[] context) {
            answer.complete(status.isOk() ? requireMember() : status);
          }
        });
    Status late = new Status(RaftError.ETIMEDOUT, "no majority has answered in time");
    var _ = answer.completeOnTimeout(late, READ_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
  }

  /**
   * The library counts a leader's own word towards the new members' majority even if it is not
   * among them. It takes no lock, as the library may call it on any of its threads.
   */
  private Status requireMember() {
    return storage.log().latestConfiguration().getConf().contains(node.getServerId())
        ? Status.OK()
        : new Status(RaftError.EPERM, "this node is being removed");
  }

  /** Completes once the library's threads have ended. */
  public CompletableFuture<Void> stop() {
    return await("stop the log", node::shutdown);
  }

  /** The last entry, on the disk or on its way there. */
  private long heldIndex() {
    try {
      return node.getLastLogIndex();
    } catch (IllegalStateException stopped) {
      return syncedIndex();
    }
  }
}
