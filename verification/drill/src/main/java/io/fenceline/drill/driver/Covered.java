package io.fenceline.drill.driver;

import io.fenceline.checker.Line.Scope;
import io.fenceline.client.Targets;
import io.fenceline.drill.pb.Notices;
import io.fenceline.receipt.Target;

/** A grant, its patient or its app. Numbers that do not apply are -1, as in the history. */
record Covered(Tickets tickets, Scope scope, int witness) {
  int grant() {
    return scope == Scope.GRANT ? witness : -1;
  }

  int patient() {
    return scope == Scope.APP ? -1 : tickets.population().patientOf(witness);
  }

  int app() {
    return scope == Scope.PATIENT ? -1 : tickets.population().appOf(witness);
  }

  Target target() {
    return switch (scope) {
      case GRANT -> tickets.targetOf(witness);
      case PATIENT -> Targets.patient(Tickets.patientName(patient()));
      case APP -> Targets.app(Tickets.appName(app()));
    };
  }

  /** Has the probes read its rows. A single grant's new epoch is 0 if there is none to tell. */
  void addTo(Notices.Builder notices, int epoch) {
    switch (scope) {
      case GRANT -> notices.addGrants(witness).addEpochs(epoch);
      case PATIENT ->
          tickets.population().grantsOf(patient()).forEach(g -> notices.addGrants(g).addEpochs(0));
      case APP -> notices.addApps(app());
    }
  }
}
