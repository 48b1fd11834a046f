package io.fenceline.guard.internal.core;

import io.fenceline.base.Ticket;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** A guard's open effects, with their entries and the kill timer. Callers hold its monitor. */
final class Lane {
  private static final long UNARMED = Long.MAX_VALUE;

  private final GuardSlot slot;
  private final KillTimer timer;
  private final List<OpenEffect> open = new ArrayList<>();
  private int timed;
  private long armedForNanos = UNARMED;

  Lane(GuardSlot slot, KillTimer timer) {
    this.slot = slot;
    this.timer = timer;
  }

  /** Shows the tickets and arms the timer. Returns whether that took a call to the timer. */
  boolean add(OpenEffect effect, List<Ticket> shown) {
    effect.entries = slot.show(shown);
    effect.index = open.size();
    open.add(effect);
    if (!effect.direct) {
      return false;
    }
    timed++;
    return setTimer(Math.min(armedForNanos, effect.deadlineNanos));
  }

  /** Stops timing an effect that has just closed. No deadline is later than the lease's end. */
  void untime(OpenEffect effect, long leaseEndNanos) {
    timed--;
    if (timed == 0 || effect.deadlineNanos < leaseEndNanos) {
      retime();
    }
  }

  /** Sets the timer to the earliest deadline. */
  void retime() {
    long earliest = UNARMED;
    for (int i = 0; timed > 0 && i < open.size(); i++) {
      if (open.get(i).needsTimer()) {
        earliest = Math.min(earliest, open.get(i).deadlineNanos);
      }
    }
    setTimer(earliest);
  }

  private boolean setTimer(long deadlineNanos) {
    if (deadlineNanos == armedForNanos) {
      return false;
    }
    if (deadlineNanos == UNARMED) {
      timer.disarm();
    } else {
      timer.arm(deadlineNanos);
    }
    armedForNanos = deadlineNanos;
    return true;
  }

  /** The last effect takes its place. */
  void remove(OpenEffect effect) {
    OpenEffect last = open.remove(open.size() - 1);
    if (effect.index < open.size()) {
      last.index = effect.index;
      open.set(effect.index, last);
    }
    effect.index = -1;
    slot.hide(effect.entries);
  }

  /** For {@code assert}, after each wake-up of the guard. */
  boolean invariantsHold(long leaseEndNanos) {
    int direct = 0;
    for (int i = 0; i < open.size(); i++) {
      OpenEffect effect = open.get(i);
      assert effect.index == i : "an effect is not at its index";
      assert effect.deadlineNanos <= leaseEndNanos : "a deadline is beyond the lease";
      if (effect.needsTimer()) {
        direct++;
        assert armedForNanos <= effect.deadlineNanos : "the timer would fire after a deadline";
      }
    }
    assert direct == timed : "the count of direct effects is wrong";
    assert direct > 0 || armedForNanos == UNARMED : "the timer is armed with nothing open";
    return true;
  }

  int size() {
    return open.size();
  }

  OpenEffect get(int index) {
    return open.get(index);
  }

  boolean holdsAny(Predicate<OpenEffect> test) {
    return open.stream().anyMatch(test);
  }
}
