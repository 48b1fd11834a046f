package io.fenceline.checker;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** How long the measured run's revokes took, in milliseconds from their due times. */
final class Latency {
  private static final int WINDOW_SECONDS = 10;

  final List<Revoke> measured;
  private final Map<Integer, List<Revoke>> bySecond;

  Latency(History history, Revokes revokes) {
    long start = history.start.micros();
    measured = revokes.all().stream().filter(revoke -> revoke.due.micros() >= start).toList();
    bySecond =
        measured.stream()
            .collect(Collectors.groupingBy(r -> (int) ((r.due.micros() - start) / 1_000_000)));
  }

  Sample toAccept() {
    return new Sample(measured.stream().mapToDouble(revoke -> revoke.millisTo(revoke.accepted)));
  }

  Sample toComplete() {
    return new Sample(measured.stream().mapToDouble(revoke -> revoke.millisTo(revoke.completed)));
  }

  /** Of those that got a roll call. One that is owed and missing is a violation. */
  Sample toRollCall() {
    return new Sample(
        measured.stream()
            .filter(revoke -> revoke.called.happened())
            .mapToDouble(revoke -> revoke.millisTo(revoke.called)));
  }

  List<Revoke> dueIn(int second) {
    return bySecond.getOrDefault(second, List.of());
  }

  Sample toComplete(int firstSecond, int seconds) {
    return new Sample(
        IntStream.range(firstSecond, firstSecond + seconds)
            .mapToObj(this::dueIn)
            .flatMap(List::stream)
            .mapToDouble(revoke -> revoke.millisTo(revoke.completed)));
  }

  /** Over the windows that start on a whole second and lie within the time that had revokes. */
  double worstWindowP99() {
    int first = bySecond.keySet().stream().min(Comparator.naturalOrder()).orElse(0);
    int last = bySecond.keySet().stream().max(Comparator.naturalOrder()).orElse(0);
    return IntStream.rangeClosed(first, Math.max(first, last + 1 - WINDOW_SECONDS))
        .mapToDouble(second -> toComplete(second, WINDOW_SECONDS).percentile(99))
        .max()
        .orElse(0);
  }

  /** The longest time in which a revoke that was accepted later waited and none was accepted. */
  double longestAcceptStall() {
    List<Revoke> inOrder =
        measured.stream()
            .filter(revoke -> revoke.accepted.happened())
            .sorted(Comparator.comparingLong(revoke -> revoke.accepted.micros()))
            .toList();
    long longest = 0;
    long waitingSince = Long.MAX_VALUE;
    for (int i = inOrder.size() - 1; i >= 0; i--) {
      waitingSince = Math.min(waitingSince, inOrder.get(i).due.micros());
      long previous = i == 0 ? 0 : inOrder.get(i - 1).accepted.micros();
      long stall = inOrder.get(i).accepted.micros() - Math.max(previous, waitingSince);
      longest = Math.max(longest, stall);
    }
    return longest / 1e3;
  }
}
