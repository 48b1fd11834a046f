package io.fenceline.log.ledger;

import io.fenceline.protocol.pb.Target;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** The rows of the patients that one request names, each read once. */
final class Patients {
  /** Reading rows is most of a large request's work, and needs no order. */
  private static final int PARALLEL_READS_ABOVE = 128;

  /** Encoding a row is so quick that for a burst's entries, waking threads takes longer. */
  private static final int PARALLEL_WRITES_ABOVE = 1_024;

  private final Rows rows;
  private final List<Patient> distinct = new ArrayList<>();
  private final Patient[] byItem;

  Patients(Rows rows, List<Target> targets) {
    this(rows, targets, ReadAhead.NONE, Patient::read);
  }

  /** Leaves out the items whose grants were read ahead, and takes the patients that were. */
  Patients(Rows rows, List<Target> targets, ReadAhead ahead, BiConsumer<Patient, Rows> reader) {
    this.rows = rows;
    byItem = new Patient[targets.size()];
    Map<String, Patient> byName = HashMap.newHashMap(targets.size());
    List<Patient> unread = new ArrayList<>();
    for (int i = 0; i < byItem.length; i++) {
      if (ahead.has(i)) {
        continue;
      }
      String name = targets.get(i).getPatient();
      Patient patient = byName.get(name);
      if (patient == null) {
        patient = ahead.patient(i);
        if (patient == null) {
          patient = new Patient(name);
          unread.add(patient);
        }
        byName.put(name, patient);
        distinct.add(patient);
      }
      byItem[i] = patient;
    }
    stream(unread, PARALLEL_READS_ABOVE).forEach(patient -> reader.accept(patient, rows));
  }

  /** An item that names no patient gets one with no grants. */
  Patient of(int item) {
    return byItem[item];
  }

  List<Patient> distinct() {
    return distinct;
  }

  /** Adds the rows that have changed to the entry's. */
  void write() {
    if (distinct.stream().anyMatch(Patient::changed)) {
      stream(distinct, PARALLEL_WRITES_ABOVE)
          .filter(Patient::changed)
          .map(patient -> patient.row(rows.arePacked()))
          .toList()
          .forEach(rows::add);
    }
  }

  private static Stream<Patient> stream(List<Patient> patients, int parallelAbove) {
    return patients.size() > parallelAbove ? patients.parallelStream() : patients.stream();
  }
}
