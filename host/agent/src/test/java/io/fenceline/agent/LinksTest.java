package io.fenceline.agent;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.harness.FreePorts;
import io.fenceline.protocol.AgentLink;
import io.fenceline.protocol.Authority;
import io.fenceline.protocol.Credential;
import io.fenceline.protocol.Framing;
import io.fenceline.protocol.Tls;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.NodeIds;
import io.fenceline.protocol.pb.NodeState;
import io.fenceline.protocol.pb.ToAgent;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class LinksTest implements Links.Listener {
  private final Authority authority = Authority.create();
  private final EventLoopGroup threads = AgentLink.threads("fenceline-links-test", 1);
  private final List<CompletableFuture<Channel>> nodes = new ArrayList<>();
  private final List<Set<String>> agreed = new CopyOnWriteArrayList<>();
  private final BlockingQueue<Integer> received = new LinkedBlockingQueue<>();
  private final List<String> ids = new ArrayList<>();
  private volatile Runnable onAgreed = () -> {};

  @AfterEach
  void stop() {
    threads.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
  }

  @Test
  void aFeederIsGivenOnlyTheWithdrawalsThatMostNodesName() throws Exception {
    List<InetSocketAddress> logs = List.of(listen("n1"), listen("n2"), listen("n3"));
    var credential = new CredentialKeeper(authority.issueFeeder("f1"));
    threads.execute(new Links(List.of(), 0, logs, credential, threads.next(), this)::tend);
    say(0);
    say(1);
    say(2, "innocent");
    say(0, "stolen");
    assertThat(agreed).isEmpty();
    say(1, "stolen");
    say(2, "innocent");
    assertThat(agreed).containsExactly(Set.of("stolen"));
  }

  @Test
  void aStartingAgentTakesNothingFromAWithdrawnNodeThatAnswersFirst() throws Exception {
    List<InetSocketAddress> logs = List.of(listen("n1"), listen("n2"), listen("n3"));
    var credential = new CredentialKeeper(authority.issueFeeder("f1"));
    threads.execute(new Links(List.of(), 0, logs, credential, threads.next(), this)::tend);
    Channel stolen = nodes.get(0).get(30, SECONDS);
    Channel sound = nodes.get(1).get(30, SECONDS);
    // That runs as the agent reads the stolen node's first message.
    onAgreed = () -> send(sound, ids.getFirst());

    threads.execute(() -> send(stolen, "anyone"));

    assertThat(received.poll(30, SECONDS)).as("the node that is believed first").isEqualTo(1);
  }

  /** Returns once the links have read it. */
  private void say(int node, String... withdrawn) throws Exception {
    send(nodes.get(node).get(30, SECONDS), withdrawn);
    assertThat(received.poll(30, SECONDS)).isEqualTo(node);
  }

  private static void send(Channel channel, String... withdrawn) {
    NodeIds.Builder ids = NodeIds.newBuilder().addAllIds(List.of(withdrawn));
    var _ = channel.write(ToAgent.newBuilder().setWithdrawnNodes(ids).build());
    var _ =
        channel.writeAndFlush(ToAgent.newBuilder().setNodeState(NodeState.newBuilder()).build());
  }

  private InetSocketAddress listen(String name) throws InterruptedException {
    CompletableFuture<Channel> greeted = new CompletableFuture<>();
    nodes.add(greeted);
    Credential credential = authority.issueNode(name, List.of());
    ids.add(credential.id());
    var handler =
        new SimpleChannelInboundHandler<FromAgent>() {
          @Override
          protected void channelRead0(ChannelHandlerContext context, FromAgent hello) {
            greeted.complete(context.channel());
          }
        };
    return (InetSocketAddress)
        AgentLink.server(threads)
            .childHandler(
                Framing.pipeline(
                    Tls.server(credential), FromAgent.getDefaultInstance(), 1_024, () -> handler))
            .bind(InetAddress.getLoopbackAddress(), FreePorts.one())
            .sync()
            .channel()
            .localAddress();
  }

  @Override
  public FromAgent hello() {
    return FromAgent.newBuilder().setAvoidNode("any").build();
  }

  @Override
  public void received(int node, ToAgent message) {
    received.add(node);
  }

  @Override
  public void agreedWithdrawn(Set<String> ids) {
    agreed.add(ids);
    onAgreed.run();
  }

  @Override
  public void receivedAll() {}

  @Override
  public void disconnected(int node) {}
}
