package io.fenceline.guard.internal.core;

import io.fenceline.base.Ticket;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Enforcement;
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
  private final boolean isOfUnownedTask;

  /** That permit, those that it is nested in, and those for which this thread is working. */
  public Origin(Permit permit) {
    this(permit, false);
  }

  /** For a task that is handed off under that permit. */
  public static Origin ofTask(Permit permit) {
    return new Origin(permit, permit instanceof NestedPermit giver && giver.owner() == null);
  }

  private Origin(Permit permit, boolean isOfUnownedTask) {
    this.isOfUnownedTask = isOfUnownedTask;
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

  List<OpenEffect> effects() {
    return effects;
  }

  /** Has this thread work for them until the scope is closed. */
  public Permit.Scope enter() {
    Origin before = ENTERED.get();
    ENTERED.set(this);
    return () -> ENTERED.set(before);
  }

  /**
   * Where those lanes show their tickets.
   *
   * @param options those of the new effect. A commit or a send also works for the direct effects
   *     around it, which would otherwise fill the guard and leave none of them room to finish.
   */
  static Map<Ticket, Integer> entriesIn(List<Lane> lanes, EffectOptions options) {
    NestedPermit around = NestedPermit.current();
    List<OpenEffect> lenders = new ArrayList<>(entered());
    if (around != null && options.enforcement() == Enforcement.RECEIVER) {
      new Origin(around).effects.stream().filter(OpenEffect::isDirect).forEach(lenders::add);
    }
    Map<Ticket, Integer> entries = new HashMap<>();
    for (OpenEffect effect : lenders) {
      for (int i = 0;
          lanes.contains(effect.lane) && !effect.closed && i < effect.tickets.size();
          i++) {
        entries.put(effect.tickets.get(i), effect.entries[i]);
      }
    }
    return entries;
  }

  /** That of this thread's task, if no owner hears of what the task reads. */
  public static @Nullable Origin withoutOwner() {
    Origin origin = ENTERED.get();
    return origin != null && origin.isOfUnownedTask ? origin : null;
  }

  /** The effects for which this thread is working, the innermost first. Some may have closed. */
  public static List<OpenEffect> entered() {
    Origin origin = ENTERED.get();
    return origin == null ? List.of() : origin.effects;
  }
}
