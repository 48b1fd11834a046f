package io.fenceline.checker;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fenceline.checker.Findings.Violation;
import io.fenceline.checker.Line.Ending;
import io.fenceline.checker.Line.Gauge;
import io.fenceline.checker.Line.Metric;
import io.fenceline.checker.Line.Scope;
import io.fenceline.checker.Series.Column;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;

/** Puts a judged run's figures into summary.json's fields. */
record Summary(History history, Fleet fleet, Faults faults, Latency latency, Series series) {
  static final int VERSION = 1;

  /** The fields that even an unreadable history has. */
  static ObjectNode verdict(Findings findings) {
    ObjectNode json = JsonNodeFactory.instance.objectNode().put("version", VERSION);
    json.put("verdict", findings.outcome().name().toLowerCase(Locale.ROOT));
    findings.voidReasons.forEach(json.putArray("void_reasons")::add);
    ObjectNode violations = json.putObject("violations");
    for (Violation violation : Violation.values()) {
      violations.put(violation.key(), findings.count(violation));
    }
    findings.examples.forEach(json.putArray("examples")::add);
    return json;
  }

  ObjectNode json(Findings findings, WorkRules rules, ReceiptRules receipts) {
    WorkRules.Tally work = rules.tally;
    ObjectNode json = verdict(findings);
    json.put("workload", history.run.name()).put("seed", history.run.seed());
    json.put("bound_ms", history.run.boundMillis());
    json.put("round_trip_ms", history.run.roundTripMillis());
    json.put("component_processes", fleet.leasedAt(history.start.micros()));
    json.put("component_starts", fleet.workers().count());
    json.putObject("faults")
        .put("planned", faults.planned)
        .put("applied", faults.planned - faults.missed.size());
    revokes(json.putObject("revokes").put("sent", latency.measured.size()), receipts);
    jobs(json.putObject("jobs"), work);
    rules.holds.summarise(json.putObject("holds"), rules.settled);
    new LostWork(history, fleet, faults).summarise(json.putObject("lost_work"));
    json.put("timings_void", !history.all(Line.ClockJumped.class).isEmpty());
    json.putObject("probe")
        .put("reads", work.probeReads)
        .put("of_revoked", work.probeReadsOfRevoked);
    json.put("healthy_fenced_share", receipts.healthyFencedShare());
    json.put("killed_at_deadline", fleet.count(Ending.KILLED_AT_DEADLINE));
    new Kills(history, fleet, faults).summarise(json.putObject("killed"));
    json.put("components_crashed", fleet.count(Ending.CRASHED));
    List<Sample> recoveries = Recovery.ofSplits(faults, fleet);
    recoveries.stream().map(r -> r.percentile(99)).forEach(json.putArray("recovery_ms")::add);
    recoveries.stream().map(Sample::max).forEach(json.putArray("recovery_of_all_ms")::add);
    load(json);
    json.putObject("clocks")
        .put("machines", history.machines())
        .put("worst_error_ms", history.clocks.worstErrorMicros() / 1e3)
        .put("worst_disagreement_ms", history.clocks.worstDisagreementMicros() / 1e3)
        .put("effects_too_close_to_call", work.tooCloseToCall);
    return json;
  }

  private void revokes(ObjectNode json, ReceiptRules receipts) {
    json.put("accepted", count(revoke -> revoke.accepted.happened()));
    json.put("complete", count(revoke -> revoke.completed.happened()));
    json.put("unknown_outcome", count(r -> !r.accepted.happened() && !r.changedNothing));
    json.put("slower_than_5s", count(revoke -> revoke.millisTo(revoke.completed) > 5_000));
    long slow = count(revoke -> revoke.millisTo(revoke.completed) > 1_000);
    json.put("slower_than_1s", slow);
    json.put("slower_than_1s_share", (double) slow / Math.max(1, latency.measured.size()));
    json.put("sampled_in_full", receipts.sampledInFull());
    Sample accept = latency.toAccept();
    json.putObject("accept_ms")
        .put("p50", accept.percentile(50))
        .put("p99", accept.percentile(99))
        .put("max", accept.max());
    Sample complete = latency.toComplete();
    json.putObject("complete_ms")
        .put("p50", complete.percentile(50))
        .put("p99", complete.percentile(99))
        .put("p999", complete.percentile(99.9))
        .put("max", complete.max())
        .put("worst_10s_p99", latency.worstWindowP99());
    Sample called = latency.toRollCall();
    json.putObject("roll_call_ms")
        .put("p50", called.percentile(50))
        .put("p99", called.percentile(99))
        .put("max", called.max());
    json.put("longest_accept_stall_ms", latency.longestAcceptStall());
    double met = (double) count(revoke -> revoke.openUntilMicros > 0);
    json.put("met_open_effect_share", met / Math.max(1, latency.measured.size()));
    ArrayNode apps = json.putArray("whole_apps");
    for (Revoke revoke : latency.measured) {
      if (revoke.request.scope() == Scope.APP) {
        double millis = revoke.millisTo(revoke.completed);
        double open = Math.max(0, revoke.openUntilMicros - revoke.due.micros()) / 1e3;
        apps.addObject().put("complete_ms", millis).put("last_open_effect_ended_ms", open);
      }
    }
  }

  private static void jobs(ObjectNode json, WorkRules.Tally work) {
    json.put("queued", work.queued)
        .put("ran", work.ran)
        .put("refused_revoked", work.refusedRevoked)
        .put("refused_lease_expired", work.refusedLeaseExpired)
        .put("refused_held", work.refusedHeld)
        .put("valid_refused", work.validRefused)
        .put("aborted", work.aborted)
        .put("over_budget", work.overBudget)
        .put("ran_again", work.ranAgain)
        .put("stale_within_bound", work.staleWithinBound)
        .put("left", work.left);
  }

  private void load(ObjectNode json) {
    json.put("log_requests_per_s", series.mean(Column.LOG_REQUESTS_PER_S));
    json.put("log_requests_peak_per_s", series.max(Column.LOG_REQUESTS_PER_S));
    DoubleSummaryStatistics terms =
        history.all(Gauge.class).stream()
            .filter(gauge -> gauge.at().micros() >= history.start.micros())
            .map(History.Timed::line)
            .filter(gauge -> gauge.metric() == Metric.TERM && gauge.value() > 0)
            .mapToDouble(Gauge::value)
            .summaryStatistics();
    json.put("new_terms", terms.getCount() == 0 ? 0 : (long) (terms.getMax() - terms.getMin()));
    json.putObject("cpu_cores")
        .put("mean", series.mean(Column.CPU_CORES))
        .put("max", series.max(Column.CPU_CORES));
    series.meanCoresByRole.forEach(json.withObjectProperty("cpu_cores").putObject("by_role")::put);
    ArrayNode depths = json.putArray("queue_depth");
    Arrays.stream(series.get(Column.QUEUE_DEPTH)).forEach(depth -> depths.add((long) depth));
  }

  private long count(Predicate<Revoke> test) {
    return latency.measured.stream().filter(test).count();
  }
}
