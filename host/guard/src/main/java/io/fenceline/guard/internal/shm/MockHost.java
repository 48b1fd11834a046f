package io.fenceline.guard.internal.shm;

import io.fenceline.base.LeaseTerms;
import io.fenceline.base.Ticket;
import io.fenceline.base.TicketTags;
import io.fenceline.guard.internal.linux.Memory;
import java.io.IOException;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Plays the agent for a guard's rehearsal, in memory that no other process has. Its table holds one
 * grant of one app, in a cluster that exists nowhere else.
 */
public final class MockHost {
  public static final long TABLE_BYTES = TableLayout.bytesFor(1);
  public static final long SLOT_ID = 1;

  private static final long GENERATION = 1;

  private final Memory table;
  private final Memory slot;
  private final TicketTags tags =
      new TicketTags(ThreadLocalRandom.current().nextLong(), 1, 2, 0, 0);
  private int revokes;
  private long serial;

  /** Both are zeroed. */
  public MockHost(Memory table, Memory slot) throws IOException {
    this.table = table;
    this.slot = slot;
    TableLayout.writeEmptyHeader(table, GENERATION);
    TableLayout.writeCluster(table, GENERATION, tags.cluster());
    TableLayout.writeTags(table, tags, new Table(table).checkOf(tags));
    write(PackedWords.offsetOfCode(0), 0);
    write(TableLayout.firstWord(table.byteSize()), 0);
    write(TableLayout.PACKED_GRANTS, 1);
    write(TableLayout.ALL_GRANTS, 1);
    write(TableLayout.APPS, 1);
    showRevokes();
  }

  /** The one that is current. */
  public Ticket ticket() {
    return tags.issue(0, 0, revokes);
  }

  public void revoke() {
    revokes++;
    showRevokes();
  }

  public void offerLease() {
    write(TableLayout.LEASE_SERIAL, ++serial);
  }

  /** Call once the guard has asked for the last one that was offered. */
  public void grantLease() {
    CheckedWords.write(slot, SlotLayout.SCANNED, SLOT_ID, revokes);
    SlotLayout.writeAnswer(
        slot, SLOT_ID, serial, revokes, LeaseTerms.MAX_LEASE_MILLIS * 1_000_000L);
  }

  private void showRevokes() {
    long offset = TableLayout.offset(TableLayout.appCell(0));
    write(TableLayout.HIGHEST_EPOCH, revokes);
    table.setInt(offset, CheckedWords.encodeCell(revokes, offset, GENERATION));
    write(TableLayout.POSITION, revokes);
  }

  private void write(long offset, long value) {
    CheckedWords.write(table, offset, GENERATION, value);
  }
}
