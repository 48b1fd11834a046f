package io.fenceline.raft;

import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RaftServerService;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.fenceline.raft.election.Election;
import io.fenceline.raft.group.LocalNode;
import io.fenceline.raft.group.LogEnd;
import io.fenceline.raft.group.Member;
import io.fenceline.raft.group.Membership;
import io.fenceline.raft.jraft.OutboundRpc;
import io.fenceline.raft.jraft.SnapshotSender;
import io.fenceline.raft.service.TrialRunner;
import io.fenceline.raft.startup.StartGate;
import io.fenceline.raft.startup.StartupRecovery;
import io.fenceline.raft.storage.RestartMark;
import io.fenceline.raft.transport.PeerServer;
import io.fenceline.raft.transport.PeerServer.Call;
import io.fenceline.raft.transport.pb.Candidacy;
import io.fenceline.raft.transport.pb.EntryId;
import io.fenceline.raft.transport.pb.LoanRequest;
import io.fenceline.raft.transport.pb.PeerStateRequest;
import io.fenceline.raft.transport.pb.TrialRequest;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers other nodes' calls, as far as the start gate allows. These are the only ways into the
 * Raft library: its admin calls have no kind of frame.
 */
record InboundRpc(
    LocalNode self,
    RaftServerService raft,
    Supplier<Membership> membership,
    UnaryOperator<LogEnd> countedForVote,
    LongSupplier term,
    StartGate gate,
    RestartMark mark,
    StartupRecovery recovery,
    PeerProbes probes,
    Election election,
    TrialRunner trials,
    CommitNotices commits,
    SnapshotSender snapshots,
    SnapshotLender lender,
    EmptiedEntries emptied,
    Replica replica,
    Executor workers,
    Executor fileReader,
    FatalErrors fatalErrors)
    implements PeerServer.Handler {
  private static final Logger LOG = LoggerFactory.getLogger(InboundRpc.class);

  /** Returns the answer, or null after arranging for {@code later} to be given it. */
  private interface Work {
    @Nullable Message answer(RpcRequestClosure later) throws Exception;
  }

  @Override
  public void handle(Call call) throws InvalidProtocolBufferException {
    ByteString body = call.frame().getBody();
    switch (call.frame().getKind()) {
      case KIND_APPEND -> append(call, AppendEntriesRequest.parseFrom(body));
      case KIND_COMMITTED -> {
        if (gate.isLearned()) {
          commits.received(call.from(), EntryId.parseFrom(body));
        }
      }
      case KIND_MESSAGE -> replica.received(call.from(), body.toByteArray());
      case KIND_PROBE -> call.answer(probes.own());
      case KIND_ECHO -> call.answer(Empty.getDefaultInstance());
      case KIND_TRIAL ->
          offload(
              call,
              _ -> {
                trials.run(call, TrialRequest.parseFrom(body));
                return null;
              });
      case KIND_PROOF -> {
        if (gate.hasCaughtUp()) {
          call.answer(mark.proof().toMessage());
        } else {
          call.refuse("the start gate is shut");
        }
      }
      case KIND_PEER_STATE ->
          offload(
              call,
              later -> recovery.answer(call.from(), PeerStateRequest.parseFrom(body)).toAnswer());
      case KIND_VOTE -> vote(call, RequestVoteRequest.parseFrom(body), Candidacy.parseFrom(body));
      case KIND_TIMEOUT_NOW -> {
        TimeoutNowRequest request = TimeoutNowRequest.parseFrom(body);
        if (admit(call, request.getServerId(), gate.hasCaughtUp())) {
          probes.handedOver(call.from());
          offload(call, later -> raft.handleTimeoutNowRequest(request, later));
        }
      }
      case KIND_INSTALL_SNAPSHOT -> {
        InstallSnapshotRequest request = InstallSnapshotRequest.parseFrom(body);
        if (admit(call, request.getServerId(), gate.isLearned())) {
          emptied.snapshotOffered();
          offload(call, later -> install(request, later));
        }
      }
      case KIND_GET_FILE ->
          offload(fileReader, call, later -> snapshots.read(GetFileRequest.parseFrom(body)));
      case KIND_LOAN -> offload(fileReader, call, later -> lend(call, LoanRequest.parseFrom(body)));
      default -> call.refuse("frames of kind " + call.frame().getKindValue() + " are not calls");
    }
  }

  private void append(Call call, AppendEntriesRequest request) {
    if (!admit(call, request.getServerId(), gate.isLearned())) {
      return;
    }
    election.heard(Member.parse(request.getServerId()), request.getTerm());
    if (emptied.areIn(request)) {
      call.refuse("an entry has lost its bytes");
      return;
    }
    Work work = later -> emptied.askingForSnapshot(raft.handleAppendEntriesRequest(request, later));
    if (OutboundRpc.isHeartbeat(request)) {
      offload(call, work);
    } else {
      // Entries must keep their order, and the library only queues them for its disk thread.
      run(call, work);
      showEntries(request);
      commits.retry();
    }
  }

  private void showEntries(AppendEntriesRequest request) {
    long index = request.getPrevLogIndex();
    int from = 0;
    for (EntryMeta entry : request.getEntriesList()) {
      int to = from + (int) entry.getDataLen();
      replica.appended(++index, request.getData().substring(from, to).asReadOnlyByteBuffer());
      from = to;
    }
  }

  /** After an exception the library counts the install as running for good, and takes no entry. */
  private @Nullable Message install(InstallSnapshotRequest request, RpcRequestClosure later) {
    try {
      return raft.handleInstallSnapshot(request, later);
    } catch (RuntimeException e) {
      fatalErrors.fail(new IllegalStateException("cannot install a snapshot: " + e, e));
      throw e;
    }
  }

  private Message lend(Call call, LoanRequest request) throws IOException {
    if (membership.get().all().stream().noneMatch(member -> member.name().equals(call.from()))) {
      throw new IOException(call.from() + " is not a member here");
    }
    return lender.read(request);
  }

  private void vote(Call call, RequestVoteRequest request, Candidacy candidacy) {
    if (admit(call, request.getServerId(), gate.admits(request))) {
      offload(call, _ -> consider(call, asCounted(request), candidacy));
    }
  }

  /** The library still refuses it if this node's log has grown meanwhile. */
  private RequestVoteRequest asCounted(RequestVoteRequest request) {
    LogEnd counted =
        countedForVote.apply(new LogEnd(request.getLastLogTerm(), request.getLastLogIndex()));
    return request.toBuilder()
        .setLastLogTerm(counted.term())
        .setLastLogIndex(counted.index())
        .build();
  }

  /**
   * The start gate asks the members, so it could miss a leader that none of them knows. A candidate
   * that this node's log does not name must therefore be known to a majority.
   */
  private @Nullable Message consider(Call call, RequestVoteRequest request, Candidacy candidacy) {
    boolean known = membership.get().all().contains(Member.parse(request.getServerId()));
    if (!known && !candidacy.getEstablished()) {
      call.refuse(call.from() + " is not a member here");
      return null;
    }
    if (!request.getPreVote()) {
      return raft.handleRequestVoteRequest(request);
    }
    // A node that has missed a change may never again hear from most of the members that it knows.
    if (known ? election.grantsPreVotes() : election.isLeaderless()) {
      return known ? preVote(request) : preVoteForNewcomer(request);
    }
    call.refuse("this node has not given its leader up");
    return null;
  }

  /** The library would refuse it. */
  private Message preVoteForNewcomer(RequestVoteRequest request) {
    long ownTerm = term.getAsLong();
    LogEnd its = new LogEnd(request.getLastLogTerm(), request.getLastLogIndex());
    return RequestVoteResponse.newBuilder()
        .setTerm(ownTerm)
        .setGranted(request.getTerm() >= ownTerm && its.reaches(probes.ownReport().last()))
        .build();
  }

  /**
   * The library knows no members until it has a log, and then supports nobody. Restored nodes that
   * have no data may be needed to elect the one that has it.
   */
  private Message preVote(RequestVoteRequest request) {
    return self.isUnaddedJoiner(probes.ownReport().last())
            && membership.get().all().contains(Member.parse(request.getServerId()))
        ? RequestVoteResponse.newBuilder().setTerm(request.getTerm() - 1).setGranted(true).build()
        : raft.handlePreVoteRequest(request);
  }

  private static boolean admit(Call call, String sender, boolean gateAllows) {
    if (!Member.parse(sender).name().equals(call.from())) {
      call.refuse(call.from() + " cannot speak for " + sender);
      return false;
    }
    if (!gateAllows) {
      call.refuse("the start gate is shut");
    }
    return gateAllows;
  }

  /** For work that may wait on a lock or a disk. */
  private void offload(Call call, Work work) {
    offload(workers, call, work);
  }

  private static void offload(Executor executor, Call call, Work work) {
    try {
      executor.execute(() -> run(call, work));
    } catch (RejectedExecutionException e) {
      call.refuse("the node is busy or closing");
    }
  }

  private static void run(Call call, Work work) {
    RpcRequestClosure later =
        new RpcRequestClosure(null) {
          @Override
          public void sendResponse(Message answer) {
            if (answer instanceof ErrorResponse error) {
              call.refuse(error.getErrorMsg());
            } else {
              call.answer(answer);
            }
          }
        };
    try {
      Message answer = work.answer(later);
      if (answer != null) {
        later.sendResponse(answer);
      }
    } catch (Exception e) {
      LOG.debug("cannot answer {} from {}", call.frame().getKind(), call.from(), e);
      call.refuse(e.toString());
    }
  }
}
