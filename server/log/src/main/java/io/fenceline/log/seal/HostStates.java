package io.fenceline.log.seal;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.log.ledger.Registry.TableKey;
import io.fenceline.protocol.pb.DepartedRow;
import io.fenceline.protocol.pb.Moment;
import io.fenceline.protocol.pb.OpenWork;
import io.fenceline.protocol.pb.Renew;
import io.fenceline.protocol.pb.Report;
import io.fenceline.protocol.pb.TableRow;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The state of each host in the registry. Every replica keeps it, so a new leader has it. */
public final class HostStates {
  /** Long enough that no cut-off worth riding out makes a whole fleet enrol again. */
  private static final long EVICT_AFTER_NANOS = TimeUnit.HOURS.toNanos(1);

  /** Each seal lists a silent host, so one that vanished by itself goes sooner. */
  private static final long EVICT_VANISHED_AFTER_NANOS = TimeUnit.MINUTES.toNanos(5);

  /** More silent hosts than this, and than that share of the fleet, are taken to be cut off. */
  private static final int MOST_VANISHED = 32;

  private static final double MOST_VANISHED_SHARE = 0.05;

  /** How long the members of an agent that stopped in order stay listed for the next one. */
  private static final long EVICT_RECALLED_AFTER_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** The hosts may have this many revokes unreported each, so that a burst goes in at once. */
  private static final long BURST = 40_000;

  /**
   * The bounds of that allowance's sum over the hosts. Feeding the greater takes about a second.
   */
  private static final long LEAST_ALLOWED = 10_000_000;

  private static final long MOST_ALLOWED = 80_000_000;

  /** One host's part of that sum at most, so that a few slow hosts never delay a batch. */
  private static final long MOST_COUNTED = LEAST_ALLOWED / 100;

  /** A host that has not renewed for this long is not counted. A healthy one does so 4 times. */
  private static final long SILENT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Ledger ledger;
  private final Map<TableKey, HostState> byKey = new LinkedHashMap<>();

  private final IntObjectMap<HostState> byNumber = new IntObjectHashMap<>();

  /** A name has several generations after a reboot, or if it is misused. */
  private final ListMultimap<String, HostState> byName = ArrayListMultimap.create(0, 1);

  private final Cohorts cohorts = new Cohorts(byNumber::get);
  private final ReportedWork work;

  /** The hosts whose rows name open work. */
  private final Set<HostState> withLoggedWork = new LinkedHashSet<>();

  /** Every host that has doubts, so that a seal need not ask them all. */
  private final Set<HostState> doubted = new LinkedHashSet<>();

  private final Map<Integer, RangeSet<Long>> unexplainedByLeavers = new TreeMap<>();

  /** Kept for the whole fleet, since an agent forgets its kills when it is restarted. */
  private OptionalLong lastKillNanos = OptionalLong.empty();

  public HostStates(Ledger ledger, Supplier<Moment> time, long nowNanos) {
    this.ledger = ledger;
    work = new ReportedWork(time, this::cannotExplain);
    ledger.registry().tables().forEach(host -> refresh(TableKey.of(host), nowNanos));
  }

  public Collection<HostState> all() {
    return byKey.values();
  }

  public Cohorts cohorts() {
    return cohorts;
  }

  public @Nullable HostState get(TableKey key) {
    return byKey.get(key);
  }

  public @Nullable HostState get(int table) {
    return byNumber.get(table);
  }

  /** The generations that have this one's host name, itself included. */
  public List<HostState> namesakes(HostState host) {
    return byName.get(host.row().getHost());
  }

  /**
   * Takes an agent's report. It may name the open work of its members, also once they have left.
   */
  public void reported(HostState host, int incarnation, Report report) {
    if (!host.reported(incarnation, report)) {
      return;
    }
    if (!host.isPlain()) {
      cohorts.release(host);
    }
    for (OpenWork each : report.getOpenWorkList()) {
      addWork(host, each);
    }
  }

  private void addWork(HostState host, OpenWork each) {
    int component = each.getComponent();
    if (host.hasMember(component) || ledger.registry().hasDeparted(component)) {
      addUnsealedWork(host.row().getNumber(), each);
    }
  }

  /** Takes the open work that departures and recalls in the log have named. */
  void addLoggedWork() {
    for (HostState host : withLoggedWork) {
      for (OpenWork each : host.row().getOpenWorkList()) {
        addWork(host, each);
      }
    }
    for (DepartedRow row : ledger.registry().departed()) {
      for (OpenWork each : row.getDeparture().getOpenWorkList()) {
        if (each.getComponent() == row.getDeparture().getComponent()) {
          addUnsealedWork(row.getTable(), each);
        }
      }
    }
  }

  private void cannotExplain(int table, Range<Long> revokes) {
    HostState host = byNumber.get(table);
    if (host == null) {
      unexplainedByLeavers.computeIfAbsent(table, _ -> TreeRangeSet.create()).add(revokes);
    } else {
      host.cannotExplain(revokes);
      doubted.add(host);
    }
  }

  /** By table, the doubts of hosts that have left. No lease of theirs remains to wait for. */
  Map<Integer, RangeSet<Long>> unexplainedByLeavers() {
    return unexplainedByLeavers;
  }

  Set<HostState> doubted() {
    doubted.removeIf(host -> host.doubts().isEmpty() || get(host.row().getNumber()) == null);
    return doubted;
  }

  private void addUnsealedWork(int table, OpenWork each) {
    if (each.getLast() >= ledger.firstOpen() && each.getLast() < Long.MAX_VALUE) {
      work.add(table, each);
    }
  }

  /** Takes what a renewal says of the last component that was killed at its deadline. */
  public void noteKills(Renew renew, long nowNanos) {
    long nanos = nowNanos - TimeUnit.MILLISECONDS.toNanos(renew.getMillisSinceKill());
    if (renew.hasMillisSinceKill()
        && (lastKillNanos.isEmpty() || nanos - lastKillNanos.getAsLong() > 0)) {
      lastKillNanos = OptionalLong.of(nanos);
    }
  }

  public OptionalLong lastKillNanos() {
    return lastKillNanos;
  }

  /** Follows a seal. */
  public void sealed() {
    work.forgetBefore(ledger.firstOpen());
    unexplainedByLeavers
        .values()
        .removeIf(revokes -> !revokes.intersects(Range.atLeast(ledger.firstOpen())));
    doubted().forEach(host -> host.doubts().forgetBefore(ledger.firstOpen()));
  }

  ReportedWork work() {
    return work;
  }

  /** Follows a change of the registry. */
  public void refresh(TableKey key, long nowNanos) {
    TableRow row = ledger.registry().table(key);
    HostState host = byKey.get(key);
    if (host != null) {
      cohorts.remove(host);
      withLoggedWork.remove(host);
    }
    if (host != null && (row == null || row.getIncarnation() != host.row().getIncarnation())) {
      keepHolds(host);
    }
    if (row == null) {
      byName.remove(key.host(), byKey.remove(key));
      if (host != null) {
        int table = host.row().getNumber();
        byNumber.remove(table);
        host.doubts().unexplained().forEach(revokes -> cannotExplain(table, revokes));
      }
    } else if (host == null) {
      byKey.put(key, new HostState(row, ledger.terms().fenceWaitNanos(), nowNanos));
      byName.put(key.host(), byKey.get(key));
      byNumber.put(row.getNumber(), byKey.get(key));
    } else {
      host.changed(row);
    }
    HostState listed = byKey.get(key);
    if (listed != null) {
      file(listed);
    }
  }

  private void file(HostState host) {
    cohorts.release(host);
    if (host.row().getStillOpenCount() > 0) {
      doubted.add(host);
    }
    if (host.row().getOpenWorkCount() > 0) {
      withLoggedWork.add(host);
    }
  }

  /** An agent that is gone will never report that its holds have ended, nor will the next know. */
  private void keepHolds(HostState host) {
    host.laggards().forEach(laggard -> work.addUnfinished(host, laggard));
  }

  /** The tables that may still have a lease without this revoke, and have not reported it. */
  public Set<Integer> lacking(long position, long nowNanos) {
    Set<Integer> tables = new LinkedHashSet<>();
    cohorts
        .awaited(
            position,
            true,
            host -> host.reportedThrough() < position && host.expiredThrough(nowNanos) < position)
        .forEach(host -> tables.add(host.row().getNumber()));
    return tables;
  }

  /** Whether the agents that renew have reported nearly all revokes, counting some yet to come. */
  public boolean keepsUp(int coming, long nowNanos) {
    long unreported = 0;
    for (HostState host : cohorts.apart()) {
      if (host.nanosSinceRenewal(nowNanos) < SILENT_NANOS) {
        unreported += unreported(host.reportedThrough(), coming);
      }
    }
    for (Cohort cohort : cohorts.all()) {
      if (nowNanos - cohort.heardNanos() < SILENT_NANOS) {
        unreported += cohort.followers() * unreported(cohort.summary().getThrough(), coming);
      }
    }
    return unreported <= Math.clamp(BURST * all().size(), LEAST_ALLOWED, MOST_ALLOWED);
  }

  /** In revokes or in cells, whichever is more: one revoke can change thousands of cells. */
  private long unreported(long reported, int coming) {
    long cells = ledger.recent().reaches(reported) ? ledger.recent().changesAfter(reported) : 0;
    return Math.min(Math.max(ledger.position() - reported, cells) + coming, MOST_COUNTED);
  }

  /**
   * Hosts with no lease left that have been silent for long, or that a newer generation has
   * replaced.
   */
  public List<HostState> evictable(long nowNanos) {
    List<HostState> evictable = new ArrayList<>();
    long ifSilentNanos = seemsCutOff(nowNanos) ? EVICT_AFTER_NANOS : EVICT_VANISHED_AFTER_NANOS;
    for (HostState host : byKey.values()) {
      long patienceNanos = host.row().getRecalled() ? EVICT_RECALLED_AFTER_NANOS : ifSilentNanos;
      if (host.lapsed(nowNanos)
          && (host.nanosSinceRenewal(nowNanos) > patienceNanos
              || namesakes(host).stream().anyMatch(other -> other.hasReplaced(host)))) {
        evictable.add(host);
      }
    }
    return evictable;
  }

  private boolean seemsCutOff(long nowNanos) {
    long silent =
        all().stream().filter(host -> !host.row().getRecalled() && host.lapsed(nowNanos)).count();
    return silent == all().size()
        || silent > Math.max(MOST_VANISHED, MOST_VANISHED_SHARE * all().size());
  }
}
