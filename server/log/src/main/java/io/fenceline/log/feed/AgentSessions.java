package io.fenceline.log.feed;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Multimap;
import io.fenceline.log.Limits;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.log.ledger.Registry.TableKey;
import io.fenceline.log.time.HostClockPoller;
import io.fenceline.protocol.AgentLink;
import io.fenceline.protocol.AgentLinkTimings;
import io.fenceline.protocol.pb.AgentMessage;
import io.fenceline.protocol.pb.Cause;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.Hello;
import io.fenceline.protocol.pb.Lease;
import io.fenceline.protocol.pb.NodeState;
import io.fenceline.protocol.pb.Refusal;
import io.fenceline.protocol.pb.Roster;
import io.fenceline.protocol.pb.ToAgent;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The agents that are connected to this node. */
public final class AgentSessions {
  /**
   * Spare links beyond this many are quiet. Heartbeats at the full rate to the agents that other
   * nodes feed would be most of a large fleet's traffic.
   */
  private static final int FULL_RATE_LINKS = 500;

  private static final class Session {
    final AgentConnection link;
    final TableKey table;
    final int incarnation;
    long announcedNanos;
    @Nullable Subscriber subscriber;
    boolean toldQuiet;

    Session(AgentConnection link, Hello hello, long nowNanos) {
      this.link = link;
      this.table = new TableKey(link.host(), hello.getGeneration());
      this.incarnation = hello.getIncarnation();
      this.announcedNanos = nowNanos - AgentLinkTimings.heartbeatNanos(false);
    }

    /** Each agent has its own phase, so that a fleet's heartbeats never go out in one burst. */
    boolean isHeartbeatDue(long intervalNanos, long nowNanos) {
      long intoInterval = Math.floorMod(announcedNanos + table.generation(), intervalNanos);
      return nowNanos - announcedNanos >= intervalNanos - intoInterval;
    }
  }

  private final Ledger ledger;
  private final Consumer<AgentMessage> toLeader;
  private final HostClockPoller clocks;
  private final Feeder feeder;
  private final Map<AgentConnection, Session> sessions = new LinkedHashMap<>();

  /** A late Subscribe on a link that the agent has given up must not displace the live one. */
  private final Multimap<TableKey, Subscriber> subscribed = ArrayListMultimap.create(0, 1);

  public AgentSessions(
      Ledger ledger, Consumer<AgentMessage> toLeader, HostClockPoller clocks, long nowNanos) {
    this.ledger = ledger;
    this.clocks = clocks;
    this.toLeader = toLeader;
    this.feeder = new Feeder(ledger, (link, reason) -> refuse(link, reason, true), nowNanos);
  }

  public Feeder feeder() {
    return feeder;
  }

  /** The links that have said Hello. */
  public Set<AgentConnection> links() {
    return sessions.keySet();
  }

  /** Visits the links of agents that take no feed from this node. */
  void forEachFedElsewhere(BiConsumer<AgentConnection, TableKey> visitor) {
    for (Session session : sessions.values()) {
      if (session.subscriber == null) {
        visitor.accept(session.link, session.table);
      }
    }
  }

  public void received(AgentConnection link, FromAgent message, long nowNanos) {
    Session session = sessions.get(link);
    if (session == null) {
      greet(link, message, nowNanos);
      return;
    }
    switch (message.getKindCase()) {
      case SUBSCRIBE -> subscribe(session, new Subscriber(link, message.getSubscribe()));
      case UNSUBSCRIBE -> unsubscribe(session);
      case JOIN, AMEND, RENEW, REPORT -> forward(session, message);
      case FETCH -> feeder.fetch(link, message.getFetch());
      case CLOCK_ANSWER -> clocks.answered(link.host(), message.getClockAnswer(), nowNanos);
      case HELLO, NEW_KEY, KIND_NOT_SET -> refuse(link, "that message has no place here", false);
    }
  }

  public void closed(AgentConnection link) {
    Session session = sessions.remove(link);
    if (session != null) {
      unsubscribe(session);
    }
  }

  public void closeAll() {
    List.copyOf(sessions.keySet()).forEach(AgentConnection::close);
  }

  public void sendRoster(TableKey table) {
    for (Subscriber subscriber : subscribed.get(table)) {
      Roster roster = ledger.registry().roster(table);
      subscriber.link().send(ToAgent.newBuilder().setRoster(roster).build());
    }
  }

  /** A lease is of no use before the feed has reached its position, so the two go together. */
  public void sendLease(TableKey table, Lease lease) {
    for (Subscriber subscriber : subscribed.get(table)) {
      if (subscriber.link().writable()) {
        feeder.sendWithFeed(subscriber, ToAgent.newBuilder().setLease(lease).build());
      }
    }
  }

  /**
   * Sends this node's state: to all agents if it has changed, else to those due a heartbeat.
   *
   * @param preferred whether the agent of a generation should take its feed from this node
   */
  public void announce(NodeState state, boolean changed, LongPredicate preferred, long nowNanos) {
    int visited = 0;
    for (Session session : sessions.values()) {
      boolean quiet = ++visited > FULL_RATE_LINKS && session.subscriber == null;
      long intervalNanos = AgentLinkTimings.heartbeatNanos(quiet && session.toldQuiet);
      if ((changed || session.isHeartbeatDue(intervalNanos, nowNanos)) && session.link.writable()) {
        session.announcedNanos = nowNanos;
        session.toldQuiet = quiet;
        NodeState.Builder own =
            state.toBuilder()
                .setQuiet(quiet)
                .setPreferred(preferred.test(session.table.generation()));
        tell(session, ToAgent.newBuilder().setNodeState(own).build(), changed);
      }
    }
  }

  private void tell(Session session, ToAgent message, boolean urgent) {
    Subscriber subscriber = session.subscriber;
    if (subscriber == null) {
      session.link.send(message);
      return;
    }
    feeder.sendWithFeed(subscriber, message);
    if (urgent) {
      subscriber.flush();
    }
  }

  private void greet(AgentConnection link, FromAgent message, long nowNanos) {
    Hello hello = message.getHello();
    if (!message.hasHello() || hello.getIncarnation() <= 0) {
      refuse(link, "a connection starts with a Hello that names an incarnation", false);
    } else if (hello.getVersion() < 1 || hello.getVersion() > AgentLink.VERSION) {
      // An earlier version is served, as its reports are still true when read as this version's.
      String versions = "the agent speaks link version %d, and this node version %d";
      refuse(link, versions.formatted(hello.getVersion(), AgentLink.VERSION), false);
    } else {
      sessions.put(link, new Session(link, hello, nowNanos));
    }
  }

  private void forward(Session session, FromAgent message) {
    try {
      message.getAmend().getEnrolList().forEach(enrolment -> Limits.check(enrolment.getInfo()));
      message.getAmend().getDepartList().forEach(gone -> checkAbsence(gone.getCause()));
      message.getReport().getLaggardsList().forEach(laggard -> check(laggard.getCause()));
      message.getReport().getSilentList().forEach(silence -> checkAbsence(silence.getCause()));
    } catch (IllegalArgumentException e) {
      refuse(session.link, String.valueOf(e.getMessage()), false);
      return;
    }
    if (message.hasRenew() && session.subscriber != null) {
      feeder.renewing(session.subscriber);
    } else if (message.hasReport() && session.subscriber != null) {
      feeder.reported(session.subscriber, message.getReport().getThrough());
    }
    toLeader.accept(
        AgentMessage.newBuilder()
            .setHost(session.table.host())
            .setGeneration(session.table.generation())
            .setIncarnation(session.incarnation)
            .setCredential(session.link.credential())
            .setMessage(message)
            .build());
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
    subscribed.put(session.table, subscriber);
    feeder.subscribe(subscriber);
    sendRoster(session.table);
  }

  private void unsubscribe(Session session) {
    Subscriber subscriber = session.subscriber;
    if (subscriber != null) {
      session.subscriber = null;
      subscribed.remove(session.table, subscriber);
      feeder.unsubscribe(subscriber);
    }
  }

  private void refuse(AgentConnection link, String reason, boolean otherHistory) {
    closed(link);
    Refusal.Builder refusal = Refusal.newBuilder().setReason(reason).setOtherHistory(otherHistory);
    link.send(ToAgent.newBuilder().setRefusal(refusal).build());
    link.close();
  }
}
