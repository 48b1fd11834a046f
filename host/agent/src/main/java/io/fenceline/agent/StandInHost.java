package io.fenceline.agent;

import io.fenceline.base.Clock;
import io.fenceline.protocol.AgentLink;
import io.fenceline.protocol.Credential;
import io.fenceline.protocol.pb.Amend;
import io.fenceline.protocol.pb.ClockAnswer;
import io.fenceline.protocol.pb.ComponentInfo;
import io.fenceline.protocol.pb.Enrolment;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.Hello;
import io.fenceline.protocol.pb.Join;
import io.fenceline.protocol.pb.Renew;
import io.fenceline.protocol.pb.Report;
import io.fenceline.protocol.pb.Roster;
import io.fenceline.protocol.pb.Subscribe;
import io.fenceline.protocol.pb.ToAgent;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.util.List;

/**
 * Says to a throwaway log what a healthy host with one component would. It has no table and no
 * guard, so its reports are worthless, and it must never hold a real cluster's credential.
 */
final class StandInHost implements Links.Listener {
  private static final int NONE = -1;
  private static final ComponentInfo COMPONENT =
      ComponentInfo.newBuilder()
          .setName("stand-in")
          .setKind("worker")
          .setOwner("rehearsal")
          .setEnforcement("none")
          .build();

  final Links links;
  private final long generation;
  private final boolean onlyVisits;
  private int parent = NONE;
  private Roster roster = Roster.getDefaultInstance();
  private long position;
  private long digest;
  private long sequence;

  StandInHost(
      long generation,
      Credential credential,
      List<InetSocketAddress> feeders,
      List<InetSocketAddress> logs,
      EventLoop loop,
      boolean onlyVisits) {
    this.onlyVisits = onlyVisits;
    this.generation = generation;
    links = new Links(feeders, feeders.size(), logs, new CredentialKeeper(credential), loop, this);
  }

  @Override
  public FromAgent hello() {
    Hello.Builder hello = Hello.newBuilder().setVersion(AgentLink.VERSION).setIncarnation(1);
    return FromAgent.newBuilder().setHello(hello.setGeneration(generation)).build();
  }

  @Override
  public void received(int node, ToAgent message) {
    if (message.hasStartOver()) {
      disconnected(node);
      links.send(node, hello());
    } else if (message.hasClockQuestion()) {
      ClockAnswer.Builder answer = ClockAnswer.newBuilder().setQuestion(message.getClockQuestion());
      answer.setWallMicros(Clock.system().wallMicros());
      links.send(node, FromAgent.newBuilder().setClockAnswer(answer).build());
    } else if (message.getNodeState().getInTouch() && !onlyVisits) {
      onHeartbeat(node);
    } else if (message.hasRoster()) {
      roster = message.getRoster();
      report();
    } else if (message.hasFeed() && message.getFeed().getThrough() >= position) {
      position = message.getFeed().getThrough();
      digest = message.getFeed().getDigest();
      report();
    }
  }

  /** Heartbeats come about as often as an agent asks for a lease. */
  private void onHeartbeat(int node) {
    if (parent == NONE) {
      parent = node;
      Subscribe.Builder from = Subscribe.newBuilder().setPosition(position).setDigest(digest);
      send(FromAgent.newBuilder().setSubscribe(from));
    }
    if (node != parent) {
      return;
    }
    if (roster.getIncarnation() == 0) {
      send(FromAgent.newBuilder().setJoin(Join.newBuilder().setReadsTags(true)));
      return;
    }
    if (roster.getMembersCount() == 0) {
      Amend.Builder amend = Amend.newBuilder().setRosterVersion(roster.getVersion());
      amend.addEnrol(Enrolment.newBuilder().setSlot(generation).setInfo(COMPONENT));
      send(FromAgent.newBuilder().setAmend(amend));
    }
    Renew.Builder renew = Renew.newBuilder().setRequest(Clock.system().bootNanos());
    send(FromAgent.newBuilder().setRenew(renew.setPosition(position).setDigest(digest)));
  }

  private void report() {
    Report.Builder report = Report.newBuilder().setSequence(++sequence).setThrough(position);
    report.setAcknowledgedThrough(position).setRosterVersion(roster.getVersion());
    send(FromAgent.newBuilder().setReport(report));
  }

  private void send(FromAgent.Builder message) {
    if (parent != NONE) {
      links.send(parent, message.build());
    }
  }

  @Override
  public void receivedAll() {
    links.flush();
  }

  @Override
  public void disconnected(int node) {
    parent = node == parent ? NONE : parent;
  }
}
