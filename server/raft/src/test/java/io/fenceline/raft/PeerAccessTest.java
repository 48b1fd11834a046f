package io.fenceline.raft;

import static io.fenceline.raft.TestCluster.await;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import io.fenceline.base.Addresses;
import io.fenceline.protocol.Authority;
import io.fenceline.protocol.Credential;
import io.fenceline.protocol.Framing;
import io.fenceline.protocol.Tls;
import io.fenceline.raft.TestCluster.Node;
import io.fenceline.raft.transport.pb.Frame;
import io.fenceline.raft.transport.pb.Hello;
import io.fenceline.raft.transport.pb.Kind;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PeerAccessTest {
  @TempDir Path root;

  @Test
  void greetsOnlyThisClustersLogNodesInThisVersion() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 1, 0).start()) {
      Node node = cluster.leader();
      Credential peer = cluster.authority.issueNode("n2", List.of());
      Credential stranger = Authority.create().issueNode("n2", List.of());
      Hello hello = Hello.newBuilder().setVersion(1).setTo("n1@" + node.address()).build();

      assertThat(greet(node, peer, hello)).isEqualTo("KIND_ANSWER ");
      assertThat(greet(node, cluster.authority.issueHost("n2"), hello))
          .isEqualTo("KIND_REFUSAL n2 is not a log node");
      assertThat(greet(node, stranger, hello)).isEqualTo("closed");
      assertThat(greet(node, peer, hello.toBuilder().setVersion(2).build()))
          .contains("KIND_REFUSAL", "version 1", "version 2");
      assertThat(greet(node, peer, hello.toBuilder().setTo("n1@127.0.0.1:1").build()))
          .contains("KIND_REFUSAL", "keeps the address");
      cluster.withdrawn.add(peer.id());
      assertThat(greet(node, peer, hello)).contains("KIND_REFUSAL", "has been withdrawn");
    }
  }

  @Test
  void withdrawingACredentialEndsItsOpenLinks() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 3, 0).start()) {
      Node leader = cluster.leader();
      Node ousted = cluster.others(leader).getFirst();
      await().until(() -> leader.viewOf(ousted).reachable());

      cluster.withdrawn.add(ousted.credential.id());

      await().until(() -> !leader.viewOf(ousted).reachable());
      cluster.assertAgree(cluster.others(ousted), cluster.commit(1));
      assertThat(ousted.replica.texts()).isEmpty();
    }
  }

  @Test
  void votesOnlyForMembers() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 1, 0).start()) {
      Node node = cluster.leader();
      long term = node.log.term();
      Hello hello = Hello.newBuilder().setVersion(1).setTo("n1@" + node.address()).build();
      RequestVoteRequest vote =
          RequestVoteRequest.newBuilder()
              .setGroupId("fenceline")
              .setServerId("n2@127.0.0.1:1")
              .setPeerId(hello.getTo())
              .setPreVote(false)
              .setTerm(term + 1)
              .setLastLogTerm(term)
              .setLastLogIndex(100)
              .build();
      Frame.Builder call = Frame.newBuilder().setKind(Kind.KIND_VOTE).setBody(vote.toByteString());

      assertThat(greet(node, cluster.authority.issueNode("n2", List.of()), hello, call))
          .isEqualTo("KIND_REFUSAL n2 is not a member here");
      assertThat(node.log.term()).isEqualTo(term);
    }
  }

  /** Returns the kind and text of the node's last answer, or "closed". */
  @SuppressWarnings("FutureReturnValueIgnored")
  private static String greet(Node node, Credential credential, Hello hello, Frame.Builder... then)
      throws Exception {
    CompletableFuture<String> outcome = new CompletableFuture<>();
    var handler =
        new SimpleChannelInboundHandler<Frame>() {
          @Override
          protected void channelRead0(ChannelHandlerContext context, Frame frame) {
            if (frame.getCall() > 0 && frame.getCall() <= then.length) {
              context.writeAndFlush(
                  then[(int) frame.getCall() - 1].setCall(frame.getCall() + 1).build());
            } else if (frame.getKind() != Kind.KIND_KEEPALIVE) {
              outcome.complete(frame.getKind() + " " + frame.getBody().toStringUtf8());
            }
          }

          @Override
          public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
          }
        };
    EventLoopGroup threads = Framing.threads("test", 1);
    try {
      Channel channel =
          Framing.client(threads)
              .handler(
                  Framing.pipeline(
                      Tls.client(credential), Frame.getDefaultInstance(), 1_024, () -> handler))
              .connect(Addresses.parse(node.address()))
              .sync()
              .channel();
      channel.closeFuture().addListener(closed -> outcome.complete("closed"));
      channel.writeAndFlush(
          Frame.newBuilder()
              .setCall(1)
              .setKind(Kind.KIND_HELLO)
              .setBody(hello.toByteString())
              .build());
      return outcome.get(20, SECONDS);
    } finally {
      threads.shutdownGracefully(0, 1, SECONDS);
    }
  }

  @Test
  void aLeaderWhoseWithdrawalWasNeverCommittedIsStillFollowed() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 3, 0).start()) {
      Node leader = cluster.leader();
      Node follower = cluster.others(leader).getFirst();
      follower.stop();
      follower.replicas =
          () -> {
            ListReplica replica = new ListReplica();
            replica.doubted = leader.credential.id();
            return replica;
          };

      follower.start();

      cluster.assertAgree(List.of(leader, follower), cluster.commit(10));
    }
  }
}
