package io.fenceline.log.feed;

import io.fenceline.log.ledger.Ledger;
import io.fenceline.protocol.pb.AgentMessage;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.PeerMessage;
import io.fenceline.protocol.pb.Report;
import io.fenceline.protocol.pb.TableReport;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Gathers what agents say to the leader, so that a round's answers reach it in one message. Reports
 * are merged by host, so a stalled host holds up no other.
 */
public final class Forwarder {
  private static final int MESSAGE_BYTES = 256 << 10;

  /** While answers are still coming, messages are this far apart for each host in the registry. */
  private static final long SPACING_PER_HOST_NANOS = 5_000;

  private static final long LONGEST_SPACING_NANOS = 1_500_000;

  /** With no receipt open, only leases and roll calls wait. */
  private static final long IDLE_SPACING_NANOS = 10_000_000;

  private final Ledger ledger;
  private final Consumer<PeerMessage.Builder> toLeader;
  private final List<TableReport> reports = new ArrayList<>();
  private final List<AgentMessage> others = new ArrayList<>();
  private int withdrawals;
  private int bytes;
  private long sentNanos;

  public Forwarder(Ledger ledger, Consumer<PeerMessage.Builder> toLeader, long nowNanos) {
    this.ledger = ledger;
    this.toLeader = toLeader;
    sentNanos = nowNanos - IDLE_SPACING_NANOS;
  }

  void add(Session from, FromAgent message) {
    if (from.isWithdrawn(ledger)) {
      return;
    }
    withdrawals = isEmpty() ? ledger.withdrawals() : withdrawals;
    if (message.hasReport()) {
      addReport(from, message.getReport());
    } else {
      others.add(
          AgentMessage.newBuilder()
              .setHost(from.table.host())
              .setGeneration(from.table.generation())
              .setIncarnation(from.incarnation)
              .setMessage(message)
              .build());
    }
    bytes += message.getSerializedSize();
    if (bytes > MESSAGE_BYTES) {
      flush();
    }
  }

  private void addReport(Session from, Report report) {
    int table = from.tableNumber(ledger);
    if (table == 0) {
      return;
    }
    TableReport next =
        TableReport.newBuilder()
            .setTable(table)
            .setIncarnation(from.incarnation)
            .setReport(report)
            .build();
    TableReport earlier = from.reportIndex < reports.size() ? reports.get(from.reportIndex) : null;
    if (earlier != null
        && earlier.getTable() == table
        && earlier.getIncarnation() == from.incarnation
        && earlier.getReport().getSequence() <= report.getSequence()) {
      reports.set(from.reportIndex, next);
    } else {
      from.reportIndex = reports.size();
      reports.add(next);
    }
  }

  /**
   * Zero or less if it should be flushed.
   *
   * @param complete whether there is nothing more to wait for
   */
  public long nanosUntilDue(boolean complete, long nowNanos) {
    if (isEmpty()) {
      return Long.MAX_VALUE;
    }
    long busyNanos =
        Math.min(ledger.registry().tables().size() * SPACING_PER_HOST_NANOS, LONGEST_SPACING_NANOS);
    boolean idle = ledger.firstOpen() > ledger.position();
    return sentNanos
        + (idle ? IDLE_SPACING_NANOS : complete ? busyNanos / 8 : busyNanos)
        - nowNanos;
  }

  public void flush(long nowNanos) {
    sentNanos = nowNanos;
    flush();
  }

  public boolean isEmpty() {
    return reports.isEmpty() && others.isEmpty();
  }

  private void flush() {
    PeerMessage.Builder message =
        PeerMessage.newBuilder()
            .addAllReports(reports)
            .addAllFromAgents(others)
            .setWithdrawals(withdrawals);
    reports.clear();
    others.clear();
    bytes = 0;
    toLeader.accept(message);
  }
}
