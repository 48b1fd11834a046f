package io.fenceline.log.ledger;

import static java.util.Objects.requireNonNull;

import io.fenceline.protocol.pb.GrantRow;
import io.fenceline.protocol.pb.Target;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a batch revoke's grants, read while earlier entries are still applied. Whatever it
 * lacks is read when the entry's turn comes.
 *
 * <p>Only one part of such a row can change, the epoch in which it was last granted, and only once
 * the grant has ended. So a row that is live when its turn comes is right, however early it was
 * read. So is any other, unless something has been granted again meanwhile.
 */
public final class ReadAhead {
  public static final ReadAhead NONE = new ReadAhead(0, 0);

  private final @Nullable GrantRow[] grants;
  private final long grantedAgain;

  private ReadAhead(int items, long grantedAgain) {
    this.grants = new GrantRow[items];
    this.grantedAgain = grantedAgain;
  }

  /**
   * Reads the rows, but for large ones, which a request may name many times.
   *
   * @param grantedAgain {@link Grants#grantedAgain} as of an entry that the store holds
   */
  static ReadAhead of(List<Target> targets, Rows rows, Apps apps, Loads loads, long grantedAgain) {
    if (targets.size() <= Patients.PARALLEL_ABOVE) {
      return NONE;
    }
    ReadAhead ahead = new ReadAhead(targets.size(), grantedAgain);
    IntStream.range(0, targets.size())
        .parallel()
        .filter(item -> !loads.mayBeLarge(targets.get(item).getPatient()))
        .forEach(item -> ahead.read(item, targets.get(item), rows, apps));
    return ahead;
  }

  /** Drops the rows that may be out of date. Call it when the entry's turn has come. */
  void confirm(long grantedAgainByNow, Predicate<GrantRow> isLive) {
    for (int i = 0; grantedAgainByNow != grantedAgain && i < grants.length; i++) {
      if (has(i) && !isLive.test(grant(i))) {
        grants[i] = null;
      }
    }
  }

  /** What was read for these items, in this order. */
  ReadAhead only(List<Integer> items) {
    ReadAhead part = new ReadAhead(items.size(), grantedAgain);
    for (int i = 0; i < items.size(); i++) {
      part.grants[i] = has(items.get(i)) ? grant(items.get(i)) : null;
    }
    return part;
  }

  boolean has(int item) {
    return item < grants.length && grants[item] != null;
  }

  GrantRow grant(int item) {
    return requireNonNull(grants[item]);
  }

  private void read(int item, Target target, Rows rows, Apps apps) {
    List<App> named = apps.named(target.getApp());
    if (named.isEmpty() || target.getScope().isEmpty()) {
      return;
    }
    Patient patient = new Patient(target.getPatient());
    patient.read(rows);
    List<Integer> places = patient.find(target, named);
    if (places.size() == 1) {
      grants[item] = patient.get(places.getFirst());
    }
  }
}
