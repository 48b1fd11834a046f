package io.fenceline.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.fenceline.raft.pb.Kind;
import io.fenceline.raft.pb.SurveyAnswer;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Surveys the other nodes until the {@link Gate} can open, and answers their surveys. */
final class Gatekeeper {
  private static final Logger LOG = LoggerFactory.getLogger(Gatekeeper.class);
  private static final int ANSWER_TIMEOUT_MILLIS = 500;
  private static final int PAUSE_MILLIS = 20;
  private static final int POLL_MILLIS = 5;
  private static final int POLLS_PER_ROUND = 50;
  private static final int ROUNDS_PER_WARNING = 500;

  private final Self self;
  private final Gate gate;
  private final Engine engine;
  private final Peers peers;
  private final Patience patience;
  private final DataDirectory directory;

  /** The latest round's answers. Only the thread in {@link #openGate} uses them. */
  private Map<Member, Standing> answers = Map.of();

  Gatekeeper(
      Self self,
      Gate gate,
      Engine engine,
      Peers peers,
      DataDirectory directory,
      Patience patience) {
    this.patience = patience;
    this.self = self;
    this.gate = gate;
    this.engine = engine;
    this.peers = peers;
    this.directory = directory;
  }

  Standing standing() {
    boolean learned = gate.isLearned();
    long termBefore = engine.term();
    boolean leading = engine.isLeading();
    LogEnd last = engine.logEnd();
    Membership membership = engine.membership();
    long term = engine.term();
    return new Standing(
        self.incarnation(),
        term,
        last,
        learned,
        leading && term == termBefore && last.term() == term,
        directory.isRepairing(),
        membership);
  }

  /** Blocks until the gate is open. */
  void openGate() throws IOException, InterruptedException {
    Survey.Floor floor = awaitFloor();
    engine.raiseTerm(floor.term());
    gate.learn(floor, task());
    for (long polls = 1; !engine.syncedLogEnd().reaches(floor.last()); polls++) {
      Thread.sleep(POLL_MILLIS);
      // Any floor is enough by itself. A lower one helps if the first came from a node now gone.
      if (polls % POLLS_PER_ROUND == 0
          && nextRound() instanceof Survey.Floor next
          && !next.last().reaches(floor.last())) {
        floor = new Survey.Floor(floor.term(), next.last());
      }
      gate.learn(floor, task());
    }
    directory.repaired();
    gate.open(floor.term());
    LOG.info("{}: the start gate is open, in term {}", self.name(), engine.term());
  }

  private String task() {
    return self.isNewcomer(engine.logEnd()) ? "waiting to be added" : "catching up";
  }

  private Survey.Floor awaitFloor() throws InterruptedException {
    for (long round = 1; ; round++) {
      switch (nextRound()) {
        case Survey.Floor floor when self.isNewcomer(floor.last()) ->
            gate.stayShut("waiting for a cluster to join");
        case Survey.Floor floor -> {
          return floor;
        }
        case Survey.Waiting waiting -> gate.stayShut(waiting.reason());
      }
      if (round % ROUNDS_PER_WARNING == 0) {
        LOG.warn("{}: {}", self.name(), gate.trouble());
      }
    }
  }

  /** Asks everyone who may be a member, and stops listening as soon as the answers are enough. */
  private Survey.Outcome nextRound() throws InterruptedException {
    Thread.sleep(PAUSE_MILLIS);
    Map<Member, Standing> earlier = answers;
    answers = new HashMap<>(Map.of(self.member(), standing()));
    Set<Member> others = new HashSet<>(self.configured().all());
    earlier.values().forEach(answer -> others.addAll(answer.membership().all()));
    others.remove(self.member());

    BlockingQueue<Map<Member, Standing>> arrivals = new LinkedBlockingQueue<>();
    others.forEach(other -> ask(other, arrivals));
    Survey.Outcome outcome = Survey.decide(self.member(), answers, earlier);
    for (int left = others.size(); left > 0; left--) {
      Map<Member, Standing> arrival = arrivals.poll(2 * answerMillis(), MILLISECONDS);
      answers.putAll(arrival == null ? Map.of() : arrival);
      outcome = Survey.decide(self.member(), answers, earlier);
      if (outcome instanceof Survey.Floor) {
        break;
      }
    }
    return outcome;
  }

  private long answerMillis() {
    return (long) ANSWER_TIMEOUT_MILLIS + patience.extraMillis();
  }

  private void ask(Member other, BlockingQueue<Map<Member, Standing>> arrivals) {
    peers
        .link(other, Peers.Lane.CONTROL)
        .call(
            Kind.KIND_SURVEY,
            ByteString.EMPTY,
            answerMillis(),
            Reply.of(
                body -> arrivals.add(Map.of(other, Standing.of(SurveyAnswer.parseFrom(body)))),
                failure -> arrivals.add(Map.of())));
  }
}
