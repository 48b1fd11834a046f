package io.fenceline.log.feed;

import io.fenceline.log.ledger.Ledger;
import io.fenceline.log.ledger.Registry.TableKey;
import io.fenceline.protocol.AgentLinkTimings;
import io.fenceline.protocol.Tally;
import io.fenceline.protocol.pb.Hello;
import io.fenceline.protocol.pb.Report;
import io.fenceline.protocol.pb.TableRow;
import org.jspecify.annotations.Nullable;

/** One link that has said Hello. */
final class Session {
  final AgentConnection link;
  final TableKey table;
  final int incarnation;
  final int version;
  final String site;
  long announcedNanos;
  @Nullable Subscriber subscriber;
  boolean toldQuiet;

  /** Its latest report's place among those that wait for the leader, if it is there. */
  int reportIndex;

  /** Set once it has reported to this node as its primary parent. */
  Tally.@Nullable Seat seat;

  /** Set while its feeder feeds it, and answers for it. */
  @Nullable Handover handedTo;

  /** Its latest report on this link. */
  Report report = Report.getDefaultInstance();

  /** The shortest recent round trip, or {@code Long.MAX_VALUE} before the first. */
  long roundTripNanos = Long.MAX_VALUE;

  private @Nullable Placement placedBy;
  private Placement.Role role = Placement.Role.NONE;
  private int tableNumber;
  private long registryVersion = -1;
  private int withdrawals = -1;
  private boolean withdrawn;

  Session(AgentConnection link, Hello hello, long nowNanos) {
    this.link = link;
    this.table = new TableKey(link.host(), hello.getGeneration());
    this.incarnation = hello.getIncarnation();
    this.version = hello.getVersion();
    this.site = hello.getSite();
    this.announcedNanos = nowNanos - AgentLinkTimings.heartbeatNanos(false);
  }

  /** Each agent has its own phase, so that a fleet's heartbeats never go out in one burst. */
  boolean isHeartbeatDue(long intervalNanos, long nowNanos) {
    long intoInterval =
        Math.floorMod(announcedNanos - heartbeatPhaseNanos(intervalNanos), intervalNanos);
    return nowNanos - announcedNanos >= intervalNanos - intoInterval;
  }

  long heartbeatPhaseNanos(long intervalNanos) {
    return Math.floorMod(-table.generation(), intervalNanos);
  }

  /** A queue comes and goes within a few samples, so the estimate rises only slowly. */
  private static long smoothed(long estimateNanos, long sampleNanos) {
    return sampleNanos <= estimateNanos
        ? sampleNanos
        : Math.min(sampleNanos, estimateNanos + estimateNanos / 4 + 100_000);
  }

  void timed(long sampleNanos) {
    roundTripNanos = smoothed(roundTripNanos, sampleNanos);
    if (handedTo != null) {
      handedTo.timed(sampleNanos);
    }
    if (subscriber != null) {
      subscriber.roundTripNanos = roundTripNanos;
    }
  }

  /** An agent behind feeders is told only whether this path stays within its site. */
  Placement.Role roleOf(String node, Placement placement) {
    if (link instanceof ChildLink) {
      boolean near = !site.isEmpty() && site.equals(placement.sites().get(node));
      return near ? Placement.Role.PRIMARY : Placement.Role.NONE;
    }
    if (!placement.equals(placedBy)) {
      role = placement.roleOf(node, table.generation(), site, link.isFeeder());
    }
    placedBy = placement;
    return role;
  }

  /** 0 while the registry lacks it. */
  int tableNumber(Ledger ledger) {
    if (registryVersion != ledger.registry().version()) {
      registryVersion = ledger.registry().version();
      TableRow row = ledger.registry().table(table);
      tableNumber = row == null ? 0 : row.getNumber();
    }
    return tableNumber;
  }

  /** Whether its credential has been withdrawn, or that of the feeder that carries it. */
  boolean isWithdrawn(Ledger ledger) {
    if (withdrawals != ledger.withdrawals()) {
      withdrawals = ledger.withdrawals();
      withdrawn =
          ledger.withdrawn(link.credential())
              || (link instanceof ChildLink child
                  && ledger.withdrawn(child.feeder.connection().credential()));
    }
    return withdrawn;
  }
}
