package io.fenceline.raft.startup;

import static java.util.stream.Collectors.toUnmodifiableSet;

import com.google.common.collect.Maps;
import io.fenceline.raft.group.LocalNode;
import io.fenceline.raft.group.LogEnd;
import io.fenceline.raft.group.Member;
import io.fenceline.raft.group.Membership;
import io.fenceline.raft.storage.MarkProof;
import io.fenceline.raft.storage.RestartMark;
import io.fenceline.raft.transport.AdaptiveTimeout;
import io.fenceline.raft.transport.PeerTimings;
import io.fenceline.raft.transport.pb.PeerStateRequest;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the other nodes for their state until the {@link StartGate} can open, and answers when they
 * ask. It has no thread, socket or timer, so that a seeded test can run it.
 */
public final class StartupRecovery {
  public static final int PERIOD_MILLIS = 5;

  private static final Logger LOG = LoggerFactory.getLogger(StartupRecovery.class);
  private static final int ANSWER_TIMEOUT_MILLIS = PeerTimings.CONNECTION_SILENCE / 2;
  private static final int PAUSE_MILLIS = 20;
  private static final int PAUSE_WHILE_CATCHING_UP_MILLIS = 250;
  private static final int WARNING_MILLIS = 10_000;

  /** A host that has no parent dials each node within this time. */
  private static final int HOSTS_DIAL_MILLIS = 2_000;

  /** The node that it runs on. */
  public interface Node {
    long term();

    boolean isLeading();

    /** With all that the node may have promised, or committed as leader. */
    LogEnd logEnd();

    LogEnd syncedLogEnd();

    Membership membership();

    boolean isRepairing();

    /** Whose log it holds, or 0 if it cannot tell. */
    default long cluster() {
      return 0;
    }

    default Optional<Witness> furthestWitness() {
      return Optional.empty();
    }

    /** Whether it has been away for so long that its mark may be an old image's. */
    default boolean mayHaveRunUnseen() {
      return false;
    }

    /** From its {@link AdaptiveTimeout}. */
    int extraMillis();

    /** Replies once, from any thread, with nothing if there was no answer in time. */
    void ask(
        Member other,
        PeerStateRequest request,
        long timeoutMillis,
        Consumer<Optional<PeerState>> reply);

    void raiseTerm(long term);

    /** Has {@link #isRepairing} hold, over restarts too, until {@link #repaired}. */
    void beginRepair() throws IOException;

    void repaired() throws IOException;

    /** Waits as {@link Acquaintance#awaitMutual} does. Safety does not depend on it. */
    default void meetOthers() throws IOException {}

    /** Whether an operator has asked to start without the absent members. It must be answered. */
    boolean takeTrustRequest() throws IOException;

    /** An empty refusal agrees. */
    void answerTrustRequest(String refusal) throws IOException;
  }

  private record Arrival(Member from, Optional<PeerState> answer) {}

  private final LocalNode self;
  private final StartGate gate;
  private final RestartMark mark;
  private final Node node;
  private final LongSupplier millis;
  private volatile Set<Long> trusted = Set.of();

  /** Only the thread that calls {@link #step} uses the rest. */
  private Queue<Arrival> arrivals = new ConcurrentLinkedQueue<>();

  private Map<Member, PeerState> answers = Map.of();
  private Map<Member, PeerState> earlier = Map.of();
  private RecoveryQuorum.@Nullable Floor floor;
  private @Nullable Witness witnessBeforeRound;
  private @Nullable Long hostsHeardMillis;
  private boolean asking;
  private int unanswered;
  private long dueMillis;
  private long warnedMillis;

  public StartupRecovery(
      LocalNode self, StartGate gate, RestartMark mark, Node node, LongSupplier millis) {
    this.self = self;
    this.gate = gate;
    this.mark = mark;
    this.node = node;
    this.millis = millis;
    dueMillis = millis.getAsLong();
    warnedMillis = dueMillis;
  }

  public PeerState answer(String from, PeerStateRequest request) {
    mark.peerStarting(from, request);
    return state();
  }

  /** One thread calls this every period, until the gate is open. */
  public void step() throws IOException {
    long nowMillis = millis.getAsLong();
    if (!asking && nowMillis >= dueMillis) {
      startRound(nowMillis);
    }
    if (asking) {
      continueRound(nowMillis);
    }
    if (floor != null && node.syncedLogEnd().reaches(floor.last())) {
      node.repaired();
      mark.open(node.membership());
      gate.catchUp(floor.term());
      node.meetOthers();
      gate.open(floor.term());
      LOG.info("{}: the start gate is open, in term {}", self.name(), node.term());
    } else if (floor != null) {
      gate.learn(floor, task());
    } else if (nowMillis - warnedMillis >= WARNING_MILLIS) {
      warnedMillis = nowMillis;
      LOG.warn("{}: {}", self.name(), gate.trouble());
    }
  }

  private PeerState state() {
    boolean learned = gate.isLearned();
    long termBefore = node.term();
    boolean leading = node.isLeading();
    LogEnd last = node.logEnd();
    Membership membership = node.membership();
    long term = node.term();
    return new PeerState(
        self.incarnation(),
        term,
        last,
        learned,
        leading && term == termBefore && last.term() == term,
        node.isRepairing(),
        membership,
        mark.proof(),
        trusted,
        node.cluster());
  }

  /** Asks everyone who may be a member. */
  private void startRound(long nowMillis) {
    earlier = answers;
    witnessBeforeRound = node.furthestWitness().orElse(null);
    answers = new HashMap<>(Map.of(self.member(), state()));
    Set<Member> others = new HashSet<>(self.configured().all());
    earlier.values().forEach(answer -> others.addAll(answer.membership().all()));
    others.remove(self.member());
    long timeoutMillis = (long) ANSWER_TIMEOUT_MILLIS + node.extraMillis();
    Queue<Arrival> round = new ConcurrentLinkedQueue<>();
    arrivals = round;
    asking = true;
    unanswered = others.size();
    dueMillis = nowMillis + 2 * timeoutMillis;
    for (Member other : others) {
      node.ask(other, mark.request(), timeoutMillis, got -> round.add(new Arrival(other, got)));
    }
  }

  /** A round ends as soon as its answers are enough. */
  private void continueRound(long nowMillis) throws IOException {
    for (Arrival next = arrivals.poll(); next != null; next = arrivals.poll()) {
      unanswered--;
      if (next.answer().isPresent()) {
        answers.put(next.from(), next.answer().get());
      }
    }
    SameCluster same = SameCluster.as(self.member(), answers);
    RecoveryQuorum.Outcome outcome = RecoveryQuorum.decide(self.member(), same.answers(), earlier);
    if (floor == null && outcome instanceof RecoveryQuorum.Floor own && own.byMark()) {
      outcome = againstHosts(own, same.answers(), nowMillis);
    }
    if (outcome instanceof RecoveryQuorum.Waiting && unanswered > 0 && nowMillis < dueMillis) {
      return;
    }
    if (outcome instanceof RecoveryQuorum.Waiting && floor == null && node.takeTrustRequest()) {
      outcome = trust(same.answers());
    }
    switch (outcome) {
      case RecoveryQuorum.Floor next when floor != null -> lower(floor, next);
      case RecoveryQuorum.Floor next when self.isUnaddedJoiner(next.last()) ->
          gate.stayShut("waiting for a cluster to join, or for a node that has the restored data");
      case RecoveryQuorum.Floor next -> learn(next);
      case RecoveryQuorum.Waiting waiting when floor == null ->
          gate.stayShut(same.explain(waiting.reason()));
      case RecoveryQuorum.Waiting _ -> {}
    }
    asking = false;
    dueMillis = nowMillis + (floor == null ? PAUSE_MILLIS : PAUSE_WHILE_CATCHING_UP_MILLIS);
  }

  /**
   * An image of a machine holds a mark that agrees with its disk. But a host hears only of entries
   * that a majority has, so it can show that a disk is old. Beside an absent member, a node that
   * has long been away waits for the hosts' word. Without a leader they have lost their leases
   * anyway.
   */
  private RecoveryQuorum.Outcome againstHosts(
      RecoveryQuorum.Floor own, Map<Member, PeerState> running, long nowMillis) {
    Membership members = node.membership();
    Witness witness = witnessBeforeRound;
    if (witness != null && own.last().index() < witness.index()) {
      // A node that knows of its own loss lacks entries without any mark's being false.
      var lacking =
          Maps.filterValues(
              running,
              each ->
                  each.proof().disk() == MarkProof.Disk.CURRENT
                      && each.last().index() < witness.index());
      if (members.isQuorum(lacking::containsKey)) {
        RecoveryQuorum.Outcome other = RecoveryQuorum.withoutMark(self.member(), running, earlier);
        return other instanceof RecoveryQuorum.Floor
            ? other
            : new RecoveryQuorum.Waiting(
                "%s has heard of accepted entries that a majority of the nodes lacks, so one of their disks is old. Start the absent nodes"
                    .formatted(witness.name()));
      }
    }
    if (!node.mayHaveRunUnseen()
        || running.keySet().containsAll(members.all())
        || running.values().stream().anyMatch(PeerState::leading)) {
      return own;
    }
    if (hostsHeardMillis == null) {
      hostsHeardMillis = nowMillis + HOSTS_DIAL_MILLIS;
    }
    return nowMillis >= hostsHeardMillis
            && node.furthestWitness().equals(Optional.ofNullable(witness))
        ? own
        : new RecoveryQuorum.Waiting("asking the hosts what they have heard");
  }

  /**
   * An operator's trust applies to the incarnations that answer now, which learn of it from this
   * node.
   */
  private RecoveryQuorum.Outcome trust(Map<Member, PeerState> running) throws IOException {
    RecoveryQuorum.Outcome outcome = RecoveryQuorum.fromRunning(running, earlier);
    Witness witness = node.furthestWitness().orElse(null);
    if (outcome instanceof RecoveryQuorum.Floor longest
        && witness != null
        && witness.index() > longest.last().index()) {
      outcome =
          new RecoveryQuorum.Waiting(
              "%s has heard of accepted entries that no running node has, so one of their disks is old. Start an absent node, or restore from a backup"
                  .formatted(witness.name()));
    }
    if (outcome instanceof RecoveryQuorum.Floor) {
      trusted = running.values().stream().map(PeerState::incarnation).collect(toUnmodifiableSet());
      LOG.warn("{}: an operator has started the log from {}", self.name(), running.keySet());
    }
    node.answerTrustRequest(
        outcome instanceof RecoveryQuorum.Waiting waiting ? waiting.reason() : "");
    return outcome;
  }

  private void learn(RecoveryQuorum.Floor first) throws IOException {
    // Once it has a term and some entries, nothing else would show that its disk had been emptied.
    if (RecoveryQuorum.isBlank(state()) && first.last().index() > first.last().term()) {
      node.beginRepair();
    }
    node.raiseTerm(first.term());
    adopt(first);
  }

  /** Any floor is enough by itself. A lower one helps if the first came from a node now gone. */
  private void lower(RecoveryQuorum.Floor old, RecoveryQuorum.Floor next) {
    if (!next.last().reaches(old.last())) {
      adopt(new RecoveryQuorum.Floor(old.term(), next.last(), false));
    }
  }

  private void adopt(RecoveryQuorum.Floor next) {
    floor = next;
    mark.learn(next, node.term(), node.syncedLogEnd(), node.membership());
    gate.learn(next, task());
  }

  private String task() {
    return self.isUnaddedJoiner(node.syncedLogEnd()) ? "waiting to be added" : "catching up";
  }
}
