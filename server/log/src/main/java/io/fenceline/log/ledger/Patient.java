package io.fenceline.log.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import io.fenceline.base.Texts;
import io.fenceline.protocol.pb.GrantRow;
import io.fenceline.protocol.pb.HoldStub;
import io.fenceline.protocol.pb.PatientRow;
import io.fenceline.protocol.pb.Target;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One patient's row while a request works on it. */
final class Patient {
  /** A row is indexed once searching it has cost this many times more than an index would. */
  private static final int SCANS_BEFORE_INDEX = 8;

  private static final int SMALLEST_INDEXED = 16;

  private record Key(int app, String scope) {}

  private final String name;
  private final byte[] key;
  private final List<GrantRow> grants = new ArrayList<>();
  private @Nullable Map<Key, List<Integer>> index;
  private int scans;
  private int revokes;

  /** Of the first {@link #measured} grants. Only granting needs it, and it is costly. */
  private int scopeBytes;

  private int measured;

  /** Null until a grant or a hold is added. */
  private @Nullable Integer loadAsRead;

  /** Null unless it has or had open holds, as few do. */
  private @Nullable HoldIndex holds;

  private boolean earlyRevokes;
  private boolean canonical = true;
  private boolean changed;
  private boolean unpacked;

  Patient(String name) {
    this.name = name;
    key = Rows.key(Rows.PATIENT, name);
  }

  /** The patient whose row this is. */
  static Patient stored(Store.Put stored) {
    Patient patient = new Patient(new String(stored.key(), 1, stored.key().length - 1, UTF_8));
    PatientRow row = patient.parse(stored.value());
    patient.take(row, !row.getCanonical());
    return patient;
  }

  /** Reads the row, with each scope in its canonical form. */
  void read(Rows rows) {
    PatientRow row = stored(rows);
    take(row, !row.getCanonical());
  }

  /** Reads the row with its scopes as they were spelled, as entries of version 1 need it. */
  void readAsSpelled(Rows rows) {
    take(stored(rows), false);
    canonical = false;
  }

  /** Takes in a row that holds the same patient under another spelling. */
  void absorb(PatientRow other) {
    int own = revokes;
    grants.replaceAll(grant -> coveredBy(other.getRevokes(), grant));
    PatientRow.Builder rest = PatientRow.newBuilder().setRevokes(own + other.getRevokes());
    other.getGrantsList().forEach(grant -> rest.addGrants(coveredBy(own, grant)));
    take(rest.build(), true);
    changed = true;
  }

  String name() {
    return name;
  }

  boolean changed() {
    return changed;
  }

  void markChanged() {
    changed = true;
  }

  /** Whether it was read from a row in the form of an earlier release. */
  boolean isUnpacked() {
    return unpacked;
  }

  Store.Put row(boolean packed) {
    PatientRow.Builder row =
        PatientRow.newBuilder()
            .setRevokes(revokes)
            .setEarlyRevokes(earlyRevokes)
            .setCanonical(canonical)
            .addAllHolds(holds == null ? List.of() : holds.all());
    return new Store.Put(
        key(),
        packed && canonical
            ? PackedRows.patient(row, grants)
            : row.addAllGrants(grants).build().toByteArray());
  }

  int revokes() {
    return revokes;
  }

  void countRevoke() {
    revokes = TicketMaker.oneMore(revokes);
    changed = true;
  }

  /** False if {@link EarlyRevokes} holds nothing of this patient, which spares a read. */
  boolean hasEarlyRevokes() {
    return earlyRevokes;
  }

  void markEarlyRevokes() {
    changed |= !earlyRevokes;
    earlyRevokes = true;
  }

  int size() {
    return grants.size();
  }

  int scopeBytes() {
    for (; measured < size(); measured++) {
      scopeBytes += Utf8.encodedLength(get(measured).getScope());
    }
    return scopeBytes;
  }

  int load() {
    int holdBytes =
        holds == null ? 0 : holds.all().stream().mapToInt(HoldStub::getSerializedSize).sum();
    return RequestCosts.of(size() + holdCount(), scopeBytes() + holdBytes);
  }

  int holdCount() {
    return holds == null ? 0 : holds.size();
  }

  /** The ids of its open holds. */
  LongStream holdIds() {
    return holds == null ? LongStream.empty() : holds.all().stream().mapToLong(HoldStub::getId);
  }

  /** An open hold that names this patient and covers that grant, or null. */
  @Nullable HoldStub holdOver(String app, String scope) {
    return holds == null ? null : holds.over(app, scope);
  }

  void addHold(HoldStub stub) {
    loadAsRead = loadAsRead == null ? load() : loadAsRead;
    holds().add(stub);
    changed = true;
  }

  void removeHold(HoldStub stub) {
    holds().remove(stub);
    changed = true;
  }

  HoldIndex holds() {
    holds = holds == null ? new HoldIndex() : holds;
    return holds;
  }

  boolean hasGrown() {
    return loadAsRead != null && load() > loadAsRead;
  }

  /**
   * The places in this row of what a target covers, given the apps that have its app's name. A
   * grant has several only if entries of version 1 spelled it in several ways.
   */
  List<Integer> find(Target target, List<App> apps) {
    return find(target, apps, target.getScope());
  }

  private List<Integer> find(Target target, List<App> apps, String scope) {
    List<Integer> places = new ArrayList<>(1);
    if (target.getApp().isEmpty()) {
      IntStream.range(0, size()).forEach(places::add);
    }
    for (App app : apps) {
      addPlaces(app.number, scope, places);
    }
    return places;
  }

  /** Builds the index now if so many searches would. */
  void expectSearches(int count) {
    if (size() >= SMALLEST_INDEXED && count > SCANS_BEFORE_INDEX) {
      scans = count;
      var _ = index();
    }
  }

  List<Integer> findInAnyScope(Target target, List<App> apps) {
    return find(target, apps, "");
  }

  GrantRow get(int place) {
    return grants.get(place);
  }

  /** Takes a row with the same app and scope. */
  void replace(int place, GrantRow grant) {
    grants.set(place, grant);
    changed = true;
  }

  void grantIn(int place, int epoch) {
    grants.set(place, grants.get(place).toBuilder().setGrantedIn(epoch).build());
    changed = true;
  }

  /** As {@link #grantIn}, and keeps the time and the earlier epochs in which it was granted. */
  void grantAndRecordIn(int place, int epoch, long millis) {
    GrantRow granted = GrantedEpochs.grantedIn(grants.get(place), epoch);
    grants.set(place, granted.toBuilder().setGrantedMillis(millis).build());
    changed = true;
  }

  void doubtDate(int place, boolean inDoubt) {
    if (grants.get(place).getGrantedInDoubt() != inDoubt) {
      grants.set(place, grants.get(place).toBuilder().setGrantedInDoubt(inDoubt).build());
      changed = true;
    }
  }

  void endAt(int place, long micros) {
    if (grants.get(place).getEndsMicros() != micros) {
      grants.set(place, grants.get(place).toBuilder().setEndsMicros(micros).build());
      changed = true;
    }
  }

  /** Adds a grant that has not been granted yet, and returns its place. */
  int add(int app, String scope, int number, int base) {
    loadAsRead = loadAsRead == null ? load() : loadAsRead;
    append(
        GrantRow.newBuilder().setApp(app).setScope(scope).setNumber(number).setBase(base).build());
    changed = true;
    return size() - 1;
  }

  private void addPlaces(int app, String scope, List<Integer> places) {
    if (!scope.isEmpty() && size() >= SMALLEST_INDEXED && ++scans > SCANS_BEFORE_INDEX) {
      places.addAll(index().getOrDefault(new Key(app, scope), List.of()));
      return;
    }
    for (int i = 0; i < size(); i++) {
      if (get(i).getApp() == app && (scope.isEmpty() || get(i).getScope().equals(scope))) {
        places.add(i);
      }
    }
  }

  private Map<Key, List<Integer>> index() {
    if (index == null) {
      index = HashMap.newHashMap(size());
      for (int i = 0; i < size(); i++) {
        enter(index, i);
      }
    }
    return index;
  }

  private void enter(Map<Key, List<Integer>> into, int place) {
    Key key = new Key(get(place).getApp(), get(place).getScope());
    into.computeIfAbsent(key, _ -> new ArrayList<>(1)).add(place);
  }

  private void append(GrantRow grant) {
    grants.add(grant);
    if (index != null) {
      enter(index, size() - 1);
    }
  }

  private PatientRow stored(Rows rows) {
    byte[] stored = name.isEmpty() ? null : rows.get(key());
    return stored == null ? PatientRow.getDefaultInstance() : parse(stored);
  }

  private PatientRow parse(byte[] stored) {
    unpacked = !PackedRows.isPacked(stored);
    return PackedRows.patient(stored);
  }

  private void take(PatientRow row, boolean respell) {
    revokes = row.getRevokes();
    earlyRevokes = row.getEarlyRevokes();
    for (int i = 0; i < row.getHoldsCount(); i++) {
      holds().add(row.getHolds(i));
    }
    for (GrantRow grant : row.getGrantsList()) {
      String scope = respell ? Texts.canonicalScope(grant.getScope()) : grant.getScope();
      append(scope.equals(grant.getScope()) ? grant : grant.toBuilder().setScope(scope).build());
    }
    loadAsRead = null;
  }

  /**
   * Raises its epoch, so that a late grant loses to these revokes too, and keeps it live if it is.
   */
  private static GrantRow coveredBy(int revokes, GrantRow grant) {
    GrantRow.Builder covered = grant.toBuilder().setBase(grant.getBase() + revokes);
    if (grant.hasGrantedIn()) {
      covered.setGrantedIn(grant.getGrantedIn() + revokes);
    }
    return covered.build();
  }

  byte[] key() {
    return key;
  }
}
