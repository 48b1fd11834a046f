package io.fenceline.log.ledger;

import io.fenceline.protocol.pb.AppRow;
import io.fenceline.protocol.pb.GrantRow;
import io.fenceline.protocol.pb.Target;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What a batch revoke needs from its patients' rows, read while earlier entries are still applied.
 *
 * <p>It holds only what no entry can change: the number, app and base of a grant that has been
 * granted at some time. So it is right however early it was read, and whatever it lacks is read
 * when the entry's turn comes.
 */
public final class ReadAhead {
  public static final ReadAhead NONE = new ReadAhead(0);

  private final boolean[] found;
  private final int[] numbers;
  private final int[] apps;
  private final int[] bases;

  private ReadAhead(int items) {
    found = new boolean[items];
    numbers = new int[items];
    apps = new int[items];
    bases = new int[items];
  }

  static ReadAhead of(List<Target> targets, Rows rows, Apps apps) {
    if (targets.size() <= Patients.PARALLEL_ABOVE) {
      return NONE;
    }
    ReadAhead ahead = new ReadAhead(targets.size());
    IntStream.range(0, targets.size())
        .parallel()
        .forEach(item -> ahead.read(item, targets.get(item), rows, apps));
    return ahead;
  }

  boolean has(int item) {
    return item < found.length && found[item];
  }

  int number(int item) {
    return numbers[item];
  }

  int app(int item) {
    return apps[item];
  }

  int base(int item) {
    return bases[item];
  }

  private void read(int item, Target target, Rows rows, Apps known) {
    AppRow app = known.find(target.getApp());
    if (app == null || target.getScope().isEmpty()) {
      return;
    }
    Patient patient = new Patient(target.getPatient());
    patient.read(rows);
    int index = patient.indexOf(app.getNumber(), target.getScope());
    if (index >= 0 && patient.get(index).hasGrantedIn()) {
      GrantRow grant = patient.get(index);
      found[item] = true;
      numbers[item] = grant.getNumber();
      apps[item] = grant.getApp();
      bases[item] = grant.getBase();
    }
  }
}
