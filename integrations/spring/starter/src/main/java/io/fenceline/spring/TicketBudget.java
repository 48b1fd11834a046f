package io.fenceline.spring;

import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import io.fenceline.guard.sink.SocketSink;
import java.util.HashMap;
import java.util.Map;

/**
 * The open tickets that large responses share, which leaves room for small ones and for listeners.
 */
final class TicketBudget {
  /** How many of its tickets each response has for nothing. */
  static final int FREE = 16;

  private int left = Guard.MAX_OPEN_TICKETS - Guard.MAX_OPEN_TICKETS / 4;

  /** The responses that have ended, and whose readers may have yet to take their last bytes. */
  private final Map<SocketSink, Integer> draining = new HashMap<>();

  synchronized void take(int tickets) throws Refused {
    reclaim();
    if (tickets > left) {
      throw Refused.guardFull();
    }
    left -= tickets;
  }

  synchronized void give(int tickets) {
    left += tickets;
  }

  synchronized void giveOnceDrained(SocketSink sink, int tickets) {
    draining.put(sink, tickets);
  }

  private void reclaim() {
    draining
        .entrySet()
        .removeIf(each -> {
          boolean drained = each.getKey().isDrained();
          left += drained ? each.getValue() : 0;
          return drained;
        });
  }
}
