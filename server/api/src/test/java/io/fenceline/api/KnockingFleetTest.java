package io.fenceline.api;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.base.Addresses;
import io.fenceline.harness.KnownBug;
import io.fenceline.protocol.AgentLink;
import io.fenceline.protocol.Knocks;
import io.netty.channel.EventLoopGroup;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Hosts whose feeders have all failed queue at a real node. They make no handshakes. */
@Timeout(120)
class KnockingFleetTest {
  /** One node's share of 18,000, in a log of three. */
  private static final int HOSTS = 6_000;

  /** What is left of a lease when its host begins to knock. */
  private static final int LEFT_MILLIS = 2_500;

  @Test
  @KnownBug(name = "feeders-faults-cost-leases", failsWith = "hosts that wait beyond their leases")
  void everyHostIsLetInBeforeItsLeaseEnds(@TempDir Path directory) throws Exception {
    EventLoopGroup threads = AgentLink.threads("hosts", 1);
    try (Cluster cluster = new Cluster(directory, 1)) {
      ServerConfig config = cluster.files.config("n1");
      cluster.closing(Server.start(config));
      InetSocketAddress node = Addresses.resolve(config.agentListen());
      Semaphore lone = new Semaphore(0);
      Awaitility.await()
          .atMost(Cluster.START)
          .until(() -> {
            Knocks.send(threads.next(), node, lone::release);
            return lone.tryAcquire(1, SECONDS);
          });

      CountDownLatch waiting = new CountDownLatch(HOSTS);
      long endNanos = System.nanoTime() + MILLISECONDS.toNanos(LEFT_MILLIS);
      Runnable welcomed =
          () -> {
            if (System.nanoTime() - endNanos < 0) {
              waiting.countDown();
            }
          };
      for (int host = 0; host < HOSTS; host++) {
        Knocks.send(threads.next(), node, welcomed);
      }
      var _ = waiting.await(endNanos - System.nanoTime(), NANOSECONDS);

      assertThat(waiting.getCount()).as("hosts that wait beyond their leases").isZero();
    } finally {
      threads.shutdownGracefully(0, 1, SECONDS).syncUninterruptibly();
    }
  }
}
