package io.fenceline.raft;

import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.google.common.io.Closer;
import com.google.protobuf.Message;
import io.fenceline.raft.election.Election.Role;
import io.fenceline.raft.group.LocalNode;
import io.fenceline.raft.group.Member;
import io.fenceline.raft.group.Membership;
import io.fenceline.raft.jraft.JRaftNode;
import io.fenceline.raft.jraft.Outbound;
import io.fenceline.raft.storage.DataDirectory;
import io.fenceline.raft.storage.DiskMonitor;
import io.fenceline.raft.storage.MarkFiles;
import io.fenceline.raft.storage.Storage;
import io.fenceline.raft.storage.VmGeneration;
import io.fenceline.raft.transport.AdaptiveTimeout;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One real node of the Raft library, on a real disk, whose peers say what the test wants. */
final class ScriptedPeers implements Outbound, AutoCloseable {
  /** What the node asked of a peer, and on which thread. */
  record Call(Member to, Object request, Executor executor, String thread) {}

  final List<Member> members;
  final Member self;
  final Storage storage;
  final JRaftNode jraft;
  final Queue<Call> calls = new ConcurrentLinkedQueue<>();

  /** Null leaves a call unanswered. */
  volatile Function<Call, @Nullable Message> script = ScriptedPeers::agree;

  volatile boolean leaderless;
  volatile Runnable beforeSync = () -> {};
  private final Closer parts = Closer.create();

  ScriptedPeers(Path root, int size) throws IOException {
    members = IntStream.rangeClosed(1, size).mapToObj(i -> new Member("n" + i, "no:" + i)).toList();
    self = members.getFirst();
    var local = new LocalNode(self, 1, new Membership(Set.copyOf(members), Set.of()), false);
    var directory = new DataDirectory(root.resolve("data"));
    parts.register(directory::close);
    var marks =
        new MarkFiles(
            root.resolve("mark"),
            directory.stopMark(),
            new VmGeneration(VmGeneration.DEVICE),
            _ -> {});
    parts.register(marks::close);
    var disk = new DiskMonitor(() -> beforeSync.run(), _ -> {});
    storage =
        Storage.open(
            directory, disk, marks.mark(), local, new ListReplica(), (_, _, _) -> false, 0);
    parts.register(storage.log()::close);
    jraft = new JRaftNode(local, storage);
    parts.register(() -> jraft.stop().join());
    var machine =
        new StateMachineAdapter() {
          @Override
          public void onApply(Iterator entries) {
            entries.forEachRemaining(_ -> {});
          }
        };
    jraft.start(
        machine, this, directory.snapshots(), () -> leaderless, _ -> false, new AdaptiveTimeout());
  }

  static @Nullable Message agree(Call call) {
    return switch (call.request()) {
      case RequestVoteRequest vote ->
          RequestVoteResponse.newBuilder()
              .setTerm(vote.getTerm() - (vote.getPreVote() ? 1 : 0))
              .setGranted(true)
              .build();
      case AppendEntriesRequest append ->
          AppendEntriesResponse.newBuilder().setTerm(append.getTerm()).setSuccess(true).build();
      default -> null;
    };
  }

  /** Wins an election, and commits an entry of that term. */
  void lead() {
    leaderless = true;
    jraft.campaign(Role.FOLLOWER);
    TestCluster.await().until(() -> jraft.node().getLastAppliedLogIndex() > 0);
  }

  <T> Stream<T> sent(Class<T> kind) {
    return calls.stream().map(Call::request).filter(kind::isInstance).map(kind::cast);
  }

  @Override
  public boolean isConnected(Member member) {
    return true;
  }

  @Override
  public void call(Member to, Object request, InvokeCallback callback, long timeoutMillis) {
    Call call = new Call(to, request, callback.executor(), Thread.currentThread().getName());
    calls.add(call);
    Message answer = script.apply(call);
    if (answer != null) {
      call.executor().execute(() -> callback.complete(answer, null));
    }
  }

  @Override
  public void close() throws IOException {
    parts.close();
  }
}
