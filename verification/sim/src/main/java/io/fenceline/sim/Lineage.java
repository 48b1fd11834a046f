package io.fenceline.sim;

import io.fenceline.base.Ticket;
import io.fenceline.protocol.pb.Target;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** What one history of a log must know of its grants and holds. A recovery forks it. */
final class Lineage {
  /** One unbroken time for which a target was granted. */
  record Life(Target target, Ticket ticket, long sinceMicros) {}

  final Set<Life> known = new HashSet<>();
  final Map<Target, Life> live = new LinkedHashMap<>();
  final Map<Target, Long> endsMicros = new LinkedHashMap<>();
  final NavigableMap<Long, Target> holds = new TreeMap<>();

  /** Held by a recovery. The revoke of a whole app leaves its grants here. */
  final Set<Target> unconfirmed = new HashSet<>();

  /** Of any history: since they began, this one has revoked their whole app, or forgotten a gap. */
  final Set<Life> mayBePurged = new HashSet<>();

  Lineage copy() {
    Lineage copy = new Lineage();
    copy.mayBePurged.addAll(mayBePurged);
    copy.known.addAll(known);
    copy.live.putAll(live);
    copy.endsMicros.putAll(endsMicros);
    copy.holds.putAll(holds);
    return copy;
  }

  static boolean covers(Target wide, Target grant) {
    return (wide.getPatient().isEmpty() || wide.getPatient().equals(grant.getPatient()))
        && (wide.getApp().isEmpty() || wide.getApp().equals(grant.getApp()));
  }

  boolean isHeld(Target grant) {
    return unconfirmed.contains(grant)
        || holds.values().stream().anyMatch(hold -> covers(hold, grant));
  }

  void revoke(Target target) {
    live.keySet().removeIf(grant -> covers(target, grant));
    endsMicros.keySet().retainAll(live.keySet());
    unconfirmed.removeIf(grant -> !target.getPatient().isEmpty() && covers(target, grant));
  }

  /** An end only ever moves earlier here. 0 stands for none. */
  void endBy(Target grant, long micros) {
    if (micros != 0) {
      endsMicros.merge(grant, micros, Math::min);
    }
  }
}
