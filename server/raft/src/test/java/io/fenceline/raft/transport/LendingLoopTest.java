package io.fenceline.raft.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fenceline.base.OwnThreads;
import io.fenceline.harness.FreePorts;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.util.ReferenceCountUtil;
import java.io.DataInputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
@SuppressWarnings("FutureReturnValueIgnored") // Each test checks what arrives.
class LendingLoopTest {
  private final EventLoopGroup group = LendingLoop.group("test", 1);
  private final LendingLoop loop = (LendingLoop) group.next();
  private final AtomicInteger inside = new AtomicInteger();
  private final AtomicBoolean overlapped = new AtomicBoolean();

  @AfterEach
  void stop() {
    group.shutdownGracefully(0, 1, SECONDS).syncUninterruptibly();
  }

  @Test
  void borrowersAndHandlersNeverOverlapAndEachThreadKeepsItsOrder() throws Exception {
    int each = 20_000;
    try (ServerSocket server =
        new ServerSocket(FreePorts.one(), 1, InetAddress.getLoopbackAddress())) {
      Channel channel = connect(server);
      try (Socket other = server.accept()) {
        List<Thread> writers = new ArrayList<>();
        for (int i = 0; i < 3; i++) {
          int writer = i;
          writers.add(Thread.ofPlatform().start(() -> write(channel, writer, each)));
        }
        DataInputStream in = new DataInputStream(other.getInputStream());
        int[] next = new int[writers.size()];
        for (int i = 0; i < each * writers.size(); i++) {
          int writer = in.readInt();
          assertThat(in.readInt()).isEqualTo(next[writer]++);
          other.getOutputStream().write(0);
        }
      }
    }
    assertThat(overlapped).isFalse();
  }

  @Test
  void whatTheSocketCannotTakeAtOnceLeavesWithNoFurtherCall() throws Exception {
    byte[] large = new byte[32 << 20];
    try (ServerSocket server =
        new ServerSocket(FreePorts.one(), 1, InetAddress.getLoopbackAddress())) {
      Channel channel = connect(server);
      try (Socket other = server.accept()) {
        borrow(() -> channel.writeAndFlush(Unpooled.wrappedBuffer(large)));

        assertThat(other.getInputStream().readNBytes(large.length)).hasSameSizeAs(large);
      }
    }
  }

  @Test
  void aBorrowersTimersAndTasksRunOnTheLoopsOwnThread() {
    Thread own = CompletableFuture.supplyAsync(Thread::currentThread, loop).join();
    CompletableFuture<Thread> timer = new CompletableFuture<>();
    borrow(() -> loop.schedule(() -> timer.complete(Thread.currentThread()), 20, MILLISECONDS));
    assertThat(timer.join()).isEqualTo(own);

    CompletableFuture<Thread> task = new CompletableFuture<>();
    borrow(() -> loop.execute(() -> task.complete(Thread.currentThread())));
    assertThat(task.join()).isEqualTo(own);
  }

  /** A guard in the same JVM would otherwise refuse its writes, as the application's. */
  @Test
  void aBorrowerCountsAsOneOfTheProductsThreadsOnlyMeanwhile() {
    AtomicBoolean own = new AtomicBoolean();
    borrow(() -> own.set(OwnThreads.includeCurrent()));

    assertThat(own).isTrue();
    assertThat(OwnThreads.includeCurrent()).isFalse();
  }

  @Test
  void aLoopThatIsBusyOrHasStoppedIsNotLent() {
    CompletableFuture<Void> begun = new CompletableFuture<>();
    CompletableFuture<Void> over = new CompletableFuture<>();
    loop.execute(() -> {
      begun.complete(null);
      over.join();
    });
    begun.join();
    boolean lent = loop.tryBorrow(() -> {});
    over.complete(null);
    assertThat(lent).isFalse();

    stop();
    assertThat(loop.tryBorrow(() -> {})).isFalse();
  }

  private void write(Channel channel, int writer, int count) {
    for (int i = 0; i < count; i++) {
      ByteBuf bytes = Unpooled.buffer(2 * Integer.BYTES).writeInt(writer).writeInt(i);
      Runnable task = () -> alone(() -> channel.writeAndFlush(bytes));
      if (i % 1_000 == 0) {
        borrow(task);
      } else if (!loop.tryBorrow(task)) {
        loop.execute(task);
      }
    }
  }

  private void borrow(Runnable task) {
    await()
        .pollInSameThread()
        .pollInterval(1, MILLISECONDS)
        .atMost(60, SECONDS)
        .until(() -> loop.tryBorrow(task));
  }

  private void alone(Runnable work) {
    overlapped.compareAndSet(false, inside.incrementAndGet() > 1 || !loop.inEventLoop());
    work.run();
    inside.decrementAndGet();
  }

  private Channel connect(ServerSocket server) {
    return LendingLoop.client(loop)
        .handler(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext context, Object bytes) {
                alone(() -> ReferenceCountUtil.release(bytes));
              }
            })
        .connect(server.getLocalSocketAddress())
        .syncUninterruptibly()
        .channel();
  }
}
