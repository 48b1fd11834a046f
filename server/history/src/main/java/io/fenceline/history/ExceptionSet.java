package io.fenceline.history;

import io.fenceline.receipt.Cause;
import io.fenceline.receipt.Seal;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The components and tables that a seal fences for all of its revokes. Successive seals mostly have
 * the same set or nearly, so sets are stored apart from seals, as chains: a whole set, and then
 * what came or went each time.
 */
final class ExceptionSet {
  static final ExceptionSet EMPTY = new ExceptionSet(new long[0]);

  private static final int CAUSE_BITS = 3;
  private static final long TABLE = 1L << 40;
  private static final long RESTORED = 1L << 41;

  /** In rising order: each a component with its cause, {@link #TABLE} plus a table, or a mark. */
  private final long[] entries;

  private ExceptionSet(long[] entries) {
    this.entries = entries;
  }

  static ExceptionSet of(Map<Integer, Cause> fenced, List<Integer> expiredTables) {
    LongStream components =
        fenced.entrySet().stream()
            .mapToLong(e -> Integer.toUnsignedLong(e.getKey()) << CAUSE_BITS | e.getValue().code());
    LongStream tables =
        expiredTables.stream().mapToLong(table -> TABLE + Integer.toUnsignedLong(table));
    long[] sorted = LongStream.concat(components, tables).sorted().toArray();
    return new ExceptionSet(
        IntStream.range(0, sorted.length)
            .filter(i -> i == 0 || sorted[i] != sorted[i - 1])
            .mapToLong(i -> sorted[i])
            .toArray());
  }

  static ExceptionSet unpack(Unpacker in) {
    AtomicLong sum = new AtomicLong();
    return new ExceptionSet(
        in.list(() -> sum.addAndGet(in.number())).stream().mapToLong(Long::longValue).toArray());
  }

  Packer pack(Packer out) {
    out.number(entries.length);
    for (int i = 0; i < entries.length; i++) {
      out.number(entries[i] - (i == 0 ? 0 : entries[i - 1]));
    }
    return out;
  }

  ExceptionSet markedRestored() {
    return new ExceptionSet(
        LongStream.concat(Arrays.stream(entries), LongStream.of(RESTORED)).sorted().toArray());
  }

  /** True or absent, as a receipt has it. */
  @Nullable Boolean restored() {
    return Arrays.binarySearch(entries, RESTORED) >= 0 ? true : null;
  }

  int size() {
    return entries.length;
  }

  /** What is in just one of the two. It both makes a link of a chain and applies one. */
  ExceptionSet difference(ExceptionSet other) {
    long[] result = new long[size() + other.size()];
    int count = 0;
    for (int i = 0, j = 0; i < size() || j < other.size(); ) {
      long mine = i < size() ? entries[i] : Long.MAX_VALUE;
      long theirs = j < other.size() ? other.entries[j] : Long.MAX_VALUE;
      if (mine != theirs) {
        result[count++] = Math.min(mine, theirs);
      }
      i += mine <= theirs ? 1 : 0;
      j += theirs <= mine ? 1 : 0;
    }
    return new ExceptionSet(Arrays.copyOf(result, count));
  }

  Stream<Seal.Fence> fences() {
    return Arrays.stream(entries)
        .takeWhile(e -> e < TABLE)
        .mapToObj(e ->
            new Seal.Fence(
                (int) (e >> CAUSE_BITS), 0, Cause.ofCode((int) e & ((1 << CAUSE_BITS) - 1))));
  }

  List<Integer> expiredTables() {
    return Arrays.stream(entries)
        .filter(e -> e >= TABLE && e < RESTORED)
        .mapToObj(e -> (int) (e - TABLE))
        .toList();
  }
}
