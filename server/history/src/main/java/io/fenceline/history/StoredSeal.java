package io.fenceline.history;

import io.fenceline.receipt.Cause;
import io.fenceline.receipt.Moment;
import io.fenceline.receipt.Seal;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/**
 * A seal as it is stored.
 *
 * @param setLeaf the leaf of the first seal in a row to have these {@code exceptions}
 * @param partial the fences that cover only some of its revokes
 */
record StoredSeal(
    long first,
    long last,
    long leaf,
    Moment at,
    long setLeaf,
    ExceptionSet exceptions,
    List<Seal.Fence> partial,
    boolean blockedAtHost,
    List<Seal.Work> openWork) {
  private static final int BLOCKED_AT_HOST = 1;
  private static final int KILLED = 1;
  private static final int LIFTED = 2;
  private static final Comparator<Seal.Fence> ORDER =
      Comparator.comparingInt(Seal.Fence::component).thenComparingLong(Seal.Fence::after);

  /** The first position of the seal in a record. */
  static long firstOf(long last, byte[] record) {
    return last - new Unpacker(record).number();
  }

  /** Roughly what its lists take of the heap, without a set that the seal before it has too. */
  int ownBytes() {
    int set = setLeaf == leaf ? exceptions.size() * Long.BYTES : 0;
    return set + partial.size() * 40 + openWork.size() * 80;
  }

  /** The index of its leaf. */
  static long leafOf(long last, byte[] record) {
    Unpacker in = new Unpacker(record);
    var _ = in.number();
    return last + in.number();
  }

  static StoredSeal unpack(long last, Unpacker in, LongFunction<ExceptionSet> sets) {
    long first = last - in.number();
    long leaf = last + in.number();
    Moment at = in.moment(0);
    long setLeaf = leaf - in.number();
    List<Seal.Fence> partial =
        in.list(
            () -> new Seal.Fence(in.integer(), first + in.number(), Cause.ofCode(in.integer())));
    int flags = in.isAtEnd() ? 0 : in.integer();
    return new StoredSeal(
        first,
        last,
        leaf,
        at,
        setLeaf,
        sets.apply(setLeaf),
        partial,
        (flags & BLOCKED_AT_HOST) != 0,
        in.isAtEnd() ? List.of() : in.list(() -> unpackWork(in, Moment.micros(at.latest()))));
  }

  /** Its times are stored as distances from the seal's. */
  private static Seal.Work unpackWork(Unpacker in, long atMicros) {
    int component = in.integer();
    Instant waitEnded = Moment.instant(atMicros - in.number());
    int flags = in.integer();
    return Seal.Work.of(
        component,
        waitEnded,
        (flags & LIFTED) != 0,
        (flags & KILLED) != 0 ? Moment.instant(atMicros - in.number()) : null);
  }

  private static void packWork(Seal.Work work, long atMicros, Packer out) {
    out.number(work.component()).number(atMicros - Moment.micros(work.waitEnded()));
    out.number((work.killedBy() == null ? 0 : KILLED) | (work.liftedBy() == null ? 0 : LIFTED));
    if (work.killedBy() != null) {
      out.number(atMicros - Moment.micros(work.killedBy()));
    }
  }

  byte[] pack() {
    Packer out =
        new Packer().number(last - first).number(leaf - last).moment(at, 0).number(leaf - setLeaf);
    out.list(
        partial, f -> out.number(f.component()).number(f.after() - first).number(f.cause().code()));

    // Replaying a seal of an earlier version must write the same record as it did then.
    if (blockedAtHost || !openWork.isEmpty()) {
      out.number(blockedAtHost ? BLOCKED_AT_HOST : 0);
    }
    if (!openWork.isEmpty()) {
      out.list(openWork, work -> packWork(work, Moment.micros(at.latest()), out));
    }
    return out.finish();
  }

  Seal seal() {
    return new Seal(
        first,
        last,
        at,
        Stream.concat(exceptions.fences(), partial.stream()).sorted(ORDER).toList(),
        exceptions.expiredTables(),
        blockedAtHost,
        exceptions.restored(),
        openWork);
  }
}
