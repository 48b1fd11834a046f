package io.fenceline.agent.shm;

import static io.fenceline.guard.internal.shm.TableLayout.appCell;
import static io.fenceline.guard.internal.shm.TableLayout.offset;

import io.fenceline.base.CellValues;
import io.fenceline.base.TicketTags;
import io.fenceline.guard.internal.linux.Memory;
import io.fenceline.guard.internal.shm.CheckedWords;
import io.fenceline.guard.internal.shm.DamagedFileException;
import io.fenceline.guard.internal.shm.PackedWords;
import io.fenceline.guard.internal.shm.Storage;
import io.fenceline.guard.internal.shm.Table;
import io.fenceline.guard.internal.shm.TableLayout;
import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.util.function.IntPredicate;

/**
 * The agent's side of the epoch table. It remembers what it wrote, and throws {@link
 * DamagedFileException} when it meets anything else. One thread owns it.
 */
public final class TableWriter {
  public static final int BATCH = 256;

  /** In the sum of the cells a revoke outweighs the turns that it clears, so the sum only rises. */
  private static final long REVOKE_WEIGHT = CellValues.MAX_TURNS + 1;

  private final Memory memory;
  private final CellWriter cells;
  private final Table table;
  private final long salt;
  private final int incarnation;

  private long position;
  private long digestOffset;
  private long digest;
  private long leaseSerial;
  private long recalledSerial;
  private int grants;
  private int apps;
  private int highestEpoch;
  private int highestTurns;
  private boolean hasCluster;
  private boolean packing;
  private Table.State state = Table.State.SERVING;

  // A page that was put back from an older copy holds valid cells, but changes their sum.
  private long sumOfCells;
  private long sumScrubbed;
  private int nextToScrub;

  /** Until a pass ends: the last agent may have died between raising a cell and noting the sum. */
  private boolean sumMayBeLow = true;

  private TableWriter(Memory memory, Storage storage) throws IOException {
    this.memory = memory;

    table = new Table(memory);
    salt = table.generation();
    cells = new CellWriter(memory, storage, salt);
    position = table.position();
    leaseSerial = table.leaseSerial();
    recalledSerial = table.recalledSerial();
    grants = table.grants();
    apps = table.apps();
    highestEpoch = table.highestEpoch();
    highestTurns = table.highestTurns();
    hasCluster = table.hasCluster();
    sumOfCells =
        REVOKE_WEIGHT * table.word(TableLayout.SUM_OF_CELLS, CheckedWords.MAX_VALUE)
            + Math.max(0, table.word(TableLayout.SUM_FRACTION, REVOKE_WEIGHT - 1));
    long starts = table.word(TableLayout.INCARNATION, Integer.MAX_VALUE - 1);
    digestOffset =
        holdsDigest(TableLayout.DIGESTS) ? TableLayout.DIGESTS : other(TableLayout.DIGESTS);
    require(
        (position
                | leaseSerial
                | recalledSerial
                | grants
                | apps
                | highestEpoch
                | sumOfCells
                | starts)
            >= 0,
        "its header");
    require(cells.hasSoundCounts() && cells.hasSoundCodes(), "its packing");
    require(table.isPacking() || cells.packedGrants() == 0, "its count of grants");
    require(table.servesThisRelease(), "its format of slots");
    require(holdsDigest(digestOffset), "its digest");
    require(hasCluster || (position == 0 && grants == 0), "its cluster's id");
    if (table.state() == Table.State.RETIRED) {
      throw new DamagedFileException("the table was retired");
    }
    digest = CheckedWords.get(memory, digestOffset);
    nextToScrub = -apps;
    incarnation = (int) starts + 1;
    write(TableLayout.INCARNATION, incarnation);
    setState(Table.State.SERVING);
    if (table.isPacking()) {
      // The last agent may have died between the writes of two counts.
      grants = Math.max(grants, cells.packedGrants());
      beginPacking();
    }
  }

  /** Starts an empty generation in zeroed memory. */
  public static TableWriter create(Memory memory, Storage storage, long generation)
      throws IOException {
    storage.allocate(0, TableLayout.HEADER_BYTES);
    TableLayout.writeEmptyHeader(memory, generation);
    TableWriter writer = new TableWriter(memory, storage);
    writer.sumMayBeLow = false;
    return writer;
  }

  /** Takes over from an earlier agent, as the generation's next incarnation. */
  public static TableWriter adopt(Memory memory, Storage storage) throws IOException {
    return new TableWriter(memory, storage);
  }

  public Table table() {
    return table;
  }

  public int incarnation() {
    return incarnation;
  }

  public long position() {
    return position;
  }

  public long digest() {
    return digest;
  }

  public long leaseSerial() {
    return leaseSerial;
  }

  public int grants() {
    return grants;
  }

  public boolean hasCluster() {
    return hasCluster;
  }

  public boolean inUse(int cell) {
    return cell < grants && cell >= -apps;
  }

  public void setCluster(long cluster) {
    TableLayout.writeCluster(memory, salt, cluster);
    hasCluster = true;
  }

  public void setLeaseMillis(int millis) {
    write(TableLayout.LEASE_MILLIS, millis);
  }

  /** Writes them unless they are there, which also repairs damage. */
  public void setTags(TicketTags tags) {
    if (!tags.equals(table.storedTags())) {
      TableLayout.writeTags(memory, tags, table.checkOf(tags));
    }
  }

  public void setState(Table.State value) {
    state = value;
    write(TableLayout.STATE, Table.STATES.indexOf(value));
  }

  /** Tells the guards to ask for a lease again. */
  public void raiseLeaseSerial() throws DamagedFileException {
    verifyHeader();
    write(TableLayout.LEASE_SERIAL, ++leaseSerial);
  }

  /**
   * The same, but no effect may start on the lease that a guard has or is now given. Whatever the
   * caller reads next is read after these writes.
   *
   * @param isFinal not even inside an effect that is open
   */
  public void recallLeases(boolean isFinal) throws DamagedFileException {
    verifyHeader();
    recalledSerial = ++leaseSerial;
    if (isFinal) {
      write(TableLayout.FINALLY_RECALLED, recalledSerial);
    }
    write(TableLayout.RECALLED, recalledSerial);
    write(TableLayout.LEASE_SERIAL, leaseSerial);
    // Pairs with the fence in GuardEntries.show, as in advance.
    VarHandle.fullFence();
  }

  /** Brings more cells into use, at epoch 0. Lower counts change nothing. */
  public void grow(int grantCount, int appCount) throws IOException {
    if (appCount > TableLayout.MAX_APPS) {
      throw new IOException(
          appCount + " apps are more than the " + TableLayout.MAX_APPS + " that a table holds");
    }
    if (appCount > apps) {
      verifyHeader();
      cells.addWide(appCell(appCount - 1), appCount - apps);
      apps = appCount;
      write(TableLayout.APPS, apps);
    }
    if (grantCount > grants) {
      verifyHeader();
      if (packing && !hasCellsToPack()) {
        cells.addPacked(grantCount);
      } else {
        cells.addWide(grants, grantCount - grants);
      }
      grants = grantCount;
      write(packing ? TableLayout.ALL_GRANTS : TableLayout.GRANTS, grants);
    }
  }

  /**
   * Call once no guard that knows only wide cells can have a lease. From then on such a guard finds
   * no grant in the table, and so calls none revoked.
   */
  public void beginPacking() {
    if (!packing) {
      packing = true;
      write(TableLayout.ALL_GRANTS, grants);
      write(TableLayout.GRANTS, 0);
    }
  }

  public boolean hasCellsToPack() {
    return packing && cells.packedGrants() < grants;
  }

  /** Packs about so many more cells, if there are any. */
  public void pack(int count) throws IOException {
    if (hasCellsToPack()) {
      int first = cells.packedGrants();
      int end =
          (int) Math.min(grants, first + (long) PackedWords.wordsFor(count) * PackedWords.CELLS);
      verifyHeader();
      // Packing would give a damaged cell a sound form.
      long unused = checkedSum(first, end);
      cells.packBelow(end, grants);
    }
  }

  /**
   * Raises a cell that is in use. A value that is {@linkplain CellValues earlier} changes nothing.
   */
  public void raise(int cell, int epoch) throws IOException {
    raise(new int[] {cell}, 1, epoch);
  }

  /** The same for up to {@link #BATCH} distinct cells, at a fraction of the cost for each. */
  public void raise(int[] batch, int count, int epoch) throws IOException {
    cells.prefetch(batch, count);
    raiseFetched(batch, 0, count, epoch);
  }

  /**
   * Raises up to {@link #BATCH} cells in order, each to its own value. A feed's cells are cold and
   * far apart, so fetching them one by one would take several times as long as the rest.
   */
  public void raise(int[] batch, int[] epochs, int count) throws IOException {
    cells.prefetch(batch, count);
    for (int i = 0; i < count; i++) {
      raiseFetched(batch, i, i + 1, epochs[i]);
    }
  }

  private void raiseFetched(int[] batch, int from, int end, int epoch) throws IOException {
    int highestBefore = highestEpoch;
    int turnsBefore = highestTurns;
    if (CellValues.count(epoch) > highestEpoch) {
      highestEpoch = CellValues.count(epoch);
      write(TableLayout.HIGHEST_EPOCH, highestEpoch);
    }
    if (CellValues.turns(epoch) > highestTurns) {
      highestTurns = CellValues.turns(epoch);
      write(TableLayout.HIGHEST_TURNS, highestTurns);
    }
    // A guard that sees one of these cells must see the highest epoch and turns that allow it.
    VarHandle.releaseFence();
    IntPredicate isSound = old -> Table.isPossible(old, highestBefore, turnsBefore);
    long rise = 0;
    long riseScrubbed = 0;
    int code = cells.codeOf(epoch);
    long fromZero = weight(epoch);
    for (int i = from; i < end; i++) {
      long step = fromZero;
      if (!cells.raiseFromZero(batch[i], code)) {
        int old = cells.raise(batch[i], epoch, isSound, grants);
        if (!isSound.test(old)) {
          throw damage("cell " + batch[i]);
        }
        step = weight(CellValues.later(old, epoch)) - weight(old);
      }
      rise += step;
      riseScrubbed += batch[i] < nextToScrub ? step : 0;
    }
    sumOfCells += rise;
    sumScrubbed += riseScrubbed;
  }

  /** Publishes a later position. Whatever the caller reads next is read after all of the writes. */
  public void advance(long newPosition, long newDigest) throws DamagedFileException {
    verifyHeader();
    position = newPosition;
    digest = newDigest;
    digestOffset = other(digestOffset);
    CheckedWords.put(memory, digestOffset, digest);
    CheckedWords.write(memory, digestOffset + 8, salt ^ digest, position);
    // In this order, a crash in between leaves a sum that is not too high.
    write(TableLayout.SUM_FRACTION, sumOfCells % REVOKE_WEIGHT);
    write(TableLayout.SUM_OF_CELLS, sumOfCells / REVOKE_WEIGHT);
    write(TableLayout.POSITION, position);
    // Pairs with the fence in GuardEntries.show: one side always sees the other's write.
    VarHandle.fullFence();
  }

  /** Checks that the header is as this writer left it. */
  public void verifyHeader() throws DamagedFileException {
    require(
        TableLayout.FORMAT.matches(memory)
            && CheckedWords.get(memory, TableLayout.GENERATION) == salt
            && table.word(TableLayout.GENERATION_CHECK, 0) == 0
            && table.position() == position
            && table.leaseSerial() == leaseSerial
            && table.recalledSerial() == recalledSerial
            && table.servesThisRelease()
            && table.state() == state
            && table.grants() == grants
            && table.apps() == apps
            && cells.hasSoundCounts()
            && table.highestEpoch() == highestEpoch
            && table.highestTurns() == highestTurns
            && table.hasCluster() == hasCluster,
        "its header");
  }

  /** Checks one cell, if it is in use. */
  public void verify(int cell) throws DamagedFileException {
    if (inUse(cell)) {
      // By the guards' own path, which also reads the codes.
      requireValid(cell, table.epoch(cell));
    }
  }

  /** Checks the next cells in turn, and the sum of all of them at the end of each pass. */
  public void scrub(int count) throws DamagedFileException {
    require(cells.hasSoundCodes(), "its codes");
    int end = (int) Math.min(grants, (long) nextToScrub + count);
    sumScrubbed += checkedSum(nextToScrub, end);
    nextToScrub = end;
    if (nextToScrub == grants) {
      require(
          sumMayBeLow ? sumScrubbed >= sumOfCells : sumScrubbed == sumOfCells,
          "the sum of its cells");
      sumMayBeLow = false;
      sumOfCells = sumScrubbed;
      sumScrubbed = 0;
      nextToScrub = -apps;
    }
  }

  /** Whether every cell has been checked since the table was adopted. */
  public boolean isScrubbed() {
    return !sumMayBeLow;
  }

  private long checkedSum(int from, int end) throws DamagedFileException {
    return cells.sum(
        from,
        end,
        value ->
            Table.isPossible(value, highestEpoch, highestTurns)
                ? weight(value)
                : CellWriter.UNSOUND);
  }

  private static long weight(int value) {
    return REVOKE_WEIGHT * CellValues.count(value) + CellValues.turns(value);
  }

  private void requireValid(int cell, int value) throws DamagedFileException {
    if (!Table.isPossible(value, highestEpoch, highestTurns)) {
      throw damage("cell " + cell);
    }
  }

  private boolean holdsDigest(long offset) {
    return CheckedWords.read(
            memory, offset + 8, salt ^ CheckedWords.get(memory, offset), CheckedWords.MAX_VALUE)
        == position;
  }

  private static long other(long digestOffset) {
    return digestOffset ^ 16;
  }

  private void write(long offset, long value) {
    CheckedWords.write(memory, offset, salt, value);
  }

  private static void require(boolean valid, String part) throws DamagedFileException {
    if (!valid) {
      throw damage(part);
    }
  }

  static DamagedFileException damage(String part) {
    return new DamagedFileException("the table is damaged in " + part);
  }
}
