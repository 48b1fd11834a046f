package io.fenceline.agent.core;

import com.google.common.primitives.ImmutableIntArray;
import io.fenceline.agent.shm.TableWriter;
import io.fenceline.base.CellValues;
import io.fenceline.guard.internal.shm.TableLayout;
import io.fenceline.protocol.RunReader;
import io.fenceline.protocol.pb.ChangeRun;
import io.fenceline.protocol.pb.Feed;
import io.fenceline.protocol.pb.PackedCells;
import io.fenceline.protocol.pb.TablePart;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Writes what the log sends into the table. A message is checked whole before any of it is used.
 */
final class TableFeed {
  private record Lifts(ImmutableIntArray cells, int value) {}

  private TableFeed() {}

  /** Applies a feed that starts at or before the table's position; true if the position moved. */
  static boolean apply(Feed feed, TableWriter table) throws IOException, BadMessage {
    check(feed);
    List<RunReader> runs = unpack(feed.getPacked(), feed.getGrantCount(), feed.getAppCount());
    checkHistory(feed.getThrough(), feed.getDigest(), table);
    table.grow(feed.getGrantCount(), feed.getAppCount());
    if (feed.getThrough() <= table.position()) {
      return false;
    }
    raiseListed(feed, table);
    raise(runs, table);
    table.advance(feed.getThrough(), feed.getDigest());
    return true;
  }

  private static void raiseListed(Feed feed, TableWriter table) throws IOException {
    int changes = feed.getCellsCount();
    int[] cells = new int[Math.min(changes, TableWriter.BATCH)];
    int[] epochs = new int[cells.length];
    for (int first = 0; first < changes; first += cells.length) {
      int count = Math.min(cells.length, changes - first);
      for (int i = 0; i < count; i++) {
        cells[i] = feed.getCells(first + i);
        epochs[i] = feed.getEpochs(first + i);
      }
      table.raise(cells, epochs, count);
    }
  }

  /** Applies one part of a whole table; true if the position moved. */
  static boolean apply(TablePart part, TableWriter table) throws IOException, BadMessage {
    check(part);
    List<RunReader> runs = unpack(part.getPacked(), part.getGrantCount(), part.getAppCount());
    if (part.getLast()) {
      checkHistory(part.getPosition(), part.getDigest(), table);
    }
    table.grow(part.getGrantCount(), part.getAppCount());
    raise(runs, table);
    for (int i = 0; i < part.getEpochsCount(); i++) {
      int epoch = part.getEpochs(i);
      if (epoch != 0) {
        table.raise(cellOf(part, i), epoch);
      }
    }
    if (!part.getLast() || part.getPosition() <= table.position()) {
      return false;
    }
    table.advance(part.getPosition(), part.getDigest());
    return true;
  }

  /**
   * Packed cells have lost their order. Lifts go last, or a grant that passed from one hold to
   * another would be free between the two writes.
   */
  private static void raise(List<RunReader> runs, TableWriter table) throws IOException {
    if (runs.isEmpty()) {
      return;
    }
    int[] cells = new int[TableWriter.BATCH];
    List<Lifts> lifts = new ArrayList<>();
    for (RunReader run : runs) {
      boolean isLift = isLift(run.epoch());
      for (int count = run.read(cells); count > 0; count = run.read(cells)) {
        table.raise(cells, count, isLift ? CellValues.count(run.epoch()) : run.epoch());
        if (isLift) {
          lifts.add(new Lifts(ImmutableIntArray.copyOf(Arrays.copyOf(cells, count)), run.epoch()));
        }
      }
    }
    for (Lifts each : lifts) {
      table.raise(each.cells().toArray(), each.cells().length(), each.value());
    }
  }

  private static boolean isLift(int value) {
    return CellValues.turns(value) > 0 && !CellValues.isHeld(value);
  }

  /** Whether the part ends a hold that the table has. */
  static boolean liftsAHold(TablePart part, TableWriter table) throws BadMessage {
    check(part);
    IntPredicate isHeld = cell -> table.inUse(cell) && CellValues.isHeld(table.table().epoch(cell));
    int[] cells = new int[TableWriter.BATCH];
    for (RunReader run : unpack(part.getPacked(), part.getGrantCount(), part.getAppCount())) {
      for (int count; isLift(run.epoch()) && (count = run.read(cells)) > 0; ) {
        if (Arrays.stream(cells, 0, count).anyMatch(isHeld)) {
          return true;
        }
      }
    }
    return IntStream.range(0, part.getEpochsCount())
        .filter(i -> isLift(part.getEpochs(i)))
        .map(i -> cellOf(part, i))
        .anyMatch(isHeld);
  }

  private static int cellOf(TablePart part, int index) {
    int number = part.getFirst() + index;
    return part.getApps() ? TableLayout.appCell(number) : number;
  }

  private static List<RunReader> unpack(PackedCells packed, int grants, int apps)
      throws BadMessage {
    if (packed.getRunsCount() == 0) {
      return List.of();
    }
    List<RunReader> runs;
    try {
      runs = RunReader.of(packed);
    } catch (IllegalArgumentException e) {
      throw new BadMessage("it sent " + e.getMessage(), false);
    }
    for (RunReader run : runs) {
      require(run.epoch() >= 0, "an epoch above 2^31");
      require(run.isWithin(-apps, grants), "a cell that is not in use");
    }
    return runs;
  }

  private static void checkHistory(long position, long digest, TableWriter table)
      throws BadMessage {
    if (position == table.position() && digest != table.digest()) {
      throw new BadMessage("its history differs from this host's at revoke " + position, true);
    }
  }

  private static void check(Feed feed) throws BadMessage {
    checkCounts(feed.getGrantCount(), feed.getAppCount());
    int changes = feed.getCellsCount();
    require(
        feed.getAfter() >= 0 && feed.getThrough() >= feed.getAfter(), "a feed that runs backwards");
    require(
        feed.getOffsetsCount() == changes && feed.getEpochsCount() == changes,
        "a feed whose lists differ in length");
    for (int i = 0; i < feed.getEpochsCount(); i++) {
      require(feed.getEpochs(i) >= 0, "an epoch above 2^31");
    }
    for (int i = 0; i < changes; i++) {
      int cell = feed.getCells(i);
      require(
          cell < feed.getGrantCount() && cell >= -feed.getAppCount(), "a cell that is not in use");
      int offset = feed.getOffsets(i);
      require(
          offset > 0 && offset <= feed.getThrough() - feed.getAfter(), "a change outside its feed");
    }
    for (ChangeRun run : feed.getAnnouncedList()) {
      require(
          0 <= run.getFirst() && run.getFirst() <= run.getLast() && run.getLast() < changes,
          "an announcement outside its feed");
    }
  }

  private static void check(TablePart part) throws BadMessage {
    checkCounts(part.getGrantCount(), part.getAppCount());
    long end = Integer.toUnsignedLong(part.getFirst()) + part.getEpochsCount();
    require(
        part.getEpochsCount() == 0
            || end <= (part.getApps() ? part.getAppCount() : part.getGrantCount()),
        "a cell that is not in use");
    for (int i = 0; i < part.getEpochsCount(); i++) {
      require(part.getEpochs(i) >= 0, "an epoch above 2^31");
    }
  }

  private static void checkCounts(int grants, int apps) throws BadMessage {
    require(
        grants >= 0 && apps >= 0 && apps <= TableLayout.MAX_APPS,
        "more grants or apps than a table holds");
  }

  private static void require(boolean valid, String otherwise) throws BadMessage {
    if (!valid) {
      throw new BadMessage("it sent " + otherwise, false);
    }
  }
}
