package io.fenceline.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fenceline.drill.load.NodeCounters;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

class FleetRunTest {
  private static final int MILLIS = 40_000;

  @Test
  void timesEachMachineFromItsOwnHeal() {
    ObjectNode early = machine(ms -> ms > 12_000 && ms < 20_400 ? 0 : 100, 10_000, 20_000);
    ObjectNode late = machine(ms -> ms > 12_000 && ms < 21_700 ? 0 : 100, 10_000, 21_000);
    JsonNode cut = new FleetRun(revoker(), List.of(early, late)).report().at("/cuts/0");
    assertThat(cut.get("half_work_after_s").asDouble()).isEqualTo(0.4);
    assertThat(cut.get("all_work_after_s").asDouble()).isEqualTo(0.7);
    assertThat(cut.get("stopped_again").asInt()).isEqualTo(0);
  }

  @Test
  void reportsEachCutAndASecondExpiry() {
    IntUnaryOperator working =
        ms ->
            (ms > 12_000 && ms < 15_200) || (ms > 22_000 && ms < 25_600)
                ? 0
                : ms / 1_000 == 28 ? 70 : 100;
    ObjectNode machine = machine(working, 10_000, 15_000, 20_000, 25_000);
    JsonNode cuts = new FleetRun(revoker(), List.of(machine)).report().get("cuts");
    assertThat(cuts.at("/0/most_work_after_s").asDouble()).isEqualTo(0.2);
    assertThat(cuts.at("/0/stopped_again").asInt()).isEqualTo(0);
    assertThat(cuts.at("/1/most_work_after_s").asDouble()).isEqualTo(0.6);
    assertThat(cuts.at("/1/stopped_again").asInt()).isEqualTo(30);
  }

  @Test
  void failsOnAnEffectAfterTheBoundOrAWrongRefusal() {
    ObjectNode machine = machine(_ -> 100);
    FleetRun run = new FleetRun(revoker(), List.of(machine));
    machine.withArray("marked_last_ran_ms").set(50, 5_000 + 4_000);
    assertThat(FleetRun.passed(run.report())).isTrue();
    machine.withArray("marked_last_ran_ms").set(50, 5_000 + 4_001);
    assertThat(FleetRun.passed(run.report())).isFalse();
    machine.put("wrong_refusals", 2);
    assertThat(run.report().get("violations").asInt()).isEqualTo(3);
  }

  @Test
  void saysWhyRevokesGotNoReceipt() {
    ObjectNode revoker = revoker().put("never_completed", 7).put("never_accepted", 5);
    revoker.putObject("failures").put("not sent", 5).put("no answer", 2);

    JsonNode report = new FleetRun(revoker, List.of(machine(_ -> 100))).report();

    assertThat(report.get("never_accepted").asInt()).isEqualTo(5);
    assertThat(report.get("failures")).isEqualTo(revoker.get("failures"));
    assertThat(FleetRun.passed(report)).isFalse();
  }

  @Test
  void aCutEndsWithTheLastFailedDialAndOneDeadNodeIsNone() {
    var answered = new TreeMap<Long, Boolean>();
    for (long ms = 0; ms < 9_000; ms += 10) {
      answered.put(ms, ms % 50 != 20 && (ms <= 3_000 || ms > 6_000));
    }
    assertThat(FleetProbe.cuts(answered)).isEqualTo(List.of(new FleetProbe.Cut(3_000, 6_000)));
  }

  @Test
  void theLoadSurvivesADeadNodeAndAMissedAnswer() {
    var dead = new TreeMap<>(Map.of(0, reading(0, 2), 1, reading(10, 2)));
    var slow = new TreeMap<>(Map.of(0, reading(0, 2), 1, reading(10, 2), 3, reading(50, 3)));
    ArrayNode series = LogLoad.series(List.of(dead, slow), 4);
    assertThat(series.findValuesAsText("renewals")).isEqualTo(List.of("20", "20", "20"));
    assertThat(series.findValuesAsText("new_terms")).isEqualTo(List.of("0", "0", "1"));
  }

  @Test
  void lostWorkLeavesOutTheWarmUpAndAHostThatLeft() {
    ObjectNode machine = machine(ms -> ms < 1_000 ? 0 : ms < 10_000 ? 100 : ms < 11_000 ? 70 : 90);
    machine.put("agents", 10).putArray("left_ms").add(10_000);
    JsonNode report = new FleetRun(revoker(), List.of(machine)).report();
    assertThat(report.get("lost_work_ms").asDouble()).isEqualTo(200);
  }

  @Test
  void namesThePartsWhoseOwnThreadsWereSaturated() {
    List<JsonNode> machines =
        List.of(
            machine(_ -> 100).put("busiest_thread", 0.3),
            machine(_ -> 100).put("busiest_thread", 0.95));
    JsonNode report = new FleetRun(revoker().put("busiest_thread", 0.5), machines).report();
    assertThat(report.get("saturated").toString()).isEqualTo("[\"hosts\"]");
  }

  @Test
  void givesTheRevokersFiguresWithoutAnyMachineAndFails() {
    ObjectNode report =
        new FleetRun(revoker().put("slower_than_1s_share", 0.25), List.of()).report();
    report.putArray("without_result").add("hosts-0.json");
    assertThat(report.get("slower_than_1s_share").asDouble()).isEqualTo(0.25);
    assertThat(FleetRun.passed(report)).isFalse();
  }

  @Test
  void stallsHaveTheRateAndTheLengthsOfTheTarget() {
    var stalls = StallingClock.draw(new SplittableRandom(1), 3_600_000, 3_600_000L * 20_000);
    long[] millis =
        stalls.entrySet().stream()
            .mapToLong(each -> each.getValue() - each.getKey())
            .sorted()
            .toArray();
    assertThat(millis.length).isBetween(19_500, 20_500);
    assertThat(millis[millis.length / 2]).isBetween(47L, 53L);
    assertThat(millis[millis.length * 99 / 100]).isBetween(280L, 320L);
  }

  private static NodeCounters reading(int renewals, int term) {
    return new NodeCounters(renewals, 0, 0, 0, 0, term);
  }

  private static ObjectNode revoker() {
    ObjectNode report = Report.of("fleet-revoker").put("bound_ms", 4_000).put("warmup_ms", 2_000);
    report.put("never_completed", 0).put("receipts_of_wrong_size", 0).putArray("log_each_second");
    fill(report.putArray("worst_accept_ms"), FleetPlan.TICK_MILLIS, _ -> 5);
    fill(report.putArray("worst_complete_ms"), FleetPlan.TICK_MILLIS, _ -> 50);
    fill(report.putArray("marked_accepted_ms"), FleetPlan.TICK_MILLIS, ms -> ms);
    return report;
  }

  private static ObjectNode machine(IntUnaryOperator working, int... cutsAndHeals) {
    ObjectNode report = Report.of("fleet-hosts").put("guards", 100).put("checks", 1);
    report.put("refused_as_revoked", 1).put("wrong_refusals", 0).putArray("returns");
    fill(report.putArray("working"), FleetHostsCommand.SAMPLE_MILLIS, working);
    fill(
        report.putArray("stopped"),
        FleetHostsCommand.SAMPLE_MILLIS,
        ms ->
            Math.max(
                0,
                working.applyAsInt(ms - FleetHostsCommand.SAMPLE_MILLIS) - working.applyAsInt(ms)));
    fill(report.putArray("marked_last_ran_ms"), FleetPlan.TICK_MILLIS, _ -> 0);
    ArrayNode cuts = report.putArray("cuts");
    for (int i = 0; i < cutsAndHeals.length; i += 2) {
      cuts.addObject().put("began_ms", cutsAndHeals[i]).put("healed_ms", cutsAndHeals[i + 1]);
    }
    return report;
  }

  private static void fill(ArrayNode list, int stepMillis, IntUnaryOperator valueAt) {
    for (int ms = 0; ms < MILLIS; ms += stepMillis) {
      list.add(valueAt.applyAsInt(ms));
    }
  }
}
