package io.fenceline.raft.startup;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import io.fenceline.raft.group.LocalNode;
import io.fenceline.raft.group.LogEnd;
import io.fenceline.raft.group.Member;
import io.fenceline.raft.group.Membership;
import io.fenceline.raft.storage.MarkProof;
import io.fenceline.raft.storage.RestartMark;
import io.fenceline.raft.storage.pb.Mark;
import io.fenceline.raft.transport.pb.PeerStateRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Real {@link StartupRecovery}s, {@link StartGate}s and {@link RestartMark}s on a simulated clock,
 * network and disks. Raft is reduced to elections that take one step, and entries that go to one
 * node at a time. It fails as soon as a leader lacks a committed entry.
 */
final class SimulatedGates {
  /** A log is the term of each entry. */
  record Disk(long term, List<Long> log, Mark stopMark) {
    static final Disk EMPTY = new Disk(0, List.of(), null);
  }

  private record Event(long millis, Runnable action) {}

  final List<Node> nodes;
  final Random random;
  List<Long> committed = List.of();
  int passesByMark;

  private final Membership members;
  private final List<Event> events = new ArrayList<>();
  private final Set<Long> ledTerms = new HashSet<>();
  private long nowMillis;

  SimulatedGates(int size, long seed) {
    random = new Random(seed);
    nodes = IntStream.rangeClosed(1, size).mapToObj(Node::new).toList();
    members =
        new Membership(
            nodes.stream().map(node -> node.member).collect(Collectors.toSet()), Set.of());
    nodes.forEach(Node::start);
  }

  void run(int millis) {
    for (long endMillis = nowMillis + millis; nowMillis < endMillis; ) {
      nowMillis += StartupRecovery.PERIOD_MILLIS;
      List<Event> due = events.stream().filter(event -> event.millis() <= nowMillis).toList();
      events.removeIf(event -> event.millis() <= nowMillis);
      due.forEach(event -> event.action().run());
      for (Node node : nodes) {
        if (node.run != null) {
          node.run.step(nodes.get(random.nextInt(nodes.size())));
        }
      }
    }
  }

  /** Whether more entries commit within so long. */
  boolean commitsWithin(int millis) {
    run(millis / 2);
    int before = committed.size();
    run(millis / 2);
    return committed.size() > before;
  }

  final class Node {
    final Member member;

    /** The mark in the memory of each machine that the node has run on. */
    final Map<Integer, Mark> memories = new HashMap<>();

    int machine;
    int side;
    Disk disk = Disk.EMPTY;
    boolean lost;

    /** It answers start-up queries, and its own go unanswered. */
    boolean cannotDial;

    Run run;

    private Node(int number) {
      member = new Member("n" + number, "host:" + number);
    }

    void start() {
      run = new Run(this);
    }

    void crash() {
      run = null;
    }

    void stop() {
      Map<String, Long> silentMillis = new HashMap<>();
      run.answeredMillis.forEach((other, millis) ->
          silentMillis.put(
              other.member.name(),
              nowMillis - millis + (other.run == null ? RestartMark.ANSWERING_MILLIS : 0)));
      disk = new Disk(disk.term(), disk.log(), run.mark.end(silentMillis));
      run = null;
    }

    void reboot() {
      memories.remove(machine);
    }

    void replaceDisk(Disk copy) {
      disk = copy;
      lost = true;
    }

    private boolean reaches(Node other) {
      return other != this && run != null && other.run != null && other.side == side;
    }
  }

  final class Run implements StartupRecovery.Node {
    final StartGate gate = new StartGate();
    boolean trustAsked;
    String trustAnswer;

    private final Node node;
    private final RestartMark mark;
    private final StartupRecovery keeper;
    private final Map<Node, Integer> acknowledged = new HashMap<>();
    private final Map<Node, Long> answeredMillis = new LinkedHashMap<>();
    private boolean leading;
    private long heardMillis = nowMillis;

    private Run(Node node) {
      this.node = node;
      int machine = node.machine;
      mark =
          new RestartMark(
              node.memories.get(machine),
              node.disk.stopMark(),
              random,
              next -> node.memories.put(machine, next));
      node.disk = new Disk(term(), node.disk.log(), null);
      mark.check(term(), logEnd());
      LocalNode self = new LocalNode(node.member, random.nextLong(), members, false);
      keeper = new StartupRecovery(self, gate, mark, this, () -> nowMillis);
    }

    private void step(Node other) {
      if (!gate.isOpen()) {
        boolean wasShut = !gate.isLearned();
        try {
          keeper.step();
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
        boolean someAbsent = nodes.stream().filter(node::reaches).count() <= nodes.size() / 2;
        passesByMark += wasShut && gate.isOpen() && someAbsent ? 1 : 0;
      }
      if (node.reaches(other) && other.run.gate.isLearned()) {
        long lineage = other.run.mark.lineage();
        Consumer<Long> probe = mark.expectLineage(other.member.name());
        later(() -> probe.accept(lineage));
        answeredMillis.put(other, nowMillis);
        if (leading) {
          replicate(other);
        }
      }
      if (other != node && mark.wantsHearsayOf(other.member)) {
        inquire(other);
      }
      if (!leading && nowMillis - heardMillis > 100 && random.nextInt(4) == 0) {
        campaign();
      }
    }

    private void inquire(Node absent) {
      Consumer<Map<Member, MarkProof>> taker = mark.expectHearsay(absent.member);
      Map<Member, MarkProof> proofs = new LinkedHashMap<>();
      for (Node other : nodes) {
        later(() -> {
          if (node.reaches(other) && other.run.gate.isOpen()) {
            proofs.put(other.member, other.run.mark.proof());
            later(() -> taker.accept(proofs));
          }
        });
      }
    }

    private void campaign() {
      long next = term() + 1;
      RequestVoteRequest request =
          RequestVoteRequest.newBuilder()
              .setTerm(next)
              .setLastLogTerm(logEnd().term())
              .setLastLogIndex(logEnd().index())
              .buildPartial();
      List<Run> voters = new ArrayList<>(List.of(this));
      nodes.stream().filter(node::reaches).forEach(other -> voters.add(other.run));
      voters.forEach(voter -> raiseTerm(gate.isLearned() ? voter.term() : 0));
      voters.removeIf(voter ->
          !voter.gate.admits(request) || voter.term() >= next || !logEnd().reaches(voter.logEnd()));
      if (voters.contains(this) && voters.size() > nodes.size() / 2) {
        voters.forEach(voter -> voter.raiseTerm(next));
        assertThat(ledTerms.add(next)).as("one leader in term %d", next).isTrue();
        assertThat(node.disk.log().stream().limit(committed.size()))
            .as("the log of %s", node.member)
            .containsExactlyElementsOf(committed);
        leading = true;
        acknowledged.clear();
        append();
      }
    }

    private void append() {
      List<Long> log = new ArrayList<>(node.disk.log());
      log.add(term());
      store(log);
    }

    private void replicate(Node to) {
      if (to.run.term() > term()) {
        raiseTerm(to.run.term());
        return;
      }
      if (random.nextInt(4) == 0) {
        append();
      }
      to.run.raiseTerm(term());
      to.run.heardMillis = nowMillis;
      to.run.store(node.disk.log());
      acknowledged.put(to, node.disk.log().size());
      int size =
          acknowledged.values().stream()
              .sorted((a, b) -> b - a)
              .skip(nodes.size() / 2 - 1L)
              .findFirst()
              .orElse(0);
      if (size > 0) {
        List<Long> log = node.disk.log().subList(0, size);
        int shared = Math.min(size, committed.size());
        assertThat(log.subList(0, shared)).isEqualTo(committed.subList(0, shared));
        committed = size > committed.size() ? log : committed;
      }
    }

    private void store(List<Long> log) {
      node.disk = new Disk(term(), log, null);
      mark.synced(logEnd(), members);
    }

    private void later(Runnable action) {
      int delayMillis = random.nextInt(20) == 0 ? random.nextInt(200) : random.nextInt(5);
      events.add(
          new Event(
              nowMillis + delayMillis,
              () -> {
                if (node.run == this) {
                  action.run();
                }
              }));
    }

    @Override
    public long term() {
      return node.disk.term();
    }

    @Override
    public boolean isLeading() {
      return leading;
    }

    @Override
    public LogEnd logEnd() {
      List<Long> log = node.disk.log();
      return log.isEmpty() ? LogEnd.EMPTY : new LogEnd(log.getLast(), log.size());
    }

    @Override
    public LogEnd syncedLogEnd() {
      return logEnd();
    }

    @Override
    public Membership membership() {
      return members;
    }

    @Override
    public boolean isRepairing() {
      return false;
    }

    @Override
    public void beginRepair() {
      // The simulation keeps its own count of lost disks.
    }

    @Override
    public int extraMillis() {
      return 0;
    }

    @Override
    public void ask(
        Member to,
        PeerStateRequest request,
        long timeoutMillis,
        Consumer<Optional<PeerState>> reply) {
      Node other = nodes.stream().filter(each -> each.member.equals(to)).findAny().orElseThrow();
      later(() -> {
        Optional<PeerState> answer =
            Optional.of(other)
                .filter(each -> node.reaches(each) && !node.cannotDial)
                .map(each -> each.run.keeper.answer(node.member.name(), request).toAnswer())
                .map(PeerState::of);
        later(() -> reply.accept(answer));
      });
    }

    @Override
    public void raiseTerm(long term) {
      if (term > term()) {
        node.disk = new Disk(term, node.disk.log(), null);
        mark.synced(term);
        leading = false;
      }
    }

    @Override
    public void repaired() {
      node.lost = false;
    }

    @Override
    public boolean takeTrustRequest() {
      boolean asked = trustAsked;
      trustAsked = false;
      return asked;
    }

    @Override
    public void answerTrustRequest(String refusal) {
      trustAnswer = refusal;
    }
  }
}
