package io.fenceline.checker;

import io.fenceline.checker.Line.ClockOffset;
import io.fenceline.checker.Line.Finished;
import io.fenceline.checker.Line.Run;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * A run's lines on one clock. Those about single jobs and reads are streamed; the rest are held.
 */
final class History {
  /** A line, and its moment on the reference clock. */
  record Timed<T extends Line>(T line, Stamp at) {}

  private record Written(String machine, Line line) {}

  private static final int PROMISE_MILLIS = 5_000;

  private final HistoryFiles files;
  private final Map<Class<?>, List<Written>> held = new HashMap<>();
  final Clocks clocks;
  final Run run;
  final Stamp start;

  /** {@link Stamp#NEVER} if the drill did not reach its end. */
  final Stamp finish;

  History(Path out) throws IOException {
    files = new HistoryFiles(out);
    files.read(
        text -> !isWork(text),
        (machine, line) -> written(line.getClass()).add(new Written(machine, line)));
    clocks =
        new Clocks(written(ClockOffset.class).stream().map(w -> (ClockOffset) w.line).toList());
    for (String machine : files.machines()) {
      if (files.machines().size() > 1 && !clocks.knows(machine)) {
        throw new HistoryFiles.Unreadable("no clock offset was recorded for " + machine);
      }
    }
    List<Timed<Run>> runs = all(Run.class);
    if (runs.size() != 1) {
      String why = all(Line.Voided.class).stream().map(v -> v.line.reason()).findFirst().orElse("");
      throw new HistoryFiles.Unreadable(
          ("the history holds " + runs.size() + " runs, not 1. " + why).strip());
    }
    run = runs.getFirst().line;
    start = runs.getFirst().at;
    finish = all(Finished.class).stream().map(Timed::at).findFirst().orElse(Stamp.NEVER);
  }

  /** The held lines of one kind, earliest first. */
  <T extends Line> List<Timed<T>> all(Class<T> kind) {
    return written(kind).stream()
        .map(w -> new Timed<>(kind.cast(w.line), clocks.stamp(w.machine, w.line.at())))
        .sorted(Comparator.comparingLong(timed -> timed.at.micros()))
        .toList();
  }

  /** Streams the queued jobs, effects, refusals and probe reads, in no order. */
  void eachWork(BiConsumer<Line, Stamp> reader) {
    files.read(
        History::isWork, (machine, line) -> reader.accept(line, clocks.stamp(machine, line.at())));
  }

  /** The published bound. One that is longer than the product's promise excuses nothing. */
  long boundMicros() {
    return Math.min(run.boundMillis(), PROMISE_MILLIS) * 1_000L;
  }

  /** Seconds from second 0, for messages. */
  String when(Stamp at) {
    return "%.6f s".formatted((at.micros() - start.micros()) / 1e6);
  }

  int machines() {
    return files.machines().size();
  }

  private List<Written> written(Class<?> kind) {
    return held.computeIfAbsent(kind, _ -> new ArrayList<>());
  }

  private static boolean isWork(String text) {
    return text.startsWith("Effect\t")
        || text.startsWith("JobQueued\t")
        || text.startsWith("Refused\t")
        || text.startsWith("Probe");
  }
}
