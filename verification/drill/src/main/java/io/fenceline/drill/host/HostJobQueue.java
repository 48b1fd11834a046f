package io.fenceline.drill.host;

import io.fenceline.base.TicketTags;
import io.fenceline.drill.pb.Job;
import io.fenceline.drill.pb.Jobs;
import io.fenceline.drill.pb.Tally;
import io.fenceline.drill.workload.Workload;
import io.fenceline.drill.workload.Workload.Kind;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The queue's end on one host: a small stock of jobs on loan from the driver. */
@SuppressWarnings({
  "BadInstanceof", // It names a value that may be null.
  "EnumOrdinal" // The link numbers kinds in their order.
})
final class HostJobQueue {
  /** The stock covers this much work, which is well over a tally and the driver's answer. */
  private static final double STOCK_MILLIS = 60;

  private final List<Deque<Job>> stock =
      Stream.of(Kind.values()).<Deque<Job>>map(kind -> new ArrayDeque<>()).toList();
  private final int jobsPerTaker;
  private Tally.Builder tally = Tally.newBuilder();
  private TicketTags tags = new TicketTags(0, 0, 0, 0, 0);

  HostJobQueue(Workload workload) {
    jobsPerTaker =
        1 + (int) Math.ceil(STOCK_MILLIS / Math.max(0.25, workload.jobs().effectP50Millis()));
  }

  void add(Jobs jobs) {
    tags = new TicketTags(jobs.getCluster(), jobs.getKey0(), jobs.getKey1(), 0, 0);
    jobs.getJobsList().forEach(job -> stock.get(job.getKind()).addLast(job));
  }

  @Nullable Job take(Kind kind) {
    return stock.get(kind.ordinal()).pollFirst();
  }

  void putBack(Job job) {
    stock.get(job.getKind()).addFirst(job);
  }

  void done(Job job) {
    tally.addDone(job.getId());
  }

  void setAside(Job job) {
    tally.addHeld(job.getId());
  }

  String ticketOf(Job job) {
    return tags.issue(job.getTicketGrant(), job.getTicketApp(), job.getTicketStamp()).toString();
  }

  /** What has happened since the last tally. Jobs that nobody here can take are handed back. */
  Tally tally(List<ComponentEndpoint> stations) {
    int[] takers = new int[stock.size()];
    int[] stuck = new int[stock.size()];
    for (ComponentEndpoint station : stations) {
      int kind = station.member().kind().ordinal();
      if (station.canWork()) {
        takers[kind]++;
      } else if (station.loan() != null) {
        stuck[kind]++;
      }
      if (station.isFrozen() && station.loan() instanceof Job job && job.getId() >= 0) {
        tally.addFrozenGrants(job.getGrant());
      }
    }
    for (int kind = 0; kind < takers.length; kind++) {
      tally.addWindows(takers[kind] * jobsPerTaker + stuck[kind]);
      if (takers[kind] == 0) {
        stock.get(kind).forEach(job -> tally.addReturned(job.getId()));
        stock.get(kind).clear();
      }
    }
    Tally built = tally.build();
    tally = Tally.newBuilder();
    return built;
  }
}
