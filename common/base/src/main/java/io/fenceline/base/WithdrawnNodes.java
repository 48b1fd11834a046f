package io.fenceline.base;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * What the log's nodes say of each other's certificates, for a client or an agent. A stolen node
 * may say anything, so one is avoided only if more nodes call it withdrawn than do not. Not
 * thread-safe.
 */
public final class WithdrawnNodes {
  private record Statement(String speaker, Set<String> withdrawn, boolean connected) {}

  /** By the place in the list of addresses, so that a node that is replaced is forgotten. */
  private final Map<Integer, Statement> statements = new HashMap<>();

  private boolean anyNamed;

  /** The node at this place, whose certificate has the id {@code speaker}, names these ids. */
  public void heard(int place, String speaker, Set<String> withdrawn) {
    statements.put(place, new Statement(speaker, Set.copyOf(withdrawn), true));
    anyNamed |= !withdrawn.isEmpty();
  }

  /**
   * The ids that it named stay counted, since a withdrawal is final. It no longer votes for others.
   */
  public void disconnected(int place) {
    statements.computeIfPresent(
        place, (unused, last) -> new Statement(last.speaker(), last.withdrawn(), false));
  }

  public boolean isWithdrawn(String id) {
    if (!anyNamed) {
      return false;
    }
    Map<String, Integer> votes = new HashMap<>();
    for (Statement each : statements.values()) {
      boolean counts = !each.speaker().equals(id) && accusers(each.speaker()) < 2;
      if (counts && (each.connected() || each.withdrawn().contains(id))) {
        votes.put(each.speaker(), each.withdrawn().contains(id) ? 1 : -1);
      }
    }
    return votes.values().stream().mapToInt(Integer::intValue).sum() > 0;
  }

  private long accusers(String id) {
    return statements.values().stream()
        .filter(each -> each.withdrawn().contains(id))
        .map(Statement::speaker)
        .distinct()
        .count();
  }
}
