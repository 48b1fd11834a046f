package io.fenceline.raft.jraft;

import com.alipay.sofa.jraft.error.RemotingException;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowResponse;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import com.google.protobuf.Parser;
import io.fenceline.raft.election.Election;
import io.fenceline.raft.group.LogEnd;
import io.fenceline.raft.group.Member;
import io.fenceline.raft.startup.StartGate;
import io.fenceline.raft.storage.RetainedEntries;
import io.fenceline.raft.transport.ClientConnection;
import io.fenceline.raft.transport.PeerLink;
import io.fenceline.raft.transport.PeerTimings;
import io.fenceline.raft.transport.Peers;
import io.fenceline.raft.transport.Peers.Lane;
import io.fenceline.raft.transport.ReplyHandler;
import io.fenceline.raft.transport.pb.Candidacy;
import io.fenceline.raft.transport.pb.Kind;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Carries the Raft library's calls to other nodes, as far as the start gate allows. */
public final class OutboundRpc implements Outbound {
  /** The library would at once send a megabyte more to a follower that has no room. */
  private static final Duration BACKFILL_PAUSE = Duration.ofMillis(200);

  private final Peers peers;
  private final StartGate gate;
  private final Ballots ballots;
  private final FirstProbes firstProbes;
  private final SnapshotSender snapshots;
  private final RetainedEntries retained;
  private final JRaftNode jraft;

  public OutboundRpc(
      Member self,
      Peers peers,
      StartGate gate,
      SnapshotSender snapshots,
      RetainedEntries retained,
      JRaftNode jraft,
      Function<Member, Optional<LogEnd>> logEnds) {
    this.peers = peers;
    this.gate = gate;
    this.ballots = new Ballots(self);
    this.firstProbes = new FirstProbes(logEnds);
    this.snapshots = snapshots;
    this.retained = retained;
    this.jraft = jraft;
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
        boolean heartbeat = isHeartbeat(append);
        Optional<AppendEntriesResponse> known =
            heartbeat ? Optional.empty() : firstProbes.answer(to, append);
        if (known.isPresent()) {
          done.complete(known.get(), null);
          return;
        }
        // Entries are on the path of every commit, so their answers stay on the network thread,
        // which serves no other follower.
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
          Thread.ofPlatform()
              .daemon()
              .name("raft-backfill")
              .start(() -> bringUp(to, install, timeoutMillis, done));
      case GetFileRequest file ->
          peers
              .link(to, Lane.FILES)
              .call(
                  Kind.KIND_GET_FILE,
                  file.toByteString(),
                  timeoutMillis,
                  done.with(GetFileResponse.parser()));
      default -> done.fail("nodes do not send " + request.getClass().getSimpleName());
    }
  }

  /** Sends the entries that a follower lacks if they are retained, and otherwise the snapshot. */
  private void bringUp(Member to, InstallSnapshotRequest install, long timeoutMillis, Done done) {
    long term = install.getTerm();
    BooleanSupplier leading = () -> jraft.role() == Election.Role.LEADER && jraft.term() == term;
    try {
      if (new Backfill(install, retained, peers.link(to, Lane.ENTRIES), leading).run()) {
        done.complete(
            InstallSnapshotResponse.newBuilder().setTerm(term).setSuccess(true).build(), null);
      } else {
        ReplyHandler reply = snapshots.offer(install, done.with(InstallSnapshotResponse.parser()));
        peers
            .link(to, Lane.CONTROL)
            .call(Kind.KIND_INSTALL_SNAPSHOT, install.toByteString(), timeoutMillis, reply);
      }
    } catch (IOException | ExecutionException | InterruptedException | RuntimeException e) {
      Uninterruptibles.sleepUninterruptibly(BACKFILL_PAUSE);
      done.fail(e.toString());
    }
  }

  private void requestVote(Member to, RequestVoteRequest request, Done done) {
    long timeoutMillis = Election.LONGEST_VOTE_MILLIS;
    ClientConnection voter = peers.link(to, Lane.CONTROL).connection();
    if (voter == null || !gate.admits(request)) {
      done.fail("no connection, or the start gate is shut");
      return;
    }
    var ballot = new Ballots.Ballot(request.getTerm(), to, () -> probe(voter));
    if (!request.getPreVote()) {
      ballots.open(ballot);
    }
    ReplyHandler.Answered answered =
        body -> {
          RequestVoteResponse vote = RequestVoteResponse.parseFrom(body);
          if (request.getPreVote() || !vote.getGranted()) {
            done.complete(vote, null);
            return;
          }
          ballots.granted(ballot, jraft.membership(), () -> done.complete(vote, null));
        };
    Candidacy candidacy = Candidacy.newBuilder().setEstablished(jraft.isEstablished()).build();
    voter.call(
        Kind.KIND_VOTE,
        request.toByteString().concat(candidacy.toByteString()),
        timeoutMillis,
        new ReplyHandler(answered, done::fail));
  }

  /** An answer on the same connection comes from the same run of the voter. */
  private static CompletableFuture<?> probe(ClientConnection voter) {
    CompletableFuture<ByteString> answer = new CompletableFuture<>();
    voter.call(
        Kind.KIND_PROBE,
        ByteString.EMPTY,
        Election.LONGEST_VOTE_MILLIS,
        new ReplyHandler(answer::complete, _ -> answer.cancel(false)));
    return answer;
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
