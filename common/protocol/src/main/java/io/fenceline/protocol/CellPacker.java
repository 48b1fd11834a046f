package io.fenceline.protocol;

import com.google.protobuf.ByteString;
import io.fenceline.protocol.pb.CellRun;
import io.fenceline.protocol.pb.PackedCells;
import java.util.Arrays;
import java.util.BitSet;
import java.util.SortedMap;
import java.util.TreeMap;

/** Makes {@link PackedCells}, which {@link RunReader} reads. */
public final class CellPacker {
  private static final class Run {
    final int epoch;
    int[] cells = new int[4];
    int count;

    Run(int epoch) {
      this.epoch = epoch;
    }

    void add(int cell) {
      if (count == cells.length) {
        cells = Arrays.copyOf(cells, 2 * count);
      }
      cells[count++] = cell;
    }

    CellRun pack() {
      long meanGap = ((long) cells[count - 1] - cells[0] + 1 - count) / count;
      int lowBits = 63 - Long.numberOfLeadingZeros(meanGap | 1);
      byte[] lows = new byte[Math.toIntExact(((long) count * lowBits + 7) / 8)];
      BitSet highs = new BitSet(3 * count);
      long next = cells[0];
      long pending = 0;
      for (int i = 0, high = -1, pendingBits = 0, written = 0; i < count; i++) {
        long gap = cells[i] - next;
        next = cells[i] + 1L;
        high += (int) (gap >> lowBits) + 1;
        highs.set(high);
        pending |= (gap & ((1L << lowBits) - 1)) << pendingBits;
        for (pendingBits += lowBits; pendingBits >= 8; pendingBits -= 8, pending >>>= 8) {
          lows[written++] = (byte) pending;
        }
        if (pendingBits > 0) {
          lows[written] = (byte) pending;
        }
      }
      return CellRun.newBuilder()
          .setEpoch(epoch)
          .setStart(cells[0])
          .setLowBits(lowBits)
          .setLows(ByteString.copyFrom(lows))
          .setHighs(ByteString.copyFrom(highs.toByteArray()))
          .build();
    }
  }

  private final SortedMap<Integer, Run> runs = new TreeMap<>();
  private Run latest = new Run(0);

  /** Cells must be added in rising order. One at epoch 0 is left out. */
  public void add(int cell, int epoch) {
    if (epoch != 0) {
      if (epoch != latest.epoch) {
        latest = runs.computeIfAbsent(epoch, Run::new);
      }
      latest.add(cell);
    }
  }

  public PackedCells pack() {
    PackedCells.Builder packed = PackedCells.newBuilder();
    runs.values().forEach(run -> packed.addRuns(run.pack()));
    return packed.build();
  }
}
