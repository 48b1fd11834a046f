package io.fenceline.checker;

import com.fasterxml.jackson.databind.JsonNode;
import io.fenceline.checker.Plot.Curve;
import io.fenceline.checker.Plot.Panel;
import io.fenceline.checker.Series.Column;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Judges a drill's history. It shares no code with the product. */
public final class Checker {
  private final Findings findings = new Findings();
  private final History history;
  private final Revokes revokes;
  private final Fleet fleet;
  private final Faults faults;
  private final Latency latency;
  private final Series series;

  private Checker(History history) {
    this.history = history;
    revokes = new Revokes(history);
    fleet = new Fleet(history);
    faults = new Faults(history);
    latency = new Latency(history, revokes);
    series = new Series(history, latency, fleet);
  }

  /** Judges {@code out/history}, and writes summary.json, series.csv and plots into {@code out}. */
  public static Verdict check(Path out) throws IOException {
    try {
      Checker checker = new Checker(new History(out));
      JsonNode summary = checker.judge();
      checker.writeSeries(out);
      return conclude(out, checker.findings, summary);
    } catch (HistoryFiles.Unreadable e) {
      Findings findings = new Findings();
      findings.voidReasons.add(String.valueOf(e.getMessage()));
      return conclude(out, findings, Summary.verdict(findings));
    }
  }

  private static Verdict conclude(Path out, Findings findings, JsonNode summary)
      throws IOException {
    if (Files.isDirectory(out.resolve(LineFormat.DIRECTORY))) {
      Files.writeString(out.resolve("summary.json"), summary.toPrettyString() + "\n");
    }
    return new Verdict(findings.outcome(), Report.of(findings, summary));
  }

  private JsonNode judge() {
    WorkRules work = new WorkRules(history, revokes, fleet, series, findings);
    work.judge();
    new EpochRules(history, revokes, findings).judge();
    Presence presence = new Presence(history, revokes, fleet, faults);
    ReceiptRules receipts = new ReceiptRules(history, revokes, fleet, presence);
    receipts.judge(findings);
    work.holds.judgeTheRest(fleet, presence);
    judgeValidity(work.tally);
    return new Summary(history, fleet, faults, latency, series).json(findings, work, receipts);
  }

  /** A run that did less than its workload asks must not pass for one that kept its promises. */
  private void judgeValidity(WorkRules.Tally work) {
    List<String> reasons = findings.voidReasons;
    history.all(Line.Voided.class).forEach(voided -> reasons.add(voided.line().reason()));
    if (!history.finish.happened()) {
      reasons.add("the drill did not reach its end");
    }
    if (!faults.missed.isEmpty()) {
      reasons.add(faults.missed.size() + " faults were not applied: " + faults.missed.getFirst());
    }
    long start = history.start.micros();
    long ready = fleet.workers().filter(life -> life.next(true, 0) <= start).count();
    if (ready < history.run.components()) {
      reasons.add(
          "only %d of %d components had got a lease by second 0"
              .formatted(ready, history.run.components()));
    }
    if (!revokes.all().isEmpty() && revokes.all().stream().noneMatch(r -> r.accepted.happened())) {
      reasons.add("no revoke was accepted");
    }
    if (work.queued > 0 && work.ran == 0) {
      reasons.add("no job ran");
    }
  }

  private void writeSeries(Path out) throws IOException {
    Files.writeString(out.resolve("series.csv"), series.csv());
    List<Curve> percentiles =
        List.of(
            curve("p50", Column.COMPLETE_P50_MS),
            curve("p99", Column.COMPLETE_P99_MS),
            curve("max", Column.COMPLETE_MAX_MS));
    plot(
        out.resolve("latency.svg"),
        new Panel("Request to complete receipt, ms", true, percentiles));
    plot(
        out.resolve("fleet.svg"),
        panel("Components that hold a lease", Column.COMPONENTS_LEASED),
        panel("Effects a second", Column.EFFECTS),
        panel("Renewals and resumes a second at the log", Column.LOG_REQUESTS_PER_S),
        panel("Queued jobs", Column.QUEUE_DEPTH));
  }

  private void plot(Path file, Panel... panels) throws IOException {
    Files.writeString(file, Plot.draw(faults.applied, history.start.micros(), panels));
  }

  private Panel panel(String title, Column column) {
    return new Panel(title, false, List.of(curve("", column)));
  }

  private Curve curve(String label, Column column) {
    return new Curve(label, series.get(column));
  }
}
