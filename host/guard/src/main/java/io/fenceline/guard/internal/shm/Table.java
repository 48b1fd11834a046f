package io.fenceline.guard.internal.shm;

import static io.fenceline.guard.internal.shm.TableLayout.appCell;
import static io.fenceline.guard.internal.shm.TableLayout.offset;

import io.fenceline.base.CellValues;
import io.fenceline.base.LeaseTerms;
import io.fenceline.base.Ticket;
import io.fenceline.base.TicketTags;
import io.fenceline.guard.internal.linux.Memory;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads one generation of the epoch table. Any thread may call it. Damaged numbers read as -1. */
public final class Table {
  /** What the table says about a ticket. */
  public enum Verdict {
    CURRENT,
    REVOKED,
    /** The ticket is newer than the table, or names a grant that does not exist. */
    AHEAD,
    DAMAGED,
    /** The log has not issued it, and has not granted its epoch. */
    NEVER_ISSUED,
    /** It would be current, but its grant or its app is on hold. */
    HELD,
    /** It is another cluster's, or is from the gap of a recovery. */
    FOREIGN
  }

  /** What the agent says about the table. */
  public enum State {
    SERVING,
    /** The host's clock is suspect, so leases on it count for nothing. */
    CLOCK_FAULT,
    /** A new generation is taking over. */
    RETIRED,
    /** The host is being taken out of service. A guard of 0.4.0 reads this as retired. */
    DRAINED
  }

  public static final List<State> STATES = List.of(State.values());
  private static final int SCREEN_BATCH = 256;

  private final Memory memory;
  private final long generation;
  private final CellReader cells;

  /** They never change, so they are read once. Two threads may both do that. */
  private @Nullable TicketTags tags;

  // Earlier readings of numbers that only rise, which spare most checks the header. Threads may
  // race
  // to set them.
  private volatile int grantsSeen;
  private volatile int appsSeen;
  private int highestSeen;
  private int turnsSeen;

  public Table(Memory memory) throws IOException {
    TableLayout.FORMAT.check(memory);
    this.memory = memory;
    generation = CheckedWords.get(memory, TableLayout.GENERATION);
    cells = new CellReader(memory, generation);
    if (word(TableLayout.GENERATION_CHECK, 0) != 0) {
      throw new DamagedFileException("the table's header is damaged");
    }
  }

  /**
   * Call before asking for a lease. An agent that has adopted an older copy of the table may give a
   * code to another value than this reader remembers.
   */
  public void forgetCodes() {
    cells.forgetCodes();
  }

  public long generation() {
    return generation;
  }

  /** The table holds every revoke up to this one, and maybe parts of later ones. */
  public long position() {
    return word(TableLayout.POSITION, CheckedWords.MAX_VALUE);
  }

  /** Rises whenever guards should ask for a lease again; 0 before the first. */
  public long leaseSerial() {
    return word(TableLayout.LEASE_SERIAL, CheckedWords.MAX_VALUE);
  }

  /** No effect may start on a lease that was asked for under a serial up to this one. */
  public long recalledSerial() {
    return word(TableLayout.RECALLED, CheckedWords.MAX_VALUE);
  }

  /** The same, even inside an effect that is open. Damage makes every recall final. */
  public long finallyRecalledSerial() {
    if (CheckedWords.get(memory, TableLayout.FINALLY_RECALLED) == 0) {
      return 0;
    }
    long serial = word(TableLayout.FINALLY_RECALLED, CheckedWords.MAX_VALUE);
    return serial < 0 ? Long.MAX_VALUE : serial;
  }

  /** Whether its agent reads the slots that this release's guards write. */
  public boolean servesThisRelease() {
    return word(TableLayout.SLOT_FORMAT, Integer.MAX_VALUE) == SlotLayout.FORMAT.version();
  }

  /** A damaged state reads as retired. */
  public State state() {
    long state = word(TableLayout.STATE, STATES.size() - 1);
    return state < 0 ? State.RETIRED : STATES.get((int) state);
  }

  /** False until the agent has heard from a log, or if the cluster's id is damaged. */
  public boolean hasCluster() {
    // The check is written last, so it is read first.
    long check = CheckedWords.get(memory, TableLayout.CLUSTER_CHECK);
    return check == CheckedWords.encode(0, TableLayout.CLUSTER_CHECK, generation ^ cluster());
  }

  public long cluster() {
    return CheckedWords.get(memory, TableLayout.CLUSTER);
  }

  /** No lease of this cluster is longer. */
  public long leaseMillis() {
    long millis = word(TableLayout.LEASE_MILLIS, LeaseTerms.MAX_LEASE_MILLIS);
    return millis < 0 ? LeaseTerms.MAX_LEASE_MILLIS : millis;
  }

  /** Null until the agent has heard them from a log. */
  public @Nullable TicketTags tags() {
    TicketTags known = tags;
    if (known == null) {
      known = storedTags();
      // Storing null again would make every thread's checks contend for this object.
      if (known != null) {
        tags = known;
      }
    }
    return known;
  }

  public @Nullable TicketTags storedTags() {
    long check = CheckedWords.get(memory, TableLayout.TAGS_CHECK);
    if (check == 0 || !hasCluster()) {
      return null;
    }
    TicketTags read =
        new TicketTags(
            cluster(),
            CheckedWords.get(memory, TableLayout.TAGS),
            CheckedWords.get(memory, TableLayout.TAGS + 8),
            (int) CheckedWords.get(memory, TableLayout.TAGS + 16),
            CheckedWords.get(memory, TableLayout.TAGS + 24),
            EarlierTickets.read(memory));
    return check == checkOf(read) ? read : null;
  }

  public long checkOf(TicketTags of) {
    long key =
        CheckedWords.hash(CheckedWords.hash(generation ^ of.cluster(), of.key0()), of.key1());
    key = EarlierTickets.mixInto(key, of.earlier());
    return CheckedWords.hash(CheckedWords.hash(key, of.untaggedBelow()), of.untaggedThrough()) | 1;
  }

  public int grants() {
    // In this order, since the agent writes the second count before it clears the first.
    int wide = (int) word(TableLayout.GRANTS, Integer.MAX_VALUE);
    return wide == 0 && isPacking() ? (int) word(TableLayout.ALL_GRANTS, Integer.MAX_VALUE) : wide;
  }

  /** Whether its grants' cells are packed, or are on their way to that. */
  public boolean isPacking() {
    return CheckedWords.get(memory, TableLayout.ALL_GRANTS) != 0;
  }

  public int apps() {
    return (int) word(TableLayout.APPS, TableLayout.MAX_APPS);
  }

  public int highestEpoch() {
    return (int) word(TableLayout.HIGHEST_EPOCH, Integer.MAX_VALUE);
  }

  /** Damage reads as 0, which makes every cell that has turns count as damaged. */
  public int highestTurns() {
    return (int) Math.max(0, word(TableLayout.HIGHEST_TURNS, CellValues.MAX_TURNS));
  }

  /** Whether the cell, which must be in use, holds an epoch that it could have been given. */
  public boolean isValid(int cell) {
    return isPossible(epoch(cell), highestEpoch(), highestTurns());
  }

  /** Whether a cell can have this value, in a table that has no higher count and no more turns. */
  public static boolean isPossible(int value, int highestEpoch, int highestTurns) {
    return value >= 0
        && CellValues.count(value) <= highestEpoch
        && CellValues.turns(value) <= highestTurns;
  }

  /** Only once the table {@link #hasCluster}. */
  public Verdict verdict(Ticket ticket) {
    if (!ticket.isOf(cluster())) {
      return EarlierTickets.verdict(this, memory, ticket);
    }
    TicketTags known = tags();
    if (known != null && isNeverIssued(ticket, known)) {
      return Verdict.NEVER_ISSUED;
    }
    Verdict verdict = verdict(ticket.grant(), ticket.app(), ticket.stamp());
    boolean unchecked = known == null && ticket.cluster() != cluster();
    return unchecked && (verdict == Verdict.CURRENT || verdict == Verdict.HELD)
        ? Verdict.AHEAD
        : verdict;
  }

  public boolean isForeign(Ticket ticket) {
    return hasCluster() && !ticket.isOf(cluster()) && verdict(ticket) == Verdict.FOREIGN;
  }

  /** A stamp without a tag cannot be newer than a table that holds every revoke which made one. */
  private boolean isNeverIssued(Ticket ticket, TicketTags known) {
    if (ticket.stamp() >= known.untaggedBelow() || !known.fits(ticket)) {
      return !known.fits(ticket);
    }
    return position() >= known.untaggedThrough()
        && ticket.grant() < grants()
        && ticket.app() < apps()
        && verdict(ticket.grant(), ticket.app(), ticket.stamp()) == Verdict.AHEAD;
  }

  /** What the cells alone say. */
  public Verdict verdict(int grant, int app, int stamp) {
    if (grant >= grantsSeen || app >= appsSeen) {
      int grants = grants();
      int apps = apps();
      if (grant >= grants || app >= apps) {
        return grants < 0 || apps < 0 ? Verdict.DAMAGED : Verdict.AHEAD;
      }
      grantsSeen = grants;
      appsSeen = apps;
    }
    return verdictOfCells(cells.value(grant), cells.wide(appCell(app)), stamp);
  }

  /** A cell that has been held is above every count, so the test for damage finds it for free. */
  private Verdict verdictOfCells(int ofGrant, int ofApp, int stamp) {
    if ((ofGrant | ofApp) >= 0 && Math.max(ofGrant, ofApp) <= highestSeen) {
      return compare((long) ofGrant + ofApp, stamp);
    }
    int grantRevokes = CellValues.count(ofGrant);
    int appRevokes = CellValues.count(ofApp);
    boolean usual =
        (ofGrant | ofApp) >= 0
            && Math.max(grantRevokes, appRevokes) <= highestSeen
            && CellValues.turns(Math.max(ofGrant, ofApp)) <= turnsSeen;
    if (!usual && !arePossible(ofGrant, ofApp)) {
      return Verdict.DAMAGED;
    }
    Verdict verdict = compare((long) grantRevokes + appRevokes, stamp);
    boolean held = CellValues.isHeld(ofGrant) || CellValues.isHeld(ofApp);
    return held && verdict == Verdict.CURRENT ? Verdict.HELD : verdict;
  }

  private boolean arePossible(int ofGrant, int ofApp) {
    int highest = highestEpoch();
    int turns = highestTurns();
    highestSeen = highest;
    turnsSeen = turns;
    return isPossible(ofGrant, highest, turns) && isPossible(ofApp, highest, turns);
  }

  private static Verdict compare(long sum, int stamp) {
    return sum == stamp ? Verdict.CURRENT : sum > stamp ? Verdict.REVOKED : Verdict.AHEAD;
  }

  /** The indexes of the tickets that are revoked, or were never issued, beyond doubt. */
  public BitSet findRevoked(List<Ticket> tickets) {
    BitSet revoked = new BitSet(tickets.size());
    if (!hasCluster()) {
      return revoked;
    }
    Ticket[] batch = new Ticket[Math.min(SCREEN_BATCH, tickets.size())];
    long[] stored = new long[batch.length];
    var remaining = tickets.iterator();
    for (int first = 0; remaining.hasNext(); first += batch.length) {
      int count = 0;
      while (count < batch.length && remaining.hasNext()) {
        batch[count++] = remaining.next();
      }
      screen(batch, stored, count, first, revoked);
    }
    return revoked;
  }

  /** The indexes of the tickets that would be current but for a hold. */
  public BitSet findHeld(List<Ticket> tickets) {
    BitSet held = new BitSet();
    if (hasCluster() && highestTurns() > 0) {
      int index = 0;
      for (Ticket ticket : tickets) {
        held.set(index++, verdict(ticket) == Verdict.HELD);
      }
    }
    return held;
  }

  private void screen(Ticket[] batch, long[] stored, int count, int first, BitSet revoked) {
    int grants = grants();
    int apps = apps();
    for (int i = 0; i < count; i++) {
      int grant = batch[i].grant();
      stored[i] = grant < grants ? grant : -1;
    }
    cells.load(stored, count);
    long cluster = cluster();
    TicketTags known = tags();
    int app = -1;
    int ofApp = -1;
    for (int i = 0; i < count; i++) {
      Ticket ticket = batch[i];
      if (!ticket.isOf(cluster)) {
        revoked.set(first + i, verdict(ticket) == Verdict.REVOKED);
      } else if (known != null && isNeverIssued(ticket, known)) {
        revoked.set(first + i);
      } else if (ticket.grant() < grants && ticket.app() < apps) {
        int grantEpoch = cells.valueLoaded(ticket.grant(), stored[i]);
        if (ticket.app() != app) {
          app = ticket.app();
          ofApp = cells.wide(appCell(app));
        }
        if (verdictOfCells(grantEpoch, ofApp, ticket.stamp()) == Verdict.REVOKED) {
          revoked.set(first + i);
        }
      }
    }
  }

  /** One of {@link CellValues}, unless the cell is damaged. */
  public int epoch(int cell) {
    return cells.value(cell);
  }

  /** The first cell from here on whose epoch may be other than 0, or the end if there is none. */
  public int skipZeroes(int from, int end) {
    return cells.skipZeroes(from, end);
  }

  public long word(long offset, long max) {
    return CheckedWords.read(memory, offset, generation, max);
  }
}
