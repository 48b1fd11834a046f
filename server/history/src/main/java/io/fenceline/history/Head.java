package io.fenceline.history;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import java.util.List;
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
    Tree tree) {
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

  private Era lastEra(Predicate<Era> started) {
    return eras.reversed().stream().filter(started).findFirst().orElseThrow();
  }
}
