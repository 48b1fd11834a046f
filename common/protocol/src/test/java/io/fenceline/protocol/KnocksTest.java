package io.fenceline.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.harness.FreePorts;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class KnocksTest {
  private final EventLoopGroup threads = AgentLink.threads("knocks", 1);
  private final BlockingQueue<String> passedOn = new LinkedBlockingQueue<>();
  private final Knocks knocks =
      new Knocks(
          new SimpleChannelInboundHandler<ByteBuf>() {
            @Override
            protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
              passedOn.add(bytes.toString(StandardCharsets.UTF_8));
            }
          },
          100);
  private final InetSocketAddress node =
      (InetSocketAddress)
          AgentLink.server(threads)
              .childHandler(knocks.door())
              .bind(InetAddress.getLoopbackAddress(), FreePorts.one())
              .syncUninterruptibly()
              .channel()
              .localAddress();

  @AfterEach
  void stop() {
    threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  @Test
  void hostsAreWelcomedOneAtATimeAndNoneIsForgotten() throws InterruptedException {
    Semaphore welcomed = new Semaphore(0);
    for (int host = 0; host < 5; host++) {
      Knocks.send(threads.next(), node, welcomed::release);
    }
    for (int host = 0; host < 5; host++) {
      assertThat(welcomed.availablePermits()).isZero();
      while (!knocks.welcomeNext()) {
        Thread.sleep(1);
      }
      welcomed.acquire();
    }
    assertThat(knocks.welcomeNext()).isFalse();
    assertThat(passedOn).isEmpty();
  }

  @Test
  void anyOtherConnectionIsPassedOnWithAllItsBytes() throws Exception {
    try (Socket socket = new Socket(node.getAddress(), node.getPort())) {
      socket.getOutputStream().write("Knock".getBytes(StandardCharsets.UTF_8));
      assertThat(passedOn.take()).isEqualTo("Knock");
    }
    assertThat(knocks.welcomeNext()).isFalse();
  }
}
