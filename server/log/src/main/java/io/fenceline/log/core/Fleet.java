package io.fenceline.log.core;

import io.fenceline.base.Clock;
import io.fenceline.log.feed.AgentConnection;
import io.fenceline.log.feed.AgentSessions;
import io.fenceline.log.feed.Forwarder;
import io.fenceline.log.feed.GatherMeters;
import io.fenceline.log.feed.Placement;
import io.fenceline.log.feed.SlowFollower;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.log.ledger.Registry;
import io.fenceline.log.ledger.Registry.TableKey;
import io.fenceline.log.seal.HostState;
import io.fenceline.log.seal.HostStates;
import io.fenceline.log.time.HostClockPoller;
import io.fenceline.protocol.ReportSummary;
import io.fenceline.protocol.pb.AgentMessage;
import io.fenceline.protocol.pb.FeedAdvice;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.HoldsStage;
import io.fenceline.protocol.pb.Lease;
import io.fenceline.protocol.pb.NodeState;
import io.fenceline.protocol.pb.PeerMessage;
import io.fenceline.protocol.pb.PeerMessageOrBuilder;
import io.fenceline.protocol.pb.RenewalRequests;
import io.fenceline.protocol.pb.Renewals;
import io.fenceline.protocol.pb.Report;
import io.fenceline.protocol.pb.Sealed;
import io.fenceline.protocol.pb.Summary;
import io.fenceline.protocol.pb.TableReport;
import io.fenceline.raft.ReplicatedLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What any node does for the hosts: it feeds them, passes their leases on, and carries what they
 * say to the leader. It runs on the core's thread.
 */
final class Fleet {
  private static final Logger LOG = LoggerFactory.getLogger(Fleet.class);
  private static final long CHORES_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long ADVICE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** A host renews four times in this long, and only through its primary. */
  private static final long FEEDING_NANOS = TimeUnit.MILLISECONDS.toNanos(1_000);

  private final String self;
  private final ReplicatedLog log;
  private final Clock clock;
  private final Ledger ledger;
  private final HostStates hosts;
  private final ForeignTables foreignTables;
  private final PeerVersions versions;
  private final Supplier<@Nullable Leader> leading;
  private final long clockId;
  private final HostClockPoller clocks;
  private final Forwarder forwarder;
  private final AgentSessions agents;
  private final GatherMeters meters;
  private final SlowFollower adviser;
  private FeedAdvice advice = FeedAdvice.getDefaultInstance();
  private Placement placement = Placement.of("", List.of(), 0, List.of());
  private long followerFedNanos;
  private long advisedNanos;
  private boolean owesSample;
  private String knownLeader = "";
  private long knownTerm;
  private long lastChoresNanos;

  Fleet(
      Core.Setting setting,
      Ledger ledger,
      HostStates hosts,
      ForeignTables foreignTables,
      PeerVersions versions,
      Supplier<@Nullable Leader> leading) {
    self = setting.node();
    log = setting.log();
    clock = setting.clock();
    this.ledger = ledger;
    this.hosts = hosts;
    this.foreignTables = foreignTables;
    this.versions = versions;
    this.leading = leading;
    long nowNanos = clock.bootNanos();
    clockId = setting.random().nextLong();
    clocks =
        new HostClockPoller(
            setting.hostClocks(), clockId, setting.random(), this::toPeers, nowNanos);
    forwarder = new Forwarder(ledger, clockId, this::toLeader, nowNanos);
    agents = new AgentSessions(ledger, forwarder, clocks, nowNanos);
    meters = new GatherMeters(self, setting.meters(), nowNanos);
    adviser = new SlowFollower(meters, nowNanos);
    followerFedNanos = nowNanos;
    advisedNanos = nowNanos;
    lastChoresNanos = nowNanos;
  }

  void received(AgentConnection link, FromAgent message) {
    agents.received(link, message, clock.bootNanos());
  }

  /** Takes the parts of another node's message that concern hosts. */
  void received(String node, PeerMessage message) {
    fromAgents(node, message);
    if (message.getLateTablesCount() > 0 && ledger.founded()) {
      agents.backUp(message.getLateTablesList(), clock.bootNanos());
    }
    if (message.getListsWantedCount() > 0) {
      forwarder.sendLists(message.getListsWantedList()::contains);
    }
    if (message.getFromAgentsCount() + message.getRenewalsCount() > 0) {
      followerFedNanos = clock.bootNanos();
    }
    if (message.getReached() != 0) {
      adviser.reached(node, message.getReached(), clock.bootNanos());
    }
    if (message.hasAdvice() && node.equals(knownLeader)) {
      advice = message.getAdvice();
    }
    if (message.hasClockQuestion()) {
      var samples = clocks.answer(message.getClockQuestion(), clock.bootNanos());
      versions.send(node, PeerMessage.newBuilder().setClockSamples(samples));
    }
    if (message.hasClockSamples()) {
      clocks
          .answered(message.getClockSamples(), clock.bootNanos())
          .ifPresent(nanos -> adviser.timed(node, nanos));
    }
  }

  void closed(AgentConnection link) {
    agents.closed(link);
  }

  void closeAll() {
    agents.closeAll();
  }

  void refuseOutdated() {
    agents.refuseOutdated();
  }

  boolean isFedByFollowers() {
    return clock.bootNanos() - followerFedNanos < FEEDING_NANOS;
  }

  /** An entry has just given the ledger a new position. */
  void revoked(long nowNanos) {
    if (agents.feeds().hasPrimaries()) {
      meters.applied(ledger.position(), nowNanos);
    }
    if (advice.getFollowersFeed() && SlowFollower.isSample(ledger)) {
      if (knownLeader.equals(self)) {
        adviser.sampled(ledger.position(), nowNanos);
      } else {
        owesSample = true;
      }
    }
  }

  /** This leader proposes seals up to this position. */
  void gathered(long through) {
    meters.sealed(through);
  }

  void sealed(Sealed entry, long nowNanos) {
    if (entry.getSealsCount() > 0) {
      long through = entry.getSealsList().getLast().getLast();
      agents.feeds().sealed(through, nowNanos);
      meters.sealed(through);
    }
  }

  void leaderChanged(String leader, long term, long nowNanos) {
    knownLeader = leader;
    knownTerm = term;
    forwarder.sendLists(_ -> true);
    followerFedNanos = nowNanos;
    announce(true, nowNanos);
  }

  /** Sends what is due. Call it before the leader's step, which can then seal on these reports. */
  void step(long nowNanos) {
    if (ledger.founded()) {
      agents.feeds().step(nowNanos);
      callOnBackups(agents.feeds().lookForOverdue(nowNanos), nowNanos);
      agents.flush();
    }
    long answeredThrough = agents.feeds().answeredThrough();
    meters.answered(answeredThrough, nowNanos);
    forwarder.noticeLateHosts(agents.feeds().lateNanos(), nowNanos);
    if (knownLeader.equals(self)) {
      forwarder.flush(nowNanos);
    } else {
      forwarder.step(answeredThrough, nowNanos);
    }
    if (owesSample && hasLeaderOfThisRelease() && !knownLeader.equals(self)) {
      versions.send(knownLeader, PeerMessage.newBuilder().setReached(ledger.position()));
    }
    owesSample = false;
    clocks.step(agents.links(), knownLeader.isEmpty() || knownLeader.equals(self), nowNanos);
    if (nowNanos - lastChoresNanos >= CHORES_NANOS) {
      lastChoresNanos = nowNanos;
      hosts.cohorts().forgetSilentParents(nowNanos);
      agents.feeds().expectHosts(hosts.all().size());
      clocks.follow(ledger.registry());
      advise(nowNanos);
      announce(false, nowNanos);
      meters.publish(nowNanos);
    }
    agents.flush();
  }

  /** Only a leader knows which hosts are late. While there is none, any may be. */
  private void callOnBackups(long overdue, long nowNanos) {
    if (overdue == 0) {
      return;
    }
    if (knownLeader.equals(self)) {
      Set<Integer> late = hosts.lacking(overdue, nowNanos);
      if (!late.isEmpty()) {
        toPeers(PeerMessage.newBuilder().addAllLateTables(late));
        agents.backUp(late, nowNanos);
      }
    } else if (!hasLeaderOfThisRelease()) {
      agents.backUpAll(nowNanos);
    }
  }

  /** How soon the next step has something to do, even if nothing else happens. */
  long nanosUntilDue(long nowNanos) {
    long untilFeed = ledger.founded() ? agents.feeds().nanosUntilDue(nowNanos) : Long.MAX_VALUE;
    long untilChores = lastChoresNanos + CHORES_NANOS - nowNanos;
    return Math.min(Math.min(untilFeed, untilChores), forwarder.nanosUntilDue(nowNanos));
  }

  void renewed(Renewals renewals, long nowNanos) {
    Lease shared =
        Lease.newBuilder()
            .setPosition(ledger.position())
            .setNeedsHolds(ledger.holds().mustBeKnown())
            .setClockId(clockId)
            .setClockNanos(nowNanos)
            .setClockAtFault(log.isClockAtFault())
            .build();
    for (int i = 0; i < renewals.getTablesCount(); i++) {
      HostState table = hosts.get(renewals.getTables(i));
      if (table != null && Registry.isServedBy(table.row(), renewals.getIncarnations(i))) {
        table.renewed(ledger.position(), nowNanos);
        agents.sendLease(table.row(), shared, renewals.getIncarnations(i), renewals.getRequests(i));
      }
    }
  }

  void rosterChanged(TableKey table, long nowNanos) {
    hosts.refresh(table, nowNanos);
    agents.sendRoster(table);
  }

  private void toLeader(PeerMessage.Builder gathered) {
    if (knownLeader.equals(self)) {
      fromAgents(self, gathered);
    } else if (hasLeaderOfThisRelease()) {
      versions.send(knownLeader, gathered);
    }
  }

  /** An older leader would take a report of blocked components for their acknowledgement. */
  private boolean hasLeaderOfThisRelease() {
    return !knownLeader.isEmpty() && !versions.isOlder(knownLeader);
  }

  /** A node that lags behind a withdrawal may have admitted whoever was withdrawn. */
  private void fromAgents(String parent, PeerMessageOrBuilder gathered) {
    if (gathered.getWithdrawals() < ledger.withdrawals()) {
      return;
    }
    meters.received(gathered);
    summarised(parent, gathered.getSummariesList());
    for (TableReport each : gathered.getReportsList()) {
      reported(parent, each.getTable(), each.getIncarnation(), each.getReport());
    }
    var _ =
        ReportSummary.read(
            gathered.getClean(),
            (table, incarnation, report) -> reported(parent, table, incarnation, report));
    gathered.getFromAgentsList().forEach(this::fromAgent);
    Leader leader = leading.get();
    if (leader != null) {
      gathered.getRenewalsList().forEach(requests -> renew(leader.renewer(), requests));
    }
  }

  private void renew(Renewer renewer, RenewalRequests asked) {
    long nowNanos = clock.bootNanos();
    for (int i = 0; i < asked.getTablesCount(); i++) {
      HostState host = hosts.get(asked.getTables(i));
      if (host != null) {
        renewer.renew(
            host, asked.getIncarnations(i), asked.getRequests(i), asked.getShared(), nowNanos);
      }
    }
  }

  private void summarised(String parent, List<Summary> summaries) {
    List<Long> wanted = new ArrayList<>();
    for (Summary summary : summaries) {
      HostState last = hosts.get(summary.getLastTable());
      long before = last == null ? 0 : last.reportedThrough();
      if (!hosts.cohorts().summarised(summary, clock.bootNanos())) {
        wanted.add(summary.getParent());
      } else if (last != null) {
        meters.reported(last, before, parent);
      }
    }
    if (parent.equals(self)) {
      forwarder.sendLists(wanted::contains);
    } else if (!wanted.isEmpty()) {
      versions.send(parent, PeerMessage.newBuilder().addAllListsWanted(wanted));
    }
  }

  private void reported(String parent, int table, int incarnation, Report report) {
    HostState host = hosts.get(table);
    if (host != null) {
      long before = host.reportedThrough();
      hosts.reported(host, incarnation, report);
      meters.reported(host, before, parent);
    }
  }

  private void fromAgent(AgentMessage from) {
    FromAgent message = from.getMessage();
    HostState table = hosts.get(TableKey.of(from));
    Leader leader = leading.get();
    if (message.hasRenew() && table != null && leader != null) {
      leader
          .renewer()
          .renew(
              table,
              from.getIncarnation(),
              message.getRenew().getRequest(),
              message.getRenew(),
              clock.bootNanos());
      hosts.noteKills(message.getRenew(), clock.bootNanos());
    } else if ((message.hasJoin() || message.hasAmend()) && leader != null && ledger.founded()) {
      foreignTables.joined(from.getHost());
      leader.amend(from);
    } else if (message.hasHello()) {
      foreignTables.heard(TableKey.of(from), clock.bootNanos());
    }
  }

  private void advise(long nowNanos) {
    if (knownLeader.equals(self) && nowNanos - advisedNanos >= ADVICE_NANOS) {
      advisedNanos = nowNanos;
      FeedAdvice next =
          FeedAdvice.newBuilder()
              .addAllSlow(adviser.judge(placement, nowNanos).stream().toList())
              .setFollowersFeed(isFedByFollowers())
              .build();
      if (!next.getSlowList().equals(advice.getSlowList())) {
        LOG.info(
            "{}: the followers that are too slow to feed hosts are {}", self, next.getSlowList());
      }
      advice = next;
      toPeers(PeerMessage.newBuilder().setAdvice(advice));
    }
  }

  private void announce(boolean changed, long nowNanos) {
    if (ledger.founded()) {
      NodeState.Builder state =
          NodeState.newBuilder()
              .setNode(self)
              .setCluster(ledger.cluster())
              .setLeaseMillis(ledger.terms().leaseMillis())
              .setPosition(ledger.position())
              .setSealedThrough(ledger.firstOpen() - 1)
              .setGuardsUpgraded(ledger.holds().stage() == HoldsStage.HOLDS_STAGE_ON)
              .setAppliedIndex(ledger.appliedIndex())
              .setInTouch(hasLeaderOfThisRelease())
              .setTerm(knownTerm);
      ledger.ticketKey().ifPresent(state::setTicketKey);
      ledger.recoveries().last().ifPresent(last -> state.setRecovery(last.getStatement()));
      // In a cold start the agents are connected long before they are in the registry.
      int size = Math.max(hosts.all().size(), agents.links().size());
      Placement before = placement;
      placement = Placement.of(knownLeader, log.nodes(), size, advice.getSlowList());
      state.setSite(placement.sites().getOrDefault(self, ""));
      agents.announce(
          state.build(), changed || !placement.hasSameParents(before), placement, nowNanos);
    }
  }

  private void toPeers(PeerMessage.Builder message) {
    for (ReplicatedLog.NodeView node : log.nodes()) {
      if (!node.name().equals(self)) {
        versions.send(node.name(), message);
      }
    }
  }
}
