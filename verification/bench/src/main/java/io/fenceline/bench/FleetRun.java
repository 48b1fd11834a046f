package io.fenceline.bench;

import static io.fenceline.bench.FleetHostsCommand.SAMPLE_MILLIS;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Judges what the revoker and the machines of one fleet run printed. */
record FleetRun(JsonNode revoker, List<JsonNode> machines) {
  /** How long after a heal revokes and requests count as part of the return, at the least. */
  private static final int RETURN_MILLIS = 5_000;

  ObjectNode report() {
    int bound = revoker.required("bound_ms").asInt();
    int[] stale =
        machines.stream()
            .flatMapToInt(machine -> FleetChecks.staleMillis(revoker, machine))
            .toArray();
    ObjectNode report = Report.of("fleet-return").put("guards", total("guards"));
    report.put("checks", total("checks")).put("refused_as_revoked", total("refused_as_revoked"));
    report.put(
        "violations",
        total("wrong_refusals") + Arrays.stream(stale).filter(ms -> ms > bound).count());
    report.put("stalest_effect_ms", Arrays.stream(stale).max().orElse(0));
    report.put("never_completed", revoker.required("never_completed").asLong());
    report.put("never_accepted", revoker.path("never_accepted").asLong());
    report.putObject("failures").setAll(revoker.withObjectProperty("failures"));
    report.put("receipts_of_wrong_size", revoker.required("receipts_of_wrong_size").asLong());
    report.put("wrong_grants", revoker.path("wrong_grants").asLong());
    report.put("elections", (long) Arrays.stream(series("new_terms")).sum());

    JsonNode cuts =
        machines.stream()
            .map(machine -> machine.required("cuts"))
            .max(Comparator.comparing(JsonNode::size))
            .orElse(MissingNode.getInstance());
    int warm = revoker.required("warmup_ms").asInt();
    int end = revoker.required("worst_accept_ms").size() * FleetPlan.TICK_MILLIS;
    putSteadyFigures(report, warm, end);
    // A cold start has no time before its cut, so its last seconds stand for the normal.
    int firstCut = cuts.isEmpty() ? end : began(cuts.get(0));
    int calmFrom = firstCut > warm ? warm : end - RETURN_MILLIS;
    int calmTo = firstCut > warm ? firstCut : end;
    double normal = slice(requests(), calmFrom + 999, calmTo, 1_000).average().orElse(0);
    ObjectNode calm =
        putRevokes(report.putObject("calm"), calmFrom, calmTo - (calmTo < end ? 1_000 : 0));
    calm.put("requests_per_s", Math.round(normal));
    calm.put(
        "fewest_working", (int) slice(working(), calmFrom, calmTo, SAMPLE_MILLIS).min().orElse(0));
    ArrayNode list = report.putArray("cuts");
    for (int i = 0; i < cuts.size(); i++) {
      putCut(
          list.addObject(),
          cuts.get(i),
          i + 1 < cuts.size() ? began(cuts.get(i + 1)) : end,
          normal);
    }
    return report;
  }

  static boolean passed(JsonNode report) {
    return report.path("without_result").isEmpty()
        && Stream.of("violations", "never_completed", "receipts_of_wrong_size", "wrong_grants")
            .allMatch(count -> report.required(count).asLong() == 0);
  }

  private void putSteadyFigures(ObjectNode report, int fromMillis, int toMillis) {
    for (String name : List.of("accept_ms", "complete_ms", "slower_than_1s_share", "measured_ms")) {
      report.set(name, revoker.get(name));
    }
    for (String name : List.of("reports", "busiest_cores", "all_cores", "renewals", "handshakes")) {
      double mean = slice(series(name), fromMillis, toMillis, 1_000).average().orElse(0);
      report.withObjectProperty("log_each_second").put(name, Report.rounded(mean));
    }
    double cores = machines.stream().mapToDouble(machine -> machine.path("cores").asDouble()).sum();
    long pausedMillis =
        machines.stream().mapToLong(machine -> machine.path("collector_ms").asLong()).sum();
    report.put("host_cores", Report.rounded(cores)).put("host_collector_ms", pausedMillis);
    double lost =
        machines.stream().mapToDouble(each -> lostMillis(each, fromMillis, toMillis)).sum();
    report.put("lost_work_ms", Report.rounded(lost / Math.max(1, total("guards"))));
    report.put("stalls", machines.stream().mapToLong(each -> each.path("stalls").asLong()).sum());
    report.put("hosts_left", machines.stream().mapToInt(each -> each.path("left_ms").size()).sum());
    putSaturation(report);
  }

  /** How long its guards could not work, in all. One whose host has left is not missed. */
  private static double lostMillis(JsonNode machine, int fromMillis, int toMillis) {
    int guards = machine.required("guards").asInt();
    int each = guards / machine.path("agents").asInt(1);
    JsonNode working = machine.required("working");
    double lost = 0;
    for (int i = fromMillis / SAMPLE_MILLIS;
        i < Math.min(working.size(), toMillis / SAMPLE_MILLIS);
        i++) {
      long millis = (long) i * SAMPLE_MILLIS;
      long gone = machine.path("left_ms").valueStream().filter(at -> at.asLong() <= millis).count();
      lost += Math.max(0, guards - gone * each - working.get(i).asInt()) * SAMPLE_MILLIS;
    }
    return lost;
  }

  private void putSaturation(ObjectNode report) {
    ObjectNode busiest = report.putObject("busiest_thread");
    busiest.put("revoker", revoker.path("busiest_thread").asDouble());
    busiest.put(
        "hosts",
        machines.stream()
            .mapToDouble(each -> each.path("busiest_thread").asDouble())
            .max()
            .orElse(0));
    ArrayNode saturated = report.putArray("saturated");
    busiest.forEachEntry((part, share) -> {
      if (share.asDouble() >= ThreadLoad.SATURATED) {
        saturated.add(part);
      }
    });
  }

  private void putCut(ObjectNode report, JsonNode cut, int until, double normalRequests) {
    int healed = healed(cut);
    var heals = machines.stream().mapToInt(machine -> healedOn(machine, cut)).summaryStatistics();
    report.put("began_s", began(cut) / 1e3).put("healed_s", healed / 1e3);
    report.put("heal_spread_ms", heals.getMax() - heals.getMin());

    int[] working = new int[Math.max(0, until - heals.getMax()) / SAMPLE_MILLIS];
    int stoppedAgain = 0;
    for (JsonNode machine : machines) {
      int first = healedOn(machine, cut) / SAMPLE_MILLIS;
      for (int i = 0; i < working.length; i++) {
        working[i] += machine.required("working").path(first + i).asInt();
        stoppedAgain += machine.required("stopped").path(first + i).asInt();
      }
    }
    long guards = total("guards");
    Double all = secondsUntil(working, (double) guards);
    report.put("half_work_after_s", secondsUntil(working, 0.5 * guards));
    report.put("most_work_after_s", secondsUntil(working, 0.99 * guards));
    report.put("all_work_after_s", all).put("stopped_again", stoppedAgain);

    int settled =
        all == null ? until : Math.min(until, healed + (int) (all * 1_000) + RETURN_MILLIS);
    double peak = slice(requests(), healed, settled + 999, 1_000).max().orElse(0);
    report.put("peak_requests_to_normal", Report.rounded(peak / Math.max(1, normalRequests)));
    report.put("handshakes", (long) slice(series("handshakes"), healed, settled, 1_000).sum());
    putRevokes(report.putObject("during"), began(cut) - 1_000, healed);
    putRevokes(report.putObject("after"), healed, settled);
    putStages(report.putObject("stages_ms"), cut, until);
  }

  private ObjectNode putRevokes(ObjectNode report, int fromMillis, int toMillis) {
    for (String name : List.of("worst_accept_ms", "worst_complete_ms")) {
      double[] ticks =
          revoker.required(name).valueStream().mapToDouble(JsonNode::asDouble).toArray();
      report.put(
          name, (long) slice(ticks, fromMillis, toMillis, FleetPlan.TICK_MILLIS).max().orElse(0));
    }
    return report;
  }

  private void putStages(ObjectNode report, JsonNode cut, int until) {
    for (String stage : FleetStages.NAMES) {
      int[] millis =
          machines.stream()
              .flatMapToInt(machine -> stageMillis(machine, stage, healedOn(machine, cut), until))
              .sorted()
              .toArray();
      if (millis.length > 0) {
        report
            .putObject(stage)
            .put("p50", millis[millis.length / 2])
            .put("p90", millis[millis.length * 9 / 10])
            .put("max", millis[millis.length - 1]);
      }
    }
  }

  private static IntStream stageMillis(JsonNode machine, String stage, int healed, int until) {
    return machine
        .required("returns")
        .valueStream()
        .filter(
            spell -> spell.path("leased").asInt() >= healed && spell.path("leased").asInt() < until)
        .mapToInt(spell -> spell.required(stage).asInt() - healed);
  }

  /** When the machine's own probe saw that cut end. One that was not cut off goes by the others. */
  private static int healedOn(JsonNode machine, JsonNode cut) {
    return healed(
        machine
            .required("cuts")
            .valueStream()
            .filter(own -> began(own) <= healed(cut) && healed(own) >= began(cut))
            .findFirst()
            .orElse(cut));
  }

  /** Null if it never came to that. */
  private static @Nullable Double secondsUntil(int[] working, double least) {
    for (int i = 0; i < working.length; i++) {
      if (working[i] >= least) {
        return i * SAMPLE_MILLIS / 1e3;
      }
    }
    return null;
  }

  /** The guards that can work, in each sample. */
  double[] working() {
    int samples =
        machines.stream().mapToInt(machine -> machine.required("working").size()).min().orElse(0);
    return IntStream.range(0, samples)
        .mapToDouble(
            i -> machines.stream().mapToInt(machine -> machine.get("working").get(i).asInt()).sum())
        .toArray();
  }

  /** Renewals and resumes in each second. */
  double[] requests() {
    double[] requests = series("renewals");
    double[] resumes = series("resumes");
    Arrays.setAll(requests, second -> requests[second] + resumes[second]);
    return requests;
  }

  double[] series(String name) {
    return revoker
        .required("log_each_second")
        .valueStream()
        .mapToDouble(second -> second.path(name).asDouble())
        .toArray();
  }

  private long total(String name) {
    return machines.stream().mapToLong(machine -> machine.required(name).asLong()).sum();
  }

  private static DoubleStream slice(double[] values, int fromMillis, int toMillis, int stepMillis) {
    int from = Math.clamp(fromMillis / stepMillis, 0, values.length);
    return Arrays.stream(values, from, Math.clamp(toMillis / stepMillis, from, values.length));
  }

  private static int began(JsonNode cut) {
    return cut.required("began_ms").asInt();
  }

  private static int healed(JsonNode cut) {
    return cut.required("healed_ms").asInt();
  }
}
