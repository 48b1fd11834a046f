package io.fenceline.log.ledger;

import com.google.common.collect.Lists;
import io.fenceline.protocol.pb.Ending;
import io.fenceline.protocol.pb.GrantItem;
import io.fenceline.protocol.pb.GrantRow;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.RevokeRequest;
import io.fenceline.protocol.pb.Target;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Grants' end dates, in order of time. A grant's own row has its end. The list here is only a
 * reminder to look: a revoke or a new end leaves the old entry, which is dropped when it comes due.
 *
 * <p>Only the leader reads the list, and its log entry names what it found. So where it has got to
 * is no part of the replicated state.
 */
public final class EndDates {
  private static final byte[] FIRST = key(0, 0);
  private static final byte[] LAST = key(Long.MAX_VALUE, 0);

  private final Rows rows;
  private final Epochs epochs;

  /** Every entry below this key has been taken. */
  private byte[] next = FIRST;

  private long moved;

  EndDates(Rows rows, Epochs epochs) {
    this.rows = rows;
    this.epochs = epochs;
  }

  /** No entry that has yet to be taken is earlier. It is the largest number if there is none. */
  public long nextMicros() {
    return ByteBuffer.wrap(next).getLong(1);
  }

  /** Takes the earliest entries that are due. Give back any that the log does not apply. */
  public List<Ending> take(long nowMicros, int most) {
    List<Ending> due = new ArrayList<>();
    List<byte[]> found = rows.range(next, LAST, most + 1);
    next = LAST;
    for (byte[] row : found) {
      Ending ending = Rows.parse(Ending.parser(), row);
      if (ending.getEndsMicros() > nowMicros || due.size() == most) {
        giveBack(ending);
        break;
      }
      due.add(ending);
    }
    return due;
  }

  /** Rewinds, so that {@link #take} returns this entry and all later ones again. */
  public void giveBack(Ending ending) {
    byte[] key = key(ending);
    if (Arrays.compareUnsigned(key, next) < 0) {
      next = key;
    }
  }

  /** Gives back every entry that is still listed. */
  public void rewind() {
    next = FIRST;
  }

  /** The request that would do the same work as ending these grants. */
  public static Request asRevoke(List<Ending> endings) {
    var revoke = RevokeRequest.newBuilder();
    endings.forEach(ending -> revoke.addTargets(ending.getTarget()));
    return Request.newBuilder().setRevoke(revoke).build();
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
    if (isNew || earlier || extended) {
      moved += isNew ? 0 : 1;
      patient.endAt(place, asked);
      if (asked != 0) {
        Ending ending =
            Ending.newBuilder()
                .setTarget(item.getTarget())
                .setGrant(grant.getNumber())
                .setEndsMicros(asked)
                .build();
        rows.put(key(ending), ending);
        giveBack(ending);
      }
    }
  }

  /** Rises whenever a live grant's end is changed. It is not stored. */
  long moved() {
    return moved;
  }

  /** Drops the entries, and returns the places of those whose grants are live and do end then. */
  List<Integer> settle(List<Ending> endings, ReadAhead ahead) {
    List<Target> targets = Lists.transform(endings, Ending::getTarget);
    Patients patients = new Patients(rows, targets, ahead, Patient::read);
    Set<Integer> seen = HashSet.newHashSet(endings.size());
    List<Integer> due = new ArrayList<>();
    for (int i = 0; i < endings.size(); i++) {
      Ending ending = endings.get(i);
      rows.delete(key(ending));
      List<GrantRow> grants =
          ahead.has(i)
              ? List.of(ahead.grant(i))
              : Lists.transform(epochs.find(patients.of(i), targets.get(i)), patients.of(i)::get);
      for (GrantRow grant : grants) {
        if (grant.getEndsMicros() == ending.getEndsMicros()
            && epochs.isLive(grant)
            && seen.add(grant.getNumber())) {
          due.add(i);
        }
      }
    }
    return due;
  }

  private static byte[] key(Ending ending) {
    return key(ending.getEndsMicros(), ending.getGrant());
  }

  private static byte[] key(long micros, int grant) {
    return ByteBuffer.allocate(13).put(Rows.END_DATE).putLong(micros).putInt(grant).array();
  }
}
