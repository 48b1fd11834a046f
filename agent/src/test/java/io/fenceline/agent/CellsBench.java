package io.fenceline.agent;

import io.fenceline.guard.host.Table;
import io.fenceline.guard.host.TableLayout;
import io.fenceline.guard.host.TableWriter;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * A prototype of a table with one byte a grant, measured against the real one. Epochs from 15 up go
 * to an overflow map, which here is on the heap: a real one would have to be in shared memory.
 */
public final class CellsBench {
  private static final int GRANTS = 100_000_000;
  private static final int REVOKES = 17_000_000;
  private static final int LOOKUPS = 2_000_000;
  private static final int OVERFLOW = 15;
  private static final int DAMAGED = -1;
  private static final VarHandle BYTE = ValueLayout.JAVA_BYTE.varHandle().withInvokeExactBehavior();

  /** The epoch in the low half, and the same again under a mask in the high half. */
  private record Compact(MemorySegment cells, ConcurrentHashMap<Integer, Integer> overflow) {
    static int mask(int grant) {
      return 1 + (int) ((((grant * 0x9e3779b97f4a7c15L) >>> 32) * 15) >>> 32);
    }

    void set(int grant, int epoch) {
      int low = Math.min(epoch, OVERFLOW);
      if (low == OVERFLOW) {
        overflow.put(grant, epoch);
      }
      cells.set(ValueLayout.JAVA_BYTE, grant, (byte) ((low ^ mask(grant)) << 4 | low));
    }

    int decode(int grant, byte stored) {
      int low = stored & 15;
      if (((stored >> 4 & 15) ^ mask(grant)) != low) {
        return DAMAGED;
      }
      return low == OVERFLOW ? overflow.getOrDefault(grant, DAMAGED) : low;
    }

    int get(int grant) {
      return decode(grant, (byte) BYTE.getVolatile(cells, (long) grant));
    }
  }

  private CellsBench() {}

  public static void main(String[] args) throws Exception {
    Path directory = Files.createDirectories(Path.of(args[0]));
    SplittableRandom random = new SplittableRandom(1);
    int[] epochs = new int[GRANTS];
    for (int i = 0; i < REVOKES; i++) {
      epochs[i % 33 == 0 ? zipf(random) : random.nextInt(GRANTS)]++;
    }

    long start = System.nanoTime();
    MemorySegment wide = map(directory.resolve("wide"), TableLayout.bytesFor(GRANTS));
    TableWriter writer = TableWriter.create(wide, (_, _) -> {}, 7, 1);
    writer.grow(GRANTS, 1);
    for (int grant = 0; grant < GRANTS; grant++) {
      if (epochs[grant] != 0) {
        writer.raise(grant, epochs[grant]);
      }
    }
    System.out.printf("fill, 4 bytes: %.2f s%n", (System.nanoTime() - start) / 1e9);

    start = System.nanoTime();
    Compact compact =
        new Compact(map(directory.resolve("compact"), GRANTS), new ConcurrentHashMap<>());
    for (int grant = 0; grant < GRANTS; grant++) {
      compact.set(grant, epochs[grant]);
    }
    System.out.printf(
        "fill, 1 byte: %.2f s, %d in overflow%n",
        (System.nanoTime() - start) / 1e9, compact.overflow().size());

    Table table = writer.table();
    int[] even = random.ints(LOOKUPS, 0, GRANTS).toArray();
    int[] skewed = IntStream.range(0, LOOKUPS).map(_ -> zipf(random)).toArray();
    IntPredicate inWide = grant -> table.standing(grant, 0, 0) == Table.Standing.CURRENT;
    IntPredicate inCompact = grant -> compact.get(grant) == 0;
    for (int run = 0; run < 4; run++) {
      System.out.printf(
          "lookup, even: %.0f against %.0f ns; skewed: %.0f against %.0f ns%n",
          lookupNanos(even, inWide),
          lookupNanos(even, inCompact),
          lookupNanos(skewed, inWide),
          lookupNanos(skewed, inCompact));
    }

    int[] missed = new int[4];
    for (int grant :
        IntStream.range(0, GRANTS).filter(each -> epochs[each] > 0).limit(LOOKUPS).toArray()) {
      wide.set(ValueLayout.JAVA_INT, TableLayout.bytesFor(grant), random.nextInt());
      Table.Standing standing = table.standing(grant, 0, 0);
      int epoch = compact.decode(grant, (byte) random.nextInt());
      missed[0] += standing == Table.Standing.CURRENT ? 1 : 0;
      missed[1] += standing != Table.Standing.DAMAGED ? 1 : 0;
      missed[2] += epoch == 0 ? 1 : 0;
      missed[3] += epoch != DAMAGED ? 1 : 0;
    }
    System.out.printf(
        "of %d revoked cells overwritten at random, allowed/undetected: 4 bytes %d/%d, 1 byte %d/%d%n",
        LOOKUPS, missed[0], missed[1], missed[2], missed[3]);
  }

  /** Each lookup depends on the last and follows a fence, as an effect's does. */
  private static double lookupNanos(int[] grants, IntPredicate isCurrent) {
    long start = System.nanoTime();
    int last = 0;
    for (int grant : grants) {
      VarHandle.fullFence();
      last = isCurrent.test(Math.max(grant, last)) ? 0 : 1;
    }
    return (double) (System.nanoTime() - start) / grants.length;
  }

  /** Zipf with exponent 0.9, its ranks scattered over the table. */
  private static int zipf(SplittableRandom random) {
    long rank = (long) Math.pow(1 + random.nextDouble() * (Math.pow(GRANTS, 0.1) - 1), 10);
    return (int) (rank * 2_654_435_761L % GRANTS);
  }

  private static MemorySegment map(Path file, long bytes) throws Exception {
    try (FileChannel channel =
        FileChannel.open(
            file, StandardOpenOption.READ, StandardOpenOption.WRITE, StandardOpenOption.CREATE)) {
      return channel.map(FileChannel.MapMode.READ_WRITE, 0, bytes, Arena.global());
    }
  }
}
