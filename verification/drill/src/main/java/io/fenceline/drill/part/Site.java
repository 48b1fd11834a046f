package io.fenceline.drill.part;

import io.fenceline.client.Address;
import io.fenceline.client.FencelineClient;
import io.fenceline.drill.pb.ToDriver;
import io.fenceline.drill.workload.Workload;
import io.fenceline.protocol.Framing;
import io.fenceline.protocol.Tls;
import io.netty.channel.ChannelHandler;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Where one part of a drill runs, and where the others are.
 *
 * @param logs each log node's first port
 * @param dispatcher where a host gets its jobs; null for at the driver
 * @param listen the address to listen on; empty for the one that the others dial
 * @param data takes the product's data
 * @param out takes this part's records
 * @param besideDriver it shares the driver's clock and output directory
 */
public record Site(
    Workload workload,
    String workloadSha256,
    List<Address> logs,
    List<Address> feeders,
    Address driver,
    @Nullable Address dispatcher,
    String listen,
    Secrets secrets,
    Tuning tuning,
    Path data,
    Path out,
    boolean besideDriver) {
  /** The driver's name, and its machine's. */
  public static final String DRIVER = "driver";

  public static final String DISPATCHER = "dispatcher";

  /** A log node's ports, which follow one another. */
  public enum Port {
    PEER,
    AGENT,
    API
  }

  public Site {
    if (logs.size() != workload.logNodes()) {
      throw new IllegalArgumentException(
          "the workload has %d log nodes, and --logs names %d"
              .formatted(workload.logNodes(), logs.size()));
    }
    if (feeders.size() != workload.fleet().feeders()) {
      throw new IllegalArgumentException(
          "the workload has %d feeders, and --feeders names %d"
              .formatted(workload.fleet().feeders(), feeders.size()));
    }
  }

  @SuppressWarnings("EnumOrdinal")
  public Address log(int node, Port port) {
    return new Address(logs.get(node).host(), logs.get(node).port() + port.ordinal());
  }

  /** A client of all log nodes, which no proxy stands in the way of. */
  public FencelineClient directClient(Duration patience) throws IOException {
    return secrets.client(
        IntStream.range(0, logs.size()).mapToObj(node -> log(node, Port.API)).toList(), patience);
  }

  /** Where to listen, for others to reach this part at that address. */
  public Address listening(Address dialled) {
    return listen.isEmpty() ? dialled : new Address(listen, dialled.port());
  }

  /** Takes other parts' connections at an address that they dial. */
  public void serve(EventLoopGroup threads, Address dialled, Supplier<ChannelHandler> handler)
      throws IOException {
    Framing.server(threads)
        .childHandler(
            Framing.pipeline(
                Tls.server(secrets.driverCredential()),
                ToDriver.getDefaultInstance(),
                DriverLink.MAX_MESSAGE_BYTES,
                handler))
        .bind(socket(listening(dialled)))
        .syncUninterruptibly();
  }

  public static InetSocketAddress socket(Address address) {
    return new InetSocketAddress(address.host(), address.port());
  }
}
