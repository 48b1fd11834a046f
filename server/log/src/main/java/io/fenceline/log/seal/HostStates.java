package io.fenceline.log.seal;

import io.fenceline.log.ledger.Ledger;
import io.fenceline.log.ledger.Registry.TableKey;
import io.fenceline.protocol.pb.TableRow;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A watch on each table of the registry. Every replica keeps one, so a new leader has it. */
public final class HostStates {
  /** Long enough that no cut-off worth riding out makes a whole fleet enrol again. */
  private static final long EVICT_AFTER_NANOS = TimeUnit.HOURS.toNanos(1);

  /** Summed over the tables: 2,500 revokes for each of 4,000. */
  private static final long MOST_UNREPORTED = 10_000_000;

  /** So that a hundred hosts, however slow, hold nothing up. */
  private static final long MOST_COUNTED = MOST_UNREPORTED / 100;

  /** An agent that is served renews four times as often. */
  private static final long SILENT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Ledger ledger;
  private final Map<TableKey, HostState> watches = new LinkedHashMap<>();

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

  /** Follows a change of the registry. */
  public void refresh(TableKey key, long nowNanos) {
    TableRow row = ledger.registry().table(key);
    HostState watch = watches.get(key);
    if (row == null) {
      watches.remove(key);
    } else if (watch == null) {
      watches.put(key, new HostState(row, ledger.terms().fenceWaitNanos(), nowNanos));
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
    Map<String, HostState> newest = new HashMap<>();
    watches.values().forEach(watch -> newest.put(watch.row().getHost(), watch));
    List<HostState> evictable = new ArrayList<>();
    for (HostState watch : watches.values()) {
      if (watch.lapsed(nowNanos)
          && (watch.nanosSinceRenewal(nowNanos) > EVICT_AFTER_NANOS
              || newest
                  .getOrDefault(watch.row().getHost(), watch)
                  .joinedAfterLastRenewalOf(watch))) {
        evictable.add(watch);
      }
    }
    return evictable;
  }
}
