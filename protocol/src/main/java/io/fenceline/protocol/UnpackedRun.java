package io.fenceline.protocol;

import io.fenceline.protocol.pb.CellRun;
import io.fenceline.protocol.pb.PackedCells;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.BitSet;
import java.util.List;

/** One or more cells that have the same epoch, in rising order. */
public final class UnpackedRun {
  private final int epoch;
  private final int[] cells;

  private UnpackedRun(CellRun run) {
    BitSet highs = BitSet.valueOf(run.getHighs().asReadOnlyByteBuffer());
    int lowBits = run.getLowBits();
    epoch = run.getEpoch();
    cells = new int[highs.cardinality()];
    if (cells.length == 0
        || lowBits >>> 5 != 0
        || run.getLows().size() != Math.ceilDiv((long) cells.length * lowBits, 8)) {
      throw new IllegalArgumentException("packed cells whose parts differ in length");
    }
    ByteBuffer lows = ByteBuffer.allocate(run.getLows().size() + Long.BYTES);
    run.getLows().copyTo(lows.order(ByteOrder.LITTLE_ENDIAN));
    if (decode(run.getStart(), highs.toLongArray(), lows, lowBits) > Integer.MAX_VALUE) {
      throw new IllegalArgumentException("a cell that is not in use");
    }
  }

  /**
   * Reads what a {@link CellPacker} made.
   *
   * @throws IllegalArgumentException that names what it is instead
   */
  public static List<UnpackedRun> of(PackedCells packed) {
    return packed.getRunsList().stream().map(UnpackedRun::new).toList();
  }

  /** Returns the last cell, before it is cut to 32 bits. */
  private long decode(int start, long[] highs, ByteBuffer lows, int lowBits) {
    long mask = (1L << lowBits) - 1;
    long sumOfLows = start;
    long cell = start;
    int i = 0;
    for (int word = 0; word < highs.length; word++) {
      for (long ones = highs[word]; ones != 0; ones &= ones - 1, i++) {
        long zeroes = 64L * word + Long.numberOfTrailingZeros(ones) - i;
        long bit = (long) i * lowBits;
        sumOfLows += (lows.getLong((int) (bit >>> 3)) >>> (bit & 7)) & mask;
        cell = sumOfLows + (zeroes << lowBits) + i;
        cells[i] = (int) cell;
      }
    }
    return cell;
  }

  public int epoch() {
    return epoch;
  }

  public int size() {
    return cells.length;
  }

  public int cell(int index) {
    return cells[index];
  }
}
