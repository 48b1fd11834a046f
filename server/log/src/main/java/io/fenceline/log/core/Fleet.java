package io.fenceline.log.core;

import io.fenceline.base.Clock;
import io.fenceline.log.feed.AgentConnection;
import io.fenceline.log.feed.AgentSessions;
import io.fenceline.log.feed.Forwarder;
import io.fenceline.log.feed.Placement;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.log.ledger.Registry;
import io.fenceline.log.ledger.Registry.TableKey;
import io.fenceline.log.seal.HostState;
import io.fenceline.log.seal.HostStates;
import io.fenceline.log.time.HostClockPoller;
import io.fenceline.protocol.pb.AgentMessage;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.HoldsStage;
import io.fenceline.protocol.pb.Lease;
import io.fenceline.protocol.pb.NodeState;
import io.fenceline.protocol.pb.PeerMessage;
import io.fenceline.protocol.pb.PeerMessageOrBuilder;
import io.fenceline.protocol.pb.Renewals;
import io.fenceline.protocol.pb.TableReport;
import io.fenceline.raft.ReplicatedLog;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What any node does for the hosts: it feeds them, passes their leases on, and carries what they
 * say to the leader. It runs on the core's thread.
 */
final class Fleet {
  private static final long CHORES_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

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
  private Placement placement = Placement.of("", List.of(), 0);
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
    forwarder = new Forwarder(ledger, this::toLeader, nowNanos);
    agents = new AgentSessions(ledger, forwarder, clocks, nowNanos);
    lastChoresNanos = nowNanos;
  }

  void received(AgentConnection link, FromAgent message) {
    agents.received(link, message, clock.bootNanos());
  }

  /** Takes the parts of another node's message that concern hosts. */
  void received(String node, PeerMessage message) {
    fromAgents(message);
    if (message.hasClockQuestion()) {
      var samples = clocks.answer(message.getClockQuestion(), clock.bootNanos());
      versions.send(node, PeerMessage.newBuilder().setClockSamples(samples));
    }
    if (message.hasClockSamples()) {
      clocks.answered(message.getClockSamples(), clock.bootNanos());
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
    return placement.usesFollowers();
  }

  void leaderChanged(String leader, long term, long nowNanos) {
    knownLeader = leader;
    knownTerm = term;
    announce(true, nowNanos);
  }

  /** Sends what is due. Reports come first, so that the leader's step can seal on them. */
  void step(long nowNanos) {
    if (nanosUntilForward(nowNanos) <= 0) {
      forwarder.flush(nowNanos);
    }
    if (ledger.founded()) {
      agents.feeds().step(nowNanos);
    }
    clocks.step(agents.links(), nowNanos);
    if (nowNanos - lastChoresNanos >= CHORES_NANOS) {
      lastChoresNanos = nowNanos;
      clocks.follow(ledger.registry());
      announce(false, nowNanos);
    }
    agents.flush();
  }

  /** How soon the next step has something to do, even if nothing else happens. */
  long nanosUntilDue(long nowNanos) {
    long untilFeed = ledger.founded() ? agents.feeds().nanosUntilDue(nowNanos) : Long.MAX_VALUE;
    long untilChores = lastChoresNanos + CHORES_NANOS - nowNanos;
    return Math.min(Math.min(untilFeed, untilChores), nanosUntilForward(nowNanos));
  }

  void renewed(Renewals renewals, long nowNanos) {
    for (int i = 0; i < renewals.getTablesCount(); i++) {
      HostState table = hosts.get(renewals.getTables(i));
      if (table != null && Registry.isServedBy(table.row(), renewals.getIncarnations(i))) {
        table.renewed(ledger.position(), nowNanos);
        agents.sendLease(
            TableKey.of(table.row()),
            Lease.newBuilder()
                .setIncarnation(renewals.getIncarnations(i))
                .setRequest(renewals.getRequests(i))
                .setPosition(ledger.position())
                .setRosterVersion(table.row().getVersion())
                .setNeedsHolds(ledger.holds().mustBeKnown())
                .setClockId(clockId)
                .setClockNanos(nowNanos)
                .setClockAtFault(log.isClockAtFault()));
      }
    }
  }

  void rosterChanged(TableKey table, long nowNanos) {
    hosts.refresh(table, nowNanos);
    agents.sendRoster(table);
  }

  private void toLeader(PeerMessage.Builder gathered) {
    if (knownLeader.equals(self)) {
      fromAgents(gathered);
    } else if (hasLeaderOfThisRelease()) {
      versions.send(knownLeader, gathered);
    }
  }

  private long nanosUntilForward(long nowNanos) {
    if (forwarder.isEmpty()) {
      return Long.MAX_VALUE;
    }
    return knownLeader.equals(self)
        ? 0
        : forwarder.nanosUntilDue(agents.feeds().isAnswered(), nowNanos);
  }

  /** An older leader would take a report of blocked components for their acknowledgement. */
  private boolean hasLeaderOfThisRelease() {
    return !knownLeader.isEmpty() && !versions.isOlder(knownLeader);
  }

  /** A node that lags behind a withdrawal may have admitted whoever was withdrawn. */
  private void fromAgents(PeerMessageOrBuilder gathered) {
    if (gathered.getWithdrawals() < ledger.withdrawals()) {
      return;
    }
    for (TableReport each : gathered.getReportsList()) {
      HostState table = hosts.get(each.getTable());
      if (table != null) {
        hosts.reported(table, each.getIncarnation(), each.getReport());
      }
    }
    gathered.getFromAgentsList().forEach(this::fromAgent);
  }

  private void fromAgent(AgentMessage from) {
    FromAgent message = from.getMessage();
    HostState table = hosts.get(TableKey.of(from));
    Leader leader = leading.get();
    if (message.hasRenew() && table != null && leader != null) {
      leader.renewer().renew(table, from.getIncarnation(), message.getRenew());
      hosts.noteKills(message.getRenew(), clock.bootNanos());
    } else if ((message.hasJoin() || message.hasAmend()) && leader != null && ledger.founded()) {
      foreignTables.joined(from.getHost());
      leader.amend(from);
    } else if (message.hasHello()) {
      foreignTables.heard(TableKey.of(from), clock.bootNanos());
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
      placement = Placement.of(knownLeader, log.nodes(), size);
      agents.announce(
          state.build(), changed || !placement.sites().equals(before.sites()), placement, nowNanos);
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
