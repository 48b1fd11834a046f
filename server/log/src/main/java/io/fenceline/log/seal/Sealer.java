package io.fenceline.log.seal;

import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.protocol.pb.Cause;
import io.fenceline.protocol.pb.DepartedRow;
import io.fenceline.protocol.pb.Departure;
import io.fenceline.protocol.pb.Fenced;
import io.fenceline.protocol.pb.Laggard;
import io.fenceline.protocol.pb.Progress;
import io.fenceline.protocol.pb.Seal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Works out which revokes have no component left pending. All that it relies on stays true once it
 * is true, so a seal is right however late it commits, and whichever leader proposed it.
 */
public final class Sealer {
  /** Keeps one log entry small when thousands of hosts expire together. */
  private static final int EXCEPTIONS_PER_ENTRY = 100_000;

  /** A host renews every 250 ms. Only the answer to a caller who will not wait depends on this. */
  private static final long SILENT_NANOS = 400_000_000;

  private final Ledger ledger;
  private final HostStates hosts;

  /** The host that kept the last look from finding anything. */
  private @Nullable HostState awaited;

  private int hostsRead;

  public Sealer(Ledger ledger, HostStates hosts) {
    this.ledger = ledger;
    this.hosts = hosts;
  }

  /** Whether a look from that position on would again find nothing. It reads only one host. */
  public boolean stillAwaitsHost(long first, long nowNanos) {
    HostState host = awaited;
    return host != null
        && host.equals(hosts.get(host.row().getNumber()))
        && Math.max(host.accountedThrough(), host.recalledThrough()) < first
        && host.expiredThrough(nowNanos) < first;
  }

  /** Seals for those of the candidates that are complete. It consumes the set. */
  public List<Seal> seal(RangeSet<Long> candidates, long nowNanos) {
    long first = candidates.span().lowerEndpoint();
    long through = ledger.position();
    NavigableSet<Long> cuts = new TreeSet<>();
    List<HostState> lagging = new ArrayList<>();
    List<HostState> deciding = deciding(nowNanos);
    hostsRead = deciding.size();
    for (HostState host : deciding) {
      // Reading a host's leases is half of this loop's cost, and few hosts need it.
      boolean holdsNothing = host.accountedThrough() >= through && host.laggards().isEmpty();
      long expired = holdsNothing ? 0 : host.expiredThrough(nowNanos);
      long vouched = Math.max(host.accountedThrough(), host.recalledThrough());
      through = Math.min(through, Math.max(vouched, expired));
      if (through < first) {
        awaited = host;
        return List.of();
      }
      if (through > host.reportedThrough()) {
        cuts.add(host.reportedThrough() + 1);
      }
      if (!host.laggards().isEmpty()) {
        lagging.add(host);
      }
      for (Laggard laggard : host.laggards()) {
        for (long held : laggard.getHeldList()) {
          if (held > expired) {
            candidates.remove(Ledger.positions(held, held));
          } else {
            cuts.add(held);
            cuts.add(held + 1);
          }
        }
      }
    }
    candidates.remove(Range.atLeast(through + 1));
    holdBackDoubted(candidates, cuts, nowNanos);
    if (candidates.isEmpty()) {
      return List.of();
    }
    hosts.addLoggedWork();
    hosts.work().prepare(candidates, lagging, ledger.recent());
    // Naming the work may have raised new doubts.
    holdBackDoubted(candidates, cuts, nowNanos);
    hosts.work().addCuts(Ledger.positions(first, through), cuts);
    Set<HostState> listed = new LinkedHashSet<>(deciding);
    listed.addAll(hosts.doubted());
    return seals(candidates, cuts, listed);
  }

  /** What the last look cost. */
  public int hostsRead() {
    return hostsRead;
  }

  private List<HostState> deciding(long nowNanos) {
    return hosts
        .cohorts()
        .deciding((host, summary) ->
            summary.getThrough() >= ledger.position()
                || (Math.max(host.accountedThrough(), host.recalledThrough())
                        <= summary.getThrough()
                    && host.expiredThrough(nowNanos) <= summary.getThrough()));
  }

  private void holdBackDoubted(RangeSet<Long> candidates, Set<Long> cuts, long nowNanos) {
    for (HostState host : hosts.doubted()) {
      long expired = Math.min(host.expiredThrough(nowNanos), ledger.position());
      RangeSet<Long> doubted = host.reviewDoubts(ledger);
      candidates.removeAll(doubted.subRangeSet(Range.atLeast(expired + 1)));
      cutAround(doubted, cuts);
    }
    hosts.unexplainedByLeavers().values().forEach(revokes -> cutAround(revokes, cuts));
  }

  private static void cutAround(RangeSet<Long> revokes, Set<Long> cuts) {
    for (Range<Long> range : revokes.asRanges()) {
      cuts.add(range.lowerEndpoint());
      cuts.add(range.upperEndpoint());
    }
  }

  /** Only for a revoke that the ledger holds. */
  public Progress progress(long position, long nowNanos) {
    Progress.Builder progress = Progress.newBuilder().setEvent(ledger.event());
    if (!ledger.open().contains(position)) {
      return progress.setSealed(true).build();
    }
    hosts.doubted().forEach(host -> host.reviewDoubts(ledger));
    // A host that a summary has taken past this revoke has nothing to add.
    Set<HostState> listed = new TreeSet<>(Comparator.comparingInt(host -> host.row().getNumber()));
    listed.addAll(hosts.cohorts().awaited(position, true, _ -> true).elementSet());
    listed.addAll(hosts.doubted());
    for (HostState host : listed) {
      if (!host.addToProgress(position, position <= host.expiredThrough(nowNanos), progress)) {
        continue;
      }
      if (host.nanosSinceRenewal(nowNanos) > SILENT_NANOS) {
        progress.addAwaitedSilentTables(host.row().getNumber());
      } else {
        progress.addAwaitedLiveTables(host.row().getNumber());
      }
    }
    Set<Integer> unheard = unheardLeavers(position);
    progress.addAllExpiredTables(unheard);
    departures(ledger, position, position, unheard)
        .forEach(f -> progress.putComponents(f.getComponent(), f.getCause()));
    return progress.build();
  }

  /** One seal for each run of complete revokes, with a new run starting at each cut. */
  private List<Seal> seals(
      RangeSet<Long> complete, NavigableSet<Long> cuts, Set<HostState> listed) {
    List<Seal> seals = new ArrayList<>();
    int exceptions = 0;
    for (Range<Long> range : complete.asRanges()) {
      long first = range.lowerEndpoint();
      while (first < range.upperEndpoint() && exceptions < EXCEPTIONS_PER_ENTRY) {
        Long cut = cuts.higher(first);
        long end = cut == null ? range.upperEndpoint() : Math.min(cut, range.upperEndpoint());
        Seal.Builder seal =
            Seal.newBuilder().setFirst(first).setLast(end - 1).setBlockedAtHost(true);
        listed.forEach(host -> host.addToSeal(seal));
        Set<Integer> unheard = unheardLeavers(first);
        seal.addAllExpiredTables(unheard);
        seal.addAllFenced(departures(ledger, first, end - 1, unheard));
        hosts.work().explain(seal);
        exceptions +=
            1 + seal.getFencedCount() + seal.getExpiredTablesCount() + seal.getOpenWorkCount();
        seals.add(seal.build());
        first = end;
      }
    }
    return seals;
  }

  /**
   * The tables that have left, and whose open work under this revoke is not known. A receipt says
   * so only of a table that is expired as a whole, so their members must not be listed one by one.
   */
  private Set<Integer> unheardLeavers(long position) {
    Set<Integer> tables =
        new TreeSet<>(
            Maps.filterValues(hosts.unexplainedByLeavers(), each -> each.contains(position))
                .keySet());
    for (DepartedRow row : ledger.registry().departed()) {
      if (row.getUnheard() && row.getLeftAt() >= position) {
        tables.add(row.getTable());
      }
    }
    return tables;
  }

  /**
   * The components that left without having acknowledged all of those revokes that list them, but
   * for those of which an expired table says the same.
   */
  static List<Fenced> departures(Ledger ledger, long first, long last, Set<Integer> expiredTables) {
    List<Fenced> left = new ArrayList<>();
    for (DepartedRow row : ledger.registry().departed()) {
      Departure departure = row.getDeparture();
      boolean implied =
          departure.getCause() == Cause.CAUSE_LEASE_EXPIRED
              && expiredTables.contains(row.getTable());
      if (!implied
          && row.getLeftAt() >= first
          && departure.getAcknowledgedThrough() < Math.min(row.getLeftAt(), last)) {
        left.add(
            Fenced.newBuilder()
                .setComponent(departure.getComponent())
                .setAfter(HostState.after(first, departure.getAcknowledgedThrough()))
                .setCause(departure.getCause())
                .build());
      }
    }
    return left;
  }
}
