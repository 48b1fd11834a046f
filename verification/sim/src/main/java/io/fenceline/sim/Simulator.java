package io.fenceline.sim;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Runs a range of seeds, or replays one with a trace. */
public final class Simulator {
  private static final int SHOWN_FAILURES = 40;
  private static final int FIRST_ROUND = 100;
  private static final int LARGEST_ROUND = 5_000;
  private static final String USAGE =
      """
      usage: verification/sim/run FIRST_SEED COUNT   runs that many seeds on every core, or until some fail
             verification/sim/run SEED               replays one, and prints all that happens
      Seeds from 1000000000 on add holds and lifts. Those from 2000000000 on lose and recover logs.\
      """;

  private Simulator() {}

  /** Exits with 1 if a seed failed, and with 2 if the arguments are wrong. */
  public static void main(String[] args) {
    if (args.length < 1 || args.length > 2 || !String.join("", args).matches("\\d{1,18}")) {
      System.err.println(USAGE);
      System.exit(2);
    }
    long first = Long.parseLong(args[0]);
    long count = args.length == 1 ? 1 : Long.parseLong(args[1]);
    Tally tally = new Tally();
    List<String> failures = List.of();
    long done = 0;
    while (done < count && failures.isEmpty()) {
      long round = Math.min(count - done, Math.clamp(done, FIRST_ROUND, LARGEST_ROUND));
      failures =
          args.length == 1
              ? run(first, tally, System.out::println).stream().toList()
              : run(first + done, round, tally);
      done += round;
    }
    System.out.println(tally);
    failures.stream().limit(SHOWN_FAILURES).forEach(System.out::println);
    System.out.println(failures.size() + " of " + done + " seeds failed");
    System.exit(failures.isEmpty() ? 0 : 1);
  }

  /** Returns a line for each seed that failed. */
  static List<String> run(long first, long count, Tally tally) {
    return LongStream.range(first, first + count)
        .parallel()
        .mapToObj(seed -> run(seed, tally, null))
        .flatMap(Optional::stream)
        .toList();
  }

  private static Optional<String> run(long seed, Tally tally, @Nullable Consumer<String> trace) {
    try {
      if (seed >= GapSimulation.FIRST_SEED) {
        GapSimulation gaps = new GapSimulation(seed, trace);
        gaps.run();
        tally.addAll(gaps.tally);
        ClockSimulation clocks = new ClockSimulation(seed, trace);
        clocks.run();
        tally.addAll(clocks.tally);
        MinorityClockSimulation minority = new MinorityClockSimulation(seed, trace);
        minority.run();
        tally.addAll(minority.tally);
        return Optional.empty();
      }
      if (LiftingTableSimulation.covers(seed)) {
        LiftingTableSimulation tables = new LiftingTableSimulation(seed, trace);
        tables.run();
        tally.addAll(tables.world.judge.tally);
        return Optional.empty();
      }
      if (LagSimulation.covers(seed)) {
        LagSimulation lag = new LagSimulation(seed, trace);
        lag.run();
        tally.addAll(lag.world.judge.tally);
        return Optional.empty();
      }
      Simulation simulation = new Simulation(seed, trace);
      simulation.run();
      tally.addAll(simulation.world.judge.tally);
      return Optional.empty();
    } catch (Violation violation) {
      return Optional.of("seed " + seed + ": " + violation.getMessage());
    } catch (RuntimeException | AssertionError crash) {
      List<StackTraceElement> frames = List.of(crash.getStackTrace());
      return Optional.of(
          "seed %d: CRASH: %s at %s"
              .formatted(seed, crash, frames.subList(0, Math.min(4, frames.size()))));
    }
  }
}
