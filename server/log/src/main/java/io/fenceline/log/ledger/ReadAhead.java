package io.fenceline.log.ledger;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.fenceline.log.ledger.IdempotencyKeys.HashedKey;
import io.fenceline.protocol.pb.Ending;
import io.fenceline.protocol.pb.GrantRow;
import io.fenceline.protocol.pb.LogEntry;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.RevokeGroup;
import io.fenceline.protocol.pb.RevokeRequest;
import io.fenceline.protocol.pb.Target;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a request's grants or patients, and its keys, read while it commits or while earlier
 * entries are still applied. Whatever it lacks is read when the entry's turn comes.
 *
 * <p>Apart from its end date, a grant's row changes only once the grant has ended: it is granted
 * again, or it gives up its number. So a row that is live when its turn comes is right, however
 * early it was read. So is any other that has a number, unless some row has changed in those ways
 * meanwhile. A target that is not one known grant, or that ends nothing, needs its patient's whole
 * row, which is right unless it has been written since.
 */
public final class ReadAhead {
  public static final ReadAhead NONE = new ReadAhead(0, new AsOf(null, 0, 0, 0, 0));

  /** Items that one thread reads in a row. For fewer, waking it costs as much as the reads. */
  private static final int SLICE = 16;

  /**
   * Counts as of an entry that the store holds, by which to tell what has changed since.
   *
   * @param rows what was read. Loading a snapshot makes another, whose counts begin anew.
   * @param endedRowsChanged rises whenever a grant is granted again or gives up its number
   */
  record AsOf(
      @Nullable Rows rows,
      long commits,
      long endedRowsChanged,
      long keyedRequests,
      long keyedCalls) {}

  private final @Nullable GrantRow[] grants;
  private final @Nullable Patient[] patients;
  private final @Nullable HashedKey[] unusedKeys;

  /** Whether the call had a key that was unused. */
  private boolean unusedCall;

  private final AsOf asOf;

  private ReadAhead(int items, AsOf asOf) {
    this.grants = new GrantRow[items];
    this.patients = new Patient[items];
    this.unusedKeys = new HashedKey[items];
    this.asOf = asOf;
  }

  /** The rows that these ends were stored with. Each is right if it is live. */
  static ReadAhead of(List<Ending> endings) {
    ReadAhead ahead = new ReadAhead(endings.size(), NONE.asOf);
    for (int i = 0; i < endings.size(); i++) {
      ahead.grants[i] = endings.get(i).hasRow() ? endings.get(i).getRow() : null;
    }
    return ahead;
  }

  public static boolean serves(LogEntry entry) {
    Request request = entry.getRequest().getRequest();
    return Requests.isFed(request)
        || request.hasGrant()
        || request.hasWriteConsents()
        || Requests.isRead(request)
        || entry.hasTidy();
  }

  static ReadAhead of(
      LogEntry entry,
      Rows rows,
      Apps apps,
      RequestCosts costs,
      IdempotencyKeys keys,
      CallKeys calls,
      AsOf asOf) {
    Request request = entry.getRequest().getRequest();
    List<Target> targets =
        entry.hasTidy() ? Tidying.targets(entry.getTidy()) : Requests.targets(request);
    ReadAhead ahead = new ReadAhead(targets.size(), asOf);
    ahead.unusedCall = calls.wasUnused(request, asOf.keyedCalls());
    RareRows rare = new RareRows(rows, apps, costs);
    rare.touch(request);
    if (costs.hasLargeRows() && RequestCosts.excess(costs.of(request, Map.of())) == null) {
      ahead.readLarge(targets, rows, costs);
    }
    IntStream.range(0, Math.ceilDiv(targets.size(), SLICE))
        .parallel()
        .forEach(slice -> {
          for (int i = slice * SLICE; i < Math.min(targets.size(), (slice + 1) * SLICE); i++) {
            if (!costs.mayBeLarge(targets.get(i).getPatient())) {
              if (!Requests.revokes(request)) {
                ahead.readPatient(i, targets, rows);
              } else {
                ahead.read(i, targets.get(i), rows, apps);
              }
            }
            Patient patient = ahead.patients[i];
            if (patient != null) {
              rare.touch(targets.get(i), patient, Requests.revokes(request) && !ahead.has(i));
            }
            if (!ahead.has(i) && !request.hasConfirm()) {
              rare.touchApp(targets.get(i).getApp());
            }
            if (request.hasGroup()) {
              RevokeGroup group = request.getGroup();
              ahead.readKey(i, HashedKey.of(group.getRequester(), group.getRevokes(i)), keys);
            } else if (i == 0 && request.hasHold()) {
              ahead.readKey(0, HashedKey.of(request.getHold()), keys);
            } else if (i == 0) {
              RevokeRequest revoke = request.getRevoke();
              ahead.readKey(0, HashedKey.of(revoke.getRequester(), revoke), keys);
            }
          }
        });
    return ahead;
  }

  /** Whether the call is known to be no repeat. Loading a snapshot makes other rows. */
  boolean isFirstCopy(Request request, Rows rows, CallKeys calls) {
    return unusedCall
        && rows.equals(asOf.rows())
        && calls.isStillUnused(request, asOf.keyedCalls());
  }

  /**
   * The key of a group's revoke, or as item 0 the key of any other request, if it is known to be
   * new.
   */
  @Nullable HashedKey unusedKey(int item, IdempotencyKeys keys) {
    HashedKey key = item < unusedKeys.length ? unusedKeys[item] : null;
    return key != null && keys.isStillUnused(key, asOf.keyedRequests()) ? key : null;
  }

  /**
   * Drops the rows that may be out of date. Call it when the entry's turn has come.
   *
   * @param needsPatient whether a revoke of the grant with this number depends on more of its
   *     patient's row, or may change that. Nodes read ahead differently, and must end up alike.
   */
  void confirm(AsOf now, Predicate<GrantRow> isLive, IntPredicate needsPatient) {
    if (!requireNonNull(now.rows()).equals(asOf.rows())) {
      Arrays.fill(grants, null);
      Arrays.fill(patients, null);
      Arrays.fill(unusedKeys, null);
    }
    boolean changed = now.endedRowsChanged() != asOf.endedRowsChanged();
    for (int i = 0; i < grants.length; i++) {
      if (has(i)
          && (needsPatient.test(grant(i).getNumber()) || (changed && !isLive.test(grant(i))))) {
        grants[i] = null;
      }
    }
  }

  /** What was read for these items, in this order. */
  ReadAhead only(List<Integer> items) {
    ReadAhead part = new ReadAhead(items.size(), asOf);
    for (int i = 0; i < items.size(); i++) {
      part.grants[i] = has(items.get(i)) ? grant(items.get(i)) : null;
      part.patients[i] = items.get(i) < patients.length ? patients[items.get(i)] : null;
    }
    return part;
  }

  boolean has(int item) {
    return item < grants.length && grants[item] != null;
  }

  GrantRow grant(int item) {
    return requireNonNull(grants[item]);
  }

  /** Null if its row may have been written since. The caller may change it. */
  @Nullable Patient patient(int item) {
    Patient patient = item < patients.length ? patients[item] : null;
    return patient != null
            && requireNonNull(asOf.rows()).isUnchangedSince(patient.key(), asOf.commits())
        ? patient
        : null;
  }

  private void readKey(int item, @Nullable HashedKey key, IdempotencyKeys keys) {
    if (key != null && keys.stored(key, asOf.keyedRequests()) == null) {
      unusedKeys[item] = key;
    }
  }

  /** Each is read once, since a request may name it many times. */
  private void readLarge(List<Target> targets, Rows rows, RequestCosts costs) {
    Map<String, Patient> large = new HashMap<>();
    Multiset<Patient> named = HashMultiset.create();
    for (int i = 0; i < targets.size(); i++) {
      if (costs.mayBeLarge(targets.get(i).getPatient())) {
        patients[i] = large.computeIfAbsent(targets.get(i).getPatient(), Patient::new);
        named.add(patients[i]);
      }
    }
    large.values().parallelStream()
        .forEach(patient -> {
          patient.read(rows);
          patient.expectSearches(named.count(patient));
        });
  }

  /** Only a patient's first item is asked for the row, and its others usually follow that one. */
  private void readPatient(int item, List<Target> targets, Rows rows) {
    String name = targets.get(item).getPatient();
    if (item == 0 || !name.equals(targets.get(item - 1).getPatient())) {
      Patient patient = new Patient(name);
      patient.read(rows);
      patients[item] = patient;
    }
  }

  private void read(int item, Target target, Rows rows, Apps apps) {
    if (target.getPatient().isEmpty()) {
      return;
    }
    Patient patient = new Patient(target.getPatient());
    patient.read(rows);
    List<Integer> places =
        target.getScope().isEmpty() ? List.of() : patient.find(target, apps.named(target.getApp()));
    patients[item] = patient;
    if (places.size() == 1 && Epochs.hasNumber(patient.get(places.getFirst()))) {
      grants[item] = patient.get(places.getFirst());
    }
  }
}
