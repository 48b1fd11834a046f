package io.fenceline.history;

import io.fenceline.base.Texts;
import io.fenceline.protocol.pb.ListedGrant;
import io.fenceline.receipt.Target;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds which of one patient's grants a target covers. It keeps a {@code T} for each grant. */
final class Coverage<T> {
  /** Bound the memory and the work for one answer, which then omits the oldest receipts. */
  static final int MOST_RECEIPTS = 10_000;

  static final int MOST_GRANTS_COVERED = 200_000;

  private final String patient;
  private final Map<Target, List<T>> coveredBy = new HashMap<>();

  Coverage(String patient) {
    this.patient = Texts.canonical(patient);
  }

  Target wholePatient() {
    return new Target(patient, "", "");
  }

  void add(ListedGrant grant, T kept) {
    for (Target target :
        List.of(
            new Target(patient, grant.getApp(), grant.getScope()),
            new Target(patient, grant.getApp(), ""),
            wholePatient(),
            new Target("", grant.getApp(), ""))) {
      coveredBy.computeIfAbsent(target, _ -> new ArrayList<>()).add(kept);
    }
  }

  List<T> of(Target named) {
    return coveredBy.getOrDefault(
        new Target(
            Texts.canonical(named.patient()),
            Texts.canonical(named.app()),
            Texts.canonicalScope(named.scope())),
        List.of());
  }
}
