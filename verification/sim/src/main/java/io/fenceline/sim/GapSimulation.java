package io.fenceline.sim;

import com.google.protobuf.ByteString;
import io.fenceline.agent.shm.TableWriter;
import io.fenceline.base.CarriedCells;
import io.fenceline.base.LeaseTerms;
import io.fenceline.base.Ticket;
import io.fenceline.guard.internal.shm.Table.Verdict;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.log.ledger.ReadAhead;
import io.fenceline.log.ledger.SettledEntries;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.Event;
import io.fenceline.protocol.pb.Expiry;
import io.fenceline.protocol.pb.Founded;
import io.fenceline.protocol.pb.HoldRequest;
import io.fenceline.protocol.pb.LiftRequest;
import io.fenceline.protocol.pb.LogEntry;
import io.fenceline.protocol.pb.Moment;
import io.fenceline.protocol.pb.OrderedRequest;
import io.fenceline.protocol.pb.RecoveryState;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.RevokeRequest;
import io.fenceline.protocol.pb.Revoked;
import io.fenceline.protocol.pb.Sealed;
import io.fenceline.protocol.pb.Settling;
import io.fenceline.protocol.pb.Target;
import io.fenceline.protocol.pb.Tidy;
import io.fenceline.sim.Lineage.Life;
import io.fenceline.sim.Violation.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One seed's run of losses and recoveries, on the real ledger and a real table, with no network.
 * Each recovery starts from any state that was saved, so its gap may hold other recoveries. After
 * every entry, every ticket that any history has issued is judged.
 */
final class GapSimulation {
  static final long FIRST_SEED = 2_000_000_000;

  private static final int STEPS = 150;
  private static final long STEP_MICROS = 1_000;

  private record Saved(MemoryStore store, Lineage lineage) {}

  final Tally tally = new Tally();
  private final SplittableRandom random;
  private final @Nullable Consumer<String> trace;
  private final List<Saved> saved = new ArrayList<>();
  private final Map<Ticket, Life> issued = new LinkedHashMap<>();
  private final Map<Life, Lineage> origins = new HashMap<>();

  /** The consent system, which no loss touches: since when each grant has stood. */
  private final Map<Target, Long> standing = new HashMap<>();

  private MemoryStore store = new MemoryStore();
  private Ledger ledger = open(store);
  private Lineage lineage = new Lineage();
  private @Nullable TableWriter table;

  /** The table of a host that has not moved to the last recovery, and the tickets that it knew. */
  private @Nullable TableWriter lateTable;

  private int knownToLateTable;
  private boolean readerIsStopped;
  private long nowMicros = STEP_MICROS;

  GapSimulation(long seed, @Nullable Consumer<String> trace) {
    random = new SplittableRandom(seed);
    this.trace = trace;
  }

  private Ledger open(MemoryStore store) {
    return new Ledger(store, this::follow, new Ledger.Retention(64, 4));
  }

  /** As a reader of the stream, which stops everything from a recovery's hold until its close. */
  private void follow(Event event) {
    Revoked revoked = event.getRevoked();
    if (revoked.getItemsCount() == 1 && !revoked.getItems(0).hasTarget()) {
      readerIsStopped = revoked.getAction() == Revoked.Action.ACTION_HOLD;
    }
  }

  void run() {
    found();
    for (int step = 0; step < STEPS; step++) {
      switch (random.nextInt(17)) {
        case 0, 1, 2, 3, 4 -> grant(anyGrant());
        case 5, 6 -> revoke(anyTarget());
        case 7 -> hold(anyTarget());
        case 8, 9 -> lift();
        case 10, 11, 12 -> confirm(anyGrant());
        case 13 -> sealAndRestart();
        case 14 -> save();
        case 15 -> jumpAheadAndBack();
        default -> recover();
      }
      if (step == STEPS * 2 / 3) {
        forgetGap();
      }
      expire();
      judge();
    }
  }

  void save() {
    saved.add(new Saved(store.copy(), lineage.copy()));
  }

  void forgetGap() {
    if (ask(Request.newBuilder().setForgetGap(true)).hasRecovery()) {
      lineage.mayBePurged.addAll(issued.values());
      lineage.pinnedApps.clear();
    }
  }

  /** The cells for whose open work the last receipt waits. */
  List<Integer> lastFed() {
    List<Integer> cells = new ArrayList<>();
    ledger.recent().forEachCellOf(ledger.position(), cells::add);
    return cells;
  }

  /** Only for a live grant. */
  Ticket ticketOf(Target grant) {
    return Objects.requireNonNull(lineage.live.get(grant)).ticket();
  }

  Verdict verdict(Ticket ticket) {
    table = FedTable.upToDate(table, ledger);
    return table.table().verdict(ticket);
  }

  private Target anyGrant() {
    return Target.newBuilder()
        .setPatient("p" + random.nextInt(4))
        .setApp("a" + random.nextInt(2))
        .setScope("labs")
        .build();
  }

  private Target anyTarget() {
    Target.Builder target = anyGrant().toBuilder();
    return switch (random.nextInt(5)) {
      case 0 -> target.clearScope().clearPatient().build();
      case 1 -> target.clearScope().clearApp().build();
      default -> target.build();
    };
  }

  private long anyEnd() {
    return random.nextInt(5) == 0 ? nowMicros + STEP_MICROS * random.nextInt(5, 60) : 0;
  }

  private static Request.Builder granting(Target target, int epoch, long endsMicros) {
    Request.Builder request = Request.newBuilder();
    request
        .getGrantBuilder()
        .addItemsBuilder()
        .setTarget(target)
        .setEpoch(epoch)
        .setEndsMicros(endsMicros);
    return request;
  }

  private int epochOf(Target target) {
    Request.Builder lookup = Request.newBuilder();
    lookup.getLookupBuilder().addTargets(target);
    return ledger.read(lookup.build()).getGrants(0).getEpoch();
  }

  void grant(Target target) {
    long endsMicros = anyEnd();
    String ticket = ask(granting(target, epochOf(target), endsMicros)).getGrants(0).getTicket();
    Life life = lineage.live.get(target);
    if (life == null && lineage.isHeld(target)) {
      Violation.unless(ticket.isEmpty(), Kind.LATE_EFFECT, () -> "granted while held: " + target);
      return;
    }
    Violation.unless(!ticket.isEmpty(), Kind.WRONG_REFUSAL, () -> "not granted: " + target);
    if (life == null) {
      life = new Life(target, Ticket.parse(ticket), nowMicros);
      Violation.unless(
          issued.put(life.ticket(), life) == null,
          Kind.LOST_EPOCH,
          () -> "issued twice: " + ticket);
      lineage.known.add(life);
      lineage.apps.add(target.getApp());
      origins.put(life, lineage.copy());
      lineage.live.put(target, life);
      standing.put(target, nowMicros);
    }
    Violation.unless(
        life.ticket().toString().equals(ticket),
        Kind.LOST_EPOCH,
        () -> "another ticket for " + target);
    lineage.endBy(target, endsMicros);
  }

  private static Request.Builder revoking(Target target) {
    return Request.newBuilder().setRevoke(RevokeRequest.newBuilder().addTargets(target));
  }

  void revoke(Target target) {
    ask(revoking(target));
    revoked(target);
  }

  private void revoked(Target target) {
    int counted = lineage.appRevokes.size();
    lineage.revoke(target);
    standing.keySet().removeIf(grant -> Lineage.covers(target, grant));
    if (lineage.appRevokes.size() > counted) {
      issued.values().stream()
          .filter(life -> Lineage.covers(target, life.target()))
          .forEach(lineage.revokedWithApp::add);
    }
  }

  void hold(Target target) {
    Answer answer = ask(Request.newBuilder().setHold(HoldRequest.newBuilder().addTargets(target)));
    lineage.holds.put(answer.getFirstPosition(), target);
  }

  private void lift() {
    if (!lineage.holds.isEmpty()) {
      ask(
          Request.newBuilder()
              .setLift(LiftRequest.newBuilder().addHolds(lineage.holds.pollFirstEntry().getKey())));
    }
  }

  private void confirm(Target target) {
    // Even an export that is wrong must make no ticket of a gap work.
    boolean wrong = random.nextInt(4) == 0;
    long sinceMicros = wrong ? 1 : standing.getOrDefault(target, 0L);
    long endsMicros = anyEnd();
    Request.Builder request = Request.newBuilder();
    request
        .getConfirmBuilder()
        .setExportedMicros(nowMicros)
        .addItemsBuilder()
        .setTarget(target)
        .setSinceMicros(sinceMicros)
        .setEndsMicros(endsMicros);
    ask(request);
    Life life = lineage.live.get(target);
    if (life != null
        && (wrong || life.sinceMicros() == sinceMicros)
        && lineage.unconfirmed.remove(target)) {
      lineage.endBy(target, endsMicros);
      tally.add("confirmed");
    } else if (lineage.recovered.contains(life) && !lineage.unconfirmed.contains(target)) {
      lineage.endBy(target, endsMicros);
    }
  }

  private void expire() {
    long passedMicros = nowMicros + STEP_MICROS;
    if (ledger.endDates().hasDue(passedMicros)) {
      apply(
          LogEntry.newBuilder()
              .setExpiry(Expiry.newBuilder().setPassedMicros(passedMicros).setOrdered(now())));
    }
    List.copyOf(lineage.endsMicros.keySet()).stream()
        .filter(grant -> lineage.endsMicros.getOrDefault(grant, Long.MAX_VALUE) <= passedMicros)
        .forEach(this::revoked);
  }

  /** The ends that the wall clocks jump over must be held, and be as before once they are back. */
  private void jumpAheadAndBack() {
    long jumpMicros = STEP_MICROS * random.nextInt(1, 60);
    Expiry.Builder ahead =
        Expiry.newBuilder()
            .setOrdered(now())
            .setInDoubt(true)
            .setPassedMicros(nowMicros + jumpMicros);
    apply(LogEntry.newBuilder().setExpiry(ahead));
    // No hold has a negative id.
    lineage.endsMicros.forEach((grant, end) -> {
      if (end <= ahead.getPassedMicros()) {
        lineage.holds.put(-1L - lineage.holds.size(), grant);
        tally.add("ends that were jumped over");
      }
    });
    judge();
    lineage.holds.headMap(0L).clear();
    Settling.Builder back =
        Settling.newBuilder().setEndedMicros(nowMicros).setStandingMicros(nowMicros + 1);
    apply(LogEntry.newBuilder().setExpiry(Expiry.newBuilder().setOrdered(now()).setSettling(back)));
  }

  /** Sealing lets the numbers of dead grants be used again. */
  void sealAndRestart() {
    Sealed.Builder sealed = Sealed.newBuilder().setAt(now());
    ledger
        .open()
        .asRanges()
        .forEach(open ->
            sealed
                .addSealsBuilder()
                .setFirst(open.lowerEndpoint())
                .setLast(open.upperEndpoint() - 1));
    apply(LogEntry.newBuilder().setSeals(sealed));
    Tidy tidy = ledger.tidying().plan(ledger.tidying().read().join());
    apply(LogEntry.newBuilder().setTidy(tidy));
    tidy.getPatientsList().forEach(_ -> tally.add("patients whose numbers were freed"));
    ledger = open(store);
  }

  void recover() {
    if (saved.isEmpty()) {
      return;
    }
    Saved from = saved.get(random.nextBoolean() ? saved.size() - 1 : random.nextInt(saved.size()));
    if (open(from.store().copy()).restores() == CarriedCells.MAX_RECOVERIES) {
      return;
    }
    lateTable = table;
    knownToLateTable = issued.size();
    store = from.store().copy();
    ledger = open(store);
    lineage = from.lineage().copy();
    lineage.pinnedApps.addAll(lineage.apps);
    lineage.recovered.addAll(lineage.live.values());
    lineage.unconfirmed.addAll(lineage.live.keySet());

    // The survivor's last entries are ones that the lost majority replaced by others.
    Target phantom = anyGrant();
    List<Target> asked = Stream.generate(this::anyTarget).limit(random.nextInt(4)).toList();
    SettledEntries entries = new SettledEntries(ledger);
    long settled = ledger.appliedIndex();
    long index = settled;
    entries.add(
        ++index, ordered(granting(phantom, epochOf(phantom), 0)).setSettledIndex(settled).build());
    for (Target target : asked) {
      entries.add(++index, ordered(revoking(target)).setSettledIndex(settled).build());
    }
    ledger.recoveries().prepare(nowMicros, entries.unsettled());
    ledger = open(store);
    ledger.restore(0);
    found();
    while (!ask(Request.newBuilder().setOpenRecovery(true)).getRecovery().getOpen()) {
      tally.add("owed");
    }
    asked.forEach(this::revoked);
    tally.add("recoveries");
  }

  void found() {
    byte[] secret = new byte[32];
    random.nextBytes(secret);
    apply(
        LogEntry.newBuilder()
            .setFound(
                Founded.newBuilder()
                    .setCluster(random.nextLong() | 1)
                    .setLeaseMillis(LeaseTerms.DEFAULT.leaseMillis())
                    .setRestoredCluster(ledger.cluster())
                    .setRestoredEvent(ledger.event())
                    .setAt(now())
                    .setSecret(ByteString.copyFrom(secret))));
  }

  private Moment now() {
    return Moment.newBuilder().setEarliestMicros(nowMicros).setLatestMicros(nowMicros).build();
  }

  private LogEntry.Builder ordered(Request.Builder request) {
    nowMicros += STEP_MICROS;
    return LogEntry.newBuilder()
        .setVersion(Ledger.FORMAT_VERSION)
        .setRequest(OrderedRequest.newBuilder().setRequest(request).setOrdered(now()));
  }

  private Answer ask(Request.Builder request) {
    Answer answer = apply(ordered(request));
    Violation.unless(!answer.hasRejection(), Kind.WRONG_REFUSAL, () -> request + " got " + answer);
    return answer;
  }

  private Answer apply(LogEntry.Builder entry) {
    if (trace != null) {
      trace.accept(entry.toString().replaceAll("\\s+", " "));
    }
    return ledger.apply(
        ledger.appliedIndex() + 1,
        entry.setVersion(Ledger.FORMAT_VERSION).build(),
        ReadAhead.NONE,
        true);
  }

  private void judge() {
    table = FedTable.upToDate(table, ledger);
    for (Life life : issued.values()) {
      Verdict verdict = table.table().verdict(life.ticket());
      boolean purged = !table.table().findRevoked(List.of(life.ticket())).isEmpty();
      Verdict due = due(life);
      boolean overtaken =
          due == Verdict.FOREIGN
              && verdict == Verdict.REVOKED
              && lineage.mayPurge(life, Objects.requireNonNull(origins.get(life)));
      Violation.unless(
          (verdict == due || overtaken) && purged == (verdict == Verdict.REVOKED),
          verdict == Verdict.CURRENT ? Kind.LATE_EFFECT : Kind.WRONG_REFUSAL,
          () -> life + " is " + verdict + ", and should be " + due);
    }
    List<Ticket> later = issued.keySet().stream().skip(knownToLateTable).toList();
    Violation.unless(
        lateTable == null || lateTable.table().findRevoked(later).isEmpty(),
        Kind.WRONG_REFUSAL,
        () -> "a host that has not moved over would purge one of " + later);
    int counted = ledger.recoveries().last().map(RecoveryState::getUnconfirmed).orElse(0);
    Violation.unless(
        counted == lineage.unconfirmed.size(),
        Kind.LOST_EPOCH,
        () -> counted + " are said to be unconfirmed, of " + lineage.unconfirmed);
    Violation.unless(
        !readerIsStopped || counted > 0,
        Kind.WRONG_REFUSAL,
        () -> "the recovery holds nothing, and no event has closed its hold");
  }

  private Verdict due(Life life) {
    if (!lineage.known.contains(life)) {
      return Verdict.FOREIGN;
    } else if (!life.equals(lineage.live.get(life.target()))) {
      return Verdict.REVOKED;
    }
    return lineage.isHeld(life.target()) ? Verdict.HELD : Verdict.CURRENT;
  }
}
