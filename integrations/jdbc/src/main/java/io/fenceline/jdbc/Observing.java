package io.fenceline.jdbc;

import io.fenceline.guard.internal.gate.WriteGate;
import java.lang.System.Logger.Level;
import java.sql.SQLException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The refusals that the library makes itself, and that a guard which observes only reports. */
final class Observing {
  private static final System.Logger LOG = System.getLogger(Observing.class.getName());

  /** Their messages name only tables, roles and functions, so there are few. */
  private static final Set<String> REPORTED = ConcurrentHashMap.newKeySet();

  private Observing() {}

  static void refuse(SQLException refusal) throws SQLException {
    if (!WriteGate.isOn() || WriteGate.isEnforcing()) {
      throw refusal;
    }
    String report = "this passes only because the guard observes: " + refusal.getMessage();
    if (REPORTED.add(report)) {
      LOG.log(Level.WARNING, report);
    }
  }
}
