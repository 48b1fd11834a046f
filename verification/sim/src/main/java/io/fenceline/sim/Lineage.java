package io.fenceline.sim;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import io.fenceline.base.Ticket;
import io.fenceline.protocol.pb.Target;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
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

  /** Those that were live at a recovery. */
  final Set<Life> recovered = new HashSet<>();

  /** Held by a recovery. The revoke of a whole app leaves its grants here. */
  final Set<Target> unconfirmed = new HashSet<>();

  /** Of any history: this one has forgotten a gap since they began, or has revoked them anew. */
  final Set<Life> mayBePurged = new HashSet<>();

  /** Of any history: since they began, this one has counted a revoke of their whole app. */
  final Set<Life> revokedWithApp = new HashSet<>();

  /** The names of apps, once for each revoke of the whole app that hosts had to count. */
  final Multiset<String> appRevokes = HashMultiset.create();

  /** The apps that have been granted anything, and those of them that the last recovery found. */
  final Set<String> apps = new HashSet<>();

  final Set<String> pinnedApps = new HashSet<>();

  /** The grants that a revoke naming their patient has ended. */
  final Set<Life> endedSingly = new HashSet<>();

  Lineage copy() {
    Lineage copy = new Lineage();
    copy.mayBePurged.addAll(mayBePurged);
    copy.appRevokes.addAll(appRevokes);
    copy.revokedWithApp.addAll(revokedWithApp);
    copy.apps.addAll(apps);
    copy.pinnedApps.addAll(pinnedApps);
    copy.endedSingly.addAll(endedSingly);
    copy.recovered.addAll(recovered);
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

  /**
   * Whether this history may take another's ticket for revoked. Revokes of its app that only repeat
   * those which came before the ticket are no excuse, and nor is one that ends nothing while a gap
   * is kept. A repeat that ends live grants is one only on top of a further revoke of that very
   * number.
   *
   * @param origin the other history, as it was when it issued the ticket
   */
  boolean mayPurge(Life life, Lineage origin) {
    String app = life.target.getApp();
    int further = appRevokes.count(app) - origin.appRevokes.count(app);
    return mayBePurged.contains(life)
        || further > 0
        || (further == 0
            && revokedWithApp.contains(life)
            && Sets.difference(endedSingly, origin.endedSingly).stream()
                .anyMatch(other -> other.ticket.grant() == life.ticket.grant()));
  }

  boolean isHeld(Target grant) {
    return unconfirmed.contains(grant)
        || holds.values().stream().anyMatch(hold -> covers(hold, grant));
  }

  void revoke(Target target) {
    List<Life> ended = live.values().stream().filter(life -> covers(target, life.target)).toList();
    if (!target.getPatient().isEmpty()) {
      endedSingly.addAll(ended);
    } else if (!ended.isEmpty()
        || (apps.contains(target.getApp()) && !pinnedApps.contains(target.getApp()))) {
      appRevokes.add(target.getApp());
    }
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
