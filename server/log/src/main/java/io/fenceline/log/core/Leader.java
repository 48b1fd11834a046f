package io.fenceline.log.core;

import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.fenceline.log.feed.Placement;
import io.fenceline.log.intake.AppRevokes;
import io.fenceline.log.intake.EndSettler;
import io.fenceline.log.intake.Expirer;
import io.fenceline.log.intake.HoldsStarter;
import io.fenceline.log.intake.Intake;
import io.fenceline.log.intake.Reads;
import io.fenceline.log.intake.RequestPacer;
import io.fenceline.log.intake.RequestWeigher;
import io.fenceline.log.intake.RevokeGatherer;
import io.fenceline.log.intake.Tidier;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.log.ledger.ReadAhead;
import io.fenceline.log.ledger.Registry;
import io.fenceline.log.ledger.Registry.TableKey;
import io.fenceline.log.ledger.Requests;
import io.fenceline.log.pacing.DelayedPosition;
import io.fenceline.log.pacing.TokenBucket;
import io.fenceline.log.seal.HostState;
import io.fenceline.log.seal.HostStates;
import io.fenceline.log.seal.RollCaller;
import io.fenceline.log.seal.Sealer;
import io.fenceline.log.time.EndTime;
import io.fenceline.protocol.pb.AgentMessage;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.Expiry;
import io.fenceline.protocol.pb.Founded;
import io.fenceline.protocol.pb.LogEntry;
import io.fenceline.protocol.pb.Moment;
import io.fenceline.protocol.pb.OrderedRequest;
import io.fenceline.protocol.pb.Renew;
import io.fenceline.protocol.pb.Renewals;
import io.fenceline.protocol.pb.Reply;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.RollCall;
import io.fenceline.protocol.pb.Seal;
import io.fenceline.protocol.pb.Sealed;
import io.fenceline.protocol.pb.SyncRequest;
import io.fenceline.raft.ReplicatedLog;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Everything that goes into the log, for one term. One thread stamps and proposes all entries, so
 * any renewal that precedes a revoke in the log was asked for before the revoke's stamp.
 */
final class Leader {
  private static final long RENEWAL_SPACING_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /**
   * With a whole fleet cut off, each revoke could be sealed at once, and each seal would list every
   * table. So large seals are spaced, and cover many revokes.
   */
  private static final long SEAL_SPACING_PER_EXCEPTION_NANOS = 10_000;

  /** Looking for seals reads every host, and should take a small part of the core's thread. */
  private static final long SEAL_SPACING_PER_HOST_NANOS = 500;

  private static final long SEAL_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long MAX_SEAL_SPACING_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
  private static final long ALLOWED_LAG_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long EVICTION_SPACING_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** An entry, its rows as they are read meanwhile, and what to do once its fate is known here. */
  record Proposal(
      LogEntry entry,
      CompletableFuture<ReadAhead> ahead,
      boolean fedByFollowers,
      Consumer<@Nullable Answer> appliedOrAbandoned) {}

  private record Asked(int incarnation, long request) {}

  private final long term;
  private final ReplicatedLog log;
  private final Supplier<Moment> time;
  private final Function<LogEntry, CompletableFuture<ReadAhead>> reader;
  private final Ledger ledger;
  private final HostStates hosts;
  private final Sealer sealer;
  private final RollCaller rollCaller;
  private final Expirer expirer;
  private final EndSettler endSettler;
  private final AppRevokes appRevokes;
  private final HoldsStarter holdsStarter;
  private final Tidier tidier;
  private final StageTimers stages;
  private final Intake intake;
  private final RequestWeigher weigher;
  private final Reads reads;
  private final RequestPacer pacer;
  private final RevokeGatherer gatherer = new RevokeGatherer(this::order);
  private final RangeSet<Long> sealing = TreeRangeSet.create();
  private final Map<HostState, Asked> renewals = new LinkedHashMap<>();
  private final Set<TableKey> amending = new HashSet<>();
  private final DelayedPosition dueAtAgents = new DelayedPosition();
  private final TokenBucket sealRate;
  private final long electedNanos;
  private long lastRenewalsNanos;

  /** How long the last renewals took. News of a commit, and a request, can take as long each. */
  private long commitNanos;

  private long lastEvictionNanos;
  private boolean sealWaits;
  private long applyNanos;

  Leader(
      long term,
      ReplicatedLog log,
      Supplier<Moment> time,
      Supplier<EndTime> endTime,
      Function<LogEntry, CompletableFuture<ReadAhead>> reader,
      Ledger ledger,
      HostStates hosts,
      StageTimers stages,
      Reads reads,
      long nowNanos) {
    this.term = term;
    this.log = log;
    this.time = time;
    this.reader = reader;
    this.ledger = ledger;
    this.hosts = hosts;
    this.sealer = new Sealer(ledger, hosts);
    this.rollCaller = new RollCaller(ledger, hosts, nowNanos);
    BiConsumer<Expiry.Builder, Runnable> proposeExpiry =
        (expiry, settled) ->
            propose(
                LogEntry.newBuilder().setExpiry(expiry.setOrdered(time.get())), _ -> settled.run());
    this.expirer = new Expirer(ledger.endDates(), endTime, proposeExpiry);
    this.endSettler = new EndSettler(ledger.doubtedEnds(), endTime, proposeExpiry);
    this.appRevokes = new AppRevokes(ledger.endDates());
    this.holdsStarter = new HoldsStarter(ledger);
    this.tidier =
        new Tidier(
            ledger,
            (tidy, settled) ->
                propose(
                    LogEntry.newBuilder().setTidy(tidy),
                    answer -> settled.accept(answer == null ? 0 : applyNanos)),
            nowNanos);
    this.stages = stages;
    this.reads = reads;
    this.pacer = new RequestPacer(nowNanos);
    this.intake = new Intake(this::admit, this::refuse, hosts::keepsUp, nowNanos);
    this.weigher = new RequestWeigher(ledger.loads(), ledger::isRepeat, intake);
    this.lastRenewalsNanos = nowNanos - RENEWAL_SPACING_NANOS;
    this.lastEvictionNanos = nowNanos;
    this.electedNanos = nowNanos;
    this.sealRate = new TokenBucket(SEAL_BURST_NANOS, nowNanos);
  }

  /** Ends the term. What has not been proposed yet is abandoned with the rest. */
  void stop() {
    appRevokes.flush();
    pacer.flush();
    gatherer.flush();
    reads.stop();
  }

  /** Call before the proposer of the entry hears of its answer. */
  void appliedIn(long nanos) {
    applyNanos = nanos;
  }

  Sealer sealer() {
    return sealer;
  }

  void found(Founded founded) {
    propose(
        LogEntry.newBuilder().setFound(founded),
        answer -> {
          if (answer == null && log.term() == term) {
            found(founded);
          }
        });
  }

  void request(Request request, Consumer<Reply> reply, long nowNanos) {
    weigher.offer(request, reply, nowNanos);
  }

  private void refuse(Intake.PendingRequest pending) {
    stages.overloaded();
    pending.reply().accept(Reply.newBuilder().setRejection(Intake.AT_CAPACITY).build());
  }

  private void admit(Intake.PendingRequest pending) {
    Request request = pending.request();
    Consumer<@Nullable Answer> then =
        answer -> {
          intake.settled(pending, answer == null || Requests.isRead(request) ? 0 : applyNanos);
          pending
              .reply()
              .accept(
                  answer == null
                      ? Calls.unavailable("the leader lost its majority")
                      : Reply.newBuilder().setAnswer(answer).build());
        };
    if (!Requests.isRead(request)) {
      appRevokes.pass(
          request,
          () -> pacer.add(pending.weight(), () -> gatherer.add(request, pending.weight(), then)));
    } else if (ledger.canAnswerReads()) {
      reads.add(request, then);
    } else {
      // Only an entry brings an earlier release's rows to the form that reads need.
      order(
          Request.newBuilder().setSync(SyncRequest.getDefaultInstance()).build(),
          answer -> then.accept(answer == null ? null : ledger.read(request)));
    }
  }

  private void order(Request request, Consumer<@Nullable Answer> then) {
    Runnable committed = stages.startCommit(request);
    propose(
        LogEntry.newBuilder()
            .setRequest(OrderedRequest.newBuilder().setRequest(request).setOrdered(time.get())),
        answer -> {
          if (answer != null) {
            committed.run();
          }
          then.accept(answer);
        });
  }

  /** A Join or an Amend. The agent sends it again if nothing comes of it. */
  void amend(AgentMessage message) {
    TableKey table = TableKey.of(message);
    if (amending.add(table)) {
      propose(LogEntry.newBuilder().setRegistry(message), _ -> amending.remove(table));
    }
  }

  /** An agent that can send but not hear falls behind, is turned down, and so gets fenced. */
  void renew(HostState table, int incarnation, Renew renew) {
    if (!Registry.isServedBy(table.row(), incarnation)) {
      return;
    }
    boolean contradicts = ledger.recent().contradicts(renew.getPosition(), renew.getDigest());
    if (contradicts) {
      table.trouble("its table holds another history");
    } else if (renew.getPosition() < dueAtAgents.get()) {
      table.trouble("its table is more than a second behind the log");
    } else {
      table.trouble(renew.getTrouble());
      table.deadlineKills(renew.getDeadlineKills());
      renewals.put(table, new Asked(incarnation, renew.getRequest()));
    }
  }

  void step(long nowNanos) {
    seal(nowNanos);
    callRoll(nowNanos);
    if (nowNanos - lastRenewalsNanos >= RENEWAL_SPACING_NANOS) {
      lastRenewalsNanos = nowNanos;
      dueAtAgents.advance(ledger.position(), ALLOWED_LAG_NANOS + 2 * commitNanos, nowNanos);
      if (ledger.founded()) {
        expirer.step(nowNanos).ifPresent(this::proposeRenewals);
        endSettler.step(nowNanos);
      }
    }
    if (nowNanos - lastEvictionNanos >= EVICTION_SPACING_NANOS) {
      lastEvictionNanos = nowNanos;
      evict(nowNanos);
    }
    if (holdsStarter.isDue(nowNanos)) {
      propose(LogEntry.newBuilder().setBeginHolds(true), _ -> {});
    }
    tidier.step(nowNanos);
    appRevokes.step();
    intake.step(nowNanos);
    reads.step();
    pacer.step(hosts.all().size(), nowNanos);
    gatherer.flush();
  }

  /** How soon requests, or a look for seals, have waited long enough. */
  long nanosUntilDue(long nowNanos) {
    return Math.min(
        pacer.nanosUntilDue(nowNanos),
        sealWaits ? sealRate.nanosUntilReady(nowNanos) : Long.MAX_VALUE);
  }

  private void seal(long nowNanos) {
    sealWaits = !sealRate.isReady(nowNanos);
    if (sealWaits || awaitsLostLeases(nowNanos)) {
      return;
    }
    RangeSet<Long> candidates = ledger.open();
    candidates.removeAll(sealing);
    if (candidates.isEmpty()) {
      return;
    }
    List<Seal> seals = sealer.seal(candidates, nowNanos);
    sealRate.spend(spacingAfter(seals), nowNanos);
    if (seals.isEmpty()) {
      return;
    }
    var ranges = seals.stream().map(s -> Ledger.positions(s.getFirst(), s.getLast())).toList();
    sealing.addAll(ranges);
    Runnable committed = stages.startSeal(seals);
    // The time is read after the facts, so they were all true by then.
    propose(
        LogEntry.newBuilder().setSeals(Sealed.newBuilder().addAllSeals(seals).setAt(time.get())),
        answer -> {
          sealing.removeAll(ranges);
          if (answer != null) {
            committed.run();
          }
        });
  }

  /**
   * A recovered registry lacks the hosts that joined in the gap. The lost log was off before this
   * node was elected, so one fence wait later their leases have run out.
   */
  private boolean awaitsLostLeases(long nowNanos) {
    return ledger.recoveries().isUnsealed(ledger.firstOpen())
        && nowNanos - electedNanos < ledger.terms().fenceWaitNanos();
  }

  private void callRoll(long nowNanos) {
    RollCall.Builder call = rollCaller.next(nowNanos);
    if (call != null) {
      propose(LogEntry.newBuilder().setRollCall(call.setAt(time.get())), _ -> rollCaller.settled());
    }
  }

  private long spacingAfter(List<Seal> seals) {
    Seal last = seals.isEmpty() ? Seal.getDefaultInstance() : seals.getLast();
    int exceptions = last.getFencedCount() + last.getExpiredTablesCount();
    long forExceptions = exceptions * SEAL_SPACING_PER_EXCEPTION_NANOS;
    long forHosts = hosts.all().size() * SEAL_SPACING_PER_HOST_NANOS;
    return Math.min(Math.max(forExceptions, forHosts), MAX_SEAL_SPACING_NANOS);
  }

  private void proposeRenewals(long overdueMicros) {
    if (renewals.isEmpty()) {
      return;
    }
    Renewals.Builder batch = Renewals.newBuilder().setOverdueMicros(overdueMicros);
    renewals.forEach((table, asked) -> {
      table.renewalProposed();
      batch.addTables(table.row().getNumber());
      batch.addIncarnations(asked.incarnation()).addRequests(asked.request());
    });
    List<HostState> tables = List.copyOf(renewals.keySet());
    renewals.clear();
    long proposedNanos = lastRenewalsNanos;
    propose(
        LogEntry.newBuilder().setRenewals(batch),
        _ -> {
          commitNanos = lastRenewalsNanos - proposedNanos;
          tables.forEach(HostState::renewalSettled);
        });
  }

  /**
   * No renewal of an evictable table is on its way into the log, and one that comes after the
   * eviction finds no table. So no lease outlives the eviction.
   */
  private void evict(long nowNanos) {
    for (HostState table : hosts.evictable(nowNanos)) {
      TableKey key = TableKey.of(table.row());
      if (amending.add(key)) {
        propose(
            LogEntry.newBuilder().setEvictTable(table.row().getNumber()),
            _ -> amending.remove(key));
      }
    }
  }

  private void propose(LogEntry.Builder builder, Consumer<@Nullable Answer> then) {
    LogEntry entry =
        builder.setVersion(Ledger.FORMAT_VERSION).setSettledIndex(ledger.appliedIndex()).build();
    boolean reads = ReadAhead.serves(entry);
    boolean fedByFollowers =
        (Requests.isFed(entry.getRequest().getRequest()) || entry.hasExpiry())
            && Placement.usesFollowers(hosts.all().size());
    CompletableFuture<ReadAhead> ahead =
        reads ? reader.apply(entry) : CompletableFuture.completedFuture(ReadAhead.NONE);
    log.propose(term, entry.toByteArray(), new Proposal(entry, ahead, fedByFollowers, then));
  }
}
