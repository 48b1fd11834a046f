package io.fenceline.protocol;

import io.fenceline.protocol.pb.CleanReports;
import io.fenceline.protocol.pb.Report;

/**
 * Packs the reports that list no exception, which are nearly all, into one message. Nothing is left
 * out, so the leader checks each host's incarnation, sequence and roster as if it had come alone.
 */
public final class ReportSummary {
  /** Takes the reports of a summary, in the order in which they were added. */
  public interface Reader {
    void accept(int sender, int incarnation, Report report);
  }

  private CleanReports.Builder columns = CleanReports.newBuilder();
  private long lastThrough;

  public static boolean isClean(Report report) {
    return report.getLaggardsCount() + report.getSilentCount() + report.getOpenWorkCount() == 0
        && !report.getUnleased();
  }

  /** Adds the report if it is clean, and says whether it was. */
  public boolean add(int sender, int incarnation, Report report) {
    if (!isClean(report)) {
      return false;
    }
    columns
        .addSenders(sender)
        .addIncarnations(incarnation)
        .addSequences(report.getSequence())
        .addRosterVersions(report.getRosterVersion())
        .addThroughs(report.getThrough() - lastThrough)
        .addUnacknowledged(report.getThrough() - report.getAcknowledgedThrough());
    lastThrough = report.getThrough();
    return true;
  }

  public boolean isEmpty() {
    return columns.getSendersCount() == 0;
  }

  /** Returns what has been added since the last call. */
  public CleanReports take() {
    CleanReports taken = columns.build();
    columns = CleanReports.newBuilder();
    lastThrough = 0;
    return taken;
  }

  /** Returns false, and reads nothing, if the columns differ in length. */
  public static boolean read(CleanReports summary, Reader reader) {
    int count = summary.getSendersCount();
    if (summary.getIncarnationsCount() != count
        || summary.getSequencesCount() != count
        || summary.getRosterVersionsCount() != count
        || summary.getThroughsCount() != count
        || summary.getUnacknowledgedCount() != count) {
      return false;
    }
    Report.Builder report = Report.newBuilder();
    long through = 0;
    for (int i = 0; i < count; i++) {
      through += summary.getThroughs(i);
      report
          .setSequence(summary.getSequences(i))
          .setRosterVersion(summary.getRosterVersions(i))
          .setThrough(through)
          .setAcknowledgedThrough(through - summary.getUnacknowledged(i));
      reader.accept(summary.getSenders(i), summary.getIncarnations(i), report.build());
    }
    return true;
  }
}
