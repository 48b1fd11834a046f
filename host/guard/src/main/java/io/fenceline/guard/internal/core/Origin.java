package io.fenceline.guard.internal.core;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Permit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The open effects for which another thread is working, and which may be waiting for it. That
 * thread must not wait for them in turn: neither for the next agent, since one that is stopping
 * waits for those effects, nor for the room that they take in a full guard.
 */
public final class Origin {
  private static final ThreadLocal<@Nullable Origin> ENTERED = new ThreadLocal<>();

  private final List<OpenEffect> effects = new ArrayList<>(1);

  /** That permit, those that it is nested in, and those for which this thread is working. */
  public Origin(Permit permit) {
    for (NestedPermit each = permit instanceof NestedPermit nested ? nested : null;
        each != null;
        each = each.enclosing()) {
      if (each instanceof OpenEffect effect) {
        addIfOpen(effect);
      }
    }
    entered().forEach(this::addIfOpen);
  }

  private void addIfOpen(OpenEffect effect) {
    if (!effect.closed && !effects.contains(effect)) {
      effects.add(effect);
    }
  }

  /** Has this thread work for them until the scope is closed. */
  public Permit.Scope enter() {
    Origin before = ENTERED.get();
    ENTERED.set(this);
    return () -> ENTERED.set(before);
  }

  /** Where that core's slot shows their tickets. The caller holds the lane's monitor. */
  static Map<Ticket, Integer> entriesIn(GuardCore core) {
    Map<Ticket, Integer> entries = new HashMap<>();
    for (OpenEffect effect : entered()) {
      for (int i = 0;
          core.equals(effect.core) && !effect.closed && i < effect.tickets.size();
          i++) {
        entries.put(effect.tickets.get(i), effect.entries[i]);
      }
    }
    return entries;
  }

  /** The effects for which this thread is working, the innermost first. Some may have closed. */
  public static List<OpenEffect> entered() {
    Origin origin = ENTERED.get();
    return origin == null ? List.of() : origin.effects;
  }
}
