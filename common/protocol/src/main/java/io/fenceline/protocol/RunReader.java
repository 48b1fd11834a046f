package io.fenceline.protocol;

import io.fenceline.protocol.pb.CellRun;
import io.fenceline.protocol.pb.PackedCells;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.BitSet;
import java.util.List;

/** Reads one or more cells that have the same epoch, once, in rising order. */
public final class RunReader {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final CellRun run;
  private final int lowBits;
  private final byte[] lows;
  private final long[] highs;
  private final int count;
  private final long last;

  private int done;
  private int word;
  private int previous;

  private RunReader(CellRun run) {
    this.run = run;
    BitSet ones = BitSet.valueOf(run.getHighs().toByteArray());
    lowBits = run.getLowBits();
    count = ones.cardinality();
    if (count == 0
        || lowBits >>> 5 != 0
        || run.getLows().size() != ((long) count * lowBits + 7) / 8) {
      throw new IllegalArgumentException("packed cells whose parts differ in length");
    }
    highs = ones.toLongArray();
    lows = new byte[run.getLows().size() + Long.BYTES];
    run.getLows().copyTo(lows, 0);
    previous = run.getStart() - 1;
    last = run.getStart() - 1L + count + sumOfLows() + ((long) (ones.length() - count) << lowBits);
  }

  /**
   * Checks what a {@link CellPacker} made.
   *
   * @throws IllegalArgumentException that names what it is instead
   */
  public static List<RunReader> of(PackedCells packed) {
    return packed.getRunsList().stream().map(RunReader::new).toList();
  }

  public int epoch() {
    return run.getEpoch();
  }

  /** Whether every cell is in a range, without which they must not be read. */
  public boolean isWithin(int least, int beyond) {
    return run.getStart() >= least && last < beyond;
  }

  /** Fills the array with the next cells, and returns how many there were. */
  public int read(int[] cells) {
    int wanted = Math.min(cells.length, count - done);
    int at = word;
    int sum = previous;
    long ones = highs[at];
    for (int i = 0; i < wanted; i++, ones &= ones - 1) {
      while (ones == 0) {
        ones = highs[++at];
      }
      int zeroes = 64 * at + Long.numberOfTrailingZeros(ones) - done - i;
      sum += low(done + i) + 1;
      cells[i] = sum + (zeroes << lowBits);
    }
    highs[at] = ones;
    word = at;
    previous = sum;
    done += wanted;
    return wanted;
  }

  private long sumOfLows() {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += low(i);
    }
    return sum;
  }

  private int low(int index) {
    long bit = (long) index * lowBits;
    return (int) ((long) LONGS.get(lows, (int) (bit >>> 3)) >>> (bit & 7)) & ~(-1 << lowBits);
  }
}
