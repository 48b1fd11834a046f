package io.fenceline.agent.core;

import static io.fenceline.agent.core.Times.LONG_AGO;
import static io.fenceline.agent.core.Times.MILLIS;

import io.fenceline.agent.AgentStatus;
import io.fenceline.agent.Pace;
import io.fenceline.agent.shm.TableWriter;
import io.fenceline.base.Clock;
import io.fenceline.base.LeaseTerms;
import io.fenceline.guard.internal.shm.DamagedFileException;
import io.fenceline.guard.internal.shm.Table;
import io.fenceline.protocol.AgentLink;
import io.fenceline.protocol.TicketKeys;
import io.fenceline.protocol.pb.Amend;
import io.fenceline.protocol.pb.ClockAnswer;
import io.fenceline.protocol.pb.Feed;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.Hello;
import io.fenceline.protocol.pb.Join;
import io.fenceline.protocol.pb.Lease;
import io.fenceline.protocol.pb.NodeState;
import io.fenceline.protocol.pb.Renew;
import io.fenceline.protocol.pb.Report;
import io.fenceline.protocol.pb.Roster;
import io.fenceline.protocol.pb.Subscribe;
import io.fenceline.protocol.pb.TablePart;
import io.fenceline.protocol.pb.ToAgent;
import io.fenceline.protocol.pb.Unsubscribe;
import java.io.IOException;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One incarnation of an agent on one generation of its table. Tell it what arrives, then call
 * {@link #tick}, and call that again when it asks.
 *
 * <p>After any exception it must be thrown away. After a {@link DamagedFileException}, so must the
 * table.
 */
public final class AgentCore {
  private static final long CHORES_NANOS = 50 * MILLIS;

  /** A tick that a feed has caused does the chores this much early, which saves a wake-up. */
  private static final long EARLY_CHORES_NANOS = 15 * MILLIS;

  /**
   * In a storm they wait for such a tick, up to this far apart. {@link Nodes} takes 100 ms for a
   * pause.
   */
  private static final long STORM_SLEEP_NANOS = 95 * MILLIS;

  /** Feeds alone change nothing about the parents that cannot wait for this long. */
  private static final long PARENTS_NANOS = 20 * MILLIS;

  private static final long RESEND_NANOS = 500 * MILLIS;
  private static final long REFUSED_NANOS = 2_000 * MILLIS;

  private final TableWriter table;
  private final Slots slots;
  private final Outbox outbox;
  private final Clock clock;
  private final String site;
  private final Nodes nodes;
  private final AgentLease lease;
  private final GuardSet guards;

  private Roster roster = Roster.getDefaultInstance();
  private final Reporter reporter;
  private final TableChores tableChores;

  /** How far the primary has brought the table. Leases come through it, so its lag must show. */
  private long primaryPosition;

  private long amendAtNanos = LONG_AGO;
  private long choresAtNanos = LONG_AGO;
  private long choresDoneNanos = LONG_AGO;
  private long parentsAtNanos = LONG_AGO;
  private long subscribedNanos = LONG_AGO;
  private long avoidAtNanos = LONG_AGO;
  private long catchUpTo;

  /** A lease that is running out cannot wait for the catch-up, so one request goes beside that. */
  private boolean asksAhead;

  private long sealedThrough;

  private String linkTrouble = "";
  private @Nullable Leaving leaving;

  /** The outbox numbers the feeders first, and then the log's nodes. */
  public AgentCore(
      TableWriter table,
      Slots slots,
      Outbox outbox,
      int feeders,
      int logNodes,
      Clock clock,
      Pace pace,
      String site) {
    this.site = site;
    this.table = table;
    this.slots = slots;
    this.outbox = outbox;
    this.clock = clock;
    Stagger stagger = Stagger.of(table.table().generation());
    nodes = new Nodes(feeders + logNodes, feeders, stagger);
    reporter = new Reporter(outbox, nodes);
    lease = new AgentLease(stagger);
    tableChores = new TableChores(table);
    guards = new GuardSet(table, slots, lease, clock, pace);
    guards.discover();
  }

  /** The first message on every connection. */
  public FromAgent hello() {
    Hello.Builder hello =
        Hello.newBuilder()
            .setVersion(AgentLink.VERSION)
            .setGeneration(table.table().generation())
            .setIncarnation(table.incarnation())
            .setFurthest(nodes.furthest())
            .setSite(site)
            .setCluster(table.hasCluster() ? table.table().cluster() : 0);
    return FromAgent.newBuilder().setHello(hello).build();
  }

  public void disconnected(int node) {
    parentsAtNanos = LONG_AGO;
    nodes.lost(node);
  }

  public void received(int node, ToAgent message) throws IOException {
    if (nodes.isRejected(node)) {
      return;
    }
    if (message.hasClockQuestion()) {
      ClockAnswer.Builder answer = ClockAnswer.newBuilder().setQuestion(message.getClockQuestion());
      answer.setWallMicros(clock.wallMicros());
      outbox.send(node, FromAgent.newBuilder().setClockAnswer(answer).build());
      return;
    }
    parentsAtNanos = message.hasFeed() ? parentsAtNanos : LONG_AGO;
    if (message.hasStartOver()) {
      nodes.startedOver(node, clock.bootNanos());
      outbox.send(node, hello());
      return;
    }
    long now = clock.bootNanos();
    nodes.heard(node, now);
    try {
      if (message.hasRefusal()) {
        throw new BadMessage(
            message.getRefusal().getReason(), message.getRefusal().getOtherHistory());
      } else if (message.hasNodeState()) {
        onNodeState(node, message.getNodeState());
      } else if (nodes.isIntroduced(node)) {
        dispatch(node, message, now);
      } else if (message.hasTablePart()) {
        throw new BadMessage("it sent part of a table before it named its cluster", false);
      }
    } catch (BadMessage bad) {
      String name = (message.hasNodeState() ? message.getNodeState() : nodes.state(node)).getNode();
      linkTrouble = bad.from(name.isEmpty() ? "#" + (node + 1) : name);
      nodes.setOtherHistory(node, bad.otherHistory || nodes.hasOtherHistory(node));
      // What follows may build on this message, as a table's last part does on all before it.
      nodes.reject(node, now + REFUSED_NANOS);
      parentsAtNanos = LONG_AGO;
      outbox.hangUp(node);
    }
  }

  private void dispatch(int node, ToAgent message, long now) throws IOException, BadMessage {
    switch (message.getKindCase()) {
      case FEED -> onFeed(node, message.getFeed(), now);
      case TABLE_PART -> onTablePart(node, message.getTablePart(), now);
      case ROSTER -> onRoster(message.getRoster());
      case LEASE -> onLease(node, message.getLease(), now);
      default -> throw new BadMessage("it sent a message of an unknown kind", false);
    }
  }

  private void onNodeState(int node, NodeState state) throws BadMessage {
    try {
      LeaseTerms terms = new LeaseTerms(state.getLeaseMillis());
      if (!table.hasCluster()) {
        // With the id and no keys, a guard would take a recovered log's old tickets for foreign.
        if (state.hasRecovery()) {
          table.setTags(TicketKeys.tags(state.getCluster(), state.getTicketKey()));
        }
        table.setCluster(state.getCluster());
      } else if (state.getCluster() != table.table().cluster()) {
        throw new IllegalArgumentException(
            "it belongs to cluster %016x, and this host's table to %016x. To move the host, stop its agent and remove the table"
                .formatted(state.getCluster(), table.table().cluster()));
      }
      table.setLeaseMillis(terms.leaseMillis());
      if (state.hasTicketKey()) {
        table.setTags(TicketKeys.tags(state.getCluster(), state.getTicketKey()));
      }
      lease.setTerms(terms);
    } catch (IllegalArgumentException e) {
      throw new BadMessage(String.valueOf(e.getMessage()), false);
    }
    if (state.getGuardsUpgraded()) {
      table.beginPacking();
    }
    sealedThrough = Math.max(sealedThrough, state.getSealedThrough());
    NodeState before = nodes.state(node);
    if (node == nodes.primary() && (state.getTerm() != before.getTerm() || !before.getInTouch())) {
      askAgain();
    } else if (node == nodes.backup()
        && (state.getTerm() != before.getTerm() || !before.getInTouch())) {
      reporter.owe(node);
    }
    nodes.introduced(node, state, table.position());
  }

  private void onFeed(int node, Feed feed, long now) throws IOException, BadMessage {
    if (feed.getAfter() > table.position()) {
      if (node == nodes.primary() && now - subscribedNanos > RESEND_NANOS) {
        subscribe(now);
      }
      return;
    }
    if (node == nodes.primary()) {
      primaryPosition = feed.getThrough();
      nodes.fed(now, false);
      reporter.fed(now);
    }
    reporter.owe(node);
    long before = table.position();
    if (TableFeed.apply(feed, table)) {
      if (feed.hasPacked()) {
        guards.scanBlind(before);
      } else {
        guards.scan(feed);
      }
    }
    if (feed.getThrough() == table.position()) {
      nodes.setOtherHistory(node, false);
    }
  }

  /** Parts count from any node: each connection carries a whole table from its first part on. */
  private void onTablePart(int node, TablePart part, long now) throws IOException, BadMessage {
    // The hold or the revoke that took a lifted hold's place may be in a later part.
    if (guards.mayHaveLeases(now) && TableFeed.liftsAHold(part, table)) {
      throw new BadMessage(
          "its table lifts a hold, and must wait for this host's leases to end", false);
    }
    long before = table.position();
    if (TableFeed.apply(part, table)) {
      guards.scanBlind(before);
    }
    if (node == nodes.primary()) {
      primaryPosition = part.getLast() ? part.getPosition() : primaryPosition;
      nodes.fed(now, !part.getLast());
    }
  }

  private void onRoster(Roster received) throws DamagedFileException {
    if (received.getIncarnation() > table.incarnation()) {
      throw new DamagedFileException("another agent runs on a copy of this table");
    }
    if (received.getVersion() < roster.getVersion()
        || (received.getVersion() == roster.getVersion()
            && received.getIncarnation() <= roster.getIncarnation())) {
      return;
    }
    boolean wasJoined = isJoined();
    roster = received;
    guards.setRoster(roster);
    amendAtNanos = LONG_AGO;
    if (isJoined() && !wasJoined) {
      nodes.answered(0);
      askAgain();
    }
  }

  private void onLease(int node, Lease granted, long now) throws BadMessage {
    if (granted.getIncarnation() != table.incarnation() || nodes.hasOtherHistory(node)) {
      return;
    }
    boolean wasFaulty = !lease.clockFault().isEmpty();
    lease.granted(granted, now);
    // If a log node's leases are late, so is the log, and no move would help.
    if (lease.isTimely(now - granted.getRequest()) || !nodes.isFeeder(node)) {
      nodes.answered(now - granted.getRequest());
    }
    if (wasFaulty == lease.clockFault().isEmpty()) {
      table.setState(wasFaulty ? Table.State.SERVING : Table.State.CLOCK_FAULT);
      guards.wakeAll(now);
    }
  }

  /** Does what is due, and returns the nanoseconds until the next call. */
  public long tick() throws IOException {
    long now = clock.bootNanos();
    boolean renewed = isJoined() && lease.takeUsable(table.position(), roster.getVersion());
    if (renewed) {
      linkTrouble = "";
    }
    if (lease.leftNanos(now) > 0) {
      guards.offerLeases(renewed, now);
    }
    guards.poll();
    if (renewed || now >= parentsAtNanos) {
      parentsAtNanos = now + PARENTS_NANOS;
      chooseParents(now);
    }
    boolean inTouch = nodes.primaryState().getInTouch();
    long due = leaving == null ? Times.NEVER : stepLeaving(leaving, now, inTouch);
    if (isJoined() && !hasStopped()) {
      // A request that goes with a feed's answer costs no packet, and no wake-up at either end.
      lease.renewIfDueWithin(reporter.nanosUntilNextAnswer(), now);
      if (inTouch && isTimeToRenew(now)) {
        reporter.owe(nodes.primary());
      }
      Report report = guards.report(roster.getVersion(), sealedThrough);
      if (lease.isDenied(now)) {
        report = report.toBuilder().setUnleased(true).build();
      }
      due = Math.min(due, reporter.step(report, now));
    }
    if (inTouch && !hasStopped()) {
      due = Math.min(due, talk(now));
    }
    // Every receipt waits for the report, so the rest comes after it, and in short steps.
    outbox.flush();
    due = Math.min(due, doChores(now));
    due = Math.min(due, guards.wakeDue());
    return Math.max(0, due - clock.bootNanos());
  }

  /** Begins an orderly stop. Go on as before until {@link #hasStopped}. */
  public void stop(BooleanSupplier hasStandby) {
    if (leaving == null) {
      leaving = new Shutdown(guards, lease.terms(), hasStandby, clock.bootNanos());
    } else if (leaving instanceof Drain drain) {
      drain.mustExit(clock.bootNanos());
    }
  }

  /**
   * Begins to take the host out of service, unless the agent is stopping already.
   *
   * @param hasLeft an earlier agent has done so, and this one only keeps the host out
   */
  public void drain(boolean hasLeft) {
    if (leaving == null) {
      leaving = new Drain(guards, hasLeft, clock.bootNanos());
    }
  }

  public boolean isDraining() {
    return leaving instanceof Drain;
  }

  /** Whether the log has recorded the end of a drain. */
  public boolean isDrained() {
    return leaving instanceof Drain drain && drain.hasLeft();
  }

  /** Whether the log is in touch, and has recorded that this agent has gone. */
  public boolean isKnownToHaveLeft() {
    return !isJoined() && status().nodesInTouch() > 0;
  }

  public boolean hasStopped() {
    return leaving != null && leaving.isOver();
  }

  private long stepLeaving(Leaving stopping, long now, boolean inTouch)
      throws DamagedFileException {
    boolean wasLeaving = stopping.isLeaving();
    long due = stopping.step(now, isJoined(), inTouch && nodes.hearsPrimary(now));
    if (stopping.isLeaving() && !wasLeaving) {
      reporter.owe(nodes.primary());
      amendAtNanos = LONG_AGO;
    }
    return due;
  }

  /** Returns when there will be more to do. */
  private long doChores(long now) throws IOException {
    if (now + EARLY_CHORES_NANOS >= choresAtNanos) {
      choresAtNanos = Math.max(now - EARLY_CHORES_NANOS, choresAtNanos) + CHORES_NANOS;
      choresDoneNanos = now;
      tableChores.beginRound();
      if (guards.discover()) {
        return now;
      }
    }
    if (tableChores.step()) {
      return now;
    }
    return reporter.isInStorm(now) ? choresDoneNanos + STORM_SLEEP_NANOS : choresAtNanos;
  }

  private void chooseParents(long now) {
    int primary = nodes.primary();
    int backup = nodes.backup();
    nodes.setLease(isPressed(now), lease.leftNanos(now));
    if (nodes.choose(now, Math.min(primaryPosition, table.position()))) {
      unsubscribe(primary);
      subscribe(now);
      askAgain();
    }
    // A host that is catching up would only double the work.
    if (lease.leftNanos(now) > 0 && nodes.chooseBackup(now)) {
      unsubscribe(backup == nodes.primary() ? Nodes.NONE : backup);
      outbox.send(nodes.backup(), subscription(true).build());
    }
    keepPathsApart(now);
  }

  private boolean isPressed(long now) {
    return leaving == null && lease.isLate(nodes.excuseNanos(now), now);
  }

  /** Whether it wants a link to a log node, although a feeder may still send heartbeats. */
  public boolean needsLogNode() {
    long now = clock.bootNanos();
    return isPressed(now) || nodes.outrunsFeeders(now);
  }

  /**
   * Whether it wants such a link, but in no hurry: it is too far from the log to open one within
   * what a failure leaves of a lease, or has no lease left to save.
   */
  public boolean couldUseLogNode() {
    long now = clock.bootNanos();
    return lease.comesFromAfar() || (lease.isDenied(now) && nodes.hearsPrimary(now));
  }

  /** Two feeders that have the same log node would stall together. */
  private void keepPathsApart(long now) {
    int backup = nodes.backup();
    String shared = nodes.primaryState().getNode();
    if (backup != Nodes.NONE
        && nodes.isFeeder(backup)
        && now >= avoidAtNanos
        && nodes.state(backup).getNode().equals(shared)) {
      avoidAtNanos = now + REFUSED_NANOS;
      outbox.send(backup, FromAgent.newBuilder().setAvoidNode(shared).build());
    }
  }

  private void unsubscribe(int node) {
    if (node != Nodes.NONE) {
      outbox.send(
          node, FromAgent.newBuilder().setUnsubscribe(Unsubscribe.getDefaultInstance()).build());
    }
  }

  private FromAgent.Builder subscription(boolean asBackup) {
    return FromAgent.newBuilder()
        .setSubscribe(
            Subscribe.newBuilder()
                .setPosition(table.position())
                .setDigest(table.digest())
                .setBackup(asBackup));
  }

  private void subscribe(long now) {
    subscribedNanos = now;
    primaryPosition = table.position();
    catchUpTo = nodes.primaryState().getPosition();
    asksAhead = table.position() < catchUpTo && lease.leftNanos(now) > 0;
    send(subscription(false));
  }

  private void askAgain() {
    lease.renewSoon();
    amendAtNanos = LONG_AGO;
    reporter.owe(nodes.primary());
  }

  /** Sends what is due to the primary, and returns when something next will be. */
  private long talk(long now) {
    if (!isJoined()) {
      if (now >= amendAtNanos) {
        amendAtNanos = now + RESEND_NANOS;
        nodes.asked(now);
        send(FromAgent.newBuilder().setJoin(Join.newBuilder().setReadsTags(true)));
      }
      return amendAtNanos;
    }
    if (isTimeToRenew(now)) {
      nodes.asked(now);
      ask(now);
    } else if (asksAhead) {
      // It may be turned down, which is no fault of the parent's.
      ask(now);
      lease.renewSoon();
    }
    if (now >= amendAtNanos) {
      amend(now);
    }
    return mayAsk(now) ? lease.renewAtNanos() : Times.NEVER;
  }

  private void ask(long now) {
    asksAhead = false;
    Renew.Builder request = lease.request(now, table.position(), table.digest());
    guards.addKills(request.setTrouble(trouble(now)), now);
    send(FromAgent.newBuilder().setRenew(request));
  }

  private boolean isTimeToRenew(long now) {
    return now >= lease.renewAtNanos() && mayAsk(now);
  }

  /**
   * The log turns down an agent that lags. And requests to a silent node would pile up on the way,
   * and all arrive stale at once.
   */
  private boolean mayAsk(long now) {
    return table.position() >= catchUpTo && nodes.hearsPrimary(now);
  }

  private void amend(long now) {
    // A component of a host that is not serving would only be listed as fenced.
    // And a newcomer's effect could keep a stopping agent from giving its lease back.
    boolean enrol = lease.leftNanos(now) > 0 && leaving == null;
    Amend amend =
        leaving != null && leaving.isLeaving()
            ? guards.lastAmendment(roster.getVersion())
            : guards.amendment(roster.getVersion(), enrol);
    boolean empty = amend.getEnrolCount() + amend.getDepartCount() == 0 && !amend.getLeave();
    amendAtNanos = now + (empty ? CHORES_NANOS / 5 : RESEND_NANOS);
    if (!empty) {
      send(FromAgent.newBuilder().setAmend(amend));
    }
  }

  private void send(FromAgent.Builder message) {
    outbox.send(nodes.primary(), message.build());
  }

  private boolean isJoined() {
    return roster.getIncarnation() == table.incarnation();
  }

  private String trouble(long now) {
    return Stream.of(
            lease.clockFault(), linkTrouble, slots.trouble(), rewoundLog(now), guards.trouble())
        .filter(text -> !text.isEmpty())
        .findFirst()
        .orElse("");
  }

  /** A log that has gone back says nothing, as it takes itself for a node that lags. */
  private String rewoundLog(long now) {
    NodeState primary = nodes.primaryState();
    boolean behind = primary.getInTouch() && nodes.primaryWasBehind();
    return behind && lease.leftNanos(now) == 0 && now - subscribedNanos > RESEND_NANOS
        ? BadMessage.rewound(primary.getPosition(), table.position()).from(primary.getNode())
        : "";
  }

  public AgentStatus status() {
    long now = clock.bootNanos();
    return new AgentStatus(
        nodes.primaryState().getNode(),
        nodes.backup() == Nodes.NONE ? "" : nodes.state(nodes.backup()).getNode(),
        nodes.countInTouch(now),
        table.table().generation(),
        table.incarnation(),
        table.position(),
        reporter.latest().getThrough(),
        table.grants(),
        lease.leftNanos(now) / MILLIS,
        roster.getMembersCount(),
        reporter.latest().getLaggardsCount() + reporter.latest().getSilentCount(),
        trouble(now));
  }
}
