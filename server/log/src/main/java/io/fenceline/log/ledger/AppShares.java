package io.fenceline.log.ledger;

import com.google.common.base.Utf8;
import io.fenceline.log.Limits;
import io.fenceline.protocol.pb.HeadRow;
import io.fenceline.protocol.pb.Target;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;

/**
 * All apps share a patient's limits on grants, and no revoke frees any of them. A confined token
 * may take an app only to a tenth of each, so that a partner cannot use up what other apps need.
 * The same goes for her open holds, and an app as a whole gets as many.
 */
final class AppShares {
  private static final int FIRST_ENTRY_VERSION = 8;
  private static final int PARTS = 10;

  private static final class Scopes {
    final Set<String> names = new HashSet<>();
    int bytes;

    void add(String scope) {
      bytes += names.add(scope) ? Utf8.encodedLength(scope) : 0;
    }
  }

  private AppShares() {}

  static void requireRoom(Epochs epochs, Patients patients, List<Target> targets) throws Rejected {
    // An older leader logs the request's flag unread, and all its followers must decide as it does.
    if (RowsVersion.entries(epochs.head()) < FIRST_ENTRY_VERSION) {
      return;
    }
    Map<Target, Scopes> byPair = new HashMap<>();
    for (int i = 0; i < targets.size(); i++) {
      Patient patient = patients.of(i);
      if (!epochs.find(patient, targets.get(i)).isEmpty()) {
        continue;
      }
      Scopes scopes =
          byPair.computeIfAbsent(
              targets.get(i).toBuilder().clearScope().build(),
              pair -> {
                Scopes stored = new Scopes();
                epochs
                    .find(patient, pair)
                    .forEach(place -> stored.add(patient.get(place).getScope()));
                return stored;
              });
      scopes.add(targets.get(i).getScope());
      require(i, scopes.names.size(), Limits.GRANTS_PER_PATIENT, "distinct grants of a patient");
      require(i, scopes.bytes, Limits.SCOPE_BYTES_PER_PATIENT, "bytes of a patient's scopes");
    }
  }

  /**
   * For holds or bars of targets that each name an app.
   *
   * @param open those of an item's patient, or of whole apps if it names none
   */
  static void requireRoomForHolds(
      HeadRow.Builder head, List<Target> targets, IntFunction<HoldIndex> open) throws Rejected {
    if (RowsVersion.entries(head) < FIRST_ENTRY_VERSION) {
      return;
    }
    Map<Target, Long> byPair = new HashMap<>();
    for (int i = 0; i < targets.size(); i++) {
      Target pair = targets.get(i).toBuilder().clearScope().build();
      Long counted = byPair.get(pair);
      long count = 1 + (counted != null ? counted : openOf(pair, open.apply(i)));
      byPair.put(pair, count);
      require(i, count, Limits.HOLDS_PER_PATIENT, "open holds of a patient, or of the whole app");
    }
  }

  private static long openOf(Target pair, HoldIndex open) {
    return pair.getPatient().isEmpty()
        ? open.ofWhole(pair.getApp())
        : open.all().stream().filter(stub -> stub.getApp().equals(pair.getApp())).count();
  }

  private static void require(int item, long count, int limit, String what) throws Rejected {
    if (count > limit / PARTS) {
      throw Grants.full(item, "a confined token can give one app " + limit / PARTS + " " + what);
    }
  }
}
