package io.fenceline.agent.core;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.fenceline.agent.shm.AgentSlot;
import io.fenceline.guard.internal.shm.DamagedFileException;
import io.fenceline.guard.internal.shm.SlotLayout;
import io.fenceline.guard.internal.shm.Table;
import io.fenceline.guard.internal.shm.TableLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The revokes that one guard's open effects hold back. A scan takes time for the slot's entries
 * plus the feed's changes, and four bytes are kept for each entry.
 */
final class Holds {
  /** Beyond this many, all later revokes are held, which takes no room to say. */
  private static final int MAX_LISTED = 1_024;

  private static final long NONE = Long.MAX_VALUE;
  private static final int ANY_CELL = Integer.MIN_VALUE;
  private static final int STAMP_SPREAD = 0x3c6ef373;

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

  /** Revokes that are held no longer, and the cells that narrow them down, if any must. */
  record Stopped(RangeSet<Long> revokes, StaleCells.Listing listing, boolean lifted) {}

  /** The stale tickets on a cell, in a range of entries. An open ticket never changes its entry. */
  private static final class Span {
    int cell;
    int low = Integer.MAX_VALUE;
    int high = -1;

    Span(int cell) {
      this.cell = cell;
    }

    void include(int index) {
      low = Math.min(low, index);
      high = Math.max(high, index);
    }

    void include(Span other) {
      cell = cell == other.cell ? cell : ANY_CELL;
      include(other.low);
      include(other.high);
    }

    /**
     * Skips for good the entries that have closed, so each is passed once however often it runs.
     */
    boolean isOpen(AgentSlot slot, int[] marks) throws DamagedFileException {
      for (high = slot.usedBefore(high + 1); high >= low; high = slot.previous(high)) {
        AgentSlot.Entry entry = slot.entry(high);
        if (entry != null && marks[high] == markOf(entry) && isOn(entry)) {
          return true;
        }
      }
      return false;
    }

    private boolean isOn(AgentSlot.Entry entry) {
      return cell == ANY_CELL || cell == entry.grant() || cell == TableLayout.appCell(entry.app());
    }
  }

  /**
   * A revoke that waits for some tickets to close.
   *
   * @param andLater all later revokes wait too
   * @param leaseAskedNanos the guard's lease when the tickets were found stale. No later one moves
   *     their effects' deadlines.
   */
  private record Hold(long revoke, boolean andLater, long leaseAskedNanos, Span tickets) {
    Range<Long> revokes(long position) {
      return Range.closedOpen(revoke, (andLater ? position : revoke) + 1);
    }

    boolean covers(long later, long askedNanos) {
      return (andLater ? revoke <= later : revoke == later) && leaseAskedNanos == askedNanos;
    }
  }

  private final List<Hold> holds = new ArrayList<>();

  /**
   * By entry, a hash of the ticket that was found stale there. Asking the table again instead would
   * end a hold early if the table were put back from an older copy.
   */
  private int[] marks = {};

  /** The entries whose tickets were marked only because their grants were on hold. */
  private final BitSet liftable = new BitSet();

  /** The revokes that have waited for a ticket which a lift then freed. */
  private final RangeSet<Long> lifted = TreeRangeSet.create();

  /** What {@link #takeStopped} has yet to see, and the lapse that it last allowed for. */
  private final List<Hold> ended = new ArrayList<>();

  private final StaleCells staleCells = new StaleCells();

  private long takenLapsedNanos = Times.LONG_AGO;

  boolean isEmpty() {
    return holds.isEmpty();
  }

  /**
   * Call after the table has taken the feed, and before anything is reported about it.
   *
   * @return whether it found a stale ticket
   */
  boolean scan(AgentSlot slot, Table table, long leaseAskedNanos, Changes changes)
      throws DamagedFileException {
    unmarkLifted(slot, table);
    Map<Integer, Span> stale = findStale(slot, table, changes);
    for (int i = 0; stale != null && i < changes.count(); i++) {
      if (changes.isAnnounced(i)) {
        continue;
      }
      Span tickets = stale.get(changes.cell(i));
      if (tickets != null) {
        hold(changes.revoke(i), leaseAskedNanos, tickets);
      }
      Span wide = stale.get(ANY_CELL);
      if (wide != null) {
        hold(changes.revoke(i), leaseAskedNanos, wide);
      }
    }
    return stale != null;
  }

  /** By cell, or null if there is none. Few entries get as far as the table, which is cold. */
  private @Nullable Map<Integer, Span> findStale(AgentSlot slot, Table table, Changes changes)
      throws DamagedFileException {
    Map<Integer, Span> stale = null;
    for (int i = slot.lastUsed(); i >= 0; i = slot.previous(i)) {
      int grant = slot.grant(i);
      boolean wide = grant == SlotLayout.EVERY_GRANT;
      AgentSlot.Entry entry =
          grant >= 0 && (wide || changes.raisesAnApp() || changes.mayRaise(grant))
              ? slot.entry(i)
              : null;
      if (entry != null && (wide || mayBeRaised(entry, changes)) && markIfStale(i, entry, table)) {
        stale = stale == null ? new HashMap<>() : stale;
        stale.computeIfAbsent(wide ? ANY_CELL : entry.grant(), Span::new).include(i);
        stale.computeIfAbsent(TableLayout.appCell(entry.app()), Span::new).include(i);
      }
    }
    return stale;
  }

  private static boolean mayBeRaised(AgentSlot.Entry entry, Changes changes) {
    return changes.mayRaise(entry.grant()) || changes.mayRaise(TableLayout.appCell(entry.app()));
  }

  private static Table.Verdict verdict(AgentSlot.Entry entry, Table table) {
    return table.verdict(entry.grant(), entry.app(), entry.stamp());
  }

  private boolean markIfStale(int index, AgentSlot.Entry entry, Table table) {
    Table.Verdict verdict = verdict(entry, table);
    if (verdict == Table.Verdict.CURRENT) {
      return false;
    }
    liftable.set(index, verdict == Table.Verdict.HELD);
    marks = index < marks.length ? marks : Arrays.copyOf(marks, index + 1);
    marks[index] = markOf(entry);
    staleCells.add(entry);
    return true;
  }

  /** A guard that slept from a hold until its lift rightly goes on, and nothing waits for that. */
  private void unmarkLifted(AgentSlot slot, Table table) throws DamagedFileException {
    for (int i = liftable.nextSetBit(0); i >= 0; i = liftable.nextSetBit(i + 1)) {
      AgentSlot.Entry entry =
          i < marks.length && slot.usedBefore(i + 1) == i ? slot.entry(i) : null;
      if (entry == null || marks[i] != markOf(entry)) {
        liftable.clear(i);
      } else if (verdict(entry, table) == Table.Verdict.CURRENT) {
        marks[i] = 0;
        noteLifted(i, entry);
      }
    }
  }

  private void noteLifted(int index, AgentSlot.Entry entry) {
    for (Hold hold : holds) {
      if (hold.tickets.low <= index && index <= hold.tickets.high && hold.tickets.isOn(entry)) {
        lifted.add(hold.revokes(NONE - 1));
      }
    }
  }

  /** Never 0. Two tickets with one mark can only prolong a hold. */
  private static int markOf(AgentSlot.Entry entry) {
    return 2 * (entry.grant() + STAMP_SPREAD * entry.stamp()) + 1;
  }

  private void hold(long revoke, long leaseAskedNanos, Span tickets) {
    if (holds.isEmpty() || !holds.getLast().covers(revoke, leaseAskedNanos)) {
      boolean full = holds.size() >= MAX_LISTED;
      holds.add(new Hold(revoke, full, leaseAskedNanos, new Span(tickets.cell)));
    }
    holds.getLast().tickets.include(tickets);
  }

  /** The same as a scan, when it is not known which revokes beyond {@code after} the table took. */
  boolean scanBlind(AgentSlot slot, Table table, long leaseAskedNanos, long after)
      throws DamagedFileException {
    slot.shown();
    unmarkLifted(slot, table);
    Span all = new Span(ANY_CELL);
    for (int i = slot.lastUsed(); i >= 0; i = slot.previous(i)) {
      AgentSlot.Entry entry = slot.entry(i);
      if (entry != null && markIfStale(i, entry, table)) {
        all.include(i);
      }
    }
    return all.high >= 0 && holds.add(new Hold(after + 1, true, leaseAskedNanos, all));
  }

  /** Forgets the effects that have ended. */
  void dropEnded(AgentSlot slot) throws DamagedFileException {
    if (holds.isEmpty()) {
      return;
    }
    List<Hold> open = new ArrayList<>(holds.size());
    List<Hold> closed = new ArrayList<>();
    for (Hold hold : holds) {
      (hold.tickets.isOpen(slot, marks) ? open : closed).add(hold);
    }
    // Throws if the entries are free only because the slot has been put back.
    slot.shown();
    ended.addAll(closed);
    holds.clear();
    holds.addAll(open);
    marks = holds.isEmpty() ? new int[0] : marks;
  }

  /** The cells that tell which revokes concern a hold of them all. */
  StaleCells.Listing staleCells() {
    return staleCells.list();
  }

  /** The revokes whose last hold has ended or lapsed since the last call. */
  List<Stopped> takeStopped(long position, long lapsedNanos) {
    for (Hold hold : holds) {
      if (hold.leaseAskedNanos <= lapsedNanos) {
        ended.add(hold);
      }
    }
    List<Stopped> stopped = List.of();
    if (!ended.isEmpty()) {
      stopped =
          new ArrayList<>(parted(freed(false, position, lapsedNanos), StaleCells.Listing.ANY));
      stopped.addAll(parted(freed(true, position, lapsedNanos), staleCells()));
      ended.clear();
    }
    takenLapsedNanos = lapsedNanos;
    if (holds.isEmpty()) {
      staleCells.clear();
      if (!lifted.isEmpty()) {
        lifted.clear();
      }
    }
    return stopped;
  }

  private List<Stopped> parted(RangeSet<Long> revokes, StaleCells.Listing listing) {
    ImmutableRangeSet<Long> all = ImmutableRangeSet.copyOf(revokes);
    return List.of(
        new Stopped(all.difference(lifted), listing, false),
        new Stopped(all.intersection(lifted), listing, true));
  }

  /** What the ended holds of one kind held, and no other still does. */
  private RangeSet<Long> freed(boolean andLater, long position, long lapsedNanos) {
    RangeSet<Long> revokes = TreeRangeSet.create();
    for (Hold hold : ended) {
      if (hold.andLater == andLater && hold.leaseAskedNanos > takenLapsedNanos) {
        revokes.add(hold.revokes(position));
      }
    }
    for (int i = 0; !revokes.isEmpty() && i < holds.size(); i++) {
      if (holds.get(i).leaseAskedNanos > lapsedNanos) {
        revokes.remove(holds.get(i).revokes(position));
      }
    }
    return revokes;
  }

  /** The oldest lease that an open effect may depend on, given the guard's newest. */
  long oldestLeaseAskedNanos(long newestNanos) {
    return holds.stream().mapToLong(Hold::leaseAskedNanos).min().orElse(newestNanos);
  }

  /**
   * What is held now.
   *
   * @param lapsedNanos leases that were asked for by then have surely run out
   * @param room how many revokes may be listed
   */
  Held held(long lapsedNanos, int room) {
    if (holds.isEmpty()) {
      return Held.NOTHING;
    }
    SortedSet<Long> listed = new TreeSet<>();
    long allAfter = NONE;
    long lapsedAfter = NONE;
    for (Hold hold : holds) {
      if (hold.leaseAskedNanos <= lapsedNanos) {
        lapsedAfter = Math.min(lapsedAfter, hold.revoke - 1);
      } else if (hold.andLater || listed.size() >= room) {
        allAfter = Math.min(allAfter, hold.revoke - 1);
      } else {
        listed.add(hold.revoke);
      }
    }
    return new Held(listed, allAfter, lapsedAfter);
  }
}
