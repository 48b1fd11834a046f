package io.fenceline.log.feed;

import io.fenceline.log.ledger.Ledger;
import io.fenceline.protocol.ReportSummary;
import io.fenceline.protocol.pb.AgentMessage;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.PeerMessage;
import io.fenceline.protocol.pb.Report;
import io.fenceline.protocol.pb.TableReport;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Gathers what agents say to the leader, so that a round's answers reach it as one summary. The
 * summary leaves with the last answer. A host that is late holds it up for a few milliseconds at
 * most, and one that is silent not at all.
 */
public final class Forwarder {
  private static final int MESSAGE_BYTES = 256 << 10;

  /** Urgent reports come one by one, and leave this far apart for each host in the registry. */
  private static final long SPACING_PER_HOST_NANOS = 2_000;

  private static final long LONGEST_SPACING_NANOS = 1_000_000;
  private static final long PATIENCE_NANOS = 4_000_000;

  /** With no receipt open, only leases and roll calls wait. */
  private static final long IDLE_SPACING_NANOS = 20_000_000;

  private final Ledger ledger;
  private final Consumer<PeerMessage.Builder> toLeader;
  private final ReportSummary clean = new ReportSummary();
  private final List<TableReport> exceptions = new ArrayList<>();
  private final List<AgentMessage> others = new ArrayList<>();
  private int withdrawals;
  private int bytes;
  private boolean urgent;
  private long oldestNanos;
  private long sentNanos;
  private long answeredThrough;

  public Forwarder(Ledger ledger, Consumer<PeerMessage.Builder> toLeader, long nowNanos) {
    this.ledger = ledger;
    this.toLeader = toLeader;
    sentNanos = nowNanos - IDLE_SPACING_NANOS;
  }

  void add(Session from, FromAgent message, long nowNanos) {
    if (!admits(from, nowNanos)) {
      return;
    }
    AgentMessage.Builder named =
        AgentMessage.newBuilder()
            .setHost(from.table.host())
            .setGeneration(from.table.generation())
            .setIncarnation(from.incarnation)
            .setMessage(message);
    if (message.hasRenew() && !from.site.isEmpty()) {
      named.getMessageBuilder().getRenewBuilder().setSite(from.site);
    }
    others.add(named.build());
    added(message.getSerializedSize());
  }

  /** Takes a report, which is urgent if a receipt may wait for it and no round does. */
  void add(Session from, Report report, boolean isUrgent, long nowNanos) {
    int table = from.tableNumber(ledger);
    if (table == 0 || !admits(from, nowNanos)) {
      return;
    }
    if (!clean.add(table, from.incarnation, report)) {
      addException(from, table, report);
    }
    urgent |= isUrgent;
    added(report.getSerializedSize());
  }

  private boolean admits(Session from, long nowNanos) {
    if (isEmpty()) {
      withdrawals = ledger.withdrawals();
      oldestNanos = nowNanos;
    }
    return !from.isWithdrawn(ledger);
  }

  private void added(int size) {
    bytes += size + Integer.BYTES;
    if (bytes > MESSAGE_BYTES) {
      flush();
    }
  }

  private void addException(Session from, int table, Report report) {
    TableReport next =
        TableReport.newBuilder()
            .setTable(table)
            .setIncarnation(from.incarnation)
            .setReport(report)
            .build();
    TableReport earlier =
        from.reportIndex < exceptions.size() ? exceptions.get(from.reportIndex) : null;
    if (earlier != null
        && earlier.getTable() == table
        && earlier.getIncarnation() == from.incarnation
        && earlier.getReport().getSequence() <= report.getSequence()) {
      exceptions.set(from.reportIndex, next);
    } else {
      from.reportIndex = exceptions.size();
      exceptions.add(next);
    }
  }

  /** Sends a summary if a further round has been answered, or the wait is over. */
  public void step(long nowAnsweredThrough, long nowNanos) {
    boolean roundIsOver = nowAnsweredThrough > answeredThrough;
    answeredThrough = nowAnsweredThrough;
    if (!isEmpty() && (roundIsOver || nanosUntilDue(nowNanos) <= 0)) {
      sentNanos = nowNanos;
      flush();
    }
  }

  public long nanosUntilDue(long nowNanos) {
    if (isEmpty()) {
      return Long.MAX_VALUE;
    }
    if (urgent) {
      long spacingNanos = ledger.registry().tables().size() * SPACING_PER_HOST_NANOS;
      return sentNanos + Math.min(spacingNanos, LONGEST_SPACING_NANOS) - nowNanos;
    }
    boolean idle = ledger.firstOpen() > ledger.position();
    return (idle ? sentNanos + IDLE_SPACING_NANOS : oldestNanos + PATIENCE_NANOS) - nowNanos;
  }

  /** Sends what it has, if anything. */
  public void flush() {
    if (isEmpty()) {
      return;
    }
    PeerMessage.Builder message =
        PeerMessage.newBuilder()
            .addAllReports(exceptions)
            .setClean(clean.take())
            .addAllFromAgents(others)
            .setWithdrawals(withdrawals);
    exceptions.clear();
    others.clear();
    bytes = 0;
    urgent = false;
    toLeader.accept(message);
  }

  private boolean isEmpty() {
    return clean.isEmpty() && exceptions.isEmpty() && others.isEmpty();
  }
}
