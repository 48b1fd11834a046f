package io.fenceline.log.core;

import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import io.fenceline.base.Clock;
import io.fenceline.base.LeaseTerms;
import io.fenceline.log.feed.AgentConnection;
import io.fenceline.log.intake.Intake;
import io.fenceline.log.intake.Reads;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.log.ledger.ReadAhead;
import io.fenceline.log.ledger.Registry.TableKey;
import io.fenceline.log.ledger.Requests;
import io.fenceline.log.seal.HostStates;
import io.fenceline.log.seal.Sealer;
import io.fenceline.log.time.CredentialTime;
import io.fenceline.log.time.HostClockSamples;
import io.fenceline.log.time.HostsTime;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.Call;
import io.fenceline.protocol.pb.ClusterStatus;
import io.fenceline.protocol.pb.Founded;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.LogEntry;
import io.fenceline.protocol.pb.Moment;
import io.fenceline.protocol.pb.PeerMessage;
import io.fenceline.protocol.pb.Rejection;
import io.fenceline.protocol.pb.Reply;
import io.fenceline.protocol.pb.TableRow;
import io.fenceline.raft.ReplicatedLog;
import io.fenceline.raft.time.Stamp;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A log node's logic, with no thread, socket or file of its own, so that a simulator can run it.
 * One thread makes every call, and calls {@link #step} after each run of them and every few
 * milliseconds. Loading a snapshot makes a new core.
 */
public final class Core {
  private static final Logger LOG = LoggerFactory.getLogger(Core.class);
  private static final long CHORES_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /**
   * What a core runs in.
   *
   * @param time what receipts say that the time is
   * @param terms used only if this node founds the cluster
   * @param thread runs a task on the core's thread
   * @param reader reads a proposed entry's rows while it commits
   */
  public record Setting(
      String node,
      ReplicatedLog log,
      Clock clock,
      HostClockSamples hostClocks,
      Supplier<Moment> time,
      Function<Stamp, HostsTime> hostsTime,
      RandomGenerator random,
      LeaseTerms terms,
      MeterRegistry meters,
      Executor thread,
      Function<LogEntry, CompletableFuture<ReadAhead>> reader) {}

  /** A term that this node has won, and in which it has proposed nothing yet. */
  private record Election(long term, long nanos) {}

  private final Setting setting;
  private final ReplicatedLog log;
  private final Clock clock;
  private final Ledger ledger;
  private final HostStates hosts;
  private final ForeignTables foreignTables;
  private final Fleet fleet;
  private final Calls calls;
  private final StageTimers stages;
  private final RoundTraces traces;
  private final PeerVersions versions;
  private final Timekeeper time;
  private @Nullable Election election;
  private @Nullable Leader leader;
  private String knownLeader = "";
  private long knownTerm;
  private long lastChoresNanos;

  /** Until then, a caller is likely to be waiting for a receipt at a follower. */
  private long followersWaitUntilNanos;

  public Core(Setting setting, Ledger ledger) {
    this.setting = setting;
    this.log = setting.log();
    this.clock = setting.clock();
    this.ledger = ledger;
    long nowNanos = clock.bootNanos();
    hosts = new HostStates(ledger, setting.time(), nowNanos);
    foreignTables = new ForeignTables(hosts);
    versions = new PeerVersions(setting.node(), log);
    fleet = new Fleet(setting, ledger, hosts, foreignTables, versions, () -> leader);
    calls = new Calls(setting.random().nextLong());
    traces = new RoundTraces(setting, hosts);
    stages = new StageTimers(clock, setting.meters(), traces);
    lastChoresNanos = nowNanos;
    followersWaitUntilNanos = nowNanos;
    time = new Timekeeper(setting, ledger);
  }

  public void apply(Committed entry) {
    long startNanos = clock.bootNanos();
    Answer answer = ledger.holds(entry.index()) ? null : applyNew(entry);
    if (leader != null) {
      leader.appliedIn(clock.bootNanos() - startNanos);
    }
    if (entry.proposal() instanceof Leader.Proposal proposal) {
      proposal.appliedOrAbandoned().accept(answer);
    }
  }

  /** Whether receipts wait for the followers to apply this proposal. Any thread may call. */
  public static boolean isUrgent(Object proposal) {
    return ((Leader.Proposal) proposal).fedByFollowers();
  }

  /** Whether the next beat will tell the followers soon enough of what commits now. */
  public boolean proposesSoon() {
    long nowNanos = clock.bootNanos();
    return leader != null
        && leader.holdsRequests(nowNanos)
        && nowNanos - followersWaitUntilNanos >= 0;
  }

  public void abandoned(Object proposal) {
    ((Leader.Proposal) proposal).appliedOrAbandoned().accept(null);
  }

  public void leading(long term) {
    if (ledger.founded() && ledger.entryVersion() < Ledger.FORMAT_VERSION) {
      election = new Election(term, clock.bootNanos());
    } else {
      lead(term);
    }
  }

  private void lead(long term) {
    LOG.info("{}: leading in term {}", setting.node(), term);
    election = null;
    leader =
        new Leader(
            term,
            log,
            setting.time(),
            time::endTime,
            setting.reader(),
            ledger,
            hosts,
            stages,
            fleet,
            new Reads(log, ledger, setting.thread(), clock),
            clock.bootNanos());
    // Requests go by the committed time, so any doubt comes before them.
    time.beginTerm();
    time.lead(leader::propose, clock.bootNanos());
    if (!ledger.founded()) {
      byte[] secret = new byte[32];
      setting.random().nextBytes(secret);
      leader.found(
          Founded.newBuilder()
              .setCluster(setting.random().nextLong() | 1)
              .setLeaseMillis(setting.terms().leaseMillis())
              .setRestoredCluster(ledger.cluster())
              .setRestoredEvent(ledger.event())
              .setAt(setting.time().get())
              .setSecret(ByteString.copyFrom(secret))
              .build());
    }
  }

  public void following() {
    if (leader != null) {
      leader.stop();
    }
    leader = null;
    election = null;
  }

  /** A node that leads has applied all that earlier leaders committed. */
  public boolean leads() {
    return leader != null;
  }

  /** A message from another log node. */
  public void received(String node, PeerMessage sent) {
    PeerMessage message = versions.received(node, sent);
    fleet.received(node, message);
    if (message.hasMeasured()) {
      time.heard(message.getMeasured());
    }
    if (message.hasReply()) {
      calls.complete(message.getReply().getId(), message.getReply());
    }
    if (Requests.isFed(message.getCall().getRequest())) {
      followersWaitUntilNanos = clock.bootNanos() + TimeUnit.SECONDS.toNanos(1);
    }
    if (message.hasCall()) {
      long id = message.getCall().getId();
      serve(
          message.getCall(),
          reply ->
              versions.send(node, PeerMessage.newBuilder().setReply(Calls.forPeer(id, reply))));
    }
  }

  /** Tells another node that its call will not be served. */
  public void turnAway(String node, Call call) {
    stages.overloaded();
    Reply refusal = Reply.newBuilder().setRejection(Intake.AT_CAPACITY).build();
    versions.send(node, PeerMessage.newBuilder().setReply(Calls.forPeer(call.getId(), refusal)));
  }

  public void received(AgentConnection link, FromAgent message) {
    fleet.received(link, message);
  }

  public void closed(AgentConnection link) {
    fleet.closed(link);
  }

  /** Has the leader serve a call whose request has passed {@code Limits.check}. Replies once. */
  public void call(Call call, Consumer<Reply> reply) {
    noticeLeader(clock.bootNanos());
    // An older leader's nodes would revoke whoever has used the key.
    boolean keyIsMisread =
        versions.isBefore(knownLeader, 5) && !call.getRequest().getRevoke().getKeyOwner().isEmpty();
    if (versions.isBefore(knownLeader, 5) && Requests.concernsHolds(call.getRequest())) {
      reply.accept(
          Calls.rejected(
              Rejection.Kind.KIND_HOLDS_OFF,
              "nothing was done, since the leader's release knows neither holds nor bars"));
    } else if (!versions.readsCallsAlike(knownLeader)
        || keyIsMisread
        || (versions.isBefore(knownLeader, 8) && Requests.needsVersion8(call.getRequest()))) {
      reply.accept(
          Calls.unavailable(
              "this node is newer than its leader, " + knownLeader + ", so ask that"));
    } else {
      passOn(call, reply);
    }
  }

  private void passOn(Call call, Consumer<Reply> reply) {
    long nowNanos = clock.bootNanos();
    if (knownLeader.isEmpty()) {
      reply.accept(Calls.unavailable(Calls.NO_LEADER));
    } else {
      boolean atLeader = knownLeader.equals(setting.node());
      Call numbered = calls.add(call, reply, atLeader, nowNanos);
      long id = numbered.getId();
      if (atLeader) {
        serve(numbered, result -> calls.complete(id, result));
      } else {
        versions.send(knownLeader, PeerMessage.newBuilder().setCall(numbered));
      }
    }
  }

  /** Call it only while there is a leader. */
  public CredentialTime credentialTime() {
    return time.credentialTime(leader != null);
  }

  /** Sends what the calls since the last step have made due. */
  public void step() {
    long nowNanos = clock.bootNanos();
    noticeLeader(nowNanos);
    fleet.step(nowNanos);
    if (ledger.founded()) {
      ledger.endDates().readAhead(clock.wallMicros());
    }
    if (leader != null) {
      if (!ledger.time().isKnown()) {
        time.lead(leader::propose, nowNanos);
      }
      Leader leading = leader;
      log.together(() -> leading.step(nowNanos));
      traces.look(nowNanos);
    }
    if (nowNanos - lastChoresNanos >= CHORES_NANOS) {
      lastChoresNanos = nowNanos;
      if (election != null && versions.mayRaise(nowNanos - election.nanos())) {
        lead(election.term());
      }
      if (leader != null) {
        time.lead(leader::propose, nowNanos);
      } else if (!knownLeader.isEmpty() && !knownLeader.equals(setting.node())) {
        time.follow(
            versions.isOlder(knownLeader),
            own -> versions.send(knownLeader, PeerMessage.newBuilder().setMeasured(own)),
            nowNanos);
      }
      log.followsOlderRelease(versions.isOlder(knownLeader));
      calls.expire(nowNanos);
    }
  }

  /** How soon after a step the next one has something to send, even if nothing else happens. */
  public long nanosUntilDue() {
    long nowNanos = clock.bootNanos();
    long untilSeal = leader == null ? Long.MAX_VALUE : leader.nanosUntilDue(nowNanos);
    return Math.min(fleet.nanosUntilDue(nowNanos), untilSeal);
  }

  /** Lets go of agents and callers, who then try again. */
  public void retire(String reason) {
    fleet.closeAll();
    calls.failAll(reason);
  }

  /** The cluster as this node alone sees it. */
  public ClusterStatus ownStatus() {
    return StatusReport.of(log, ledger, hosts, traces.slowHosts, clock.bootNanos())
        .addAllHosts(foreignTables.unregistered(clock.bootNanos()))
        .build();
  }

  public RoundTraces traces() {
    return traces;
  }

  /** How long the oldest open receipt has been open. */
  public long oldestOpenNanos() {
    long nanos = stages.nanosOpen(ledger.firstOpen(), clock.bootNanos());
    return ledger.firstOpen() > ledger.position() ? 0 : nanos;
  }

  private Answer applyNew(Committed committed) {
    LogEntry entry = committed.entry();
    long positionBefore = ledger.position();
    TableRow evicted =
        entry.hasEvictTable() ? ledger.registry().table(entry.getEvictTable()) : null;
    Answer answer =
        ledger.apply(committed.index(), entry, committed.ahead(), committed.proposal() != null);
    // Read after the entry was committed, and so after every lease in it was asked for.
    long nowNanos = clock.bootNanos();
    if (entry.hasFound() || entry.getRequest().getRequest().hasFleetUpgraded()) {
      fleet.refuseOutdated();
    }
    if (entry.getTime().getConfirmed()) {
      log.believeWallClock();
    }
    if (entry.hasRenewals()
        && entry.getRenewals().getOverdueMicros() <= ledger.endDates().fedBeforeMicros()) {
      fleet.renewed(entry.getRenewals(), nowNanos);
    } else if (entry.hasRegistry()) {
      fleet.rosterChanged(TableKey.of(entry.getRegistry()), nowNanos);
    } else if (evicted != null) {
      fleet.rosterChanged(TableKey.of(evicted), nowNanos);
    } else if (entry.hasRequest() || entry.hasExpiry()) {
      if (ledger.position() > positionBefore) {
        stages.applied(positionBefore + 1, nowNanos);
        traces.applied(committed, positionBefore + 1, nowNanos);
        fleet.revoked(nowNanos);
      }
    } else if (entry.hasSeals()) {
      stages.forgetBefore(ledger.firstOpen());
      traces.sealsApplied(entry.getSeals().getSealsList(), nowNanos);
      hosts.sealed();
      fleet.sealed(entry.getSeals(), nowNanos);
    }
    return answer;
  }

  private void serve(Call call, Consumer<Reply> reply) {
    if (leader == null || !ledger.founded()) {
      reply.accept(Calls.unavailable(Calls.LEADER_CHANGING));
      return;
    }
    Rejection signedOut = Calls.signedOut(call, ledger);
    if (signedOut != null) {
      reply.accept(Reply.newBuilder().setRejection(signedOut).build());
      return;
    }
    switch (call.getKindCase()) {
      case REQUEST -> leader.request(call, reply, clock.bootNanos());
      case STATUS -> reply.accept(Calls.question(this::status));
      case PROGRESS -> {
        Sealer sealer = leader.sealer();
        reply.accept(Calls.question(() -> progress(sealer, call.getProgress())));
      }
      case ADD_NODE -> {
        String node = call.getAddNode().getName();
        whenDone(log.addNode(node, call.getAddNode().getAddress(), hasTurn(call, node)), reply);
      }
      case REMOVE_NODE ->
          whenDone(
              log.removeNode(call.getRemoveNode(), hasTurn(call, call.getRemoveNode())), reply);
      case CONFIRM_TIME -> time.confirm(call.getConfirmTime(), leader::propose, reply);
      case KIND_NOT_SET ->
          reply.accept(Calls.rejected(Rejection.Kind.KIND_INVALID, "the call is of no known kind"));
    }
  }

  /** A change of members is no request in the ledger, so it is made only in its claimed turn. */
  private BooleanSupplier hasTurn(Call call, String node) {
    return () -> call.getTurn().equals(ledger.settings().get(Ledger.MEMBER_TURN + node));
  }

  private Reply status() {
    return Reply.newBuilder().setStatus(ownStatus().toBuilder().setLeader(setting.node())).build();
  }

  /** A follower can apply a revoke first. Listing nobody then would say that all acknowledged. */
  private Reply progress(Sealer sealer, long position) {
    return position > ledger.position()
        ? Calls.unavailable("the leader has not applied that revoke yet")
        : Reply.newBuilder().setProgress(sealer.progress(position, clock.bootNanos())).build();
  }

  private void whenDone(CompletableFuture<Void> change, Consumer<Reply> reply) {
    var _ =
        change.whenCompleteAsync(
            (_, failure) ->
                reply.accept(
                    failure == null
                        ? Reply.newBuilder().setDone(true).build()
                        : Calls.unavailable(
                            String.valueOf(Throwables.getRootCause(failure).getMessage()))),
            setting.thread());
  }

  /** Callers and agents hear of a new leader at once, instead of waiting for a timeout. */
  private void noticeLeader(long nowNanos) {
    String current = log.leader().orElse("");
    if (current.equals(setting.node()) && leader == null) {
      current = "";
    }
    long term = log.term();
    if (!current.equals(knownLeader) || term != knownTerm) {
      knownLeader = current;
      knownTerm = term;
      calls.leaderChanged();
      fleet.leaderChanged(current, term, nowNanos);
    }
  }
}
