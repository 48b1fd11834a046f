package io.fenceline.agent;

import io.fenceline.protocol.AgentLink;
import io.fenceline.protocol.Authority;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/**
 * The fleet of a log node's rehearsal: a real feeder on loopback with some {@link StandInHost}s,
 * and as many that dial the throwaway log themselves, as hosts do whose feeders have failed.
 * Further ones only shake hands.
 */
public final class StandInFleet implements Closeable {
  private static final int HOSTS = 8;
  private static final int VISITORS = 40;
  private static final long TEND_MILLIS = 100;

  private final Feeder feeder;
  private final EventLoopGroup threads = AgentLink.threads("rehearsal-hosts", 1);
  private final EventLoop loop = threads.next();
  private final List<StandInHost> hosts;

  /** Takes a throwaway log's addresses for agents, and its authority. */
  public StandInFleet(List<InetSocketAddress> logs, Authority throwaway) throws IOException {
    long first = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE) + 1L;
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    feeder = new Feeder(anyPort, logs, throwaway.issueFeeder("stand-in-" + first));
    List<InetSocketAddress> fed = List.of(feeder.address());
    hosts =
        LongStream.range(first, first + HOSTS + VISITORS)
            .mapToObj(number ->
                new StandInHost(
                    number,
                    throwaway.issueHost("stand-in-" + number),
                    number < first + HOSTS / 2 ? fed : List.of(),
                    logs,
                    loop,
                    number >= first + HOSTS))
            .toList();
    List<Links> links = hosts.stream().map(host -> host.links).toList();
    var _ =
        loop.scheduleWithFixedDelay(
            () -> links.forEach(Links::tend), 0, TEND_MILLIS, TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    loop.execute(() -> hosts.forEach(host -> host.links.close()));
    threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    feeder.close();
  }
}
