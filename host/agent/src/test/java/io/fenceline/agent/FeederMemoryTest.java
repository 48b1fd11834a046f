package io.fenceline.agent;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fenceline.harness.FreePorts;
import io.fenceline.protocol.AgentLink;
import io.fenceline.protocol.Authority;
import io.fenceline.protocol.Framing;
import io.fenceline.protocol.Tls;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.ToAgent;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each of a feeder's agents keeps within its own limits, and together they ask for too much. */
class FeederMemoryTest {
  private static final int LONGEST_BYTES = 1_000_000;

  private final Authority authority = Authority.create();
  private final EventLoopGroup threads = AgentLink.threads("fenceline-feeder-test", 1);

  @AfterEach
  void stop() {
    threads.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void thoseThatLeaveTheLongestMessagesAreDropped(boolean finished) throws Exception {
    byte[] frame =
        Framing.frame(FromAgent.newBuilder().setAvoidNode("n".repeat(LONGEST_BYTES)).build());
    try (Feeder feeder = new Feeder(local(), List.of(local()), authority.issueFeeder("f"))) {
      Channel modest = connect(feeder, "modest");
      modest.writeAndFlush(FromAgent.newBuilder().setAvoidNode("n1").build()).sync();
      List<Channel> greedy = new ArrayList<>();
      for (int i = 0; i < 40; i++) {
        greedy.add(connect(feeder, "h" + i));
        var bytes = Unpooled.wrappedBuffer(frame, 0, frame.length - (finished ? 0 : 1));
        greedy.getLast().writeAndFlush(bytes).await();
      }

      await()
          .atMost(Duration.ofSeconds(30))
          .until(() ->
              greedy.stream().filter(Channel::isActive).count() == (32 << 20) / LONGEST_BYTES);
      assertThat(modest.isActive()).isTrue();
    }
  }

  @Test
  void aFrameThatManyAwaitCountsOnceAndTheLongestQueueGoesFirst() {
    FeederMemory memory = new FeederMemory();
    List<Waiting> fleet = Stream.generate(() -> new Waiting(memory)).limit(100).toList();
    fleet.forEach(memory::add);
    byte[] shared = new byte[20 << 20];
    fleet.forEach(each -> each.add(shared));
    fleet.get(1).add(new byte[50 << 20]);
    memory.enforce();
    assertThat(memory.holders()).isEqualTo(100);

    fleet.get(2).add(new byte[60 << 20]);
    memory.enforce();

    assertThat(fleet).filteredOn(each -> each.frames.isEmpty()).containsExactly(fleet.get(2));
  }

  private Channel connect(Feeder feeder, String host) throws InterruptedException {
    return AgentLink.client(threads)
        .handler(
            Framing.pipeline(
                Tls.feederClient(authority.issueHost(host)),
                ToAgent.getDefaultInstance(),
                LONGEST_BYTES,
                ChannelInboundHandlerAdapter::new))
        .connect(feeder.address())
        .sync()
        .channel();
  }

  private static InetSocketAddress local() {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), FreePorts.one());
  }

  private static final class Waiting implements FeederMemory.Holder {
    private final FeederMemory memory;
    private final List<byte[]> frames = new ArrayList<>();

    Waiting(FeederMemory memory) {
      this.memory = memory;
    }

    void add(byte[] frame) {
      frames.add(frame);
      memory.queued(frame);
    }

    @Override
    public long queuedBytes() {
      return frames.stream().mapToLong(frame -> frame.length).sum();
    }

    @Override
    public long heardBytes() {
      return 0;
    }

    @Override
    public void drop() {
      frames.forEach(memory::released);
      frames.clear();
      memory.remove(this);
    }
  }
}
