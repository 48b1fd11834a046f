package io.fenceline.log;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.fenceline.log.feed.AgentConnection;
import io.fenceline.log.ledger.Registry.TableKey;
import io.fenceline.protocol.AgentLink;
import io.fenceline.protocol.Framing;
import io.fenceline.protocol.GatheredRenewals;
import io.fenceline.protocol.ReportSummary;
import io.fenceline.protocol.Tally;
import io.fenceline.protocol.pb.Amend;
import io.fenceline.protocol.pb.ComponentInfo;
import io.fenceline.protocol.pb.Enrolment;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.FromChild;
import io.fenceline.protocol.pb.FromChildren;
import io.fenceline.protocol.pb.Hello;
import io.fenceline.protocol.pb.HostTerms;
import io.fenceline.protocol.pb.Join;
import io.fenceline.protocol.pb.PeerMessage;
import io.fenceline.protocol.pb.Renew;
import io.fenceline.protocol.pb.Report;
import io.fenceline.protocol.pb.Subscribe;
import io.fenceline.protocol.pb.ToAgent;
import io.fenceline.raft.Replica;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/**
 * A leader, and a follower that feeds a whole fleet through twenty scripted feeders. Both run on
 * the caller's thread, so each one's processor time can be read on a busy machine too.
 */
final class WideFleet implements AutoCloseable {
  static final int FEEDERS = 20;

  /** A round takes 50 ms, in which a fifth of the hosts renew. */
  private static final int ROUNDS_PER_RENEWAL = 5;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  final OneNode leader;

  /** Sees what the leader is sent. */
  Consumer<PeerMessage> onMessage = _ -> {};

  long leaderNanos;
  long followerNanos;

  /** How often the follower has named a host to a feeder, other than for a lease. */
  long hostsNamed;

  private final OneNode follower;
  private final int hosts;
  private final boolean feedersMerge;
  private final long[] rosters;
  private final List<Feeder> feeders = new ArrayList<>();
  private final List<byte[]> toLeader = new ArrayList<>();
  private final List<byte[]> sent = new ArrayList<>();
  private int copied;
  private long rounds;

  /** Feeders that do not merge are those of release 0.5.1. */
  WideFleet(Path directory, int hosts, boolean feedersMerge) throws IOException {
    this.feedersMerge = feedersMerge;
    this.hosts = hosts;
    rosters = new long[hosts];
    leader = OneNode.leading(directory.resolve("leader"));
    leader.peers = (_, _) -> {};
    follower = new OneNode(directory.resolve("follower"));
    follower.leader = "n2";
    follower.peers = (_, bytes) -> toLeader.add(bytes);
    leader.grant(OnOneNode.LABS, 0);
    pass(1);
    for (int i = 0; i < FEEDERS; i++) {
      feeders.add(new Feeder(i));
    }
    tell(host -> FromChild.newBuilder().setOpened(terms(host)));
    say(WideFleet::hello);
    say(_ -> FromAgent.newBuilder().setSubscribe(Subscribe.getDefaultInstance()));
    say(_ -> FromAgent.newBuilder().setJoin(Join.getDefaultInstance()));
    say(host -> FromAgent.newBuilder().setAmend(enrolment(host)));
    assertThat(leader.ledger.registry().tables())
        .hasSize(hosts)
        .allMatch(table -> table.getMembersCount() == 1);
  }

  /** One revoke goes out, and each feeder returns its hosts' answers. Returns its position. */
  long round(boolean withRenewals) {
    rounds++;
    leaderNanos += cpu(() -> leader.revoke(OnOneNode.LABS));
    long position = leader.ledger.position();
    pass(10);
    for (Feeder feeder : feeders) {
      byte[] answers = feeder.answers(position, withRenewals).toByteArray();
      followerNanos +=
          cpu(() -> {
            follower.core.received(feeder, assertDoesNotThrow(() -> FromAgent.parseFrom(answers)));
            follower.core.step();
          });
    }
    pass(1);
    pass(2);
    pass(10);
    pass(26);
    for (byte[] frames : sent) {
      Framing.unframe(frames, ToAgent.parser())
          .forEach(message -> hostsNamed += message.getChildren().getChildrenCount());
    }
    sent.clear();
    return position;
  }

  /** Takes one step on each node. */
  private void pass(int millis) {
    leader.standStill(Duration.ofMillis(millis - 1));
    follower.standStill(Duration.ofNanos(leader.bootNanos() + 1_000_000 - follower.bootNanos()));
    List<PeerMessage> received = new ArrayList<>();
    leaderNanos +=
        cpu(() -> {
          for (byte[] bytes : toLeader) {
            received.add(assertDoesNotThrow(() -> PeerMessage.parseFrom(bytes)));
            leader.core.received("n2", received.getLast());
          }
          leader.pass(1);
        });
    toLeader.clear();
    received.forEach(onMessage);
    followerNanos +=
        cpu(() -> {
          for (; copied < leader.entries.size(); copied++) {
            Replica.Entry entry = leader.entries.get(copied);
            follower.apply(new Replica.Entry(entry.index(), entry.data().duplicate(), null));
          }
          follower.core.step();
        });
  }

  private static long cpu(Runnable work) {
    long before = THREADS.getCurrentThreadCpuTime();
    work.run();
    return THREADS.getCurrentThreadCpuTime() - before;
  }

  private void say(IntFunction<FromAgent.Builder> message) {
    tell(host -> FromChild.newBuilder().setMessage(message.apply(host)));
  }

  private void tell(IntFunction<FromChild.Builder> item) {
    for (Feeder feeder : feeders) {
      FromChildren.Builder items = FromChildren.newBuilder();
      for (int host = feeder.index; host < hosts; host += FEEDERS) {
        items.addItems(item.apply(host).setChild(host + 1));
      }
      follower.core.received(feeder, FromAgent.newBuilder().setChildren(items).build());
      pass(20);
      pass(20);
    }
    for (int host = 0; host < hosts; host++) {
      rosters[host] = leader.ledger.registry().roster(new TableKey("h" + host, host)).getVersion();
    }
  }

  private static HostTerms.Builder terms(int host) {
    return HostTerms.newBuilder().setName("h" + host).setId(Integer.toHexString(host));
  }

  private static FromAgent.Builder hello(int generation) {
    var hello = Hello.newBuilder().setVersion(AgentLink.VERSION).setGeneration(generation);
    return FromAgent.newBuilder().setHello(hello.setIncarnation(1));
  }

  private Amend.Builder enrolment(int host) {
    var info = ComponentInfo.newBuilder().setName("w").setKind("k").setOwner("o");
    var enrolment = Enrolment.newBuilder().setSlot(1).setInfo(info.setEnforcement("e"));
    return Amend.newBuilder().setRosterVersion(rosters[host]).addEnrol(enrolment);
  }

  @Override
  public void close() {
    leader.close();
    follower.close();
  }

  /** It reads nothing, and answers as if its hosts had been fed. */
  private final class Feeder implements AgentConnection {
    final int index;
    final ReportSummary clean = new ReportSummary();
    final Tally tally = new Tally(0, leader.ledger::position, leader.bootNanos());
    final Map<Integer, Tally.Seat> seats = new HashMap<>();

    Feeder(int index) {
      this.index = index;
      FromAgent.Builder hello = hello(index);
      hello.getHelloBuilder().setMerges(feedersMerge);
      follower.core.received(this, hello.build());
    }

    FromAgent answers(long position, boolean withRenewals) {
      GatheredRenewals renewals = new GatheredRenewals();
      FromChildren.Builder children = FromChildren.newBuilder();
      var report = Report.newBuilder().setSequence(rounds).setThrough(position);
      var renew = Renew.newBuilder().setRequest(leader.bootNanos()).setPosition(position);
      renew.setDigest(leader.ledger.recent().digest());
      for (int host = index; host < hosts; host += FEEDERS) {
        report.setAcknowledgedThrough(position - 1).setRosterVersion(rosters[host]);
        int child = host + 1;
        boolean asks = withRenewals && (host / FEEDERS + rounds) % ROUNDS_PER_RENEWAL == 0;
        if (feedersMerge) {
          tally.reported(seats.computeIfAbsent(child, _ -> seat(child)), report.build());
        } else {
          assertThat(clean.add(child, 0, report.build())).isTrue();
        }
        if (asks && feedersMerge) {
          renewals.add(child, 0, renew.getRequest(), renew.build(), "");
        } else if (asks) {
          children.addItemsBuilder().setChild(child).getMessageBuilder().setRenew(renew);
        }
      }
      if (feedersMerge) {
        children.setSummary(requireNonNull(tally.take(leader.bootNanos())));
        children.setAnsweredThrough(tally.answeredThrough()).addAllRenewals(renewals.take());
      }
      return FromAgent.newBuilder().setChildren(children.setClean(clean.take())).build();
    }

    private Tally.Seat seat(int child) {
      return tally.seat(child, 0, report -> assertThat(clean.add(child, 0, report)).isTrue());
    }

    @Override
    public String host() {
      return "f" + index;
    }

    @Override
    public String credential() {
      return "id-of-" + host();
    }

    @Override
    public boolean isFeeder() {
      return true;
    }

    @Override
    public void send(byte[] frames) {
      sent.add(frames);
    }

    @Override
    public boolean writable() {
      return true;
    }

    @Override
    public void close() {
      throw new AssertionError("the follower has closed " + host());
    }
  }
}
