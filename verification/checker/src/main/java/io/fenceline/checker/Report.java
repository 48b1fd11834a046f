package io.fenceline.checker;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A summary in a few lines, for a person. */
final class Report {
  private static final Pattern FIELD = Pattern.compile("\\{(/[\\w/]+)}");
  private static final String FIGURES =
      """
      fleet     {/component_processes} components, {/faults/applied} of {/faults/planned} faults applied, {/killed_at_deadline} killed at a deadline
      killed    {/killed/healthy} healthy, of which {/killed/healthy_in_warm_up} in the warm-up, and {/killed/hit_by_fault} that a fault hit
      revokes   {/revokes/sent} sent, {/revokes/accepted} accepted, {/revokes/complete} complete
      accepted  p50 {/revokes/accept_ms/p50} ms, p99 {/revokes/accept_ms/p99} ms, longest stall {/revokes/longest_accept_stall_ms} ms
      complete  p50 {/revokes/complete_ms/p50} ms, p99 {/revokes/complete_ms/p99} ms, max {/revokes/complete_ms/max} ms, worst 10 s p99 {/revokes/complete_ms/worst_10s_p99} ms
      slow      {/revokes/slower_than_1s} receipts took over 1 s, a share of {/revokes/slower_than_1s_share}
      roll call p50 {/revokes/roll_call_ms/p50} ms, p99 {/revokes/roll_call_ms/p99} ms
      jobs      {/jobs/ran} ran, {/jobs/refused_revoked} refused as revoked, {/jobs/refused_lease_expired} as lease expired, {/jobs/valid_refused} refused while valid
      lost work {/lost_work/total_ms} ms for each component, at most {/lost_work/longest_ms} ms at a time
      """;

  private Report() {}

  static String of(Findings findings, JsonNode summary) {
    StringBuilder text = new StringBuilder();
    text.append(
        switch (findings.outcome()) {
          case HELD -> "Every promise held.\n";
          case BROKEN -> "A promise broke: " + summary.get("violations") + "\n";
          case VOID -> "The run is void.\n";
        });
    findings.examples.forEach(example -> text.append("  ").append(example).append('\n'));
    findings.voidReasons.forEach(reason -> text.append("  void: ").append(reason).append('\n'));
    if (summary.has("revokes")) {
      text.append(
          FIELD
              .matcher(FIGURES)
              .replaceAll(field -> Matcher.quoteReplacement(summary.at(field.group(1)).asText())));
    }
    if (summary.path("timings_void").asBoolean()) {
      text.append("The timings are void, because a machine's own clock jumped.");
    }
    return text.toString().stripTrailing();
  }
}
