package io.fenceline.guard.host;

import static io.fenceline.guard.host.TableLayout.appCell;
import static io.fenceline.guard.host.TableLayout.offset;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.fenceline.base.Ticket;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.List;

/** Reads one generation of the epoch table. Any thread may call it. Damaged numbers read as -1. */
public final class Table {
  /** What the table says about a ticket. */
  public enum Standing {
    CURRENT,
    REVOKED,
    /** The ticket is newer than the table, or names a grant that does not exist. */
    AHEAD,
    DAMAGED
  }

  /** What the agent says about the table. */
  public enum State {
    SERVING,
    /** The host's clock is suspect, so leases on it count for nothing. */
    CLOCK_FAULT,
    /** A new generation is taking over. */
    RETIRED
  }

  static final List<State> STATES = List.of(State.values());
  private static final int SCREEN_BATCH = 256;

  private final MemorySegment memory;
  private final long generation;

  public Table(MemorySegment memory) throws IOException {
    TableLayout.FORMAT.check(memory);
    this.memory = memory;
    generation = Words.get(memory, TableLayout.GENERATION);
    if (word(TableLayout.GENERATION_CHECK, 0) != 0) {
      throw new DamagedFileException("the table's header is damaged");
    }
  }

  public long generation() {
    return generation;
  }

  /** The table holds every revoke up to this one, and maybe parts of later ones. */
  public long position() {
    return word(TableLayout.POSITION, Words.MAX_VALUE);
  }

  /** Rises whenever guards should ask for a lease again; 0 before the first. */
  public long leaseSerial() {
    return word(TableLayout.LEASE_SERIAL, Words.MAX_VALUE);
  }

  /** A damaged state reads as retired. */
  public State state() {
    long state = word(TableLayout.STATE, STATES.size() - 1);
    return state < 0 ? State.RETIRED : STATES.get((int) state);
  }

  /** False until the agent has heard from a log, or if the cluster's id is damaged. */
  public boolean hasCluster() {
    // The check is written last, so it is read first.
    long check = Words.get(memory, TableLayout.CLUSTER_CHECK);
    return check == Words.encode(0, TableLayout.CLUSTER_CHECK, generation ^ cluster());
  }

  public long cluster() {
    return Words.get(memory, TableLayout.CLUSTER);
  }

  public int grants() {
    return (int) word(TableLayout.GRANTS, Integer.MAX_VALUE);
  }

  public int apps() {
    return (int) word(TableLayout.APPS, TableLayout.MAX_APPS);
  }

  int highestEpoch() {
    return (int) word(TableLayout.HIGHEST_EPOCH, Integer.MAX_VALUE);
  }

  /** Whether the cell, which must be in use, holds an epoch that it could have been given. */
  public boolean isSound(int cell) {
    int epoch = epoch(cell);
    return epoch >= 0 && epoch <= highestEpoch();
  }

  /** The caller has made sure that the ticket is this cluster's. */
  public Standing standing(int grant, int app, int stamp) {
    int grants = grants();
    int apps = apps();
    if (grant >= grants || app >= apps) {
      return grants < 0 || apps < 0 ? Standing.DAMAGED : Standing.AHEAD;
    }
    long sum = sum(epoch(grant), epoch(appCell(app)), highestEpoch());
    if (sum < 0) {
      return Standing.DAMAGED;
    }
    return sum == stamp ? Standing.CURRENT : sum > stamp ? Standing.REVOKED : Standing.AHEAD;
  }

  /** The indexes of the tickets that are revoked beyond doubt. */
  public BitSet findRevoked(List<Ticket> tickets) {
    BitSet revoked = new BitSet(tickets.size());
    if (!hasCluster()) {
      return revoked;
    }
    Ticket[] batch = new Ticket[Math.min(SCREEN_BATCH, tickets.size())];
    int[] stored = new int[batch.length];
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

  /** Loads the batch's cells in a loop of its own, so that their cache misses overlap. */
  private void screen(Ticket[] batch, int[] stored, int count, int first, BitSet revoked) {
    int grants = grants();
    int apps = apps();
    for (int i = 0; i < count; i++) {
      int grant = batch[i].grant();
      stored[i] = grant < grants ? grant : -1;
    }
    for (int i = 0; i < count; i++) {
      stored[i] = stored[i] < 0 ? 0 : memory.get(JAVA_INT, offset(stored[i]));
    }
    long cluster = cluster();
    int highest = highestEpoch();
    for (int i = 0; i < count; i++) {
      Ticket ticket = batch[i];
      if (ticket.cluster() == cluster && ticket.grant() < grants && ticket.app() < apps) {
        int grantEpoch = Words.decodeCell(stored[i], offset(ticket.grant()), generation);
        int appEpoch = plainEpoch(appCell(ticket.app()));
        if (sum(grantEpoch, appEpoch, highest) > ticket.stamp()) {
          revoked.set(first + i);
        }
      }
    }
  }

  /** An old value will do for screening, since it can only leave a revoked ticket in. */
  private int plainEpoch(int cell) {
    return Words.decodeCell(memory.get(JAVA_INT, offset(cell)), offset(cell), generation);
  }

  private static long sum(int grantEpoch, int appEpoch, int highest) {
    boolean sound = (grantEpoch | appEpoch) >= 0 && Math.max(grantEpoch, appEpoch) <= highest;
    return sound ? (long) grantEpoch + appEpoch : Words.DAMAGED;
  }

  int epoch(int cell) {
    long offset = offset(cell);
    return Words.decodeCell((int) Words.INT.getVolatile(memory, offset), offset, generation);
  }

  long word(long offset, long max) {
    return Words.read(memory, offset, generation, max);
  }
}
