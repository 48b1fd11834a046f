package io.fenceline.raft.jraft;

import com.alipay.sofa.jraft.error.RemotingException;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowResponse;
import com.google.protobuf.ByteString;
import com.google.protobuf.Parser;
import io.fenceline.raft.election.Election;
import io.fenceline.raft.election.VoteConfirmer;
import io.fenceline.raft.group.Member;
import io.fenceline.raft.group.Membership;
import io.fenceline.raft.startup.StartGate;
import io.fenceline.raft.transport.ClientConnection;
import io.fenceline.raft.transport.PeerLink;
import io.fenceline.raft.transport.PeerTimings;
import io.fenceline.raft.transport.Peers;
import io.fenceline.raft.transport.Peers.Lane;
import io.fenceline.raft.transport.ReplyHandler;
import io.fenceline.raft.transport.pb.Kind;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Carries the Raft library's calls to other nodes, as far as the start gate allows. */
public final class OutboundRpc implements Outbound {

  private final Peers peers;
  private final StartGate gate;
  private final VoteConfirmer votes;
  private final SnapshotSender snapshots;
  private final SnapshotFetcher fetcher = new SnapshotFetcher();
  private final Supplier<Membership> membership;

  public OutboundRpc(
      Member self,
      Peers peers,
      StartGate gate,
      SnapshotSender snapshots,
      Supplier<Membership> membership) {
    this.peers = peers;
    this.gate = gate;
    this.votes = new VoteConfirmer(self);
    this.snapshots = snapshots;
    this.membership = membership;
  }

  /** The library marks a probe, which must keep its place among the entries, with empty data. */
  public static boolean isHeartbeat(AppendEntriesRequest request) {
    return !request.hasData() && request.getEntriesCount() == 0;
  }

  @Override
  public boolean isConnected(Member member) {
    return peers.isConnected(member);
  }

  @Override
  public void call(Member to, Object request, InvokeCallback callback, long timeoutMillis) {
    PeerLink control = peers.link(to, Lane.CONTROL);
    Done done = new Done(callback, callback.executor());
    switch (request) {
      case AppendEntriesRequest append -> {
        // Entries are on the path of every commit, so their answers stay on the network thread,
        // which serves no other follower.
        boolean heartbeat = isHeartbeat(append);
        ReplyHandler reply =
            (heartbeat ? done : new Done(callback, Runnable::run))
                .with(AppendEntriesResponse.parser());
        // The library would give a heartbeat 200 ms, and then ignore the answer.
        (heartbeat ? control : peers.link(to, Lane.ENTRIES))
            .call(Kind.KIND_APPEND, append.toByteString(), PeerTimings.CALL_TIMEOUT, reply);
      }
      case RequestVoteRequest vote -> requestVote(to, vote, done);
      case TimeoutNowRequest handOver ->
          control.call(
              Kind.KIND_TIMEOUT_NOW,
              handOver.toByteString(),
              timeoutMillis,
              done.with(TimeoutNowResponse.parser()));
      case InstallSnapshotRequest install ->
          control.call(
              Kind.KIND_INSTALL_SNAPSHOT,
              install.toByteString(),
              timeoutMillis,
              snapshots.offer(install, done.with(InstallSnapshotResponse.parser())));
      case GetFileRequest file -> fetchChunk(to, file, timeoutMillis, done);
      default -> done.fail("nodes do not send " + request.getClass().getSimpleName());
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Both outcomes go to the library.
  private void fetchChunk(Member from, GetFileRequest request, long timeoutMillis, Done done) {
    fetcher
        .fetch(peers.link(from, Lane.FILES), request, timeoutMillis)
        .whenComplete(done::complete);
  }

  private void requestVote(Member to, RequestVoteRequest request, Done done) {
    long timeoutMillis = Election.LONGEST_VOTE_MILLIS;
    ClientConnection voter = peers.link(to, Lane.CONTROL).connection();
    if (voter == null || !gate.admits(request)) {
      done.fail("no connection, or the start gate is shut");
      return;
    }
    ReplyHandler.Answered answered =
        body -> {
          RequestVoteResponse vote = RequestVoteResponse.parseFrom(body);
          if (request.getPreVote() || !vote.getGranted()) {
            done.complete(vote, null);
            return;
          }
          // An answer on the same connection comes from the same run of the voter.
          ReplyHandler counted = new ReplyHandler(probe -> done.complete(vote, null), done::fail);
          Runnable confirm =
              () -> voter.call(Kind.KIND_PROBE, ByteString.EMPTY, timeoutMillis, counted);
          votes.granted(request.getTerm(), to, membership.get(), confirm).forEach(Runnable::run);
        };
    voter.call(
        Kind.KIND_VOTE,
        request.toByteString(),
        timeoutMillis,
        new ReplyHandler(answered, done::fail));
  }

  private record Done(InvokeCallback callback, Executor executor) {
    ReplyHandler with(Parser<?> parser) {
      return new ReplyHandler(body -> complete(parser.parseFrom(body), null), this::fail);
    }

    void fail(String reason) {
      complete(null, new RemotingException(reason));
    }

    void complete(@Nullable Object answer, @Nullable Throwable failure) {
      try {
        executor.execute(() -> callback.complete(answer, failure));
      } catch (RejectedExecutionException e) {
        // The library has shut down, and no longer waits for the answer.
      }
    }
  }
}
