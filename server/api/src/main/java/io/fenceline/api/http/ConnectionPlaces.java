package io.fenceline.api.http;

import static java.util.Comparator.comparingInt;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Shares one event loop's connections among callers. A connection counts for its address until it
 * has shown a token, and then for that token. Once few places are free, whoever has most gives up
 * its oldest idle connection for each new one. If it has none that is idle, it gets no more.
 */
final class ConnectionPlaces {
  /** A caller that is alone thus gets all but a sixteenth, which is left for newcomers. */
  private static final int TIMES_WHAT_IS_FREE = 15;

  interface Connection {
    boolean hasOpenCalls();

    void cutOff();
  }

  private final int limit;
  private final Map<Connection, String> holders = new HashMap<>();

  /** Each holder's, oldest first. */
  private final Map<String, Set<Connection>> held = new HashMap<>();

  ConnectionPlaces(int limit) {
    this.limit = limit;
  }

  /** Counts a connection for this holder from now on. If that fails, it has no place any more. */
  boolean take(Connection connection, String holder) {
    giveBack(connection);
    if (!makeRoom(holder)) {
      return false;
    }
    holders.put(connection, holder);
    held.computeIfAbsent(holder, _ -> new LinkedHashSet<>()).add(connection);
    return true;
  }

  void giveBack(Connection connection) {
    String holder = holders.remove(connection);
    if (holder != null) {
      held.computeIfPresent(
          holder, (_, its) -> its.remove(connection) && its.isEmpty() ? null : its);
    }
  }

  private boolean makeRoom(String holder) {
    int free = limit - holders.size();
    int share = TIMES_WHAT_IS_FREE * free;
    if (holders.size() < share) {
      return true;
    }
    var idle =
        held.values().stream()
            .filter(its -> its.size() >= share)
            .sorted(comparingInt(its -> -its.size()))
            .flatMap(Set::stream)
            .filter(each -> !each.hasOpenCalls())
            .findFirst();
    if (idle.isPresent()) {
      giveBack(idle.get());
      idle.get().cutOff();
      return true;
    }
    return held.getOrDefault(holder, Set.of()).size() < share;
  }
}
