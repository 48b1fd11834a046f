package io.fenceline.agent.core;

import io.fenceline.guard.host.AgentSlot;
import io.fenceline.guard.host.DamagedFileException;
import io.fenceline.guard.host.Table;
import io.fenceline.guard.host.TableLayout;
import io.fenceline.protocol.pb.Feed;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;

/** The revokes that one guard's open effects hold back. */
final class Holds {
  /** Beyond this many, all later revokes are held, which takes no room to say. */
  private static final int MAX_LISTED = 1_024;

  private static final long NONE = Long.MAX_VALUE;

  /**
   * What the effects hold at one moment.
   *
   * @param listed the revokes that are held, one by one
   * @param allAfter every revoke beyond this is held; {@code Long.MAX_VALUE} for none
   * @param lapsedAfter revokes beyond this may have met an effect that ran into its deadline
   */
  record Held(SortedSet<Long> listed, long allAfter, long lapsedAfter) {
    static final Held NOTHING = new Held(new TreeSet<>(), NONE, NONE);

    boolean holdsAll() {
      return allAfter != NONE;
    }
  }

  /** One open ticket that is no longer current. */
  private static final class Hold {
    final AgentSlot.Entry entry;

    /**
     * The guard's lease when the ticket was found stale. No later one moves the effect's deadline.
     */
    final long leaseAskedNanos;

    final List<Long> revokes = new ArrayList<>();
    long allAfter = NONE;

    Hold(AgentSlot.Entry entry, long leaseAskedNanos) {
      this.entry = entry;
      this.leaseAskedNanos = leaseAskedNanos;
    }
  }

  private final Map<Integer, Hold> byEntry = new HashMap<>();

  /** Call after the table has taken the feed, and before anything is reported about it. */
  void scan(AgentSlot slot, Table table, long leaseAskedNanos, Feed feed)
      throws DamagedFileException {
    forEachStale(slot, table, leaseAskedNanos, hold -> match(hold, feed));
  }

  /** The same, when it is not known which revokes beyond {@code after} the table has taken. */
  void scanBlind(AgentSlot slot, Table table, long leaseAskedNanos, long after)
      throws DamagedFileException {
    forEachStale(
        slot, table, leaseAskedNanos, hold -> hold.allAfter = Math.min(hold.allAfter, after));
  }

  private void forEachStale(
      AgentSlot slot, Table table, long leaseAskedNanos, Consumer<Hold> action)
      throws DamagedFileException {
    for (int i = slot.entriesUsed() - 1; i >= 0; i--) {
      AgentSlot.Entry entry = slot.entry(i);
      if (entry != null
          && table.standing(entry.grant(), entry.app(), entry.stamp()) != Table.Standing.CURRENT) {
        Hold hold = byEntry.get(i);
        if (hold == null || !hold.entry.equals(entry)) {
          hold = new Hold(entry, leaseAskedNanos);
          byEntry.put(i, hold);
          slot.poke();
        }
        action.accept(hold);
      }
    }
  }

  private static void match(Hold hold, Feed feed) {
    int grant = hold.entry.grant();
    int app = TableLayout.appCell(hold.entry.app());
    for (int i = 0; i < feed.getCellsCount(); i++) {
      if (feed.getCells(i) == grant || feed.getCells(i) == app) {
        long revoke = feed.getAfter() + feed.getOffsets(i);
        if (hold.revokes.size() < MAX_LISTED) {
          hold.revokes.add(revoke);
        } else {
          hold.allAfter = Math.min(hold.allAfter, revoke - 1);
        }
      }
    }
  }

  /** Forgets the effects that have ended. */
  void dropEnded(AgentSlot slot) throws DamagedFileException {
    if (byEntry.isEmpty()) {
      return;
    }
    for (var holds = byEntry.entrySet().iterator(); holds.hasNext(); ) {
      Map.Entry<Integer, Hold> hold = holds.next();
      if (!hold.getValue().entry.equals(slot.entry(hold.getKey()))) {
        holds.remove();
      }
    }
  }

  /** The oldest lease that an open effect may depend on, given the guard's newest. */
  long oldestLeaseAskedNanos(long newestNanos) {
    return byEntry.values().stream()
        .mapToLong(hold -> hold.leaseAskedNanos)
        .min()
        .orElse(newestNanos);
  }

  /** Leases that were asked for at or before {@code lapsedNanos} have surely run out. */
  Held held(long lapsedNanos) {
    if (byEntry.isEmpty()) {
      return Held.NOTHING;
    }
    SortedSet<Long> listed = new TreeSet<>();
    long allAfter = NONE;
    long lapsedAfter = NONE;
    for (Hold hold : byEntry.values()) {
      if (hold.leaseAskedNanos > lapsedNanos) {
        listed.addAll(hold.revokes);
        allAfter = Math.min(allAfter, hold.allAfter);
      } else {
        long first = hold.revokes.isEmpty() ? NONE : hold.revokes.getFirst() - 1;
        lapsedAfter = Math.min(lapsedAfter, Math.min(first, hold.allAfter));
      }
    }
    while (listed.size() > MAX_LISTED) {
      allAfter = Math.min(allAfter, listed.removeLast() - 1);
    }
    return new Held(listed, allAfter, lapsedAfter);
  }
}
