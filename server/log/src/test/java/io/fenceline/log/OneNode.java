package io.fenceline.log;

import com.google.protobuf.InvalidProtocolBufferException;
import io.fenceline.base.Clock;
import io.fenceline.base.LeaseTerms;
import io.fenceline.base.TicketTags;
import io.fenceline.log.core.Committed;
import io.fenceline.log.core.Core;
import io.fenceline.log.feed.AgentConnection;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.log.ledger.Requests;
import io.fenceline.log.time.HostClockSamples;
import io.fenceline.protocol.AgentLink;
import io.fenceline.protocol.Framing;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.Call;
import io.fenceline.protocol.pb.Event;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.GrantItem;
import io.fenceline.protocol.pb.GrantRequest;
import io.fenceline.protocol.pb.GrantState;
import io.fenceline.protocol.pb.Hello;
import io.fenceline.protocol.pb.LogEntry;
import io.fenceline.protocol.pb.Reply;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.RevokeRequest;
import io.fenceline.protocol.pb.Seal;
import io.fenceline.protocol.pb.Target;
import io.fenceline.protocol.pb.TicketKey;
import io.fenceline.protocol.pb.ToAgent;
import io.fenceline.raft.Replica;
import io.fenceline.raft.ReplicatedLog;
import io.fenceline.raft.time.Interval;
import io.fenceline.raft.time.Stamp;
import io.fenceline.raft.time.WallClocks;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A core on a real store, with a log of one node and a clock that the test moves. */
final class OneNode implements ReplicatedLog, Clock {
  private static final long LEAP_NANOS = Duration.ofMinutes(5).toNanos();

  final List<Event> events = new ArrayList<>();
  final List<Replica.Entry> entries = new ArrayList<>();
  private final RocksStore store;
  private final WriteBehind writes;
  final Ledger ledger;
  final HostClockSamples hostClocks;
  final SimpleMeterRegistry meters = new SimpleMeterRegistry();
  final Core core;
  BiConsumer<String, byte[]> peers =
      (_, _) -> {
        throw new AssertionError("a lone node has nobody to send to");
      };
  Supplier<CompletableFuture<Void>> majority = () -> CompletableFuture.completedFuture(null);
  String leader = "n1";
  List<NodeView> members = List.of(new NodeView("n1", "localhost:1", true, null));
  List<String> offeredTo = List.of();
  boolean commits = true;
  boolean clockAtFault;
  long wallErrorMicros;

  /** How far a second node's wall clock is ahead of this one's, or behind it if negative. */
  long othersAheadMicros;

  /** The same for the third of three, or null while it is away. */
  @Nullable Long thirdAheadMicros;

  /** As on a real node until it restarts: the time covers both readings of a clock that stepped. */
  boolean straddles;

  long errorAtStartMicros;

  /** As on a real node: a request's time takes in the sampled hosts' clocks. */
  boolean checksHosts;

  /** How far the clock moves while a revoke is applied. */
  long nanosPerRevoke;

  /** The same for an entry of ends. */
  long nanosPerExpiry;

  /** How long after its proposal an entry commits. */
  long commitNanos;

  private final Map<Long, Long> commitsAtNanos = new HashMap<>();
  private int applied;
  private long nanos;
  private long term = 1;

  OneNode(Path directory) throws IOException {
    this(directory, 64);
  }

  OneNode(Path directory, int recentRevokes) throws IOException {
    this(directory, new Ledger.Retention(recentRevokes, 4));
  }

  OneNode(Path directory, Ledger.Retention retention) throws IOException {
    this(directory, retention, new HostClockSamples());
  }

  OneNode(Path directory, Ledger.Retention retention, HostClockSamples hostClocks)
      throws IOException {
    this.hostClocks = hostClocks;
    store = new RocksStore(directory);
    writes = new WriteBehind(store);
    ledger = new Ledger(writes, this::record, retention);
    var random = new SplittableRandom(directory.getFileName().toString().hashCode());
    core =
        new Core(
            new Core.Setting(
                "n1",
                this,
                this,
                hostClocks,
                () -> checksHosts ? hostClocks.check(this::now) : now().time().toMoment(),
                hostClocks::against,
                random,
                LeaseTerms.DEFAULT,
                meters,
                Runnable::run,
                entry -> CompletableFuture.completedFuture(ledger.readAhead(entry))),
            ledger);
  }

  private void record(Event event) {
    events.add(event);
    nanos += nanosPerRevoke * event.getRevoked().getItemsCount();
  }

  static OneNode leading(Path directory) throws IOException {
    OneNode node = new OneNode(directory);
    node.elect();
    return node;
  }

  static Target target(String patient, String app, String scope) {
    return Target.newBuilder().setPatient(patient).setApp(app).setScope(scope).build();
  }

  static Request revoking(String key, Target... targets) {
    var revoke = RevokeRequest.newBuilder().setRequester("desk").setIdempotencyKey(key);
    return Request.newBuilder().setRevoke(revoke.addAllTargets(List.of(targets))).build();
  }

  static Request granting(Target target, int epoch) {
    var item = GrantItem.newBuilder().setTarget(target).setEpoch(epoch);
    return Request.newBuilder().setGrant(GrantRequest.newBuilder().addItems(item)).build();
  }

  static Request granting(List<Target> targets) {
    var grant = GrantRequest.newBuilder();
    targets.forEach(target -> grant.addItemsBuilder().setTarget(target));
    return Request.newBuilder().setGrant(grant).build();
  }

  static TicketTags tags(Ledger ledger) {
    TicketKey key = ledger.ticketKey().orElseThrow();
    return new TicketTags(
        ledger.cluster(),
        key.getKey0(),
        key.getKey1(),
        key.getUntaggedBelow(),
        key.getUntaggedThrough());
  }

  void checkpoint(Path directory) {
    writes.written().join();
    store.checkpoint(directory);
  }

  /** Numbers its entries on from those of the node whose checkpoint it has opened. */
  void continueAfter(OneNode earlier) {
    entries.addAll(earlier.entries);
    applied = entries.size();
  }

  void elect() {
    core.following();
    core.leading(++term);
    pass(1);
  }

  /** Moves the clock a millisecond at a time, committing whatever is proposed. */
  void pass(int millis) {
    for (int i = 0; i < millis; i++) {
      nanos += 1_000_000;
      core.step();
      while (commits && nextHasCommitted()) {
        applyNext();
      }
    }
  }

  /** Passes time until hosts know of every end up to then, and counts the entries of ends. */
  int entriesUntilFed(long micros) throws InvalidProtocolBufferException {
    int first = entries.size();
    while (ledger.endDates().fedBeforeMicros() <= micros) {
      pass(1);
    }
    int count = 0;
    for (Replica.Entry entry : entries.subList(first, entries.size())) {
      count += LogEntry.parseFrom(entry.data().duplicate().rewind()).hasExpiry() ? 1 : 0;
    }
    return count;
  }

  /** Moves the clock while the node does not run. */
  void standStill(Duration time) {
    nanos += time.toNanos();
  }

  /** Runs through a long time in leaps that are too short for outages, and then passes a second. */
  void skip(Duration time) {
    long leftNanos = time.toNanos();
    for (; leftNanos > LEAP_NANOS; leftNanos -= LEAP_NANOS) {
      nanos += LEAP_NANOS - 1_000_000;
      pass(1);
    }
    nanos += leftNanos;
    pass(1_000);
  }

  /** Passes a millisecond in which only the oldest entry may commit, even if commits are off. */
  void passOneEntry() {
    nanos += 1_000_000;
    core.step();
    if (nextHasCommitted()) {
      applyNext();
    }
  }

  private boolean nextHasCommitted() {
    return applied < entries.size() && commitsAtNanos.getOrDefault(applied + 1L, nanos) <= nanos;
  }

  private void applyNext() {
    Replica.Entry entry = entries.get(applied++);
    apply(new Replica.Entry(entry.index(), entry.data().duplicate(), entry.proposal()));
    core.step();
  }

  void apply(Replica.Entry entry) {
    Committed committed = Committed.decode(entry, ledger::readAhead);
    nanos += committed.entry().hasExpiry() ? nanosPerExpiry : 0;
    core.apply(committed);
  }

  CompletableFuture<Reply> offer(Request request) {
    return offer("", request);
  }

  CompletableFuture<Reply> offer(String token, Request request) {
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    core.call(
        Call.newBuilder().setRequest(Requests.canonical(request)).setToken(token).build(),
        reply::complete);
    return reply;
  }

  /** As an operator who says that this is the time. */
  Reply confirmTime(long trueMicros) {
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    core.call(Call.newBuilder().setConfirmTime(trueMicros).build(), reply::complete);
    pass(1_000);
    return reply.resultNow();
  }

  boolean doubtsTheTime() {
    return core.ownStatus().hasDoubtedTime();
  }

  Answer ask(Request request) {
    CompletableFuture<Reply> reply = offer(request);
    pass(1);
    return reply.resultNow().getAnswer();
  }

  GrantState grant(Target target, int epoch) {
    return ask(granting(target, epoch)).getGrants(0);
  }

  /** Only what has been granted has a cell for a revoke to raise. */
  void grantAll(List<Target> targets) {
    ask(granting(targets));
  }

  long revoke(Target... targets) {
    return ask(revoking("", targets)).getFirstPosition();
  }

  Optional<Seal> sealOf(long position) {
    return events.stream()
        .flatMap(event -> event.getSealed().getSealsList().stream())
        .filter(seal -> seal.getFirst() <= position && position <= seal.getLast())
        .findFirst();
  }

  Agent connect(String host, long generation, int incarnation) {
    Agent agent = connectAtOnce(host, generation, incarnation);
    pass(11);
    return agent;
  }

  Agent connectAtOnce(String host, long generation, int incarnation) {
    return connectAs(AgentLink.VERSION, host, generation, incarnation);
  }

  Agent connectAs(int version, String host, long generation, int incarnation) {
    Agent agent = new Agent(host);
    var hello = Hello.newBuilder().setVersion(version).setGeneration(generation);
    core.received(
        agent, FromAgent.newBuilder().setHello(hello.setIncarnation(incarnation)).build());
    return agent;
  }

  /** The test's end of a link. */
  final class Agent implements AgentConnection {
    final List<ToAgent> heard = new ArrayList<>();
    final List<List<ToAgent>> packets = new ArrayList<>();
    final String host;
    boolean writable = true;
    boolean closed;

    Agent(String host) {
      this.host = host;
    }

    void say(FromAgent.Builder message) {
      core.received(this, message.build());
      pass(11);
    }

    <T> List<T> heard(Predicate<ToAgent> has, Function<ToAgent, T> get) {
      return heard.stream().filter(has).map(get).toList();
    }

    @Override
    public String host() {
      return host;
    }

    @Override
    public String credential() {
      return "id-of-" + host;
    }

    @Override
    public void send(byte[] frames) {
      packets.add(Framing.unframe(frames, ToAgent.parser()));
      heard.addAll(packets.getLast());
    }

    @Override
    public boolean writable() {
      return writable;
    }

    @Override
    public void close() {
      closed = true;
    }
  }

  @Override
  public void propose(long proposedTerm, byte[] entry, Object proposal) {
    entries.add(new Replica.Entry(entries.size() + 1, ByteBuffer.wrap(entry), proposal));
    if (commitNanos > 0) {
      commitsAtNanos.put((long) entries.size(), nanos + commitNanos);
    }
  }

  @Override
  public long commitNanos() {
    return commitNanos;
  }

  @Override
  public CompletableFuture<Void> readIndex() {
    return majority.get();
  }

  @Override
  public void send(String node, byte[] message) {
    peers.accept(node, message);
  }

  @Override
  public Optional<String> leader() {
    return Optional.of(leader);
  }

  @Override
  public long term() {
    return term;
  }

  @Override
  public Stamp now() {
    long otherMicros = wallMicros() - (straddles ? wallErrorMicros - errorAtStartMicros : 0);
    return new Stamp(bootNanos(), Interval.between(wallMicros(), otherMicros));
  }

  @Override
  public WallClocks wallClocks() {
    long own = wallMicros();
    List<Interval> heard =
        Stream.concat(
                Stream.of(own, own + othersAheadMicros),
                Stream.ofNullable(thirdAheadMicros).map(ahead -> own + ahead))
            .map(micros -> new Interval(micros, micros))
            .toList();
    return new WallClocks(bootNanos(), heard, 3);
  }

  @Override
  public void believeWallClock() {
    errorAtStartMicros = wallErrorMicros;
  }

  @Override
  public boolean isClockAtFault() {
    return clockAtFault;
  }

  @Override
  public List<NodeView> nodes() {
    return members;
  }

  @Override
  public void handOver(List<String> nodes) {
    offeredTo = nodes;
  }

  @Override
  public CompletableFuture<Void> compact() {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Void> addNode(String node, String address, BooleanSupplier wanted) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Void> removeNode(String node, BooleanSupplier wanted) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void close() {
    writes.close();
    store.close();
  }

  @Override
  public long bootNanos() {
    return nanos;
  }

  @Override
  public long wallMicros() {
    return nanos / 1_000 + wallErrorMicros;
  }

  @Override
  public long kernelNanosAt(long bootNanos) {
    return bootNanos;
  }
}
