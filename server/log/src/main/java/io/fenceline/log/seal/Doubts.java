package io.fenceline.log.seal;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.log.ledger.RecentRevokes;
import java.util.List;
import java.util.Set;

/**
 * The open revokes for which a host counts as silent, whatever it has said. Their receipts wait for
 * its leases and show it as expired, which claims nothing about its open work.
 */
final class Doubts {
  /** Some work of the host's held these, and nobody can tell which of them it concerned. */
  private final RangeSet<Long> unexplained = TreeRangeSet.create();

  /** These changed a cell in {@link #leftOpen}. The next agent's report settles them. */
  private final RangeSet<Long> meetingOpenWork = TreeRangeSet.create();

  /** The cells that had effects open when the host last gave its lease back. */
  private Set<Integer> leftOpen = Set.of();

  private long examinedThrough;

  boolean isEmpty() {
    return leftOpen.isEmpty() && unexplained.isEmpty();
  }

  boolean hasWorkLeftOpen() {
    return !leftOpen.isEmpty();
  }

  void leftOpen(List<Integer> cells) {
    leftOpen = Set.copyOf(cells);
    meetingOpenWork.clear();
    examinedThrough = 0;
  }

  void cannotExplain(Range<Long> revokes) {
    unexplained.add(revokes);
  }

  Set<Range<Long>> unexplained() {
    return unexplained.asRanges();
  }

  void forgetBefore(long position) {
    unexplained.remove(Range.lessThan(position));
    meetingOpenWork.remove(Range.lessThan(position));
  }

  /** Looks at the new revokes up to that position. */
  void update(Ledger ledger, long recalledThrough) {
    long first = ledger.firstOpen();

    if (recalledThrough < first && recalledThrough <= ledger.calledThrough()) {
      leftOpen = Set.of();
    }
    long last = leftOpen.isEmpty() ? 0 : Math.min(ledger.position(), recalledThrough);
    if (last > examinedThrough) {
      RangeSet<Long> fresh = ledger.open().subRangeSet(Ledger.positions(examinedThrough + 1, last));
      fresh.asRanges().forEach(range -> examine(range, ledger.recent()));
      examinedThrough = last;
    }
  }

  private void examine(Range<Long> revokes, RecentRevokes recent) {
    for (long revoke = revokes.lowerEndpoint(); revoke < revokes.upperEndpoint(); revoke++) {
      Range<Long> one = Ledger.positions(revoke, revoke);
      if (recent.reaches(revoke - 1)) {
        recent.forEachCellOf(
            revoke,
            cell -> {
              if (leftOpen.contains(cell)) {
                meetingOpenWork.add(one);
              }
            });
      } else {
        meetingOpenWork.add(one);
      }
    }
  }

  /** As of the last update, for a host whose reports account for the revokes up to that one. */
  RangeSet<Long> revokes(long accountedThrough) {
    RangeSet<Long> all = TreeRangeSet.create(unexplained);
    all.addAll(meetingOpenWork.subRangeSet(Range.atLeast(accountedThrough + 1)));
    return all;
  }

  boolean contains(long revoke, long accountedThrough) {
    return !isEmpty()
        && (unexplained.contains(revoke)
            || (revoke > accountedThrough && meetingOpenWork.contains(revoke)));
  }
}
