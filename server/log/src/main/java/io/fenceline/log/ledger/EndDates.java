package io.fenceline.log.ledger;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.fenceline.log.Limits;
import io.fenceline.protocol.pb.Ending;
import io.fenceline.protocol.pb.Expiry;
import io.fenceline.protocol.pb.GrantItem;
import io.fenceline.protocol.pb.GrantRow;
import io.fenceline.protocol.pb.Moment;
import io.fenceline.protocol.pb.Rejection;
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
import java.util.stream.LongStream;

/**
 * Grants' end dates, in order of time, and their revokes. Each end is stored with enough of its
 * grant's row that revoking a mass of them reads no patient. A revoke leaves the stored end, which
 * is dropped when it comes due.
 *
 * <p>Leases wait until hosts know of every overdue end, and a revoke with its receipt costs far
 * more than telling them. So the ends that wait for a later batch are <em>announced</em>: the feed
 * raises their cells at once, to what their revokes will make them. Until those revokes, hosts are
 * ahead of the ledger, so such a grant must not be given a new end or ticket, and must not end in a
 * way that leaves its cell as it is. Nor may a host take a whole table, which would lack the
 * announcement.
 */
public final class EndDates {
  /** Who revokes a grant at its end. No token can have this name. */
  private static final String REQUESTER = "(end date)";

  /** The most ends that one entry takes. It is part of the format of entries. */
  private static final int BATCH = 5_000;

  /** How many further batches one entry announces. With its own, they fit one message of a feed. */
  private static final int ANNOUNCED_BATCHES = 12;

  static final Rejection STILL_ENDING =
      Requests.rejection(
          Rejection.Kind.KIND_OVERLOADED, "a grant has ended, and its revoke is still being made");

  private static final byte[] FIRST = key(0, 0);
  private static final byte[] LAST = key(Long.MAX_VALUE, 0);

  private final Rows rows;
  private final Epochs epochs;
  private final RequestCosts costs;
  private final RevokeRequests revokes;

  /** No stored end has a lower key. Starting here spares the store a walk over deleted rows. */
  private byte[] next = FIRST;

  private boolean nextIsStored;

  EndDates(Rows rows, Epochs epochs, RequestCosts costs, RevokeRequests revokes) {
    this.rows = rows;
    this.epochs = epochs;
    this.costs = costs;
    this.revokes = revokes;
  }

  /** The earliest stored end, or the largest number if there is none. */
  public long nextMicros() {
    return micros(first());
  }

  /** An announced end is due whatever the time is now said to be. */
  public boolean hasDue(long passedMicros) {
    return nextMicros() <= passedMicros || hasAnnounced();
  }

  /** The feed has told hosts of every end before this time. */
  public long fedBeforeMicros() {
    return Math.max(nextMicros(), micros(announcedBelow()));
  }

  /** Whether some ends have been announced and not yet revoked. */
  public boolean hasAnnounced() {
    return Arrays.compareUnsigned(first(), announcedBelow()) < 0;
  }

  /** Whether hosts have been told that this live grant has ended. */
  boolean isAnnounced(GrantRow grant) {
    return grant.getEndsMicros() != 0
        && Arrays.compareUnsigned(key(grant.getEndsMicros(), grant.getNumber()), announcedBelow())
            < 0;
  }

  /** Call before a grant request changes anything. It turns down one that meets announced ends. */
  void admit(LongStream presentAndAskedEnds) throws Rejected {
    if (!hasAnnounced()) {
      epochs.head().clearAnnouncedBelow();
    } else if (presentAndAskedEnds.anyMatch(end -> hasPassed(end, micros(announcedBelow())))) {
      throw new Rejected(STILL_ENDING.getKind(), STILL_ENDING.getReason());
    }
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

  void expire(Expiry expiry) {
    if (expiry.getEndingsCount() > 0) {
      revoke(expiry.getEndingsList(), expiry.getOrdered(), FIRST);
    } else if (hasDue(expiry.getPassedMicros())) {
      byte[] below = orAnnounced(key(expiry.getPassedMicros() + 1, 0));
      revoke(takeBatch(below), expiry.getOrdered(), below);
    }
  }

  /** A whole app's grants end without a change of their cells, so announced ends go first. */
  public boolean mustRevokeAnnouncedBefore(List<Target> targets) {
    return hasAnnounced() && targets.stream().anyMatch(target -> target.getPatient().isEmpty());
  }

  /** Call before a request to revoke. */
  void revokeAnnouncedBefore(List<Target> targets, Moment ordered) {
    while (mustRevokeAnnouncedBefore(targets)) {
      revoke(takeBatch(announcedBelow()), ordered, FIRST);
    }
  }

  /** Drops the ends, and revokes the grants that are live and still have them. */
  private void revoke(List<Ending> stored, Moment ordered, byte[] announceBelow) {
    List<Ending> endings = withRows(stored);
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
        if (isLiveUntil(ending, grant) && (ending.hasRow() || seen.add(grant.getNumber()))) {
          due.add(i);
        }
      }
    }
    announce(announceBelow, !due.isEmpty());
    if (!due.isEmpty()) {
      Moment requested =
          Moment.newBuilder()
              .setEarliestMicros(endings.getFirst().getEndsMicros())
              .setLatestMicros(endings.getLast().getEndsMicros())
              .build();
      revokes.apply(
          Lists.transform(due, targets::get), known.only(due), REQUESTER, requested, ordered);
    }
  }

  /** Changes of cells are fed with the next revoke, so they are made only if one follows. */
  private void announce(byte[] below, boolean revokeFollows) {
    byte[] from = orAnnounced(next);
    for (int i = 0; i < ANNOUNCED_BATCHES && Arrays.compareUnsigned(from, below) < 0; i++) {
      List<Ending> endings = parse(rows.range(from, below, BATCH));
      boolean read =
          !endings.stream().allMatch(Ending::hasRow)
              && RequestCosts.excess(ANNOUNCED_BATCHES * loadOfReading(endings)) == null;
      for (Ending ending : read ? withRows(endings) : endings) {
        boolean live = isLiveUntil(ending, ending.getRow());
        if (!ending.hasRow() || (live && !revokeFollows)) {
          epochs.head().setAnnouncedBelow(ByteString.copyFrom(key(ending)));
          return;
        } else if (live) {
          int grant = ending.getGrant();
          revokes.recent().announce(grant, epochs.stamps().raised(epochs.cells().get(grant)));
        }
      }
      from = endings.size() < BATCH ? below : keyAfter(endings.getLast());
      epochs.head().setAnnouncedBelow(ByteString.copyFrom(from));
    }
  }

  private boolean isLiveUntil(Ending ending, GrantRow grant) {
    return grant.getEndsMicros() == ending.getEndsMicros() && epochs.isLive(grant);
  }

  /** Reads the rows that release 0.2.0 did not store, but for grants with several spellings. */
  private List<Ending> withRows(List<Ending> stored) {
    List<Target> targets = Lists.transform(stored, Ending::getTarget);
    Patients patients = new Patients(rows, targets, ReadAhead.of(stored), Patient::read);
    List<Ending> endings = new ArrayList<>(stored);
    for (int i = 0; i < stored.size(); i++) {
      List<Integer> places =
          stored.get(i).hasRow() ? List.of() : epochs.find(patients.of(i), targets.get(i));
      if (places.size() == 1) {
        endings.set(
            i, stored.get(i).toBuilder().setRow(patients.of(i).get(places.getFirst())).build());
      }
    }
    return endings;
  }

  /** The first ends below that key, and no more than one request could bear. There must be one. */
  private List<Ending> takeBatch(byte[] below) {
    List<byte[]> found = rows.range(next, below, BATCH);
    while (found.stream().mapToInt(row -> row.length).sum() > Limits.REQUEST_BYTES) {
      found = found.subList(0, found.size() / 2);
    }
    List<Ending> batch = parse(found);
    while (batch.size() > 1 && RequestCosts.excess(loadOfReading(batch)) != null) {
      batch = batch.subList(0, batch.size() / 2);
    }
    next = keyAfter(batch.getLast());
    nextIsStored = false;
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

  /** Not after this entry has stored or deleted an end, other than by taking a batch. */
  private byte[] first() {
    if (!nextIsStored) {
      List<Ending> first = parse(rows.range(next, LAST, 1));
      next = first.isEmpty() ? LAST : key(first.getFirst());
      nextIsStored = true;
    }
    return next;
  }

  private byte[] orAnnounced(byte[] key) {
    return Arrays.compareUnsigned(key, announcedBelow()) < 0 ? announcedBelow() : key;
  }

  private byte[] announcedBelow() {
    ByteString key = epochs.head().getAnnouncedBelow();
    return key.isEmpty() ? FIRST : key.toByteArray();
  }

  private void delete(byte[] key) {
    rows.delete(key);
    nextIsStored &= !Arrays.equals(key, next);
  }

  private static long micros(byte[] key) {
    return ByteBuffer.wrap(key).getLong(1);
  }

  private static byte[] keyAfter(Ending ending) {
    return key(ending.getEndsMicros(), ending.getGrant() + 1);
  }

  private static byte[] key(Ending ending) {
    return key(ending.getEndsMicros(), ending.getGrant());
  }

  private static byte[] key(long micros, int grant) {
    return ByteBuffer.allocate(13).put(Rows.END_DATE).putLong(micros).putInt(grant).array();
  }
}
