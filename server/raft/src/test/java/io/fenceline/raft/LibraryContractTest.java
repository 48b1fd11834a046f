package io.fenceline.raft;

import static io.fenceline.raft.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.fenceline.raft.ScriptedPeers.Call;
import io.fenceline.raft.election.Election.Role;
import io.fenceline.raft.group.Member;
import io.fenceline.raft.jraft.JRaftNode;
import io.fenceline.raft.jraft.OutboundRpc;
import io.fenceline.raft.transport.PeerTimings;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.management.ObjectName;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Behaviour of the Raft library that this module relies on, and that the library does not promise.
 * If one of these fails after an upgrade, the adapter must change. {@link SnapshotTest} does the
 * same for snapshots.
 */
@Timeout(120)
class LibraryContractTest {
  private static final Duration SOON = Duration.ofSeconds(10);

  private @TempDir Path directory;
  private ScriptedPeers peers;
  private JRaftNode jraft;
  private Member leader;

  @BeforeEach
  void startOneOfFive() throws IOException {
    start(5);
  }

  private void start(int size) throws IOException {
    peers = new ScriptedPeers(directory.resolve("of" + size), size);
    jraft = peers.jraft;
    leader = peers.members.get(1);
  }

  @AfterEach
  void stop() throws IOException {
    peers.close();
  }

  /** Routine heartbeats still succeed, which holds open the moment before it would step down. */
  @Test
  void twoNodesOfFiveNeverConfirmARead() {
    peers.lead();
    for (int consenting : List.of(2, 1)) {
      List<Member> loyal = peers.members.subList(1, 1 + consenting);
      peers.script =
          call ->
              isForARead(call) && !loyal.contains(call.to())
                  ? AppendEntriesResponse.newBuilder().setTerm(99).setSuccess(false).build()
                  : ScriptedPeers.agree(call);
      for (int round = 0; round < (consenting == 2 ? 10 : 30_000); round++) {
        peers.calls.clear();
        assertThat(jraft.readIndex().handle((_, failure) -> failure == null).join())
            .isEqualTo(consenting == 2);
      }
    }
    assertThat(jraft.isLeading()).isTrue();
  }

  @Test
  void allAnswersToAReadAreCountedOnOneThread() {
    peers.lead();
    jraft.readIndex().join();
    await().until(() -> peers.calls.stream().filter(this::isForARead).count() == 4);

    assertThat(
            peers.calls.stream()
                .filter(this::isForARead)
                .map(call -> CompletableFuture.supplyAsync(Thread::currentThread, call.executor()))
                .map(CompletableFuture::join)
                .distinct())
        .hasSize(1);
  }

  /** The library counts it and one follower as two of three, while the other two can elect. */
  @Test
  void aLeaderThatIsRemovingItselfConfirmsNoRead() throws IOException {
    stop();
    start(4);
    peers.lead();
    assertThat(jraft.readIndex()).succeedsWithin(SOON);
    peers.script =
        call ->
            (call.request() instanceof AppendEntriesRequest append && append.getEntriesCount() > 0)
                    || (isForARead(call) && !call.to().equals(peers.members.get(1)))
                ? null
                : ScriptedPeers.agree(call);
    await()
        .until(() -> {
          jraft.node().removePeer(peers.self.peerId(), _ -> {});
          return !jraft.membership().current().contains(peers.self);
        });

    assertThat(jraft.readIndex())
        .failsWithin(SOON)
        .withThrowableThat()
        .withMessageContaining("being removed");
  }

  /** The adding thread is held up, as on a busy machine, before it listens for the newcomer. */
  @Test
  void aNewcomerThatCatchesUpAtOnceIsAdded() throws ReflectiveOperationException {
    peers.lead();
    Field field = NodeImpl.class.getDeclaredField("replicatorGroup");
    field.setAccessible(true);
    Object replicators = field.get(jraft.node());
    field.set(
        jraft.node(),
        Reflection.newProxy(
            ReplicatorGroup.class,
            (_, method, arguments) -> {
              if (method.getName().equals("waitCaughtUp")) {
                Thread.sleep(200);
              }
              return method.invoke(replicators, arguments);
            }));
    Member newcomer = new Member("n6", "no:6");

    await()
        .ignoreExceptionsMatching(e -> e.getCause() instanceof JRaftNode.BusyException)
        .untilAsserted(() -> jraft.add(newcomer).get(20, TimeUnit.SECONDS));

    assertThat(jraft.membership().current()).contains(newcomer);
  }

  @Test
  void aFollowerIsSentManySmallAppendsUnansweredButFewLargeOnes() {
    peers.lead();
    jraft.readIndex().join();
    peers.script = call -> entriesIn(call) > 0 ? null : ScriptedPeers.agree(call);
    await().until(() -> entriesSentTo(leader) == jraft.node().getLastLogIndex());
    peers.calls.clear();

    for (int count = 1; count <= 21; count++) {
      propose(count <= 20 ? 100 : 1_100_000);
      int expected = count;
      await().until(() -> entriesSentTo(leader) == expected);
    }
    long last = jraft.node().getLastLogIndex();
    propose(100);
    await().until(() -> jraft.node().getLastLogIndex() > last);

    assertThat(entriesSentTo(leader)).isEqualTo(21);
    assertThat(peers.calls)
        .as("the thread that appends an entry sends it too")
        .anyMatch(call -> entriesIn(call) > 0 && call.thread().startsWith("JRaft-NodeImpl"));
  }

  private void propose(int bytes) {
    jraft.node().apply(new Task(ByteBuffer.allocate(bytes), _ -> {}));
  }

  private int entriesSentTo(Member follower) {
    return peers.calls.stream()
        .filter(call -> call.to().equals(follower))
        .mapToInt(LibraryContractTest::entriesIn)
        .sum();
  }

  private static int entriesIn(Call call) {
    return call.request() instanceof AppendEntriesRequest append ? append.getEntriesCount() : 0;
  }

  private boolean isForARead(Call call) {
    return call.thread().contains("ReadOnly");
  }

  @Test
  void aProbeDiffersFromAHeartbeatByItsEmptyData() {
    peers.lead();
    jraft.readIndex().join();

    AppendEntriesRequest probe = peers.sent(AppendEntriesRequest.class).findFirst().orElseThrow();
    assertThat(probe.getEntriesCount()).isZero();
    assertThat(OutboundRpc.isHeartbeat(probe)).isFalse();
    assertThat(peers.calls.stream().filter(this::isForARead))
        .isNotEmpty()
        .allMatch(call -> OutboundRpc.isHeartbeat((AppendEntriesRequest) call.request()));
  }

  /** The probes name an entry of an earlier term that is not committed. */
  @Test
  void aProbeThatSucceedsCommitsNothing() {
    assertThat(take(append(1), data(1))).succeedsWithin(SOON);
    peers.script =
        call ->
            call.request() instanceof AppendEntriesRequest append && append.getEntriesCount() > 0
                ? null
                : ScriptedPeers.agree(call);
    peers.leaderless = true;
    jraft.campaign(Role.FOLLOWER);

    await()
        .until(() ->
            peers
                    .sent(AppendEntriesRequest.class)
                    .filter(each -> each.getEntriesCount() > 0)
                    .count()
                >= 4);

    assertThat(jraft.node().getLastCommittedIndex()).isZero();
  }

  @Test
  void itCampaignsOnlyWhenToldAndEachTimeThatItIs() throws InterruptedException {
    peers.script = _ -> null;
    peers.leaderless = true;
    Thread.sleep(3L * PeerTimings.LONGEST_LEADER_SILENCE);
    assertThat(peers.calls).isEmpty();

    for (int round = 1; round <= 2; round++) {
      jraft.campaign(Role.FOLLOWER);
      assertThat(peers.sent(RequestVoteRequest.class))
          .hasSize(4 * round)
          .allMatch(RequestVoteRequest::getPreVote);
    }
  }

  @Test
  void aCandidateThatIsToldToCampaignGoesBackToPreVotes() {
    peers.script =
        call ->
            ((RequestVoteRequest) call.request()).getPreVote() ? ScriptedPeers.agree(call) : null;
    peers.leaderless = true;
    jraft.campaign(Role.FOLLOWER);
    await().until(() -> peers.sent(RequestVoteRequest.class).count() == 8);
    var _ = jraft.membership(); // Waits for the library's lock, and so for its timer to be set.
    assertThat(jraft.role()).isEqualTo(Role.CANDIDATE);
    long term = jraft.term();
    peers.script = _ -> null;
    peers.calls.clear();

    jraft.campaign(Role.CANDIDATE);

    assertThat(jraft.role()).isEqualTo(Role.FOLLOWER);
    assertThat(jraft.term()).isEqualTo(term);
    assertThat(peers.sent(RequestVoteRequest.class))
        .hasSize(4)
        .allMatch(RequestVoteRequest::getPreVote);
  }

  @Test
  void itAsksForTheElectionTimeoutAnewWithEachPreVote() {
    RequestVoteRequest preVote = vote(peers.members.get(2), 2).setPreVote(true).build();
    for (boolean leaderless : List.of(false, true, false)) {
      peers.leaderless = leaderless;
      jraft.node().handleAppendEntriesRequest(append(1).build(), null);
      var answer = (RequestVoteResponse) jraft.node().handlePreVoteRequest(preVote);
      assertThat(answer.getGranted()).isEqualTo(leaderless);
    }
  }

  @Test
  void raisingTheTermStoresItAndSpendsNoVoteEvenOnAnEmptyLog() {
    jraft.raiseTerm(7);

    assertThat(jraft.term()).isEqualTo(7);
    assertThat(peers.storage.vote().getVotedFor().isEmpty()).isTrue();
    var old =
        (AppendEntriesResponse) jraft.node().handleAppendEntriesRequest(append(6).build(), null);
    assertThat(old.getSuccess()).isFalse();
    var answer = jraft.node().handleRequestVoteRequest(vote(leader, 7).build());
    assertThat(((RequestVoteResponse) answer).getGranted()).isTrue();
  }

  @Test
  void aCommitNoticeAppliesOnlyAnEntryThatIsHeldWithThatTerm() {
    assertThat(take(append(2), data(1), data(2), data(2))).succeedsWithin(SOON);

    assertThat(jraft.commitIfHeld(leader, 2, 4)).isFalse();
    assertThat(jraft.commitIfHeld(leader, 2, 1)).isFalse();
    assertThat(jraft.node().getLastCommittedIndex()).isZero();
    assertThat(jraft.commitIfHeld(leader, 2, 2)).isTrue();
    await().until(() -> jraft.node().getLastAppliedLogIndex() == 2);
    assertThat(jraft.node().getLastCommittedIndex()).isEqualTo(2);
    assertThat(jraft.syncedIndex()).isEqualTo(3);
  }

  @Test
  void aChangeOfMembersShowsBeforeItIsOnTheDiskAndIsAnsweredAfter() {
    CompletableFuture<Void> disk = new CompletableFuture<>();
    jraft.node().handleAppendEntriesRequest(append(1).build(), null);
    peers.beforeSync = disk::join;
    List<Member> fewer = peers.members.subList(0, 4);
    var change = EntryMeta.newBuilder().setTerm(1).setType(EntryType.ENTRY_TYPE_CONFIGURATION);
    fewer.forEach(member -> change.addPeers(member.peerId().toString()));

    CompletableFuture<Message> answer = take(append(1), change);
    try {
      assertThat(jraft.membership().current()).containsExactlyInAnyOrderElementsOf(fewer);
      assertThat(jraft.node().getLastLogIndex()).isOne();
      assertThat(jraft.syncedIndex()).isZero();
      assertThat(answer).isNotDone();
    } finally {
      disk.complete(null);
    }
    assertThat(answer).succeedsWithin(SOON);
  }

  @Test
  void theJvmKeepsItsOwnHandlerOfSigusr2() throws Exception {
    var commands = new ObjectName("com.sun.management:type=DiagnosticCommand");
    Object info = ManagementFactory.getPlatformMBeanServer().invoke(commands, "vmInfo", null, null);

    assertThat(info.toString().lines().filter(line -> line.strip().startsWith("SIGUSR2:")))
        .singleElement()
        .asString()
        .contains("SR_handler");
  }

  private AppendEntriesRequest.Builder append(long term) {
    return AppendEntriesRequest.newBuilder()
        .setGroupId(jraft.node().getGroupId())
        .setServerId(leader.peerId().toString())
        .setPeerId(peers.self.peerId().toString())
        .setTerm(term)
        .setPrevLogTerm(0)
        .setPrevLogIndex(0)
        .setCommittedIndex(0);
  }

  private RequestVoteRequest.Builder vote(Member candidate, long term) {
    return RequestVoteRequest.newBuilder()
        .setGroupId(jraft.node().getGroupId())
        .setServerId(candidate.peerId().toString())
        .setPeerId(peers.self.peerId().toString())
        .setPreVote(false)
        .setTerm(term)
        .setLastLogTerm(0)
        .setLastLogIndex(0);
  }

  private static EntryMeta.Builder data(long term) {
    return EntryMeta.newBuilder().setTerm(term).setType(EntryType.ENTRY_TYPE_DATA).setDataLen(1);
  }

  private CompletableFuture<Message> take(
      AppendEntriesRequest.Builder request, EntryMeta.Builder... entries) {
    List.of(entries).forEach(request::addEntries);
    long bytes = request.getEntriesList().stream().mapToLong(EntryMeta::getDataLen).sum();
    request.setData(ByteString.copyFrom(new byte[(int) bytes]));
    CompletableFuture<Message> answer = new CompletableFuture<>();
    var later =
        new RpcRequestClosure(null) {
          @Override
          public void sendResponse(Message message) {
            answer.complete(message);
          }
        };
    assertThat(jraft.node().handleAppendEntriesRequest(request.build(), later)).isNull();
    return answer;
  }
}
