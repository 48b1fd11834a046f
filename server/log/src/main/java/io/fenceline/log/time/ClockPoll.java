package io.fenceline.log.time;

import io.fenceline.log.feed.AgentConnection;
import io.fenceline.protocol.pb.ClockAnswer;
import io.fenceline.protocol.pb.ClockQuestion;
import io.fenceline.protocol.pb.PeerMessage;
import io.fenceline.protocol.pb.Testimony;
import io.fenceline.protocol.pb.ToAgent;
import io.fenceline.protocol.pb.Witness;
import io.fenceline.raft.time.Interval;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Keeps the {@link Witnesses} up to date. It asks the connected hosts one at a time, in random
 * order, so its cost does not grow with the fleet, and asks the other nodes what they have heard.
 */
public final class ClockPoll {
  private static final long TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
  private static final long PEERS_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final Witnesses witnesses;
  private final long clockId;
  private final RandomGenerator random;
  private final Consumer<PeerMessage.Builder> toPeers;
  private final List<AgentConnection> round = new ArrayList<>();
  private long turnNanos;
  private long roundNanos;
  private long peersNanos;

  public ClockPoll(
      Witnesses witnesses,
      long clockId,
      RandomGenerator random,
      Consumer<PeerMessage.Builder> toPeers,
      long nowNanos) {
    this.witnesses = witnesses;
    this.clockId = clockId;
    this.random = random;
    this.toPeers = toPeers;
    turnNanos = nowNanos - TURN_NANOS;
    roundNanos = nowNanos - ROUND_NANOS;
    peersNanos = nowNanos - PEERS_NANOS;
  }

  public void step(Set<AgentConnection> connected, long nowNanos) {
    if (nowNanos - turnNanos < TURN_NANOS) {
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
    if (nowNanos - peersNanos >= (witnesses.isEmpty(nowNanos) ? ROUND_NANOS : PEERS_NANOS)) {
      peersNanos = nowNanos;
      toPeers.accept(PeerMessage.newBuilder().setClockQuestion(question));
    }
  }

  public void answered(String host, ClockAnswer answer, long nowNanos) {
    Interval time = new Interval(answer.getWallMicros(), answer.getWallMicros());
    Witness witness = Witness.newBuilder().setHost(host).setTime(time.toMoment()).build();
    add(answer.getQuestion(), List.of(witness), nowNanos);
  }

  public void answered(Testimony testimony, long nowNanos) {
    add(testimony.getQuestion(), testimony.getWitnessesList(), nowNanos);
  }

  public Testimony answer(ClockQuestion question, long nowNanos) {
    return Testimony.newBuilder()
        .setQuestion(question)
        .addAllWitnesses(witnesses.testify(nowNanos))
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

  private void add(ClockQuestion question, List<Witness> heard, long nowNanos) {
    if (question.getClockId() == clockId) {
      witnesses.add(heard, question.getAskedNanos(), nowNanos);
    }
  }
}
