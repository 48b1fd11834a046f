package io.fenceline.log.time;

import io.fenceline.raft.time.Stamp;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Notices when most nodes' wall clocks jump against this node's boot clock. Every node watches, so
 * that a new leader knows. One that started after the jump learns it from the log.
 */
public final class ClockJumps {
  /** A smaller step is an ordinary correction. */
  private static final long LEAST_MICROS = TimeUnit.MINUTES.toMicros(1);

  /** While the nodes disagree by more, as they do until each has jumped, nothing is concluded. */
  private static final long WIDEST_MICROS = TimeUnit.SECONDS.toMicros(10);

  /** A time that has stood for this long is believed. */
  private static final long DOUBT_NANOS = TimeUnit.DAYS.toNanos(1);

  /** Nodes see one jump within this long of each other. */
  private static final long SAME_JUMP_NANOS = TimeUnit.SECONDS.toNanos(5);

  private @Nullable Stamp last;
  private boolean witnessed;
  private long jumpMicros;
  private long beforeMicros;
  private long changedNanos;

  /** Whether the log's time still reaches back to where it was before a jump ahead. */
  private boolean straddles;

  /**
   * The time for end dates, with any jump that is in doubt.
   *
   * @param wall what most nodes' wall clocks read
   * @param loggedMicros the jump as the log has it
   */
  public EndTime adjust(EndTime time, Stamp wall, long loggedMicros) {

    straddles = jumpMicros > 0 && wall.time().latestMicros() - time.passedMicros() > jumpMicros / 2;
    return time.afterJump(observe(wall, loggedMicros), wall.time().earliestMicros());
  }

  /**
   * Returns how far the wall clocks are now ahead of where they would be without the jumps that are
   * still in doubt.
   *
   * @param loggedMicros the same, as the log has it
   */
  public long observe(Stamp now, long loggedMicros) {
    long nowNanos = now.bootNanos();
    long step = last == null ? 0 : significant(step(last, now));
    if (!witnessed && loggedMicros != jumpMicros) {
      set(loggedMicros, nowNanos);
    } else if (jumpMicros != 0
        && step == 0
        && !straddles
        && nowNanos - changedNanos > DOUBT_NANOS) {
      witnessed = true;
      set(0, nowNanos);
    }

    if (step != 0 && !witnessed) {
      witnessed = true;
      // The log may have told of this very step, which must count once.
      if (nowNanos - changedNanos < SAME_JUMP_NANOS
          && significant(jumpMicros - beforeMicros - step) == 0) {
        jumpMicros = beforeMicros;
      }
    }
    long total = significant(jumpMicros + step);
    if (now.time().latestMicros() - now.time().earliestMicros() <= WIDEST_MICROS) {
      last = now;
      if (step != 0) {
        set(total, nowNanos);
      }
    }
    return total;
  }

  private void set(long micros, long nowNanos) {
    // While the nodes disagree, a leader keeps refining the size of one jump.
    if (significant(micros - jumpMicros) != 0) {
      beforeMicros = jumpMicros;
    }
    jumpMicros = micros;
    changedNanos = nowNanos;
  }

  /** What neither the readings' widths nor the boot clock's drift can explain. */
  private static long step(Stamp from, Stamp to) {
    long elapsed = TimeUnit.NANOSECONDS.toMicros(to.bootNanos() - from.bootNanos());
    long drift = elapsed / 4;
    long ahead = to.time().earliestMicros() - (from.time().latestMicros() + elapsed + drift);
    long behind = to.time().latestMicros() - (from.time().earliestMicros() + elapsed - drift);
    return Math.max(0, ahead) + Math.min(0, behind);
  }

  private static long significant(long micros) {
    return Math.abs(micros) < LEAST_MICROS ? 0 : micros;
  }
}
