package io.fenceline.log.feed;

import io.fenceline.log.ledger.Ledger;
import io.fenceline.protocol.GatheredRenewals;
import io.fenceline.protocol.ReportSummary;
import io.fenceline.protocol.Tally;
import io.fenceline.protocol.pb.AgentMessage;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.PeerMessage;
import io.fenceline.protocol.pb.Renew;
import io.fenceline.protocol.pb.Report;
import io.fenceline.protocol.pb.Summary;
import io.fenceline.protocol.pb.TableReport;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Gathers what agents say to the leader, so that a round's answers reach it as one message. It has
 * a summary from each feeder, and its own {@link Tally}'s for the hosts that are connected
 * directly. The message leaves with the last answer. A host that is late holds it up for a few
 * milliseconds at most, and one that is silent not at all.
 */
public final class Forwarder {
  private static final int MESSAGE_BYTES = 256 << 10;

  /** Urgent reports come one by one, and leave this far apart for each host in the registry. */
  private static final long SPACING_PER_HOST_NANOS = 2_000;

  private static final long LONGEST_SPACING_NANOS = 1_000_000;
  private static final long PATIENCE_NANOS = 4_000_000;

  /** With no receipt open, only leases and roll calls wait. */
  private static final long IDLE_SPACING_NANOS = 20_000_000;

  private final class Seated implements Tally.Host {
    private final Session session;
    private final int table;

    Seated(Session session, int table) {
      this.session = session;
      this.table = table;
    }

    @Override
    public void pass(Report report) {
      Forwarder.this.pass(session, table, report);
    }

    @Override
    public boolean isWithdrawn() {
      return ledger.withdrawals() > 0 && session.isWithdrawn(ledger);
    }
  }

  private final Ledger ledger;
  private final Consumer<PeerMessage.Builder> toLeader;
  private final ReportSummary clean = new ReportSummary();
  private final GatheredRenewals renewals = new GatheredRenewals();
  private final List<TableReport> exceptions = new ArrayList<>();
  private final List<AgentMessage> others = new ArrayList<>();

  private final List<RelayedSummaries> relayed = new ArrayList<>();

  /** By feeder, if that merges nothing itself. The hosts that are connected directly have none. */
  private final Map<@Nullable FeederLink, Tally> tallies = new LinkedHashMap<>();

  private long lastParent;
  private boolean waiting;
  private int withdrawals;
  private int bytes;
  private boolean urgent;
  private long oldestNanos;
  private long sentNanos;
  private long steppedNanos;
  private long answeredThrough;

  /** The random number names this node's summaries, and must be new at each start. */
  public Forwarder(
      Ledger ledger, long random, Consumer<PeerMessage.Builder> toLeader, long nowNanos) {
    lastParent = random;
    this.ledger = ledger;
    this.toLeader = toLeader;
    steppedNanos = nowNanos;
    sentNanos = nowNanos - IDLE_SPACING_NANOS;
  }

  void add(Session from, FromAgent message, long nowNanos) {
    if (!admits(from, nowNanos)) {
      return;
    }
    if (message.hasRenew()
        && from.tableNumber(ledger) != 0
        && GatheredRenewals.isPlain(message.getRenew())) {
      addRenewal(from, message.getRenew().getRequest(), message.getRenew(), nowNanos);
      return;
    }
    if (message.hasAmend() && from.seat != null) {
      // An agent that leaves is judged by its last report.
      from.seat.tally.passWhole(from.seat);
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
    added(message.getSerializedSize(), nowNanos);
  }

  /** Takes a request that tells of no trouble, from a host that stands where {@code at} says. */
  void addRenewal(Session from, long request, Renew at, long nowNanos) {
    int table = from.tableNumber(ledger);
    if (table != 0 && admits(from, nowNanos)) {
      renewals.add(table, from.incarnation, request, at, from.site);
      added(2 * Long.BYTES, nowNanos);
    }
  }

  /** Begins to pass on one feeder's summaries. */
  RelayedSummaries relay(IntFunction<@Nullable Session> sessionOfChild) {
    relayed.add(new RelayedSummaries(++lastParent, ledger, sessionOfChild));
    return relayed.getLast();
  }

  /** One of those has come. */
  void relayed(boolean isUrgent, long nowNanos) {
    begin(nowNanos);
    urgent |= isUrgent;
  }

  /** The feeder has gone. Its hosts report anew by another path. */
  void retire(RelayedSummaries summaries) {
    relayed.remove(summaries);
  }

  /** Takes a report, which is urgent if a receipt may wait for it and no round does. */
  void add(Session from, Report report, boolean isUrgent, long nowNanos) {
    int table = from.tableNumber(ledger);
    if (table == 0 || !admits(from, nowNanos)) {
      return;
    }
    if (from.seat != null && from.seat.name != table) {
      unseat(from);
    }
    Subscriber subscriber = from.subscriber;
    if (from.seat == null
        && subscriber != null
        && !subscriber.isBackup()
        && !isMergedByFeeder(subscriber)) {
      from.seat =
          tallies
              .computeIfAbsent(
                  subscriber.feeder(), _ -> new Tally(++lastParent, ledger::position, nowNanos))
              .seat(table, from.incarnation, new Seated(from, table));
    }
    if (from.seat == null) {
      pass(from, table, report);
    } else {
      from.seat.tally.reported(from.seat, report);
    }
    urgent |= isUrgent;
    added(ReportSummary.isClean(report) ? 0 : report.getSerializedSize(), nowNanos);
  }

  private static boolean isMergedByFeeder(Subscriber subscriber) {
    FeederLink feeder = subscriber.feeder();
    return feeder != null && feeder.handover != null;
  }

  /** This node is that host's primary parent no longer. */
  void unseat(Session from) {
    Tally.Seat seat = from.seat;
    if (seat != null) {
      from.seat = null;
      begin(steppedNanos);
      seat.tally.leave(seat);
    }
  }

  /** Has the next message repeat the lists of those parents. */
  public void sendLists(LongPredicate ofParent) {
    tallies.values().stream().filter(each -> ofParent.test(each.parent())).forEach(Tally::sendList);
    for (RelayedSummaries each : relayed) {
      if (ofParent.test(each.parent) && each.sendList()) {
        relayed(true, steppedNanos);
      }
    }
  }

  private boolean admits(Session from, long nowNanos) {
    begin(nowNanos);
    return !from.isWithdrawn(ledger);
  }

  private void begin(long nowNanos) {
    if (!waiting) {
      waiting = true;
      withdrawals = ledger.withdrawals();
      oldestNanos = nowNanos;
    }
  }

  private void added(int size, long nowNanos) {
    bytes += size + Integer.BYTES;
    if (bytes > MESSAGE_BYTES) {
      send(nowNanos);
    }
  }

  private void pass(Session from, int table, Report report) {
    if (!clean.add(table, from.incarnation, report)) {
      addException(from, table, report);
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
    if (waiting && (roundIsOver || nanosUntilDue(nowNanos) <= 0)) {
      sentNanos = nowNanos;
      send(nowNanos);
    }
  }

  /** Call this in each step, with how soon a host is late, before the rest. */
  public void noticeLateHosts(long lateNanos, long nowNanos) {
    steppedNanos = nowNanos;
    for (Tally tally : tallies.values()) {
      if (tally.isOverdue(lateNanos, nowNanos)) {
        begin(nowNanos);
        urgent = true;
      }
    }
  }

  public long nanosUntilDue(long nowNanos) {
    if (!waiting) {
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
  public void flush(long nowNanos) {
    if (waiting) {
      send(nowNanos);
    }
  }

  private void send(long nowNanos) {
    PeerMessage.Builder message = PeerMessage.newBuilder().setWithdrawals(withdrawals);
    for (Tally tally : tallies.values()) {
      Summary summary = tally.take(nowNanos);
      if (summary != null) {
        message.addSummaries(summary);
      }
    }
    tallies.values().removeIf(Tally::isEmpty);
    for (RelayedSummaries each : relayed) {
      Summary summary = each.take(nowNanos);
      if (summary != null) {
        message.addSummaries(summary);
      }
    }
    message.addAllReports(exceptions).addAllFromAgents(others);
    message.addAllRenewals(renewals.take());
    if (!clean.isEmpty()) {
      message.setClean(clean.take());
    }
    boolean hasNews =
        message.hasClean()
            || message.getSummariesCount()
                    + message.getRenewalsCount()
                    + exceptions.size()
                    + others.size()
                > 0;
    exceptions.clear();
    others.clear();
    bytes = 0;
    urgent = false;
    waiting = false;
    if (hasNews) {
      toLeader.accept(message);
    }
  }
}
