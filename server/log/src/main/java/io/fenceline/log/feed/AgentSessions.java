package io.fenceline.log.feed;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Multimap;
import io.fenceline.log.Limits;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.log.ledger.Registry.TableKey;
import io.fenceline.log.time.HostClockPoller;
import io.fenceline.protocol.AgentLink;
import io.fenceline.protocol.AgentLinkTimings;
import io.fenceline.protocol.Framing;
import io.fenceline.protocol.pb.Cause;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.Hello;
import io.fenceline.protocol.pb.Lease;
import io.fenceline.protocol.pb.NodeState;
import io.fenceline.protocol.pb.Refusal;
import io.fenceline.protocol.pb.Report;
import io.fenceline.protocol.pb.Roster;
import io.fenceline.protocol.pb.TableRow;
import io.fenceline.protocol.pb.ToAgent;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The agents and feeders that are connected to this node, and the agents behind those feeders. */
public final class AgentSessions {
  /** What varies between the heartbeats of one moment. */
  private record Heartbeat(Placement.Role role, boolean quiet) {}

  private static final String OUTDATED =
      "this cluster uses holds, so its agents must be of release 0.5.0 or later";

  private final Ledger ledger;
  private final Forwarder forwarder;
  private final HostClockPoller clocks;
  private final Feeds feeds;

  /** Every session but those that are handed over. */
  private final HeartbeatWheel heartbeats;

  private final Map<AgentConnection, Session> sessions = new LinkedHashMap<>();
  private final Set<AgentConnection> hosts = new LinkedHashSet<>();
  private final Map<AgentConnection, FeederLink> feeders = new LinkedHashMap<>();

  /** A late Subscribe on a link that the agent has given up must not displace the live one. */
  private final Multimap<TableKey, Session> primaries = ArrayListMultimap.create(0, 1);

  private final Multimap<TableKey, Subscriber> backups = ArrayListMultimap.create(0, 1);

  /** Those of the backups that are not yet known to be in the registry. */
  private final Map<Session, Subscriber> unplaced = new LinkedHashMap<>();

  /** Tables that are known to have no primary here. Every node sees every host's renewals. */
  private final BitSet fedElsewhere = new BitSet();

  public AgentSessions(Ledger ledger, Forwarder forwarder, HostClockPoller clocks, long nowNanos) {
    this.ledger = ledger;
    this.clocks = clocks;
    this.forwarder = forwarder;
    this.heartbeats = new HeartbeatWheel(nowNanos);
    this.feeds = new Feeds(ledger, (link, reason) -> refuse(link, reason, true), nowNanos);
  }

  public Feeds feeds() {
    return feeds;
  }

  /** The hosts' links that have said Hello. */
  public Set<AgentConnection> links() {
    return hosts;
  }

  public void received(AgentConnection link, FromAgent message, long nowNanos) {
    Session session = sessions.get(link);
    FeederLink feeder = link.isFeeder() ? feeders.get(link) : null;
    if (session == null) {
      greet(link, message, nowNanos);
    } else if (feeder == null) {
      fromHost(session, message, nowNanos);
    } else if (message.hasChildren()) {
      feeder.received(message.getChildren(), nowNanos);
    } else {
      refuse(link, "a feeder speaks only for its agents", false);
    }
  }

  private void fromHost(Session session, FromAgent message, long nowNanos) {
    AgentConnection link = session.link;
    switch (message.getKindCase()) {
      case SUBSCRIBE -> subscribe(session, new Subscriber(link, message.getSubscribe()));
      case UNSUBSCRIBE -> unsubscribe(session);
      case JOIN, AMEND, RENEW, REPORT -> forward(session, message, nowNanos);
      case CLOCK_ANSWER ->
          clocks
              .answered(link.host(), message.getClockAnswer(), nowNanos)
              .ifPresent(session::timed);
      case HELLO, NEW_KEY, CHILDREN, AVOID_NODE, KIND_NOT_SET ->
          refuse(link, "that message has no place here", false);
    }
  }

  public void closed(AgentConnection link) {
    Session session = sessions.remove(link);
    FeederLink feeder = feeders.remove(link);
    hosts.remove(link);
    if (feeder != null) {
      feeder.closed();
    } else if (session != null) {
      unsubscribe(session);
    }
    if (session != null) {
      heartbeats.remove(session);
    }
  }

  /** Call as soon as holds must be known, so that no older agent is ever fed one. */
  public void refuseOutdated() {
    for (Session session : List.copyOf(sessions.values())) {
      if (isOutdated(session.link, session.version)) {
        refuse(session.link, OUTDATED, false);
      }
    }
  }

  /** A feeder only passes messages on. */
  private boolean isOutdated(AgentConnection link, int version) {
    return version < AgentLink.FIRST_VERSION_OF_HOLDS
        && !link.isFeeder()
        && ledger.holds().mustBeKnown();
  }

  public void closeAll() {
    List.copyOf(sessions.keySet()).forEach(AgentConnection::close);
  }

  /** Sends each feeder what has been said to its agents since the last call. */
  public void flush() {
    feeders.values().forEach(FeederLink::flush);
  }

  /** Feeds those of the late tables whose backup this node is, and any that it cannot place yet. */
  public void backUp(Collection<Integer> lateTables, long nowNanos) {
    unplaced.keySet().removeIf(session -> session.tableNumber(ledger) != 0);
    List<Subscriber> late = new ArrayList<>(unplaced.values());
    for (int table : lateTables) {
      TableRow row = ledger.registry().table(table);
      if (row != null) {
        late.addAll(backups.get(TableKey.of(row)));
      }
    }
    feeds.backUp(late, nowNanos);
  }

  public void backUpAll(long nowNanos) {
    feeds.backUp(List.copyOf(backups.values()), nowNanos);
  }

  public void sendRoster(TableKey table) {
    for (Session session : primaries.get(table)) {
      Roster roster = ledger.registry().roster(table);
      session.link.send(ToAgent.newBuilder().setRoster(roster).build());
    }
  }

  /**
   * A lease is of no use before the feed has reached its position, so the two go together.
   *
   * @param shared what all the leases of one entry have in common
   */
  public void sendLease(TableRow table, Lease shared, int incarnation, long request) {
    if (fedElsewhere.get(table.getNumber())) {
      return;
    }
    Collection<Session> fed = primaries.get(TableKey.of(table));
    if (fed.isEmpty()) {
      fedElsewhere.set(table.getNumber());
    }
    for (Session session : fed) {
      if (session.handedTo != null && session.link instanceof ChildLink child) {
        child.feeder.sendLease(child, shared, incarnation, request, table.getVersion());
        continue;
      }
      Lease.Builder lease = shared.toBuilder().setIncarnation(incarnation).setRequest(request);
      lease.setRosterVersion(table.getVersion());
      byte[] frame = Framing.frame(ToAgent.newBuilder().setLease(lease).build());
      if (session.link.writable()) {
        tell(session, frame, false);
      } else if (session.subscriber != null) {
        // Feeds take whatever room a full link gets, so a lease must go with one or never.
        session.subscriber.oweLease(frame);
      }
    }
  }

  /** Sends this node's state: to all agents if it has changed, else to those due a heartbeat. */
  public void announce(NodeState state, boolean changed, Placement placement, long nowNanos) {
    feeders.values().forEach(feeder -> feeder.review(nowNanos));
    Map<Heartbeat, byte[]> frames = new HashMap<>();
    for (Session session : heartbeats.look(changed, nowNanos)) {
      if (session.handedTo != null) {
        continue;
      }
      AgentConnection link = session.link;
      boolean quiet = session.subscriber == null && !link.isFeeder();
      long intervalNanos = AgentLinkTimings.heartbeatNanos(quiet && session.toldQuiet);
      boolean due = changed || session.isHeartbeatDue(intervalNanos, nowNanos);
      // On a feeder's link they take little room, and without them all its hosts would start over.
      if (due && !link.writable() && !link.isFeeder() && !(link instanceof ChildLink)) {
        heartbeats.add(session);
      } else if (due) {
        session.announcedNanos = nowNanos;
        session.toldQuiet = quiet;
        Placement.Role role = session.roleOf(state.getNode(), placement);
        tell(
            session,
            frames.computeIfAbsent(new Heartbeat(role, quiet), kind -> frame(state, kind)),
            changed);
        // The feeder's own heartbeats go on from here.
        if (link instanceof ChildLink child && child.feeder.handover != null) {
          child.feeder.handover.offer(session, child);
        }
        if (session.handedTo != null) {
          heartbeats.remove(session);
        }
      }
    }
  }

  private static byte[] frame(NodeState state, Heartbeat kind) {
    NodeState.Builder own =
        state.toBuilder()
            .setQuiet(kind.quiet)
            .setPreferred(kind.role == Placement.Role.PRIMARY)
            .setBackup(kind.role == Placement.Role.BACKUP);
    return Framing.frame(ToAgent.newBuilder().setNodeState(own).build());
  }

  private void tell(Session session, byte[] frame, boolean urgent) {
    Subscriber subscriber = session.subscriber;
    if (subscriber == null) {
      session.link.send(frame);
      return;
    }
    feeds.sendWithFeed(subscriber, frame);
    if (urgent) {
      subscriber.flush();
    }
  }

  private void greet(AgentConnection link, FromAgent message, long nowNanos) {
    Hello hello = message.getHello();
    if (!message.hasHello() || hello.getIncarnation() <= 0) {
      refuse(link, "a connection starts with a Hello that names an incarnation", false);
    } else if (hello.getVersion() < AgentLink.OLDEST_VERSION
        || hello.getVersion() > AgentLink.VERSION) {
      // An earlier version is served, as its reports are still true when read as this version's.
      String versions = "the agent speaks link version %d, and this node version %d";
      refuse(link, versions.formatted(hello.getVersion(), AgentLink.VERSION), false);
    } else if (isOutdated(link, hello.getVersion())) {
      refuse(link, OUTDATED, false);
    } else {
      Session session = new Session(link, hello, nowNanos);
      sessions.put(link, session);
      heartbeats.add(session);
      if (link instanceof ChildLink child) {
        child.session = session;
      }
      if (hello.getCluster() != 0 && ledger.founded() && hello.getCluster() != ledger.cluster()) {
        // The agent will hang up without another word, so this is all that the leader hears.
        forwarder.add(session, message, nowNanos);
      }
      if (link.isFeeder()) {
        FeederLink feeder = new FeederLink(link, this, nowNanos);
        feeder.handover = hello.getMerges() ? new Handover(feeder, feeds, forwarder) : null;
        feeders.put(link, feeder);
      } else {
        hosts.add(link);
      }
    }
  }

  private void forward(Session session, FromAgent message, long nowNanos) {
    try {
      message.getAmend().getEnrolList().forEach(enrolment -> Limits.check(enrolment.getInfo()));
      message.getAmend().getDepartList().forEach(gone -> checkAbsence(gone.getCause()));
      message.getReport().getLaggardsList().forEach(laggard -> check(laggard.getCause()));
      message.getReport().getSilentList().forEach(silence -> checkAbsence(silence.getCause()));
    } catch (IllegalArgumentException e) {
      refuse(session.link, String.valueOf(e.getMessage()), false);
      return;
    }
    if (message.hasReport()) {
      reported(session, message.getReport(), nowNanos);
      return;
    }
    if (message.hasRenew() && session.subscriber != null) {
      feeds.renewing(session.subscriber);
    }
    forwarder.add(session, message, nowNanos);
  }

  /** Takes a report that has been checked, or that lists no exception and so needs no check. */
  void reported(Session session, Report report, long nowNanos) {
    Report before = session.report;
    session.report = report;
    boolean outOfTurn =
        session.subscriber == null || feeds.reported(session.subscriber, report.getThrough());
    boolean mayFreeReceipts =
        report.getRosterVersion() != before.getRosterVersion()
            || (before.getLaggardsCount() > 0
                && !before.getLaggardsList().equals(report.getLaggardsList()));
    forwarder.add(session, report, outOfTurn || mayFreeReceipts, nowNanos);
  }

  private static void checkAbsence(Cause cause) {
    if (cause == Cause.CAUSE_UNSPECIFIED || cause == Cause.CAUSE_BLOCKED_AT_HOST) {
      throw new IllegalArgumentException("a departure or a silence needs a cause");
    }
    check(cause);
  }

  private static void check(Cause cause) {
    if (cause == Cause.UNRECOGNIZED) {
      throw new IllegalArgumentException("the agent gave a cause that this node does not know");
    }
  }

  private void subscribe(Session session, Subscriber subscriber) {
    unsubscribe(session);
    session.subscriber = subscriber;
    heartbeats.add(session);
    subscriber.roundTripNanos = session.roundTripNanos;
    feeds.subscribe(subscriber);
    if (subscriber.isBackup()) {
      backups.put(session.table, subscriber);
      unplaced.put(session, subscriber);
    } else {
      primaries.put(session.table, session);
      fedElsewhere.clear(session.tableNumber(ledger));
      sendRoster(session.table);
      if (session.link instanceof ChildLink child && child.feeder.handover != null) {
        // It is handed over with a heartbeat.
        session.announcedNanos -= AgentLinkTimings.heartbeatNanos(true);
      }
    }
  }

  private void unsubscribe(Session session) {
    Subscriber subscriber = session.subscriber;
    if (subscriber != null) {
      session.subscriber = null;
      forwarder.unseat(session);
      primaries.remove(session.table, session);
      backups.remove(session.table, subscriber);
      unplaced.remove(session);
      if (session.handedTo != null) {
        session.handedTo.takeBack(session, (ChildLink) session.link);
        heartbeats.add(session);
      }
      feeds.unsubscribe(subscriber);
    }
  }

  private void refuse(AgentConnection link, String reason, boolean otherHistory) {
    closed(link);
    Refusal.Builder refusal = Refusal.newBuilder().setReason(reason).setOtherHistory(otherHistory);
    link.send(ToAgent.newBuilder().setRefusal(refusal).build());
    link.close();
  }
}
