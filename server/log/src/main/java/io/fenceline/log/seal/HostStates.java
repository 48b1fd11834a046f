package io.fenceline.log.seal;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.log.ledger.Registry.TableKey;
import io.fenceline.protocol.pb.TableRow;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The state of each host in the registry. Every replica keeps it, so a new leader has it. */
public final class HostStates {
  /** Long enough that no cut-off worth riding out makes a whole fleet enrol again. */
  private static final long EVICT_AFTER_NANOS = TimeUnit.HOURS.toNanos(1);

  /** Summed over the tables: 2,500 revokes for each of 4,000. */
  private static final long MOST_UNREPORTED = 10_000_000;

  /** One host's part of that sum at most, so that a few slow hosts never delay a batch. */
  private static final long MOST_COUNTED = MOST_UNREPORTED / 100;

  /** A host that has not renewed for this long is not counted. A healthy one does so 4 times. */
  private static final long SILENT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Ledger ledger;
  private final Map<TableKey, HostState> watches = new LinkedHashMap<>();

  /** A name has several generations after a reboot, or if it is misused. The newest is last. */
  private final ListMultimap<String, HostState> byName = ArrayListMultimap.create(0, 1);

  public HostStates(Ledger ledger, long nowNanos) {
    this.ledger = ledger;
    ledger.registry().tables().forEach(table -> refresh(TableKey.of(table), nowNanos));
  }

  public Collection<HostState> all() {
    return watches.values();
  }

  public @Nullable HostState get(TableKey key) {
    return watches.get(key);
  }

  /** The generations that have this one's host name, itself included. */
  public List<HostState> namesakes(HostState host) {
    return byName.get(host.row().getHost());
  }

  /** Follows a change of the registry. */
  public void refresh(TableKey key, long nowNanos) {
    TableRow row = ledger.registry().table(key);
    HostState watch = watches.get(key);
    if (row == null) {
      byName.remove(key.host(), watches.remove(key));
    } else if (watch == null) {
      watches.put(key, new HostState(row, ledger.terms().fenceWaitNanos(), nowNanos));
      byName.put(key.host(), watches.get(key));
    } else {
      watch.changed(row);
    }
  }

  /** Whether the agents that renew have reported nearly all revokes, counting some yet to come. */
  public boolean keepsUp(int coming, long nowNanos) {
    long unreported = 0;
    for (HostState watch : watches.values()) {
      if (watch.nanosSinceRenewal(nowNanos) < SILENT_NANOS) {
        unreported += Math.min(unreportedBy(watch) + coming, MOST_COUNTED);
      }
    }
    return unreported <= MOST_UNREPORTED;
  }

  /** In revokes or in cells, whichever is more: one revoke can change thousands of cells. */
  private long unreportedBy(HostState watch) {
    long reported = watch.reportedThrough();
    long cells = ledger.recent().reaches(reported) ? ledger.recent().changesAfter(reported) : 0;
    return Math.max(ledger.position() - reported, cells);
  }

  /** Tables with no lease left that have been silent for long, or that their host has replaced. */
  public List<HostState> evictable(long nowNanos) {
    List<HostState> evictable = new ArrayList<>();
    for (HostState watch : watches.values()) {
      if (watch.lapsed(nowNanos)
          && (watch.nanosSinceRenewal(nowNanos) > EVICT_AFTER_NANOS
              || namesakes(watch).getLast().joinedAfterLastRenewalOf(watch))) {
        evictable.add(watch);
      }
    }
    return evictable;
  }
}
