package io.fenceline.bench;

import io.grpc.ManagedChannel;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine.Option;

/** Many watchers in one process, each with connections of its own. */
final class EtcdFleet implements AutoCloseable {
  static final class Settings {
    @Option(names = "--ack-ms", description = "Least time between a watcher's acknowledgements.")
    double ackMillis;

    @Option(names = "--no-lease", description = "Leave out the leases, and with them fencing.")
    boolean noLease;

    @Option(names = "--watch-leader", description = "Watch the leader, not all members evenly.")
    boolean watchLeader;
  }

  private final ScheduledExecutorService timer = Executors.newScheduledThreadPool(4);
  private final List<ManagedChannel> channels = new ArrayList<>();
  private final AtomicLong failures = new AtomicLong();

  EtcdFleet(List<String> endpoints, int first, int count, Settings settings)
      throws IOException, InterruptedException {
    String leader = Etcd.leader(endpoints);
    long ackGapNanos = Math.round(settings.ackMillis * 1e6);
    for (int id = first; id < first + count; id++) {
      String member = settings.watchLeader ? leader : endpoints.get(id % endpoints.size());
      ManagedChannel writes = open(leader);
      ManagedChannel reads = member.equals(leader) ? writes : open(member);
      new EtcdWatcher(id, reads, writes, ackGapNanos, timer, _ -> failures.incrementAndGet())
          .start(!settings.noLease);
    }
  }

  private ManagedChannel open(String endpoint) {
    channels.add(Etcd.connect(endpoint));
    return channels.getLast();
  }

  long failures() {
    return failures.get();
  }

  @Override
  public void close() {
    timer.shutdownNow();
    channels.forEach(ManagedChannel::shutdownNow);
  }
}
