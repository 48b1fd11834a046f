package io.fenceline.history;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * How far the history reaches. Immutable. The store may hold records beyond it, which readers must
 * not use.
 *
 * @param position the last revoke
 * @param calledThrough no roll call is still to come for a revoke up to here
 * @param open the positions that no seal has covered yet
 * @param zone the revokes since the last stored zone
 * @param postings the part of the index that is not stored yet
 * @param exceptionsLeaf the number of the last stored set of exceptions
 * @param lost where records may be missing, since damage was cut out
 */
record Head(
    long event,
    long position,
    long calledThrough,
    RegistryVersion registry,
    RangeSet<Long> open,
    PositionSpan zone,
    Postings postings,
    List<Era> eras,
    Tree tree,
    long exceptionsLeaf,
    KeyRanges lost) {
  Era era(int number) {
    return eras.get(number - 1);
  }

  Era eraOfPosition(long wanted) {
    return lastEra(era -> era.revokes().first() <= wanted);
  }

  Era eraOfLeaf(long leaf) {
    return lastEra(era -> era.firstLeaf() <= leaf);
  }

  Era eraOfVersion(long version) {
    return lastEra(era -> era.firstVersion() <= version);
  }

  /** The last position of a range that is open or yet to come, or 0 if it is all complete. */
  long lastIncomplete(long first, long last) {
    if (last > position) {
      return last;
    }
    RangeSet<Long> incomplete = open.subRangeSet(Range.closedOpen(first, last + 1));
    return incomplete.isEmpty() ? 0 : incomplete.span().upperEndpoint() - 1;
  }

  /** Whether any position of a range exists and is sealed. */
  boolean anyComplete(long first, long last) {
    return first <= position
        && !open.encloses(Range.closedOpen(first, Math.min(last, position) + 1));
  }

  /**
   * The keys that no later event writes. Every replica that has come this far holds the same
   * records there, and so can supply them to another.
   */
  KeyRanges settled() {
    int last = eras.size();
    List<Range<BigInteger>> keys = new ArrayList<>();
    for (int era = 1; era < last; era++) {
      keys.add(KeyRanges.era(era));
    }
    Map.of(
            Key.Kind.REVOKES,
            position,
            Key.Kind.DECIDED,
            position,
            Key.Kind.ROLL_CALL,
            calledThrough,
            Key.Kind.WIDE,
            position,
            Key.Kind.MANIFEST,
            event,
            Key.Kind.ERASURES,
            event,
            Key.Kind.EXCEPTIONS,
            exceptionsLeaf,
            Key.Kind.REGISTRY,
            registry.version(),
            Key.Kind.ZONE,
            zone.first() - 1)
        .forEach((kind, through) -> keys.add(KeyRanges.run(Key.of(last, kind, 0), through)));
    for (Range<Long> sealed :
        open.complement().subRangeSet(Range.closedOpen(0L, position + 1)).asRanges()) {
      keys.add(
          KeyRanges.run(
              Key.of(last, Key.Kind.SEAL, sealed.lowerEndpoint()), sealed.upperEndpoint() - 1));
    }
    for (Tree.Tile tile : tree.unfinishedTiles()) {
      keys.add(KeyRanges.run(tile.key(last).at(0), tile.index() - 1));
    }
    for (int bucket = 0; bucket < Postings.BUCKETS; bucket++) {
      keys.add(KeyRanges.run(Postings.key(last, bucket, 0), postings.storedThrough(position)));
    }
    return last == 0 ? KeyRanges.NONE : KeyRanges.of(keys);
  }

  boolean mayLackIndex(int era) {
    return !lost.isEmpty()
        && lost.meets(
            KeyRanges.run(Postings.key(era, 0, 0), 0)
                .span(KeyRanges.run(Postings.key(era, Postings.BUCKETS - 1, 0), Long.MAX_VALUE)));
  }

  private Era lastEra(Predicate<Era> started) {
    return eras.reversed().stream().filter(started).findFirst().orElseThrow();
  }
}
