package io.fenceline.log.ledger;

import com.google.common.collect.Lists;
import io.fenceline.log.Limits;
import io.fenceline.protocol.pb.Ending;
import io.fenceline.protocol.pb.Expiry;
import io.fenceline.protocol.pb.GrantItem;
import io.fenceline.protocol.pb.GrantRow;
import io.fenceline.protocol.pb.Moment;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.RevokeRequest;
import io.fenceline.protocol.pb.Target;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Grants' end dates, in order of time, and their revokes. Each end is stored with enough of its
 * grant's row that revoking a mass of them reads no patient. A revoke leaves the stored end, which
 * is dropped when it comes due.
 */
public final class EndDates {
  /** Who revokes a grant at its end. No token can have this name. */
  private static final String REQUESTER = "(end date)";

  /** The most ends that one entry takes. It is part of the format of entries. */
  public static final int BATCH = 5_000;

  private static final byte[] LAST = key(Long.MAX_VALUE, 0);

  private final Rows rows;
  private final Epochs epochs;
  private final RequestCosts costs;
  private final RevokeRequests revokes;

  /** No stored end has a lower key. Starting here spares the store a walk over deleted rows. */
  private byte[] next = key(0, 0);

  private boolean nextIsStored;

  EndDates(Rows rows, Epochs epochs, RequestCosts costs, RevokeRequests revokes) {
    this.rows = rows;
    this.epochs = epochs;
    this.costs = costs;
    this.revokes = revokes;
  }

  /** The earliest stored end, or the largest number if there is none. Only between entries. */
  public long nextMicros() {
    if (!nextIsStored) {
      List<Ending> first = parse(rows.range(next, LAST, 1));
      next = first.isEmpty() ? LAST : key(first.getFirst());
      nextIsStored = true;
    }
    return ByteBuffer.wrap(next).getLong(1);
  }

  static boolean hasPassed(long endsMicros, long nowMicros) {
    return endsMicros != 0 && endsMicros <= nowMicros;
  }

  /**
   * Gives a live grant the end that an item asks for. A request may have been delayed, so it moves
   * an end later only if it names that end, which must not have passed.
   */
  void set(Patient patient, int place, GrantItem item, boolean isNew, long nowMicros) {
    GrantRow grant = patient.get(place);
    long current = grant.getEndsMicros();
    long asked = item.getEndsMicros() == 0 ? 0 : Math.max(item.getEndsMicros(), nowMicros);
    boolean earlier = asked != 0 && (current == 0 || asked < current);
    boolean extended = item.getExtendsMicros() == current && current > nowMicros;
    if (!isNew && !earlier && !extended) {
      return;
    }
    // Older entries must leave the rows that release 0.2.0 did, or nodes would differ.
    boolean exact = RowsVersion.entries(epochs.head()) >= GrantedEpochs.FIRST_ENTRY_VERSION;
    if (exact && current != 0) {
      delete(key(current, grant.getNumber()));
    }
    patient.endAt(place, asked);
    if (asked != 0) {
      Ending.Builder ending =
          Ending.newBuilder()
              .setTarget(item.getTarget())
              .setGrant(grant.getNumber())
              .setEndsMicros(asked);
      if (exact && epochs.find(patient, item.getTarget()).size() == 1) {
        ending.setRow(grant.toBuilder().clearScope().clearGrantedRuns().setEndsMicros(asked));
      }
      byte[] key = key(asked, grant.getNumber());
      rows.put(key, ending.build());
      next = Arrays.compareUnsigned(key, next) < 0 ? key : next;
    }
  }

  /** Drops the entry's ends, and revokes the grants that are live and still have them. */
  void expire(Expiry expiry) {
    List<Ending> endings =
        expiry.getEndingsCount() > 0 ? expiry.getEndingsList() : batch(expiry.getPassedMicros());
    List<Target> targets = Lists.transform(endings, Ending::getTarget);
    ReadAhead known = ReadAhead.of(endings);
    Patients patients = new Patients(rows, targets, known, Patient::read);
    Set<Integer> seen = new HashSet<>();
    List<Integer> due = new ArrayList<>();
    for (int i = 0; i < endings.size(); i++) {
      Ending ending = endings.get(i);
      delete(key(ending));
      List<GrantRow> grants =
          ending.hasRow()
              ? List.of(ending.getRow())
              : Lists.transform(epochs.find(patients.of(i), targets.get(i)), patients.of(i)::get);
      for (GrantRow grant : grants) {
        if (grant.getEndsMicros() == ending.getEndsMicros()
            && epochs.isLive(grant)
            && (ending.hasRow() || seen.add(grant.getNumber()))) {
          due.add(i);
        }
      }
    }
    if (!due.isEmpty()) {
      Moment requested =
          Moment.newBuilder()
              .setEarliestMicros(endings.getFirst().getEndsMicros())
              .setLatestMicros(endings.getLast().getEndsMicros())
              .build();
      revokes.apply(
          Lists.transform(due, targets::get),
          known.only(due),
          REQUESTER,
          requested,
          expiry.getOrdered());
    }
  }

  /** The first ends up to that time, and no more than one request could bear. */
  private List<Ending> batch(long passedMicros) {
    if (nextMicros() > passedMicros) {
      return List.of();
    }
    List<byte[]> found = rows.range(next, key(passedMicros + 1, 0), BATCH);
    while (found.stream().mapToInt(row -> row.length).sum() > Limits.REQUEST_BYTES) {
      found = found.subList(0, found.size() / 2);
    }
    List<Ending> batch = parse(found);
    while (batch.size() > 1 && RequestCosts.excess(loadOfReading(batch)) != null) {
      batch = batch.subList(0, batch.size() / 2);
    }
    next = key(batch.getLast());
    return batch;
  }

  private long loadOfReading(List<Ending> batch) {
    RevokeRequest.Builder toRead = RevokeRequest.newBuilder();
    batch.stream().filter(end -> !end.hasRow()).map(Ending::getTarget).forEach(toRead::addTargets);
    return costs.of(Request.newBuilder().setRevoke(toRead).build(), Map.of());
  }

  private static List<Ending> parse(List<byte[]> found) {
    return (found.size() == BATCH ? found.parallelStream() : found.stream())
        .map(row -> Rows.parse(Ending.parser(), row))
        .toList();
  }

  private void delete(byte[] key) {
    rows.delete(key);
    nextIsStored &= !Arrays.equals(key, next);
  }

  private static byte[] key(Ending ending) {
    return key(ending.getEndsMicros(), ending.getGrant());
  }

  private static byte[] key(long micros, int grant) {
    return ByteBuffer.allocate(13).put(Rows.END_DATE).putLong(micros).putInt(grant).array();
  }
}
