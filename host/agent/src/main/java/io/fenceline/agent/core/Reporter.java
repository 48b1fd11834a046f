package io.fenceline.agent.core;

import static io.fenceline.agent.core.Times.LONG_AGO;
import static io.fenceline.agent.core.Times.MILLIS;
import static io.fenceline.agent.core.Times.NEVER;

import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.Report;

/**
 * Decides which parent is sent the host's report, and when. Each feed is answered on the path that
 * it came by, so that either path alone completes a receipt. Any other change that a receipt may
 * wait for goes to both.
 */
final class Reporter {
  /** Guards answer the roll call one by one, and their answers leave this far apart. */
  private static final long ROLL_CALL_SPACING_NANOS = 50 * MILLIS;

  /**
   * In a storm the next feed's answer carries them. This is longer than a large fleet's cycle, or
   * every host would send a second report in each cycle.
   */
  private static final long STORM_SPACING_NANOS = 200 * MILLIS;

  private final Outbox outbox;
  private final Nodes nodes;
  private Report latest = Report.getDefaultInstance();
  private long sequence;
  private long sentNanos = LONG_AGO;
  private long fedNanos = LONG_AGO;
  private long cycleNanos = NEVER;
  private boolean owedToPrimary;
  private boolean owedToBackup;

  Reporter(Outbox outbox, Nodes nodes) {
    this.outbox = outbox;
    this.nodes = nodes;
  }

  /** The last one that was sent. */
  Report latest() {
    return latest;
  }

  /** Has the next step report to a parent, whether or not anything has changed. */
  void owe(int node) {
    owedToPrimary |= node != Nodes.NONE && node == nodes.primary();
    owedToBackup |= node != Nodes.NONE && node == nodes.backup();
  }

  /** The primary has sent a feed. Those that are read together count as one. */
  void fed(long nowNanos) {
    cycleNanos = owedToPrimary ? cycleNanos : nowNanos - fedNanos;
    fedNanos = nowNanos;
  }

  /** Whether feeds are coming one after another. */
  boolean isInStorm(long nowNanos) {
    return Math.max(cycleNanos, nowNanos - fedNanos) < STORM_SPACING_NANOS;
  }

  /**
   * By when another report is expected, if one is about to leave in a storm; else zero. Rounds are
   * uneven, so it allows for one that takes twice as long as the last.
   */
  long nanosUntilNextAnswer() {
    return owedToPrimary && cycleNanos < STORM_SPACING_NANOS ? 2 * cycleNanos : 0;
  }

  /** Returns when it next has something to send, if nothing changes. */
  long step(Report report, long nowNanos) {
    boolean answering = owedToPrimary || owedToBackup;
    boolean toBoth =
        (!answering && report.getThrough() != latest.getThrough())
            || report.getRosterVersion() != latest.getRosterVersion()
            || !report.getLaggardsList().equals(latest.getLaggardsList());
    if (!answering && !toBoth) {
      if (report.equals(latest)) {
        return NEVER;
      }
      long dueNanos =
          Math.max(
              sentNanos + ROLL_CALL_SPACING_NANOS,
              cycleNanos < STORM_SPACING_NANOS ? fedNanos + STORM_SPACING_NANOS : LONG_AGO);
      if (nowNanos < dueNanos) {
        return dueNanos;
      }
      owedToPrimary = true;
    }
    FromAgent message =
        FromAgent.newBuilder().setReport(report.toBuilder().setSequence(++sequence)).build();
    send(toBoth || owedToPrimary, nodes.primary(), message);
    send(toBoth || owedToBackup, nodes.backup(), message);
    latest = report;
    sentNanos = nowNanos;
    owedToPrimary = false;
    owedToBackup = false;
    return NEVER;
  }

  /** A parent that gets back in touch is owed another. */
  private void send(boolean wanted, int node, FromAgent message) {
    if (wanted && node != Nodes.NONE && nodes.state(node).getInTouch()) {
      outbox.send(node, message);
    }
  }
}
