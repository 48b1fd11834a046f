package io.fenceline.log.core;

import com.google.common.base.Suppliers;
import io.fenceline.log.intake.AppRevokes;
import io.fenceline.log.intake.Beat;
import io.fenceline.log.intake.EndSettler;
import io.fenceline.log.intake.Expirer;
import io.fenceline.log.intake.HoldsStarter;
import io.fenceline.log.intake.Intake;
import io.fenceline.log.intake.PendingRequest;
import io.fenceline.log.intake.Reads;
import io.fenceline.log.intake.RequestWeigher;
import io.fenceline.log.intake.RevokeGatherer;
import io.fenceline.log.intake.Tidier;
import io.fenceline.log.ledger.EndDates;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.log.ledger.ReadAhead;
import io.fenceline.log.ledger.Recoveries;
import io.fenceline.log.ledger.Registry.TableKey;
import io.fenceline.log.ledger.Requests;
import io.fenceline.log.seal.HostState;
import io.fenceline.log.seal.HostStates;
import io.fenceline.log.seal.Sealer;
import io.fenceline.log.time.EndTime;
import io.fenceline.protocol.pb.AgentMessage;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.Call;
import io.fenceline.protocol.pb.Expiry;
import io.fenceline.protocol.pb.Founded;
import io.fenceline.protocol.pb.LogEntry;
import io.fenceline.protocol.pb.Moment;
import io.fenceline.protocol.pb.OrderedRequest;
import io.fenceline.protocol.pb.Rejection;
import io.fenceline.protocol.pb.Reply;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.SyncRequest;
import io.fenceline.raft.ReplicatedLog;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Everything that goes into the log, for one term. One thread stamps and proposes all entries, so
 * any renewal that precedes a revoke in the log was asked for before the revoke's stamp.
 */
final class Leader implements Intake.Log {
  private static final long EVICTION_SPACING_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** An entry, its rows as they are read meanwhile, and what to do once its fate is known here. */
  record Proposal(
      LogEntry entry,
      CompletableFuture<ReadAhead> ahead,
      boolean fedByFollowers,
      long sinceNanos,
      Consumer<@Nullable Answer> appliedOrAbandoned) {}

  private final long term;
  private final ReplicatedLog log;
  private final Supplier<Moment> time;
  private final Supplier<EndTime> endTime;
  private final Function<LogEntry, CompletableFuture<ReadAhead>> reader;
  private final Ledger ledger;
  private final HostStates hosts;
  private final Fleet fleet;
  private final Sealing sealing;
  private final Renewer renewer;
  private final Expirer expirer;
  private final EndSettler endSettler;
  private final AppRevokes appRevokes;
  private final HoldsStarter holdsStarter;
  private final Tidier tidier;
  private final StageTimers stages;
  private final Intake intake;
  private final RequestWeigher weigher;
  private final Reads reads;
  private final Beat beat;
  private final RevokeGatherer gatherer = new RevokeGatherer(this::order);
  private final Set<TableKey> amending = new HashSet<>();
  private int requestsInFlight;
  private long lastEvictionNanos;
  private long applyNanos;
  private long steppedNanos;

  /** The requests that one step orders share a reading of the time, which is dear. */
  private Supplier<Moment> stamp = this::readStamp;

  Leader(
      long term,
      ReplicatedLog log,
      Supplier<Moment> time,
      Supplier<EndTime> endTime,
      Function<LogEntry, CompletableFuture<ReadAhead>> reader,
      Ledger ledger,
      HostStates hosts,
      StageTimers stages,
      Fleet fleet,
      Reads reads,
      long nowNanos) {
    this.term = term;
    this.log = log;
    this.time = time;
    this.endTime = endTime;
    this.reader = reader;
    this.ledger = ledger;
    this.hosts = hosts;
    this.fleet = fleet;
    this.sealing = new Sealing(ledger, hosts, time, stages, fleet, this::propose, nowNanos);
    this.renewer = new Renewer(ledger, this::propose, nowNanos);
    BiConsumer<Expiry.Builder, Runnable> proposeExpiry =
        (expiry, settled) ->
            propose(
                LogEntry.newBuilder().setExpiry(expiry.setOrdered(time.get())), _ -> settled.run());
    this.expirer = new Expirer(ledger.endDates(), endTime, proposeExpiry);
    this.endSettler = new EndSettler(ledger.doubtedEnds(), endTime, proposeExpiry);
    this.appRevokes = new AppRevokes(ledger.endDates(), ledger.holds());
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
    this.beat = new Beat(nowNanos);
    this.intake = new Intake(this, nowNanos);
    this.weigher = new RequestWeigher(ledger, intake, () -> endTime.get().likelyMicros());
    this.lastEvictionNanos = nowNanos;
  }

  /** Ends the term. What has not been proposed yet is abandoned with the rest. */
  void stop() {
    appRevokes.flush();
    beat.flush();
    gatherer.flush();
    reads.stop();
  }

  /** Call before the proposer of the entry hears of its answer. */
  void appliedIn(long nanos) {
    applyNanos = nanos;
  }

  boolean holdsRequests(long nowNanos) {
    return beat.nanosUntilDue(nowNanos) != Long.MAX_VALUE;
  }

  Sealer sealer() {
    return sealing.sealer();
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

  void request(Call call, Consumer<Reply> reply, long nowNanos) {
    weigher.offer(call, reply, nowNanos);
  }

  @Override
  public long commitNanos() {
    return log.commitNanos();
  }

  @Override
  public boolean hostsKeepUp(int itemsInFlight, long nowNanos) {
    return hosts.keepsUp(itemsInFlight, nowNanos);
  }

  @Override
  public void refuse(PendingRequest pending, Rejection why) {
    stages.overloaded();
    pending.reply().accept(Reply.newBuilder().setRejection(why).build());
  }

  @Override
  public void admit(PendingRequest pending, LongConsumer settled) {
    Rejection bar = barTo(pending.call());
    if (bar != null) {
      settled.accept(Intake.UNTIMED);
      pending.reply().accept(Reply.newBuilder().setRejection(bar).build());
    } else if (Requests.isRead(pending.request())) {
      read(pending, settled);
    } else if (appRevokes.mustWait(pending.request())) {
      settled.accept(Intake.UNTIMED);
      if (!appRevokes.hold(pending.weight(), () -> write(pending, _ -> {}))) {
        refuse(pending, Intake.AT_CAPACITY);
      }
    } else {
      appRevokes.step();
      write(pending, settled);
    }
  }

  /** What may have changed while a request waited. */
  private @Nullable Rejection barTo(Call call) {
    Request request = call.getRequest();
    // Leases from before the opening were given in spite of overdue ends.
    if (request.hasConfirm() && !Requests.isRead(request) && expirer.isOverdue()) {
      return ledger.recoveries().isClosed() ? Recoveries.STILL_CLOSED : EndDates.STILL_ENDING;
    }
    return Calls.signedOut(call, ledger);
  }

  private void write(PendingRequest pending, LongConsumer settled) {
    Consumer<@Nullable Answer> then =
        answer -> {
          settled.accept(answer == null ? Intake.UNTIMED : applyNanos);
          // Other requests may share the entry.
          applyNanos = 0;
          answer(pending, answer);
        };
    beat.add(pending.weight(), () -> gatherer.add(pending.request(), pending.weight(), then));
  }

  private void read(PendingRequest pending, LongConsumer settled) {
    if (ledger.canAnswerReads()) {
      reads.add(
          pending.request(),
          answer -> {
            settled.accept(answer == null ? Intake.UNTIMED : reads.lastReadNanos());
            answer(pending, answer);
          });
    } else {
      // Only an entry brings an earlier release's rows to the form that reads need.
      order(
          Request.newBuilder().setSync(SyncRequest.getDefaultInstance()).build(),
          answer -> {
            settled.accept(Intake.UNTIMED);
            answer(pending, answer == null ? null : ledger.read(pending.request()));
          });
    }
  }

  private static void answer(PendingRequest pending, @Nullable Answer answer) {
    pending
        .reply()
        .accept(
            answer == null
                ? Calls.unavailable("the leader lost its majority")
                : Reply.newBuilder().setAnswer(answer).build());
  }

  private void order(Request request, Consumer<@Nullable Answer> then) {
    Runnable committed = stages.startCommit(request);
    requestsInFlight++;
    Moment now = stamp.get();
    propose(
        LogEntry.newBuilder()
            .setRequest(OrderedRequest.newBuilder().setRequest(request).setOrdered(now)),
        answer -> {
          requestsInFlight--;
          if (answer != null) {
            committed.run();
          }
          then.accept(answer);
        });
  }

  private Moment readStamp() {
    return time.get().toBuilder().setDecided(endTime.get().decided()).build();
  }

  /** A Join or an Amend. The agent sends it again if nothing comes of it. */
  void amend(AgentMessage message) {
    TableKey table = TableKey.of(message);
    if (amending.add(table)) {
      propose(LogEntry.newBuilder().setRegistry(message), _ -> amending.remove(table));
    }
  }

  Renewer renewer() {
    return renewer;
  }

  void step(long nowNanos) {
    steppedNanos = nowNanos;
    sealing.step(nowNanos);
    beat.answered(requestsInFlight == 0 && sealing.hasCaughtUp());
    // The log's own revokes wait for those of a recovery's gap. One that came before the repeat of
    // an app's revoke would add to it, and so overtake a ticket from the gap. Announced ends cannot
    // wait.
    boolean closed = ledger.recoveries().isClosed() && !ledger.endDates().hasAnnounced();
    // In a storm, renewals and ends share the append of the next beat.
    if (beat.nanosOfRest(nowNanos) <= 0 && renewer.takeTurn(nowNanos)) {
      if (ledger.founded() && closed) {
        renewer.propose(0);
      } else if (ledger.founded()) {
        boolean gently = intake.isServingRevokes(nowNanos) && appRevokes.isEmpty();
        expirer.step(nowNanos, gently).ifPresent(renewer::propose);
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
    stamp = Suppliers.memoize(this::readStamp);
    appRevokes.step();
    intake.step(nowNanos);
    reads.step();
    beat.step(hosts.all().size(), nowNanos);
    gatherer.flush();
    stamp = this::readStamp;
  }

  /** How soon requests, renewals or a look for seals, have waited long enough. */
  long nanosUntilDue(long nowNanos) {
    return Math.min(
        beat.nanosUntilDue(nowNanos),
        Math.min(
            sealing.nanosUntilDue(nowNanos),
            Math.max(beat.nanosOfRest(nowNanos), renewer.nanosUntilDue(nowNanos))));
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

  void propose(LogEntry.Builder builder, Consumer<@Nullable Answer> then) {
    LogEntry entry =
        builder.setVersion(Ledger.FORMAT_VERSION).setSettledIndex(ledger.appliedIndex()).build();
    boolean reads = ReadAhead.serves(entry);
    boolean fedByFollowers =
        (Requests.isFed(entry.getRequest().getRequest()) || entry.hasExpiry())
            && fleet.isFedByFollowers();
    CompletableFuture<ReadAhead> ahead =
        reads ? reader.apply(entry) : CompletableFuture.completedFuture(ReadAhead.NONE);
    log.propose(
        term, entry.toByteArray(), new Proposal(entry, ahead, fedByFollowers, steppedNanos, then));
  }
}
