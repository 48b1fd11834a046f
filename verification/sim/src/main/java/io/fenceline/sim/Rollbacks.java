package io.fenceline.sim;

import io.fenceline.guard.internal.linux.Memory;
import io.fenceline.guard.internal.shm.CheckedWords;
import io.fenceline.guard.internal.shm.SlotLayout;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Follows one slot, to recognise the one rollback that docs/safety.md does not cover: one that
 * leaves no trace outside a busy guard, which is then frozen. It watches what the kernel and the
 * agent were shown, and not what they made of it.
 */
final class Rollbacks {
  /** A rollback that the kernel's count does not show, and the effects that it hid. */
  private static final class Untraced {
    final long nanos;

    /** How many effects had begun when the copy was made. */
    final long begun;

    /** The run of the agent that had read a higher count, if any. */
    final @Nullable Program seenBy;

    long guardWokeNanos = Long.MAX_VALUE;

    Untraced(long nanos, long begun, @Nullable Program seenBy) {
      this.nanos = nanos;
      this.begun = begun;
      this.seenBy = seenBy;
    }
  }

  private final Memory memory;
  private final long id;
  private final List<Untraced> untraced = new ArrayList<>();
  private long begun;
  private long countAtKernel;
  private long countAtAgent;
  private @Nullable Program agent;

  Rollbacks(Memory memory, long id) {
    this.memory = memory;
    this.id = id;
  }

  /** The slot's count of the effects shown, or -1 if it is damaged. */
  private long count() {
    return CheckedWords.read(memory, SlotLayout.SHOWN, id, CheckedWords.MAX_VALUE);
  }

  /** Numbers the slot's effects, from 1. */
  long effectBegan() {
    return ++begun;
  }

  long effectsBegun() {
    return begun;
  }

  void kernelTold() {
    countAtKernel = Math.max(countAtKernel, count());
  }

  void agentRead(Program reader) {
    countAtAgent = Math.max(reader.equals(agent) ? countAtAgent : 0, count());
    agent = reader;
  }

  void guardWoke(long beganNanos, long nowNanos) {
    untraced.stream()
        .filter(rollback -> rollback.nanos < beganNanos)
        .forEach(rollback -> rollback.guardWokeNanos = Math.min(rollback.guardWokeNanos, nowNanos));
  }

  /** Call once an older copy is in place. */
  void rolledBack(long begunAtCopy, boolean busy, long nowNanos) {
    long count = count();
    if (busy && count >= countAtKernel) {
      untraced.add(new Untraced(nowNanos, begunAtCopy, count < countAtAgent ? agent : null));
    }
  }

  /** Whether only the guard could have revealed this effect, and it was frozen when asked. */
  boolean excuses(Effect effect, long acceptedNanos, long sealedNanos) {
    return effect.by.worker.program.wasPausedBetween(acceptedNanos, sealedNanos)
        && untraced.stream()
            .anyMatch(rollback ->
                rollback.begun < effect.number
                    && effect.beganNanos <= rollback.nanos
                    && rollback.nanos <= sealedNanos
                    && rollback.guardWokeNanos > acceptedNanos
                    && (rollback.seenBy == null || rollback.seenBy.diedNanos() <= sealedNanos));
  }
}
