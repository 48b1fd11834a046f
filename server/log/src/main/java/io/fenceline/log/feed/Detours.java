package io.fenceline.log.feed;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.log.ledger.Registry.TableKey;
import io.fenceline.protocol.AgentLinkTimings;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Takes the feed past a feeder that has stalled. Its own node can tell that within a round or two,
 * long before the leader finds a receipt {@link Overdue}.
 *
 * <p>A feeder has stalled if it has said nothing since a round, while most of the node's feeders
 * have answered it. Slow hosts do not silence it, since it passes on the others' requests for
 * leases. And if the node itself or all of its feeders stand still, nobody is blamed.
 *
 * <p>Each of its hosts then gets the feed on a spare link to this node, or else from its backup,
 * which may be in another site. Either way the agent reports to its backup.
 *
 * <p>Invariant: a spare link is sent only revokes that the same run of the same agent takes from
 * this node on its primary link, where its history has been checked.
 */
final class Detours {
  /** Its hosts have left a feeder that has been silent for so long. */
  private static final long GIVEN_UP_NANOS = AgentLinkTimings.silentAfterNanos(false);

  /** What is known of one feeder's silence. */
  private static final class Watch {
    /** The position that it had been sent when it last spoke. */
    long spokeAt;

    /** Whether it has been sent more since, and when an answer could first have come. */
    boolean owes;

    long owesSinceNanos;

    /** When the patience last began. */
    long waitedFromNanos;

    long detouredThrough;
  }

  private final Ledger ledger;
  private final Feeds feeds;
  private final Map<FeederLink, Watch> watches = new LinkedHashMap<>();
  private final ListMultimap<TableKey, Session> links = ArrayListMultimap.create(0, 1);
  private long steppedNanos;

  Detours(Ledger ledger, Feeds feeds) {
    this.ledger = ledger;
    this.feeds = feeds;
  }

  void opened(Session host) {
    links.put(host.table, host);
  }

  void closed(Session session, @Nullable FeederLink ifFeeder) {
    links.remove(session.table, session);
    watches.remove(ifFeeder);
  }

  void heard(FeederLink feeder) {
    Subscriber hosts = feeder.handedHosts();
    Watch watch = watches.computeIfAbsent(feeder, _ -> new Watch());
    watch.spokeAt = hosts == null ? 0 : hosts.position();
    watch.owes = false;
  }

  /** Call it after each step of the feeds. Returns the tables that their backups should feed. */
  List<Integer> step(long nowNanos) {
    List<Integer> tables = new ArrayList<>();
    // What came while the node stood still has yet to be read.
    boolean wasPaused = isLong(nowNanos - steppedNanos);
    steppedNanos = nowNanos;
    watches.forEach((feeder, watch) -> {
      Subscriber hosts = feeder.handedHosts();
      if (hosts == null) {
        watch.owes = false;
      } else if (!watch.owes || wasPaused) {
        watch.owes = hosts.position() > watch.spokeAt;
        watch.owesSinceNanos =
            nowNanos + (hosts.roundTripNanos == Long.MAX_VALUE ? 0 : hosts.roundTripNanos);
        watch.waitedFromNanos = watch.owesSinceNanos;
      } else if (isLong(nowNanos - watch.waitedFromNanos)
          && nowNanos - watch.owesSinceNanos < GIVEN_UP_NANOS
          && haveMostAnswered(watch.spokeAt + 1)) {
        watch.waitedFromNanos = nowNanos;
        bypass(feeder, watch, hosts.reportedThrough, tables, nowNanos);
      }
    });
    return tables;
  }

  /** A round usually takes two intervals, and a feeder speaks well before its end. */
  private boolean isLong(long silenceNanos) {
    return silenceNanos > feeds.intervalNanos() * 3 / 2;
  }

  /** If not, the site is short of time as a whole, and detours would take more. */
  private boolean haveMostAnswered(long position) {
    int lead = 0;
    for (FeederLink feeder : watches.keySet()) {
      Subscriber hosts = feeder.handedHosts();
      if (hosts != null) {
        lead += hosts.reportedThrough >= position ? 1 : -1;
      }
    }
    return lead >= 0;
  }

  private void bypass(
      FeederLink feeder, Watch watch, long answered, List<Integer> byBackups, long nowNanos) {
    long after = Math.max(Math.max(answered, watch.detouredThrough), ledger.firstOpen() - 1);
    // A feeder that has a burst to send is silent because it is busy, and so are the others.
    if (after >= ledger.position() || Transfer.isNeeded(ledger, after)) {
      return;
    }
    byte[] frame = feeds.frameAfter(after);
    watch.detouredThrough = ledger.position();
    for (Session host : feeder.handedSessions()) {
      Session spare = spareOf(host, nowNanos);
      if (spare == null) {
        byBackups.add(host.tableNumber(ledger));
      } else {
        spare.link.send(frame);
      }
    }
  }

  /** The newest comes first, as an older link may be left over from a cut-off. */
  private @Nullable Session spareOf(Session host, long nowNanos) {
    for (Session other : links.get(host.table).reversed()) {
      if (other.subscriber == null
          && other.incarnation == host.incarnation
          && other.link.writable()
          && !isStalled(other, nowNanos)) {
        return other;
      }
    }
    return null;
  }

  private boolean isStalled(Session session, long nowNanos) {
    Watch watch = session.link instanceof ChildLink child ? watches.get(child.feeder) : null;
    return watch != null && watch.owes && isLong(nowNanos - watch.owesSinceNanos);
  }
}
