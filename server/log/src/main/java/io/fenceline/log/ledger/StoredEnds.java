package io.fenceline.log.ledger;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The stored ends in order of time, with the earliest of them in memory. Another thread reads them
 * a minute ahead, so the ledger's thread neither searches the store nor waits for it, even for a
 * mass. Only speed depends on that: whatever is not in memory is read when it is asked for.
 *
 * <p>Invariant: {@link #early} holds exactly the stored ends before {@link #bound}, with the
 * changes of the entry at hand. Later ends show those changes only once the entry has committed.
 */
final class StoredEnds {
  private static final int READ_AT_ONCE = 5_000;
  private static final long AHEAD_MICROS = TimeUnit.MINUTES.toMicros(1);

  private record Change(End end, boolean stored) {}

  /** The ends from the bound on. They may or may not show the changes since the read began. */
  private record Reading(CompletableFuture<List<End>> ends, List<Change> since) {}

  private final Rows rows;
  private final Executor readers;
  private final long mostBytes;
  private final SortedEnds early = new SortedEnds();
  private final List<Change> changes = new ArrayList<>();
  private long commits;
  private End bound = End.FIRST;
  private long wantedUntilMicros;
  private @Nullable Reading reading;

  StoredEnds(Rows rows, Executor readers) {
    this(rows, readers, Runtime.getRuntime().maxMemory() / 8);
  }

  /** It keeps no more than that, and a few reads' worth. */
  StoredEnds(Rows rows, Executor readers, long mostBytes) {
    this.mostBytes = mostBytes;
    this.rows = rows;
    this.readers = readers;
  }

  void put(End end) {
    rows.add(new Store.Put(end.key(), end.stored()));
    change(end, true);
    if (hasSpare() && early.last().micros() > wantedUntilMicros) {
      dropLast();
    }
    while (hasSpare() && early.bytes() > mostBytes) {
      dropLast();
    }
  }

  private boolean hasSpare() {
    return early.size() > 2 * READ_AT_ONCE;
  }

  private void dropLast() {
    moveBound(early.last());
    early.remove(bound);
  }

  void delete(End end) {
    rows.delete(end.key());
    change(end, false);
  }

  int inMemory() {
    return early.size();
  }

  /** The earliest end, or {@link End#LAST}. */
  End first() {
    if (early.isEmpty() && bound.isBefore(End.LAST)) {
      take(read(bound));
    }
    return early.isEmpty() ? End.LAST : early.first();
  }

  /** The earliest ends before a place. If they are deleted, that shows at once. */
  List<End> first(End below, int most) {
    while (early.size() < most && bound.isBefore(below)) {
      take(read(bound));
    }
    return between(End.FIRST, below, most);
  }

  List<End> between(End from, End below, int most) {
    List<End> found = early.between(from, below, most);
    if (found.size() < most && bound.isBefore(below)) {
      found.addAll(read(from.orLater(bound), below, most - found.size()));
    }
    return found;
  }

  /**
   * For an end that was just found. One that lacks its bytes came from the store, and any change
   * since would have replaced it.
   */
  byte[] bytesOf(End end) {
    return end.stored().length > 0 ? end.stored() : requireNonNull(rows.get(end.key()));
  }

  /** Call it often, between entries. The time may be wrong. */
  void readAhead(long nowMicros) {
    wantedUntilMicros = nowMicros + AHEAD_MICROS;
    Reading last = reading;
    if (last != null && last.ends().isDone()) {
      // A read that failed is made again here, so that it stops the node as any other would.
      take(last.ends().isCompletedExceptionally() ? read(bound) : last.ends().join());
      last.since().forEach(this::note);
    }
    boolean wanted =
        early.size() < READ_AT_ONCE
            || (bound.micros() <= wantedUntilMicros && early.bytes() < mostBytes);
    if (reading == null && wanted && bound.isBefore(End.LAST)) {
      End from = bound;
      reading =
          new Reading(CompletableFuture.supplyAsync(() -> read(from), readers), new ArrayList<>());
    }
  }

  private void note(Change change) {
    if (change.end().isBefore(bound)) {
      if (change.stored()) {
        early.put(change.end());
      } else {
        early.remove(change.end());
      }
    } else if (reading != null) {
      reading.since().add(change);
    }
  }

  private void take(List<End> fromBound) {
    fromBound.forEach(early::put);
    moveBound(fromBound.size() < READ_AT_ONCE ? End.LAST : fromBound.getLast().next());
    uncommitted().forEach(this::note);
  }

  private void change(End end, boolean stored) {
    Change change = new Change(end, stored);
    uncommitted().add(change);
    note(change);
  }

  /** The changes of the entry at hand, which no read of the store shows. */
  private List<Change> uncommitted() {
    if (commits != rows.commits()) {
      commits = rows.commits();
      changes.clear();
    }
    return changes;
  }

  private void moveBound(End to) {
    bound = to;
    reading = null;
  }

  private List<End> read(End from) {
    return read(from, End.LAST, READ_AT_ONCE);
  }

  private List<End> read(End from, End below, int most) {
    return rows.range(from.key(), below.key(), most).stream().map(End::of).toList();
  }
}
