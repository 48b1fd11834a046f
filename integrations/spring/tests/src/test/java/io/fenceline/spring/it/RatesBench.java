package io.fenceline.spring.it;

import io.fenceline.harness.Directories;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Measures what the starter costs a service. It runs the same one with the starter and without, in
 * short turns, and prints the medians: the rate, its share of the plain one, and the processor time
 * of the service and of its database.
 *
 * <p>The arguments are a pattern for the cases' names, the turns of warm-up, and the measured
 * turns. Any others go to both services. With {@code -Dtrace=true}, strace then counts messages to
 * the database and system calls.
 */
final class RatesBench {
  private static final int REQUESTS = 2_000;
  private static final int JOBS = 1_000;

  private interface Load {
    /** Returns how many operations it has done and checked. */
    int run(TimedService service) throws Exception;
  }

  private record Turn(double rate, double serviceMicros, double databaseMicros) {}

  private RatesBench() {}

  private static Map<String, Load> cases() {
    Map<String, Load> cases = new LinkedHashMap<>();
    cases.put("one-row", service -> service.ask(REQUESTS, "GET", "/one#", "one#-0"));
    cases.put("twenty-rows", service -> service.ask(REQUESTS, "GET", "/twenty#", "twenty#-19"));
    cases.put("save-and-send", service -> service.work(JOBS, JOBS, "send"));
    cases.put("save-and-join", service -> service.work(JOBS / 10, JOBS, "join"));
    cases.put("save-one-key", service -> service.work(JOBS / 4, 1, "send"));
    cases.put(
        "encrypted-row",
        service -> service.ask(REQUESTS, "GET", service.encrypted("/one#"), "xxxxxxxx"));
    cases.put(
        "encrypted-rows",
        service -> service.ask(REQUESTS, "GET", service.encrypted("/twenty#"), "xxxxxxxx"));
    cases.put(
        "ward-search",
        service -> service.ask(REQUESTS / 2, "GET", "/stays/#/doses?drug=sul", "\"total\":20"));
    cases.put(
        "ward-record",
        service -> service.ask(REQUESTS / 2, "GET", "/doses/#-7", "Insulin for one#"));
    cases.put("ward-edit", service -> service.ask(REQUESTS / 2, "POST", "/doses/#-@", "saved #-"));
    return cases;
  }

  public static void main(String[] args) throws Exception {
    Path directory = Files.createTempDirectory("starter");
    List<String> more = List.of(args).subList(3, args.length);
    try (var plain = new TimedService(directory, false, more);
        var guarded = new TimedService(directory, true, more)) {
      plain.awaitStart();
      guarded.awaitStart();
      for (var each : cases().entrySet()) {
        if (each.getKey().matches(args[0])) {
          compare(
              each.getKey(),
              each.getValue(),
              plain,
              guarded,
              Integer.parseInt(args[1]),
              Integer.parseInt(args[2]));
        }
      }
    } finally {
      Directories.delete(directory);
    }
    System.exit(0);
  }

  private static void compare(
      String name, Load load, TimedService plain, TimedService guarded, int warmUps, int turns)
      throws Exception {
    List<Turn> without = new ArrayList<>();
    List<Turn> with = new ArrayList<>();
    for (int turn = -warmUps; turn < turns; turn++) {
      if (turn == 0) {
        without.clear();
        with.clear();
      }
      without.add(time(load, plain));
      with.add(time(load, guarded));
    }
    double[] shares =
        IntStream.range(0, turns)
            .mapToDouble(i -> 100 * with.get(i).rate / without.get(i).rate)
            .sorted()
            .toArray();
    System.out.printf(
        "%s: %.0f%% (%.0f to %.0f); plain %s; starter %s%n",
        name, shares[turns / 2], shares[0], shares[turns - 1], summary(without), summary(with));
    if (Boolean.getBoolean("trace")) {
      System.out.printf(
          "%s: plain %s; starter %s%n",
          name, plain.trace(() -> load.run(plain)), guarded.trace(() -> load.run(guarded)));
    }
  }

  private static Turn time(Load load, TimedService service) throws Exception {
    long databaseNanos = service.databaseCpuNanos();
    long serviceNanos = service.cpuNanos();
    long startNanos = System.nanoTime();
    int count = load.run(service);
    return new Turn(
        count * 1e9 / (System.nanoTime() - startNanos),
        (service.cpuNanos() - serviceNanos) / 1e3 / count,
        (service.databaseCpuNanos() - databaseNanos) / 1e3 / count);
  }

  private static String summary(List<Turn> turns) {
    return "%.0f/s, %.0f+%.0f us"
        .formatted(
            median(turns, Turn::rate),
            median(turns, Turn::serviceMicros),
            median(turns, Turn::databaseMicros));
  }

  private static double median(List<Turn> turns, ToDoubleFunction<Turn> figure) {
    return turns.stream().mapToDouble(figure).sorted().toArray()[turns.size() / 2];
  }
}
