package io.fenceline.log.feed;

import io.fenceline.protocol.AgentLinkTimings;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Files sessions by the phase of their heartbeats, so that a look at those that are due does not
 * read them all. A quiet link's interval is a multiple of the usual one, and has the same phase.
 */
final class HeartbeatWheel {
  private static final int SLOTS = 40;
  private static final long SLOT_NANOS = AgentLinkTimings.heartbeatNanos(false) / SLOTS;

  private final List<Set<Session>> slots = new ArrayList<>();
  private final Set<Session> outOfTurn = new LinkedHashSet<>();
  private long lookedNanos;

  HeartbeatWheel(long nowNanos) {
    lookedNanos = nowNanos;
    for (int i = 0; i < SLOTS; i++) {
      slots.add(new LinkedHashSet<>());
    }
  }

  /** The next look includes it, whatever its phase. */
  void add(Session session) {
    slotOf(session).add(session);
    outOfTurn.add(session);
  }

  void remove(Session session) {
    slotOf(session).remove(session);
    outOfTurn.remove(session);
  }

  /** All that can have become due since the last call, and a few more. Some may come twice. */
  List<Session> look(boolean atAll, long nowNanos) {
    List<Session> due = new ArrayList<>(outOfTurn);
    outOfTurn.clear();
    long first = Math.floorDiv(lookedNanos, SLOT_NANOS);
    long count = atAll ? SLOTS : Math.min(SLOTS, Math.floorDiv(nowNanos, SLOT_NANOS) - first + 1);
    if (count == SLOTS) {
      due.clear();
    }
    for (long slot = first; slot < first + count; slot++) {
      due.addAll(slots.get(Math.floorMod(slot, SLOTS)));
    }
    lookedNanos = nowNanos;
    return due;
  }

  private Set<Session> slotOf(Session session) {
    return slots.get((int) (session.heartbeatPhaseNanos(SLOTS * SLOT_NANOS) / SLOT_NANOS));
  }
}
