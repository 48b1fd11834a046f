package io.fenceline.fhir;

import ca.uhn.fhir.rest.api.server.RequestDetails;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.FencelineException;
import io.fenceline.fhir.Providers.Found;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Makes the grants follow what became of each write on a plain server, which has no {@link Outbox}.
 *
 * <p>The log gets a write's {@link Intent} and its holds before the provider stores it. The write's
 * own request applies it once it is stored. If that request fails, or its server stops, any server
 * reads the Consent from its provider, and applies the write or lifts its holds. No provider can
 * say that a write is over, so one that was not stored is looked for again: for minutes if its
 * request has failed, and for weeks if nobody saw that end.
 */
final class PlainWrites {
  /** In place of a database's id. */
  private static final String PLAIN = "(plain)";

  /** For so long, a write whose end this process has not seen counts as still under way. */
  private static final int SWEEPS_TO_STORE = 30;

  /** For a write whose end nobody saw. Its holds stay if no server can tell what became of it. */
  private static final Duration KEPT_AT_MOST = Duration.ofDays(30);

  /** If its server stopped, nothing could tell whether such a Consent had been stored. */
  private static final String NO_ID =
      "this server gave the Consent no id before its STORAGE_PRESTORAGE hook;"
          + " send it by PUT with an id, or have the provider set one first";

  /** A write of this process. */
  final class Open {
    private final OpenWrite.Name name = new OpenWrite.Name(UUID.randomUUID().toString(), PLAIN);
    private final WriteSet begun;
    private final boolean isFollowed;
    private volatile Intent intent;

    /** Whether a later write of its Consents was applied while it was under way. */
    private volatile boolean overtaken;

    /** Null while it is under way. */
    private volatile @Nullable Found end;

    private Open(WriteSet begun, Intent intent, boolean isFollowed) {
      this.begun = begun;
      this.intent = intent;
      this.isFollowed = isFollowed;
    }

    /** The provider may have changed a Consent since the write began. */
    void committing(List<Write> writes, WriteSet read) {
      Intent first = intent;
      intent = first.with(expected(writes), read.versions());
      if (!intent.consents().equals(first.consents())) {
        Sweeps.attempt("note a changed write", () -> renote(name.id(), first, intent));
      }
    }

    private boolean note() {
      return intents.change(intent.topic(), name.id(), old -> intent);
    }

    /**
     * Applies it once its request has succeeded. A provider may store a write at any time from its
     * first hook until then. So it counts from now if the provider still shows it, and otherwise
     * from the first hook.
     *
     * @param read as of now
     */
    void answered(WriteSet read) {
      Sweeps.attempt("order a write", read::followTheLog);
      WriteSet counts = find(intent) == Found.STORED ? read : begun;
      intent = intent.with(intent.consents(), counts.versions());
      stored(counts);
    }

    /** Applies it. If that throws, it is done later. */
    void stored(WriteSet read) {
      try {
        read.applyAs(name);
        settleReplacedBy(intent);
        Sweeps.attempt("tidy up after a write", () -> drop(name.id(), intent));
      } catch (FencelineException failure) {
        throw WriteSet.unavailable(failure.getMessage());
      } finally {
        end = Found.STORED;
      }
    }

    /** Takes what counts if the provider cannot tell. */
    void failed(Found likely) {
      end = overtaken && likely == Found.UNKNOWN ? Found.NOT_STORED : likely;
    }

    /** Does at once what the next sweep would. */
    void settle() {
      Sweeps.attempt(
          "tell what became of a write", () -> PlainWrites.this.settle(name.id(), intent, 0));
    }
  }

  private final FencelineClient client;
  private final Notes<Intent> intents;
  private final Retractions retractions;
  private final Providers providers = new Providers();
  private final Map<String, Open> own = new ConcurrentHashMap<>();
  private final AtomicBoolean started = new AtomicBoolean();

  /** How many sweeps have seen each write. */
  private Map<String, Integer> ages = Map.of();

  PlainWrites(FencelineClient client) {
    this.client = client;
    intents = Intent.notes(client);
    retractions = new Retractions(client);
  }

  /** Begins to look for the writes that others have left, and returns the server's address. */
  String meet(@Nullable RequestDetails request) {
    String base = providers.meet(request);
    if (!started.get() && !started.getAndSet(true)) {
      Sweeps.start(
          "fenceline-consent-writes",
          () -> !client.isClosed(),
          () -> Sweeps.attempt("look for unfinished writes", this::sweep));
      Sweeps.startHoldingKeptDoubts(client, () -> !client.isClosed());
    }
    return base;
  }

  /**
   * Refuses the writes, or else has the log hold all that they take away.
   *
   * @param isFollowed whether the caller is sure to say how they end
   */
  Open begin(List<Write> writes, WriteSet read, boolean isFollowed) {
    if (writes.stream().anyMatch(write -> write.id().isEmpty())) {
      throw read.refusal(writes, NO_ID);
    }
    // Inside a transaction, the provider would show what that has yet to commit.
    boolean mayRead = !ConsentInterceptor.inTransaction();
    read.followTheLog();
    read.check(id -> sendIfStored(id, expected(writes), mayRead));
    Open open = open(writes, read, read.lateWithEnds(), isFollowed);
    try {
      // If there is no room, only this process can finish the write.
      var unused = WriteSet.asking(open::note);
      read.withdrawAs(open.name);
    } catch (RuntimeException failure) {
      open.failed(Found.NOT_STORED);
      throw failure;
    }
    return open;
  }

  /** Applies writes that were stored unannounced. If that throws, this process does it later. */
  void committed(List<Write> writes, WriteSet read, LateWrites late) {
    open(writes, read, late, true).stored(read);
  }

  private Open open(List<Write> writes, WriteSet read, LateWrites late, boolean isFollowed) {
    RequestDetails request = writes.get(0).request;
    String tenant = request == null ? null : request.getTenantId();
    Open open =
        new Open(
            read,
            new Intent(meet(request), tenant, Instant.now(), expected(writes), late),
            isFollowed);
    own.put(open.name.id(), open);
    return open;
  }

  private static List<Intent.Expected> expected(List<Write> writes) {
    return writes.stream().map(Write::expected).toList();
  }

  /** Takes what the write that asks expects, which may show that the other was stored. */
  private boolean sendIfStored(String id, List<Intent.Expected> next, boolean mayRead) {
    Open open = own.get(id);
    Intent intent = open == null ? intents.all().get(id) : open.intent;
    if (intent == null
        || !((open != null && open.end == Found.STORED)
            || intent.isFollowedBy(next)
            || (mayRead && find(intent) == Found.STORED))) {
      return false;
    }
    send(id, intent);
    return true;
  }

  private void renote(String id, Intent first, Intent next) {
    if (intents.change(next.topic(), id, old -> next) && !next.topic().equals(first.topic())) {
      var unused = intents.change(first.topic(), id, old -> next.equals(old) ? old : null);
    }
  }

  private Found find(Intent intent) {
    return Sweeps.attempt(
        "read a Consent from its provider", () -> providers.find(intent), Found.UNKNOWN);
  }

  synchronized void sweep() {
    Map<String, Intent> all = intents.all();
    own.forEach((id, open) -> all.put(id, open.intent));
    Map<String, Integer> earlier = ages;
    Map<String, Integer> now = new HashMap<>();
    ages = now;
    all.entrySet().stream()
        .sorted(Map.Entry.comparingByValue(Comparator.comparing(Intent::begun)))
        .forEach(one -> {
          String id = one.getKey();
          Open open = own.get(id);
          if (isUnderWay(id)) {
            return;
          }
          int age = earlier.getOrDefault(id, -1) + 1;
          now.put(id, age);
          // A write is left to its own request until the next sweep.
          if ((age > 0 || (open != null && open.end != null)) && Sweeps.isDue(age)) {
            Sweeps.attempt("tell what became of a write", () -> settle(id, one.getValue(), age));
          }
        });
  }

  private void settle(String id, Intent intent, int age) {
    Open open = own.get(id);
    Found end = open == null ? null : open.end;
    Instant next = isSuperseded(intent) ? nextStamp(intent) : Instant.EPOCH;
    Found shown = find(intent);
    Found found = end == Found.STORED || (shown == Found.UNKNOWN && end != null) ? end : shown;
    if (found == Found.STORED) {
      // What the provider shows was stored last, even if another write began later.
      send(id, shown == Found.STORED ? intent.writtenNoEarlierThan(next) : intent);
      return;
    }
    boolean isOld =
        age >= SWEEPS_TO_STORE && intent.begun().plus(KEPT_AT_MOST).isBefore(Instant.now());
    boolean holdsNothing =
        (found == Found.NOT_STORED && (end != null || age >= SWEEPS_TO_STORE))
            || (age >= Sweeps.TO_WATCH && next.isAfter(Instant.EPOCH));
    if (holdsNothing) {
      takeBack(id, intent);
    }
    // A request whose end nobody saw may only have stalled, and may yet store it and then die.
    if (isOld || (holdsNothing && end != null && age >= Sweeps.TO_WATCH)) {
      drop(id, intent);
    }
  }

  private Instant nextStamp(Intent intent) {
    LogOrder order = new LogOrder(client);
    return intent.consents().stream()
        .map(one -> order.nextStamp(one.id()))
        .max(Instant::compareTo)
        .orElseThrow();
  }

  private boolean isSuperseded(Intent intent) {
    RecordStore<IdRecord> ids = IdRecord.store(client);
    return intent.writes().versions().stream()
        .map(Given::consent)
        .filter(one -> !one.version().isOnlyStored())
        .anyMatch(one -> ids.read(List.of(one.id())).get(0).value().hasLaterThan(one.version()));
  }

  private void send(String id, Intent intent) {
    if (intent.writes().send(client, new OpenWrite.Name(id, PLAIN))) {
      settleReplacedBy(intent);
      drop(id, intent);
    }
  }

  /** Settles the earlier writes of the same Consents, whatever became of them. */
  private void settleReplacedBy(Intent applied) {
    Map<String, Intent> earlier = intents.near(applied.topic());
    own.forEach((id, open) -> {
      earlier.put(id, open.intent);
      if (applied.replaces(open.intent)) {
        open.overtaken = true;
      }
    });
    earlier
        .entrySet()
        .removeIf(one -> !applied.replaces(one.getValue()) || isUnderWay(one.getKey()));
    earlier.forEach((id, intent) -> {
      if (intent.isFollowedBy(applied.consents())) {
        send(id, intent);
      } else {
        // Its note stays, since another server may yet store it and then stop.
        takeBack(id, intent);
      }
    });
  }

  private boolean isUnderWay(String id) {
    Open open = own.get(id);
    return open != null && open.isFollowed && open.end == null;
  }

  private void takeBack(String id, Intent intent) {
    Reconciler reconciler = LateWrites.reconciler(client);
    var unused = reconciler.retract(retractions.of(id));
    intent.writes().patients().forEach(patient -> reconciler.forget(patient, List.of(id)));
  }

  private void drop(String id, Intent intent) {
    if (!own.containsKey(id)) {
      retractions.drop(id);
    }
    intents.remove(intent.topic(), id);
    own.remove(id);
  }
}
