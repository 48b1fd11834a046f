package io.fenceline.log.ledger;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.hash.Hashing;
import io.fenceline.base.CellValues;
import io.fenceline.base.LeaseTerms;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.CallRow;
import io.fenceline.protocol.pb.ErasureQuery;
import io.fenceline.protocol.pb.Event;
import io.fenceline.protocol.pb.Founded;
import io.fenceline.protocol.pb.Gap;
import io.fenceline.protocol.pb.HeadRow;
import io.fenceline.protocol.pb.HoldsStage;
import io.fenceline.protocol.pb.LogEntry;
import io.fenceline.protocol.pb.Moment;
import io.fenceline.protocol.pb.OrderedRequest;
import io.fenceline.protocol.pb.Rejection;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.Revoked;
import io.fenceline.protocol.pb.RevokedItem;
import io.fenceline.protocol.pb.RollCall;
import io.fenceline.protocol.pb.Seal;
import io.fenceline.protocol.pb.Sealed;
import io.fenceline.protocol.pb.StoreReport;
import io.fenceline.protocol.pb.TableRow;
import io.fenceline.protocol.pb.TicketKey;
import io.fenceline.receipt.Receipt;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state: a function of the log's entries and nothing else, so it reads no clock.
 *
 * <p>Each entry's rows are written as one, with the entry's index. The store is therefore whole at
 * every moment, a snapshot can copy it while entries are applied, and entries that such a copy
 * already holds are skipped when the log is replayed over it.
 */
public final class Ledger {
  public static final String WITHDRAWN = "withdrawn/";

  /** A setting whose key is this and a node's name says whose turn it is to add or remove it. */
  public static final String MEMBER_TURN = "member-turn/";

  /** A setting whose key is this and a host's name keeps the leader from leasing to that host. */
  public static final String SET_ASIDE = "set-aside/";

  /** Of the log's entries and the messages between log nodes. Earlier entries still apply. */
  public static final int FORMAT_VERSION = 9;

  /**
   * How much is remembered.
   *
   * @param recentRevokes how far back an agent can resume without being sent the whole table
   * @param idempotencyKeys a key outlives at least this many later ones; the same on every node
   * @param idleNumbers so many ended grants keep their numbers, however few are live
   */
  public record Retention(int recentRevokes, long idempotencyKeys, int idleNumbers) {
    public static final Retention DEFAULT = new Retention(1 << 21, 20_000_000);

    public Retention(int recentRevokes, long idempotencyKeys) {
      this(recentRevokes, idempotencyKeys, 10_000_000);
    }
  }

  /**
   * A backup cannot know which grants were revoked after it, so a restore ends them all. It jumps
   * past any epoch and receipt id that the lost cluster can have given out since.
   */
  public static final int EPOCHS_SKIPPED_BY_RESTORE = 10_000_000;

  /** A further, random jump keeps two restores of one backup from sharing receipt ids. */
  private static final long POSITIONS_SPREAD_BY_RESTORE = 100_000_000_000_000L;

  /** A host's table keeps its position in 48 bits. */
  private static final long POSITIONS_IN_A_TABLE = 1L << 48;

  private static final int FIRST_VERSION_OF_HOLDS = 5;

  private final Rows rows;
  private final Executor readers;
  private final HeadRow.Builder head = HeadRow.newBuilder().setVersion(RowsVersion.forEntries(1));
  private final TicketMaker stamps = new TicketMaker(head);
  private final Consumer<Event> history;
  private final StoredCells cells;
  private final RecentRevokes recent;
  private final Apps apps;
  private final RequestCosts costs;
  private final Epochs epochs;
  private final EndDates ends;
  private final Grants grants;
  private final GrantNumbers numbers;
  private final Tidying tidying;
  private final Revokes revokes;
  private final Migration migration;
  private final IdempotencyKeys keys;
  private final CallKeys calls;
  private final Gaps gaps = new Gaps(head);
  private final RevokeRequests revokeRequests;
  private final OpenHolds holds;
  private final HoldRequests holdRequests;
  private final DoubtedEnds doubtedEnds;
  private final Recoveries recoveries;
  private final Confirmations confirmations;
  private final Registry registry;
  private final RangeSet<Long> open = TreeRangeSet.create();
  private final Settings settings;
  private final LoggedTime time;
  private final ConsentRecords consents;
  private final Stores stores;

  /** What the store holds, or null while its rows are of an older version. */
  private volatile ReadAhead.@Nullable AsOf stored;

  /**
   * Opens the state that a store holds.
   *
   * @param history gets each event before the store holds its entry
   */
  public Ledger(Store store, Consumer<Event> history, Retention retention) {
    this(store, history, retention, Runnable::run);
  }

  /** The same, with other threads that read the store ahead of this one. */
  public Ledger(Store store, Consumer<Event> history, Retention retention, Executor readers) {
    this.rows = new Rows(store, head, readers);
    this.readers = readers;
    this.history = history;
    rows.scan(Rows.HEAD, HeadRow.parser(), head::mergeFrom);
    if (entryVersion() > FORMAT_VERSION) {
      checkVersion("the snapshot", head.getVersion(), RowsVersion.forEntries(FORMAT_VERSION));
    }
    cells = new StoredCells(rows, head, stamps);
    for (int i = 0; i < head.getOpenCount(); i += 2) {
      open.add(positions(head.getOpen(i), head.getOpen(i + 1)));
    }
    settings = new Settings(rows);
    time = new LoggedTime(head, settings);
    consents = new ConsentRecords(rows, head);
    stores = new Stores(rows, head);
    recent = new RecentRevokes(retention.recentRevokes(), head.getPosition(), head.getDigest());
    apps = new Apps(rows, stamps);
    costs = new RequestCosts(rows);
    epochs = new Epochs(head, apps, cells, new EarlyRevokes(rows), stamps);
    numbers = new GrantNumbers(rows, epochs, recent);
    revokes = new Revokes(rows, epochs, apps, epochs.early(), recent, numbers);

    keys = new IdempotencyKeys(rows, head, retention.idempotencyKeys());
    calls =
        new CallKeys(new KeyGenerations(rows, Rows.CALL_KEY, retention.idempotencyKeys()), head);
    holds = new OpenHolds(rows, head);
    revokeRequests = new RevokeRequests(keys, revokes, recent, holds, this::revoked);
    var moved =
        new MovedEnds(new KeyGenerations(rows, Rows.MOVED_END, retention.idempotencyKeys()), head);
    ends = new EndDates(rows, epochs, costs, revokeRequests, moved, readers);
    recoveries = new Recoveries(rows, epochs, () -> commit(appliedIndex()));
    confirmations = new Confirmations(rows, epochs, recoveries, holds, ends, revokeRequests);

    tidying = new Tidying(rows, epochs, numbers, ends, readers, retention.idleNumbers());
    grants = new Grants(rows, epochs, numbers, costs, ends, holds, recoveries);
    holdRequests =
        new HoldRequests(
            rows,
            holds,
            new HeldCells(epochs, holds, recent, ends.announcedHolds()),
            revokeRequests,
            ends,
            costs);
    doubtedEnds = new DoubtedEnds(rows, epochs, holdRequests);
    registry = new Registry(rows, head, this::emit);
    migration =
        new Migration(
            rows,
            epochs,
            costs,
            revokeRequests,
            registry,
            this::calledThrough,
            () -> commit(appliedIndex()));
  }

  /** The positions from first to last, in the half-open form that lets neighbours merge. */
  public static Range<Long> positions(long first, long last) {
    return Range.closedOpen(first, last + 1);
  }

  /** Refuses data of another release. */
  public static void checkVersion(String what, int version, int expected) {
    if (version != expected) {
      throw new IllegalStateException(
          "%s has format version %d, and this release reads version %d"
              .formatted(what, version, expected));
    }
  }

  /**
   * Makes this state, read from a backup, the starting point of a new cluster's log.
   *
   * @param takenAfterMicros a time before the backup was taken, or 0
   */
  public void restore(long takenAfterMicros) {
    gaps.noteBackup(takenAfterMicros);
    recoveries.forgetUnlessPrepared();
    head.setRestoring(true);
    commit(0);
  }

  /** Of the last entry that changed the state. */
  public long appliedIndex() {
    return head.getAppliedIndex();
  }

  /** Whether the state already holds the entry with this index. */
  public boolean holds(long index) {
    return index <= head.getAppliedIndex();
  }

  /** Does an entry's slowest part before its turn. Any thread may call. */
  public ReadAhead readAhead(LogEntry entry) {
    ReadAhead.AsOf asOf = stored;
    return asOf == null || !ReadAhead.serves(entry)
        ? ReadAhead.NONE
        : ReadAhead.of(entry, rows, apps, costs, keys, calls, asOf);
  }

  /** Has other threads do the same for a read. */
  public CompletableFuture<ReadAhead> readAheadOf(Request read) {
    var entry = LogEntry.newBuilder().setRequest(OrderedRequest.newBuilder().setRequest(read));
    return read.hasSync()
        ? CompletableFuture.completedFuture(ReadAhead.NONE)
        : CompletableFuture.supplyAsync(() -> readAhead(entry.build()), readers);
  }

  /** The threads that take slow work off the ledger's own. */
  public Executor readers() {
    return readers;
  }

  /**
   * Applies a committed entry. Only a request's answer says anything.
   *
   * @param answered whether anyone waits for the answer. If not, it lists no grants.
   */
  public Answer apply(long index, LogEntry entry, ReadAhead ahead, boolean answered) {
    // The seals that complete a backup are in no log, and have index 0.
    checkState(index == 0 || !holds(index), "entry %s would be applied twice", index);
    Answer.Builder answer = Answer.newBuilder();
    if (!migration.intercepts(entry)) {
      apply(entry, ahead, answer, answered);
    }
    // A renewal's whole effect is its place in the order.
    if (entry.hasRenewals()) {
      return answer.build();
    }

    commit(index);
    return answer.setEvent(head.getEvent()).setIndex(index).build();
  }

  private void apply(LogEntry entry, ReadAhead ahead, Answer.Builder answer, boolean answered) {
    switch (entry.getKindCase()) {
      case FOUND -> {
        found(entry.getFound());
        recoveries.payAfterRestore(owed -> applyOwed(owed, entry.getFound().getAt()));
      }
      case REQUEST -> {
        request(entry.getRequest(), ahead, answer, answered);
        recoveries.closeHoldIfEmpty(revokeRequests, entry.getRequest().getOrdered());
      }
      case REGISTRY -> {
        registry.apply(entry.getRegistry());
        migration.registryChanged();
      }
      case EXPIRY -> {
        doubtedEnds.apply(entry.getExpiry());
        recoveries.closeHoldIfEmpty(revokeRequests, entry.getExpiry().getOrdered());
      }
      case TIME -> time.apply(entry.getTime());
      case SEALS -> seal(entry.getSeals());
      case ROLL_CALL -> rollCall(entry.getRollCall());
      case EVICT_TABLE -> {
        TableRow table = registry.table(entry.getEvictTable());
        if (table != null) {
          registry.evict(table);
          migration.registryChanged();
        }
      }
      case RENEWALS -> {}
      case TIDY -> {
        confirm(ahead);
        tidying.apply(entry.getTidy(), ahead, firstOpen());
      }
      case BEGIN_HOLDS -> holds.reach(HoldsStage.HOLDS_STAGE_ON);
      case KIND_NOT_SET -> throw new IllegalStateException("a log entry is of an unknown kind");
    }
  }

  /** Answers a read from the state as it is. Only once it {@link #canAnswerReads}. */
  public Answer read(Request request) {
    return read(request, ReadAhead.NONE);
  }

  public Answer read(Request request, ReadAhead ahead) {
    confirm(ahead);
    Answer.Builder answer = Answer.newBuilder();
    Rejection excess = RequestCosts.excess(costs.of(request, Map.of()));
    if (excess != null) {
      answer.setRejection(excess);
    } else if (grants.awaitHolds(request)) {
      answer.setRejection(AnnouncedHolds.STILL_HOLDING);
    } else if (request.hasLookup()) {
      answer.addAllGrants(grants.lookup(request.getLookup().getTargetsList(), ahead));
      answer.setRepeated(calls.earlier(request) != null);
      if (request.getLookup().hasTrial()) {
        grants.tryOut(Requests.tried(request), ahead).ifPresent(answer::setRejection);
      }
    } else if (request.hasList() && grants.isEnding(request.getList())) {
      answer.setRejection(EndDates.STILL_ENDING);
    } else if (request.hasList()) {
      answer.addAllListed(grants.list(request.getList())).setPosition(position());
      revokes.nearMisses().addTo(answer, List.of(request.getList()), ReadAhead.NONE::patient);
    } else if (!request.getListHolds().getPatient().isEmpty()) {
      holdRequests.listOfPatient(request.getListHolds(), answer);
    } else if (request.hasListHolds()) {
      long after = Math.clamp(request.getListHolds().getAfter(), 0, position());
      answer.addAllHolds(holds.from(after + 1, request.getListHolds().getLimit()));
      answer.addAllClosed(holds.closedOf(request.getListHolds()));
    } else if (request.hasReadConsents()) {
      answer.addAllConsents(consents.read(request.getReadConsents()));
    } else if (request.hasErasures()) {
      answer.setErasures(erasures(request.getErasures(), request.getErasures().getNowMicros()));
    } else if (request.hasListRecovered()) {
      answer.setRecovered(confirmations.list(request.getListRecovered()));
    } else if (request.hasConfirm()) {
      try {
        answer.addAllConfirmed(confirmations.preview(request.getConfirm(), ahead));
      } catch (Rejected e) {
        answer.setRejection(e.rejection());
      }
    } else if (request.hasPreview()) {
      List<RevokedItem> items = revokes.preview(request.getPreview().getTargetsList(), ahead);
      answer.setTally(Revokes.tally(items));
      items.forEach(item -> answer.addLive(item.getEnded()));
      revokes.nearMisses().addTo(answer, Requests.targets(request), ReadAhead.NONE::patient);
    }
    if (request.hasSync() || request.hasList()) {
      answer.addAllGaps(gaps.all());
      recoveries.last().ifPresent(answer::setRecovery);
    } else if (request.hasListHolds() && request.getListHolds().getPatient().isEmpty()) {
      recoveries.last().ifPresent(answer::setRecovery);
    }
    return answer.setEvent(head.getEvent()).setIndex(head.getAppliedIndex()).build();
  }

  /** Whether the request's key has been used, so that it has taken effect whatever it costs now. */
  public boolean isRepeat(Request request) {
    if (request.hasHold()) {
      return holdRequests.isRepeat(request.getHold());
    }
    return request.hasRevoke()
        ? revokeRequests.isRepeat(request.getRevoke())
        : calls.earlier(request) != null;
  }

  public List<Gap> gaps() {
    return gaps.all();
  }

  public boolean founded() {
    return head.hasFounded() && !head.getRestoring();
  }

  public long cluster() {
    return head.getFounded().getCluster();
  }

  /**
   * How many restores and recoveries this state has been through, with one that is not yet founded.
   */
  public int restores() {
    int unfounded = head.getRestoring() && !recoveries.isPrepared() ? 1 : 0;
    return head.getEpochFloor() / EPOCHS_SKIPPED_BY_RESTORE + head.getRecoveries() + unfounded;
  }

  /** Only once {@link #founded}. */
  public LeaseTerms terms() {
    return new LeaseTerms(head.getFounded().getLeaseMillis());
  }

  public long position() {
    return head.getPosition();
  }

  public long event() {
    return head.getEvent();
  }

  public int grantCount() {
    return head.getGrantCount();
  }

  /** How many revokes there have been. */
  public long revokeCount() {
    return position() - head.getSkippedPositions() - head.getHoldsAndLifts();
  }

  /** What hosts check tickets with. Only once {@link #founded}. */
  public Optional<TicketKey> ticketKey() {
    return canAnswerReads() && stamps.isTagging() ? Optional.of(stamps.key()) : Optional.empty();
  }

  public EndDates endDates() {
    return ends;
  }

  public DoubtedEnds doubtedEnds() {
    return doubtedEnds;
  }

  public LoggedTime time() {
    return time;
  }

  public Recoveries recoveries() {
    return recoveries;
  }

  /** Any thread may call. */
  public GrantSampler sampler() {
    return new GrantSampler(rows, epochs, holds, gaps);
  }

  public Tidying tidying() {
    return tidying;
  }

  public OpenHolds holds() {
    return holds;
  }

  public RequestCosts loads() {
    return costs;
  }

  /** A copy of the positions that are not sealed. */
  public RangeSet<Long> open() {
    return TreeRangeSet.create(open);
  }

  /** The lowest position that is not sealed, or the next one. */
  public long firstOpen() {
    return open.isEmpty() ? position() + 1 : open.span().lowerEndpoint();
  }

  /** The next roll call starts right after this position. */
  public long calledThrough() {
    return canAnswerReads() ? head.getCalledThrough() : firstOpen() - 1;
  }

  public long openCount() {
    return open.asRanges().stream().mapToLong(r -> r.upperEndpoint() - r.lowerEndpoint()).sum();
  }

  public Cells cells() {
    return cells.cells();
  }

  public RecentRevokes recent() {
    return recent;
  }

  public Apps apps() {
    return apps;
  }

  public Registry registry() {
    return registry;
  }

  /** A live view that any thread may read. */
  public Map<String, String> settings() {
    return settings.view();
  }

  /** Any thread may call. */
  public boolean withdrawn(String credential) {
    return settings().containsKey(WITHDRAWN + credential);
  }

  /** Any thread may call. */
  public boolean isSetAside(String host) {
    return settings().containsKey(SET_ASIDE + host);
  }

  /** How many credentials and tokens are withdrawn. Any thread may call. */
  public int withdrawals() {
    return settings.withdrawals();
  }

  /** The highest version among the entries that have been applied. */
  public int entryVersion() {
    return RowsVersion.entries(head);
  }

  /** Whether the rows have left the form that entries of version 1 need. */
  public boolean canAnswerReads() {
    return entryVersion() > 1;
  }

  static long positionsSkipped(long restoredAs) {
    return Receipt.IDS_SKIPPED_BY_RESTORE + Math.floorMod(restoredAs, POSITIONS_SPREAD_BY_RESTORE);
  }

  /** At most an eighth of the room that is left, or a third restore could stop every host. */
  private long positionsToSkip(long cluster) {
    long spread = Math.max(1, (POSITIONS_IN_A_TABLE - position()) / 8);
    return entryVersion() < FIRST_VERSION_OF_HOLDS
        ? positionsSkipped(cluster)
        : Receipt.IDS_SKIPPED_BY_RESTORE
            + Math.floorMod(Hashing.murmur3_128().hashLong(cluster).asLong(), spread);
  }

  private void found(Founded founded) {
    if (founded()) {
      return;
    }
    if (founded.getRestoredCluster() != cluster() || founded.getRestoredEvent() != event()) {
      throw new IllegalStateException(
          "this node and the cluster's first leader did not start from the same backup; restore"
              + " the same one on every node of a restored cluster, and none on any other");
    }
    boolean recovered = recoveries.isPrepared();
    if (head.getRestoring()) {
      gaps.noteRestore(founded);
      stores.voidAll();
      long skipped = positionsToSkip(founded.getCluster());
      recent.skip(skipped);
      head.setSkippedPositions(head.getSkippedPositions() + skipped);

      head.setPosition(recent.position()).setCalledThrough(recent.position()).setRestoring(false);
      if (!recovered) {
        apps.endAllGrants();
        time.forget();
        head.setEpochFloor(head.getEpochFloor() + EPOCHS_SKIPPED_BY_RESTORE);
      }
    } else if (entryVersion() >= FIRST_VERSION_OF_HOLDS) {
      holds.reach(HoldsStage.HOLDS_STAGE_ON);
    }
    head.setFounded(
        recovered ? founded.toBuilder().setRecovery(recoveries.found()).build() : founded);
    stamps.founded();
    emit(Event.newBuilder().setFounded(head.getFounded()));
    if (recovered) {
      holds.reach(HoldsStage.HOLDS_STAGE_ON);
      if (ends.nextMicros() != Long.MAX_VALUE || !doubtedEnds.isEmpty()) {
        time.holdEndsFrom(head.getRecovery().getStatement().getFromMicros());
      }
      recoveries.recordHold(revokeRequests, founded.getAt());
      applyOwed(founded.getAt());
    }
  }

  /** One in each entry, since a request does not see the rows that its own entry has written. */
  private void applyOwed(Moment now) {
    Request owed = recoveries.takeOwed();
    if (owed != null) {
      applyOwed(owed, now);
    }
  }

  private void applyOwed(Request owed, Moment now) {
    OrderedRequest ordered = OrderedRequest.newBuilder().setRequest(owed).setOrdered(now).build();
    request(ordered, ReadAhead.NONE, Answer.newBuilder(), false);
  }

  private void confirm(ReadAhead ahead) {
    ahead.confirm(
        asOf(),
        epochs::isLive,
        number -> number < numbers.pinned() || CellValues.isHeld(epochs.cells().get(number)));
  }

  private void request(
      OrderedRequest ordered, ReadAhead ahead, Answer.Builder answer, boolean answered) {

    grants.noteRequest(ordered.getOrdered());
    gaps.noteRequest(ordered.getOrdered());
    MisdatedHolds.noteRequest(head, ordered);
    Request request = ordered.getRequest();
    // The leader has weighed it, but an earlier leader's entries may have made its rows larger.
    Rejection excess = RequestCosts.excess(costs.of(request, Map.of()));
    // The repeat of a hold reads no patient's row.
    if (excess != null && !(request.hasHold() && isRepeat(request))) {
      if (!isRepeat(request)) {
        answer.setRejection(excess);
      } else if (request.hasRevoke()) {
        revokeRequests.repeatCostly(request.getRevoke(), costs, answer, answered);
      } else {
        answer.setRejection(excess.toBuilder().setReason(Grants.TOO_LARGE_TO_REPEAT));
      }
      return;
    }
    CallRow earlier = ahead.isFirstCopy(request, rows, calls) ? null : calls.earlier(request);
    if (earlier != null) {
      if (answered) {
        answer.setRepeated(true);
        answer.addAllGrants(
            grants.again(request.getGrant().getItemsList(), earlier, ordered.getOrdered()));
      }
      return;
    }
    if (Requests.revokes(request)) {
      ends.revokeAnnouncedBefore(Requests.targets(request), ordered.getOrdered());
    }
    confirm(ahead);
    CallRow.Builder outcome = CallRow.newBuilder();
    try {
      switch (request.getKindCase()) {
        case GRANT -> {
          int known = apps.count();
          Moment now = ordered.getOrdered();
          answer.addAllGrants(grants.grant(request, ahead, now, outcome, answered));
          apps.noteNamer(known, request.getGrant().getNamer(), RequestTime.stampMicros(now));
        }
        case REVOKE ->
            revokeRequests.apply(
                request.getRevoke(), ahead, ordered.getOrdered(), answer, answered);

        case GROUP ->
            revokeRequests.apply(request.getGroup(), ahead, ordered.getOrdered(), answer, answered);
        case SETTING -> settings.set(request.getSetting(), entryVersion());
        case WRITE_CONSENTS -> answer.addAllConsents(consents.write(request.getWriteConsents()));
        case STORE -> stores.apply(request.getStore(), ordered.getOrdered(), firstOpen() - 1);
        case ERASURES ->
            emit(
                Event.newBuilder()
                    .setErasures(
                        erasures(
                            request.getErasures(),
                            RequestTime.passedMicros(ordered.getOrdered()))));
        case DECLARE -> registry.declare(request.getDeclare());
        case MANIFEST -> {
          // No node of an earlier release outlives an entry of version 4, and no leader can go
          // back.
          var manifest = request.getManifest().toBuilder().setTallied(entryVersion() >= 4);
          emit(
              Event.newBuilder()
                  .setManifest(
                      manifest.setAt(ordered.getOrdered()).addAllGaps(gaps.forManifest())));
        }
        // Older logs hold reads.
        case LOOKUP, PREVIEW, LIST, LIST_HOLDS, LIST_RECOVERED, READ_CONSENTS, SYNC -> {}
        case CONFIRM ->
            confirmations.confirm(request.getConfirm(), ahead, ordered.getOrdered(), answer);
        case OPEN_RECOVERY -> {
          applyOwed(ordered.getOrdered());
          recoveries.open();
          recoveries.last().ifPresent(answer::setRecovery);
        }
        case FORGET_GAP -> {
          recoveries.forgetGap();
          recoveries.last().ifPresent(answer::setRecovery);
        }
        case HOLD -> holdRequests.hold(request.getHold(), ahead, ordered.getOrdered(), answer);
        case LIFT -> holdRequests.lift(request.getLift(), ordered.getOrdered(), answer);
        case FLEET_UPGRADED -> holds.reach(HoldsStage.HOLDS_STAGE_WAITING);
        case KIND_NOT_SET -> throw new IllegalStateException("a request is of an unknown kind");
      }
      calls.remember(request, outcome);
    } catch (Rejected e) {
      answer.setRejection(e.rejection());
    }
  }

  private StoreReport.Builder erasures(ErasureQuery query, long nowMicros) {
    return stores
        .report(query, nowMicros)
        .setCluster(cluster())
        .setCompleteThrough(firstOpen() - 1);
  }

  private void revoked(Revoked.Builder revoked) {
    checkState(
        revoked.getFirst() == position() + 1
            && position() + revoked.getItemsCount() == recent.position(),
        "each revoke must take the next position");
    head.setPosition(recent.position()).setDigest(recent.digest());
    open.add(positions(revoked.getFirst(), position()));
    if (revoked.getAction() != Revoked.Action.ACTION_REVOKE) {
      head.setHoldsAndLifts(head.getHoldsAndLifts() + revoked.getItemsCount());
    }
    emit(Event.newBuilder().setRevoked(revoked.setRegistryVersion(registry.version())));
  }

  /** A seal that overlaps an earlier one is dropped, and the leader seals what is left anew. */
  private void seal(Sealed proposed) {
    Sealed.Builder sealed = Sealed.newBuilder().setAt(proposed.getAt());
    for (Seal seal : proposed.getSealsList()) {
      Range<Long> range = positions(seal.getFirst(), seal.getLast());
      if (open.encloses(range)) {
        open.remove(range);
        sealed.addSeals(seal);
      }
    }
    if (sealed.getSealsCount() > 0) {
      emit(Event.newBuilder().setSealed(sealed));
    }
  }

  /** One that overlaps an earlier one is dropped, and the leader calls what is left anew. */
  private void rollCall(RollCall call) {
    boolean next = call.getFirst() == calledThrough() + 1;
    if (next && call.getFirst() <= call.getLast() && call.getLast() <= position()) {
      head.setCalledThrough(call.getLast());
      emit(Event.newBuilder().setRollCall(call));
    }
  }

  private void emit(Event.Builder event) {
    head.setEvent(head.getEvent() + 1);
    event.setNumber(head.getEvent()).setEntryVersion(entryVersion());
    history.accept(event.build());
  }

  private void commit(long index) {
    checkState(position() == recent.position(), "a revoke is in the feed and not in the history");
    checkState(calledThrough() <= position(), "a roll call covers a revoke that does not exist");
    registry.forgetDepartedBefore(Math.min(firstOpen(), calledThrough() + 1));
    cells.write();
    apps.write();
    epochs.early().write();
    head.setAppliedIndex(index).clearOpen();
    for (Range<Long> range : open.asRanges()) {
      head.addOpen(range.lowerEndpoint()).addOpen(range.upperEndpoint() - 1);
    }
    rows.put(new byte[] {Rows.HEAD}, head.build());
    rows.commit();
    stored = canAnswerReads() ? asOf() : null;
  }

  private ReadAhead.AsOf asOf() {
    return new ReadAhead.AsOf(
        rows,
        rows.commits(),
        grants.grantedAgain() + tidying.releases() + recoveries.gapsForgotten(),
        head.getKeyedRequests(),
        head.getKeyedCalls());
  }
}
