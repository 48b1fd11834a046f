package io.fenceline.api;

import io.fenceline.receipt.Target;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Follows each grant's access forwards, step by step, and so knows all that a node must work out
 * backwards. It shares no code with the node.
 */
final class AccessModel {
  static final class Life {
    boolean live;

    /** The recovery that holds it, or 0. It stays set once the grant has ended. */
    long unconfirmedIn;

    /** How often it was given. */
    int given;

    /** The receipts that have stopped it since it last had access, while it was live. */
    final List<Long> stops = new ArrayList<>();

    /** Every hold, bar and revoke that found it live. */
    final Set<Long> affectedBy = new HashSet<>();

    /** The last recovery that found this life live, or 0. */
    long carriedBy;

    boolean endedByRestore;
  }

  final Map<Target, Life> grants = new LinkedHashMap<>();
  final SortedMap<Long, Target> holds = new TreeMap<>();

  /** The hold or bar that each lift closed. */
  final Map<Long, Long> lifts = new TreeMap<>();

  static boolean covers(Target target, Target grant) {
    return (target.patient().isEmpty() || target.patient().equals(grant.patient()))
        && (target.app().isEmpty() || target.app().equals(grant.app()))
        && (target.scope().isEmpty() || target.scope().equals(grant.scope()));
  }

  List<Long> holdsOver(Target grant) {
    return holds.keySet().stream().filter(id -> covers(holds.get(id), grant)).toList();
  }

  boolean canGrant(Target grant) {
    return holdsOver(grant).isEmpty() && !(grants.containsKey(grant) && grants.get(grant).live);
  }

  void grant(Target grant) {
    Life life = grants.computeIfAbsent(grant, _ -> new Life());
    life.live = true;
    life.given++;
    life.unconfirmedIn = 0;
    life.carriedBy = 0;
    life.endedByRestore = false;
    life.stops.clear();
  }

  void hold(long id, Target target) {
    holds.put(id, target);
    stop(id, target);
  }

  void revoke(long id, Target target) {
    stop(id, target).forEach(life -> life.live = false);
  }

  void lift(long id, long hold) {
    holds.remove(hold);
    lifts.put(id, hold);
    resume();
  }

  void recover(long id) {
    for (Life life : stop(id, new Target("", "", ""))) {
      life.unconfirmedIn = id;
      life.carriedBy = id;
    }
  }

  void confirm(Target grant) {
    grants.get(grant).unconfirmedIn = 0;
    resume();
  }

  void restore() {
    for (Life life : grants.values()) {
      life.endedByRestore |= life.live;
      life.live = false;
    }
  }

  private List<Life> stop(long id, Target target) {
    List<Life> stopped = new ArrayList<>();
    grants.forEach((grant, life) -> {
      if (life.live && covers(target, grant)) {
        life.stops.add(id);
        life.affectedBy.add(id);
        stopped.add(life);
      }
    });
    return stopped;
  }

  private void resume() {
    grants.forEach((grant, life) -> {
      if (life.live && life.unconfirmedIn == 0 && holdsOver(grant).isEmpty()) {
        life.stops.clear();
      }
    });
  }
}
