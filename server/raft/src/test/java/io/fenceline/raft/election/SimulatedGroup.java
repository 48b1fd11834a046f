package io.fenceline.raft.election;

import io.fenceline.harness.Latency;
import io.fenceline.raft.election.Election.Role;
import io.fenceline.raft.group.LogEnd;
import io.fenceline.raft.group.Member;
import io.fenceline.raft.group.Membership;
import io.fenceline.raft.transport.AdaptiveTimeout;
import io.fenceline.raft.transport.RoundTrip;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Real {@link Election}s and {@link AdaptiveTimeout}s on a simulated clock and network. The Raft
 * library is replaced by its rules for pre-votes, votes and heartbeats.
 */
final class SimulatedGroup {
  private static final int HEARTBEAT_MILLIS = 40;
  private static final int PULSE_MILLIS = 25;

  private record Event(long millis, long order, Runnable action) {}

  final List<Node> nodes;
  final Random random;
  Latency lag = new Latency(0, 1, 0);
  int syncMillis = 3;

  private final Membership membership;
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::millis).thenComparingLong(Event::order));
  private final Map<List<Object>, Long> lastArrivals = new HashMap<>();
  private long nowMillis;
  private long order;

  SimulatedGroup(int size, long seed) {
    random = new Random(seed);
    nodes = IntStream.rangeClosed(1, size).mapToObj(Node::new).toList();
    membership =
        new Membership(
            nodes.stream().map(node -> node.member).collect(Collectors.toSet()), Set.of());
    for (Node node : nodes) {
      node.every(Election.PERIOD_MILLIS, node::step);
      node.every(PULSE_MILLIS, node::askAll);
      node.every(HEARTBEAT_MILLIS, node::sendHeartbeats);
    }
  }

  /** Returns how long it took, or the limit. */
  long runUntil(BooleanSupplier done, long limitMillis) {
    long startMillis = nowMillis;
    while (!done.getAsBoolean() && nowMillis - startMillis < limitMillis) {
      Event next = events.remove();
      nowMillis = next.millis();
      next.action().run();
    }
    return Math.min(nowMillis - startMillis, limitMillis);
  }

  void run(long millis) {
    runUntil(() -> false, millis);
  }

  long term() {
    return nodes.stream().mapToLong(node -> node.term).max().orElseThrow();
  }

  /** The running leader whose first entry is on a majority, or null. */
  Node leader() {
    return nodes.stream()
        .filter(node -> node.running && node.role == Role.LEADER)
        .filter(leader ->
            nodes.stream().filter(node -> node.running && node.last.term() == leader.term).count()
                > nodes.size() / 2)
        .findAny()
        .orElse(null);
  }

  private void after(long millis, Runnable action) {
    events.add(new Event(nowMillis + millis, order++, action));
  }

  final class Node implements Election.Node {
    final Member member;
    LogEnd last = LogEnd.EMPTY;
    boolean running = true;
    boolean preferred;

    /** Its place on a line, as the time that a packet takes from the origin. */
    int placeMillis;

    final Set<Member> closed = new HashSet<>();
    final Set<Node> deafTo = new HashSet<>();

    private final Election election;
    private final AdaptiveTimeout timeout = new AdaptiveTimeout();
    private final Map<Member, Election.Report> reports = new HashMap<>();
    private final Map<Member, RoundTrip> roundTrips = new HashMap<>();
    private final Set<Node> asking = new HashSet<>();
    private final Set<Node> beating = new HashSet<>();
    private final Set<Node> confirmers = new HashSet<>();
    private final List<Runnable> whilePaused = new ArrayList<>();
    private Role role = Role.FOLLOWER;
    private long term;
    private Node vote;

    private Node(int number) {
      member = new Member("n" + number, "host:" + number);
      election = new Election(member, this, () -> nowMillis);
    }

    void kill() {
      running = false;
      for (Node other : nodes) {
        send(other, "control", () -> other.closed.add(member));
      }
    }

    void sendEntries(Node to, int count) {
      LogEnd end = new LogEnd(term, last.index() + count);
      send(
          to,
          "entries",
          () -> {
            to.election.heard(member, end.term());
            to.last = end;
          });
    }

    void delayTo(Node to, int millis) {
      lastArrivals.put(List.of(this, to, "entries"), nowMillis + millis);
    }

    void resume() {
      running = true;
      whilePaused.forEach(action -> after(1 + random.nextInt(10), action));
      whilePaused.clear();
    }

    @Override
    public Role role() {
      return role;
    }

    @Override
    public long term() {
      return term;
    }

    @Override
    public Membership membership() {
      return membership;
    }

    @Override
    public int extraMillis() {
      return timeout.extraMillis();
    }

    @Override
    public boolean isConnected(Member other) {
      return !closed.contains(other);
    }

    @Override
    public Election.Report own() {
      return new Election.Report(last, true, preferred, 0, 0, 0);
    }

    @Override
    public Election.Report report(Member other) {
      return reports.get(other);
    }

    @Override
    public void askAll() {
      long askedMillis = nowMillis;
      toOthers(other -> {
        if (asking.add(other)) {
          send(
              other,
              "control",
              () -> {
                LogEnd end = other.last;
                other.send(this, "control", () -> answered(other, end, askedMillis));
              });
        }
      });
    }

    private void answered(Node other, LogEnd end, long askedMillis) {
      asking.remove(other);
      RoundTrip trip =
          roundTrips
              .getOrDefault(other.member, RoundTrip.UNKNOWN)
              .with((nowMillis - askedMillis) * 1_000_000);
      roundTrips.put(other.member, trip);
      reports.put(
          other.member,
          new Election.Report(
              end, true, other.preferred, askedMillis, nowMillis, trip.longMillis()));
      timeout.adjust(
          roundTrips.keySet().stream()
              .filter(each -> nowMillis - reports.get(each).answeredMillis() < 1_000)
              .map(roundTrips::get)
              .toList(),
          nodes.size());
    }

    @Override
    public void campaign(Role from) {
      role = Role.FOLLOWER;
      confirmers.clear();
      confirmers.add(this);
      long inTerm = term;
      LogEnd end = last;
      toOthers(other ->
          send(
              other,
              "control",
              () -> {
                if (other.role != Role.LEADER
                    && other.election.grantsPreVotes()
                    && other.term <= inTerm
                    && end.reaches(other.last)) {
                  other.send(this, "control", () -> preVoted(other, inTerm));
                }
              }));
    }

    private void preVoted(Node by, long inTerm) {
      if (role == Role.FOLLOWER && term == inTerm && wins(by)) {
        role = Role.CANDIDATE;
        vote = this;
        confirmers.clear();
        confirmers.add(this);
        long next = ++term;
        after(
            syncMillis,
            () -> toOthers(other -> send(other, "control", () -> other.asked(this, next))));
      }
    }

    private void asked(Node by, long inTerm) {
      moveTo(inTerm);
      if (term == inTerm && vote == null && by.last.reaches(last)) {
        vote = by;
        // The candidate confirms each vote, which takes another round trip.
        long confirmMillis = lag.drawMillis(random) + (long) lag.drawMillis(random);
        after(
            2L * syncMillis + confirmMillis,
            () -> send(by, "control", () -> by.voted(this, inTerm)));
      }
    }

    private void voted(Node by, long inTerm) {
      if (role == Role.CANDIDATE && term == inTerm && wins(by)) {
        role = Role.LEADER;
        last = new LogEnd(term, last.index() + 1);
        sendHeartbeats();
      }
    }

    private boolean wins(Node backer) {
      return confirmers.add(backer) && confirmers.size() > nodes.size() / 2;
    }

    private void moveTo(long later) {
      if (later > term) {
        term = later;
        role = Role.FOLLOWER;
        vote = null;
      }
    }

    /** As in the library, a follower has one heartbeat out at a time. */
    private void sendHeartbeats() {
      long inTerm = term;
      toOthers(other -> {
        if (role == Role.LEADER && beating.add(other)) {
          send(other, "entries", () -> other.heartbeat(this, inTerm));
        }
      });
    }

    private void heartbeat(Node from, long inTerm) {
      election.heard(from.member, inTerm);
      moveTo(inTerm);
      if (term == inTerm) {
        role = Role.FOLLOWER;
        last = from.last;
      }
      long ownTerm = term;
      send(
          from,
          "entries",
          () -> {
            from.beating.remove(this);
            from.moveTo(ownTerm);
          });
    }

    private void step() {
      election.step();
    }

    private void toOthers(Consumer<Node> action) {
      nodes.stream().filter(other -> other != this).forEach(action);
    }

    /** A connection keeps its order, so a packet that is sent again holds up those behind it. */
    private void send(Node to, String lane, Runnable action) {
      long dueMillis =
          lastArrivals.merge(
              List.of(this, to, lane),
              nowMillis + lag.drawMillis(random) + Math.abs(placeMillis - to.placeMillis),
              Math::max);
      after(
          dueMillis - nowMillis,
          () -> {
            if (to.deafTo.contains(this)) {
              return;
            }
            if (to.running) {
              action.run();
            } else {
              to.whilePaused.add(action);
            }
          });
    }

    private void every(int millis, Runnable action) {
      after(1 + random.nextInt(millis), () -> repeat(millis, action));
    }

    private void repeat(int millis, Runnable action) {
      if (running) {
        action.run();
      }
      after(millis, () -> repeat(millis, action));
    }
  }
}
