package io.fenceline.log.time;

import static java.util.stream.Collectors.toSet;

import io.fenceline.log.feed.AgentConnection;
import io.fenceline.log.ledger.Registry;
import io.fenceline.protocol.pb.ClockAnswer;
import io.fenceline.protocol.pb.ClockQuestion;
import io.fenceline.protocol.pb.ClockSample;
import io.fenceline.protocol.pb.ClockSamples;
import io.fenceline.protocol.pb.PeerMessage;
import io.fenceline.protocol.pb.TableRow;
import io.fenceline.protocol.pb.ToAgent;
import io.fenceline.raft.time.Interval;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Keeps the {@link HostClockSamples} up to date. It asks the connected hosts one at a time, in
 * random order, so its cost does not grow with the fleet, and asks the other nodes what they have
 * heard. A follower that gives no receipt its time needs no narrow readings, and asks less often.
 */
public final class HostClockPoller {
  private static final long TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
  private static final long PEERS_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long LONGEST_ROUND_TRIP_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final HostClockSamples hostClocks;
  private final long clockId;
  private final RandomGenerator random;
  private final Consumer<PeerMessage.Builder> toPeers;
  private final List<AgentConnection> round = new ArrayList<>();
  private long turnNanos;
  private long roundNanos;
  private long peersNanos;
  private long registryVersion = -1;
  private boolean hasHosts;

  public HostClockPoller(
      HostClockSamples hostClocks,
      long clockId,
      RandomGenerator random,
      Consumer<PeerMessage.Builder> toPeers,
      long nowNanos) {
    this.hostClocks = hostClocks;
    this.clockId = clockId;
    this.random = random;
    this.toPeers = toPeers;
    turnNanos = nowNanos - TURN_NANOS;
    roundNanos = nowNanos - ROUND_NANOS;
    peersNanos = nowNanos - PEERS_NANOS;
  }

  public void step(Set<AgentConnection> connected, boolean mayLead, long nowNanos) {
    boolean urgent = mayLead || hostClocks.areWanted(nowNanos);
    if (nowNanos - turnNanos < (urgent ? TURN_NANOS : ROUND_NANOS)) {
      return;
    }
    turnNanos = nowNanos;
    ClockQuestion question =
        ClockQuestion.newBuilder().setClockId(clockId).setAskedNanos(nowNanos).build();
    if (round.isEmpty() && nowNanos - roundNanos >= ROUND_NANOS) {
      roundNanos = nowNanos;
      round.addAll(connected);
      Collections.shuffle(round, random);
    }
    askNextHost(connected, question);
    long usualNanos = urgent ? PEERS_NANOS : 2 * PEERS_NANOS;
    if (nowNanos - peersNanos
        >= (hasHosts && hostClocks.isEmpty(nowNanos) ? ROUND_NANOS : usualNanos)) {
      peersNanos = nowNanos;
      toPeers.accept(PeerMessage.newBuilder().setClockQuestion(question));
    }
  }

  /** Call this every so often, so that hosts that have left stop counting. */
  public void follow(Registry registry) {
    if (registry.version() != registryVersion) {
      registryVersion = registry.version();
      hasHosts = !registry.tables().isEmpty();
      hostClocks.setRegistered(registry.tables().stream().map(TableRow::getHost).collect(toSet()));
    }
  }

  /** Returns how long the answer took, unless the question was not this node's. */
  public OptionalLong answered(String host, ClockAnswer answer, long nowNanos) {
    Interval time = new Interval(answer.getWallMicros(), answer.getWallMicros());
    ClockSample sample = ClockSample.newBuilder().setHost(host).setTime(time.toMoment()).build();
    return add(answer.getQuestion(), List.of(sample), nowNanos);
  }

  public OptionalLong answered(ClockSamples samples, long nowNanos) {
    return add(samples.getQuestion(), samples.getSamplesList(), nowNanos);
  }

  public ClockSamples answer(ClockQuestion question, long nowNanos) {
    return ClockSamples.newBuilder()
        .setQuestion(question)
        .addAllSamples(hostClocks.samples(nowNanos))
        .build();
  }

  private void askNextHost(Set<AgentConnection> connected, ClockQuestion question) {
    while (!round.isEmpty()) {
      AgentConnection link = round.removeLast();
      if (connected.contains(link) && link.writable()) {
        link.send(ToAgent.newBuilder().setClockQuestion(question).build());
        return;
      }
    }
  }

  private OptionalLong add(ClockQuestion question, List<ClockSample> heard, long nowNanos) {
    long tookNanos = nowNanos - question.getAskedNanos();
    if (question.getClockId() != clockId || tookNanos < 0) {
      return OptionalLong.empty();
    }
    hostClocks.add(heard, question.getAskedNanos(), nowNanos);
    return OptionalLong.of(Math.min(tookNanos, LONGEST_ROUND_TRIP_NANOS));
  }
}
