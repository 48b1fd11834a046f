package io.fenceline.log.seal;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeMap;
import io.fenceline.base.LeaseTerms;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.log.ledger.RecentRevokes;
import io.fenceline.protocol.pb.Laggard;
import io.fenceline.protocol.pb.Moment;
import io.fenceline.protocol.pb.OpenWork;
import io.fenceline.protocol.pb.Seal;
import io.fenceline.protocol.pb.StoppedWork;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The open work that agents have reported for unsealed revokes, and when this node heard that it
 * had stopped. It outlives the reports, because a component or its host may leave before the seal.
 */
final class ReportedWork {
  private record Key(long last, long first, int component) {}

  private final Supplier<Moment> time;
  private final BiConsumer<Integer, Range<Long>> cannotExplain;
  private final NavigableSet<Key> known =
      new TreeSet<>(
          Comparator.comparingLong(Key::last)
              .thenComparingLong(Key::first)
              .thenComparingInt(Key::component));
  private final RangeMap<Long, List<StoppedWork>> byPosition = TreeRangeMap.create();

  /**
   * The components that held a revoke when their agent was last heard, with no time of stopping.
   */
  private final RangeMap<Long, Set<Integer>> unfinished = TreeRangeMap.create();

  /** The components whose work a lift has freed. */
  private final RangeMap<Long, Set<Integer>> lifted = TreeRangeMap.create();

  private final WorkByCell byCell = new WorkByCell();

  /** The last is told of revokes that some work on a table may or may not concern. */
  ReportedWork(Supplier<Moment> time, BiConsumer<Integer, Range<Long>> cannotExplain) {
    this.cannotExplain = cannotExplain;
    this.time = time;
  }

  void add(int table, OpenWork reported) {
    long first = reported.getFirst();
    long last = reported.getLast();
    if (first > last || !known.add(new Key(last, first, reported.getComponent()))) {
      return;
    }
    long nowMicros = time.get().getLatestMicros();
    StoppedWork.Builder builder =
        StoppedWork.newBuilder().setComponent(reported.getComponent()).setStoppedMicros(nowMicros);
    if (reported.hasKilledEarlierNanos()) {
      double leastNanos = reported.getKilledEarlierNanos() / LeaseTerms.FASTEST_RATE;
      builder.setKilledMicros(nowMicros - (long) (leastNanos / 1_000));
    }
    StoppedWork work = builder.build();
    byCell.add(
        new WorkByCell.Work(
            Ledger.positions(first, last),
            reported.getCellsList(),
            reported.getCellsOmitted(),
            range -> {
              name(work, range);
              if (reported.getLifted()) {
                addTo(lifted, work.getComponent(), range);
              }
            },
            range -> cannotExplain.accept(table, range)));
  }

  private void name(StoppedWork work, Range<Long> revokes) {
    byPosition.merge(
        revokes,
        List.of(work),
        (earlier, _) -> ImmutableList.<StoppedWork>builder().addAll(earlier).add(work).build());
  }

  /** Keeps what a laggard holds, for an agent that will never report that it has ended. */
  void addUnfinished(HostState host, Laggard laggard) {
    laggard
        .getHeldList()
        .forEach(held -> nameUnfinished(laggard.getComponent(), Ledger.positions(held, held)));
    addHoldOfAll(host, laggard, host.reportedThrough(), byCell);
  }

  private void addHoldOfAll(HostState host, Laggard laggard, long reportedThrough, WorkByCell to) {
    if (laggard.hasHoldsAllAfter() && laggard.getHoldsAllAfter() < reportedThrough) {
      to.add(
          new WorkByCell.Work(
              Ledger.positions(laggard.getHoldsAllAfter() + 1, reportedThrough),
              laggard.getCellsList(),
              laggard.getCellsOmitted(),
              range -> nameUnfinished(laggard.getComponent(), range),
              range -> cannotExplain.accept(host.row().getNumber(), range)));
    }
  }

  private void nameUnfinished(int component, Range<Long> revokes) {
    addTo(unfinished, component, revokes);
  }

  private static void addTo(RangeMap<Long, Set<Integer>> sets, int component, Range<Long> revokes) {
    sets.merge(
        revokes,
        Set.of(component),
        (earlier, _) -> ImmutableSet.<Integer>builder().addAll(earlier).add(component).build());
  }

  /**
   * Call before these revokes are sealed. If a laggard still holds one of them, its lease has run
   * out.
   */
  void prepare(RangeSet<Long> complete, List<HostState> lagging, RecentRevokes recent) {
    WorkByCell stillHeld = new WorkByCell();
    for (HostState host : lagging) {
      long through = Math.min(host.reportedThrough(), complete.span().upperEndpoint() - 1);
      host.laggards().forEach(laggard -> addHoldOfAll(host, laggard, through, stillHeld));
    }
    stillHeld.name(complete, recent);
    byCell.name(complete, recent);
    if (!lifted.asMapOfRanges().isEmpty()) {
      complete.asRanges().forEach(range -> keepLiftsOfHolds(range, recent));
    }
    complete.asRanges().forEach(range -> markWorkOfLifts(range, recent));
  }

  /** A lift stops no work, whatever the wait for it was reported as. */
  private void markWorkOfLifts(Range<Long> within, RecentRevokes recent) {
    byPosition
        .subRangeMap(within)
        .asMapOfRanges()
        .forEach((range, works) -> {
          for (long position = range.lowerEndpoint(); range.contains(position); position++) {
            if (recent.reaches(position - 1) && recent.freedACell(position)) {
              for (StoppedWork work : works) {
                if (!work.hasKilledMicros()) {
                  addTo(lifted, work.getComponent(), Ledger.positions(position, position));
                }
              }
            }
          }
        });
  }

  /** An agent that catches up reports holds and revokes as one, and no lift frees revoked work. */
  private void keepLiftsOfHolds(Range<Long> within, RecentRevokes recent) {
    for (Range<Long> range : List.copyOf(lifted.subRangeMap(within).asMapOfRanges().keySet())) {
      for (long position = range.lowerEndpoint(); range.contains(position); position++) {
        if (recent.reaches(position - 1) && !recent.leftACellHeld(position)) {
          lifted.remove(Ledger.positions(position, position));
        }
      }
    }
  }

  void forgetBefore(long position) {
    byCell.forgetBefore(position);
    unfinished.remove(Range.lessThan(position));
    lifted.remove(Range.lessThan(position));
    byPosition.remove(Range.lessThan(position));
    known.headSet(new Key(position, Long.MIN_VALUE, Integer.MIN_VALUE)).clear();
  }

  /** Adds the positions at which a new seal must start, so that its revokes share their work. */
  void addCuts(Range<Long> within, Set<Long> cuts) {
    for (RangeMap<Long, ?> work : List.of(byPosition, unfinished, lifted)) {
      for (Range<Long> range : work.subRangeMap(within).asMapOfRanges().keySet()) {
        cuts.add(range.lowerEndpoint());
        cuts.add(range.upperEndpoint());
      }
    }
  }

  /** Adds to the seal's open work, and leaves each component there once, with its last stop. */
  void explain(Seal.Builder seal) {
    List<StoppedWork> found = byPosition.get(seal.getFirst());
    Set<Integer> held = requireNonNullElse(unfinished.get(seal.getFirst()), Set.of());
    if (found == null && held.isEmpty() && seal.getOpenWorkCount() == 0) {
      return;
    }
    Map<Integer, StoppedWork> byComponent = new TreeMap<>();
    Stream.concat(Stream.ofNullable(found).flatMap(List::stream), seal.getOpenWorkList().stream())
        .forEach(work -> byComponent.merge(work.getComponent(), work, ReportedWork::later));
    held.forEach(component ->
        byComponent.putIfAbsent(
            component, StoppedWork.newBuilder().setComponent(component).build()));
    for (int component : requireNonNullElse(lifted.get(seal.getFirst()), Set.<Integer>of())) {
      byComponent.computeIfPresent(
          component, (_, work) -> work.toBuilder().setLifted(true).build());
    }
    seal.clearOpenWork().addAllOpenWork(byComponent.values());
  }

  private static StoppedWork later(StoppedWork one, StoppedWork other) {
    return stopOf(one) >= stopOf(other) ? one : other;
  }

  private static long stopOf(StoppedWork work) {
    return work.hasStoppedMicros() ? work.getStoppedMicros() : Long.MAX_VALUE;
  }
}
