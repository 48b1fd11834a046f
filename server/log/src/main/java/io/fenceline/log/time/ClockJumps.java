package io.fenceline.log.time;

import static io.fenceline.log.time.Jump.significant;

import io.fenceline.raft.time.Interval;
import io.fenceline.raft.time.Stamp;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Notices when most nodes' wall clocks jump against this node's boot clock. Every node watches, so
 * that a new leader knows. One that started after the jump learns it from the log, or else from its
 * own last reading in this boot. A leader that has neither asks the other members.
 */
public final class ClockJumps {
  /** While the nodes disagree by more, as they do until each has jumped, nothing is concluded. */
  private static final long WIDEST_MICROS = TimeUnit.SECONDS.toMicros(10);

  /** A time that has stood for this long is believed. */
  private static final long DOUBT_NANOS = TimeUnit.DAYS.toNanos(1);

  /** Nodes see one jump within this long of each other. */
  private static final long SAME_JUMP_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** What most nodes' wall clocks read, and the jump that some node had then seen. */
  public record Seen(Stamp wall, long jumpMicros) {
    /** It is 0 after a day, by when the others may have come to believe a step. */
    long unjumpedMicros(long nowNanos) {
      long ageNanos = nowNanos - wall.bootNanos();
      return ageNanos > DOUBT_NANOS
          ? 0
          : wall.time().earliestMicros() + TimeUnit.NANOSECONDS.toMicros(ageNanos) - jumpMicros;
    }
  }

  /**
   * A leader's search for a step back that came before it watched the clocks.
   *
   * @param notBeforeMicros when the log's last request came, without the jump that was then known
   * @param backMicros the largest step that it has heard of, which must not begin its day again
   */
  private record Inquiry(long notBeforeMicros, long backMicros) {}

  private @Nullable Inquiry inquiry;

  /** From before this start, until it has been compared with the present. */
  private @Nullable Seen earlier;

  private @Nullable Long watchedSinceNanos;

  /** What an earlier start in this boot vouched for, and no leader's guess may replace. */
  private long vouchedMicros;

  /** When the jump last changed by more than a guess. */
  private long knownSinceNanos;

  private @Nullable Stamp last;
  private boolean witnessed;
  private Jump jump = Jump.NONE;
  private Jump before = Jump.NONE;
  private long changedNanos;

  /** Whether the log's time still reaches back to where it was before a jump ahead. */
  private boolean straddles;

  /** Call before anything else, with what an earlier start in this boot has {@link #seen}. */
  public void resume(Seen seen) {
    earlier = seen;
    vouchedMicros = Math.max(0, seen.jumpMicros());
    watchedSinceNanos = seen.wall().bootNanos() - SAME_JUMP_NANOS;
  }

  public Optional<Seen> seen() {
    return Optional.ofNullable(last).map(wall -> new Seen(wall, jump.seenMicros()));
  }

  /**
   * For a new leader, after an {@link #adjust}. Unless it has watched the clocks, it cannot tell
   * the log's silence from a jump ahead, and so takes it for one until it has {@link #heard} every
   * member. It also carries on an earlier leader's wait for them.
   */
  public void doubtSilence(long lastRequestMicros, long wallMicros, long nowNanos) {
    boolean watched = watchedSinceNanos != null && nowNanos - watchedSinceNanos >= SAME_JUMP_NANOS;
    if (witnessed || (watched && jump.silenceMicros() == 0 && jump.leastMicros() >= 0)) {
      return;
    }
    long knownMicros = jump.leastMicros();
    // Of a step back that is known, only a member can show more to a node that has watched.
    long notBeforeMicros =
        watched && jump.silenceMicros() == 0 ? 0 : lastRequestMicros - knownMicros;
    inquiry = new Inquiry(notBeforeMicros, Math.min(0, knownMicros));
    long sinceNanos = changedNanos;
    long silentMicros = significant(wallMicros - lastRequestMicros);
    // A silence that is no longer than a step back could only have mended that.
    if (!watched && silentMicros > 0 && significant(jump.micros() + silentMicros) > 0) {
      set(jump.withSilence(silentMicros), nowNanos);
    }
    knownSinceNanos = sinceNanos;
    witnessed = jump.silenceMicros() > 0;
  }

  public boolean awaitsMembers() {
    return inquiry != null || (witnessed && jump.silenceMicros() > 0);
  }

  /**
   * Takes it for a step back if the wall clocks are before the log's last request or any member's
   * time. Once all have answered, keeps as much of a silence in doubt as the clocks are ahead of
   * some member's time.
   */
  public void heard(OptionalLong earliestOfAllMicros, long latestUnjumpedMicros, Stamp wall) {
    if (stepTo(wall) != 0) {
      return;
    }
    if (inquiry != null) {
      long back =
          wall.time().latestMicros() - Math.max(inquiry.notBeforeMicros(), latestUnjumpedMicros);
      if (significant(back - inquiry.backMicros()) < 0) {
        inquiry = new Inquiry(inquiry.notBeforeMicros(), back);
        witnessed = true;
        set(jump.withStepBack(-back), wall.bootNanos());
      }
    }
    if (earliestOfAllMicros.isPresent() && isNarrow(wall)) {
      long ahead = significant(wall.time().latestMicros() - earliestOfAllMicros.getAsLong());
      Jump confirmed = jump.confirmedUpTo(ahead);
      // A silence must not prolong the day of a step back.
      if (jump.micros() > 0 && confirmed.micros() < 0) {
        changedNanos = knownSinceNanos;
      }
      jump = confirmed;
      inquiry = null;
    }
  }

  /** For a new leader: counts the day of a step back from when the log says that it came. */
  public void date(StepBack step, long wallMicros, long nowNanos) {
    if (!witnessed && jump.micros() < 0 && jump.micros() == step.jumpMicros()) {
      changedNanos =
          Math.min(
              changedNanos,
              nowNanos - TimeUnit.MICROSECONDS.toNanos(wallMicros - step.wallMicros()));
    }
  }

  /**
   * The time for end dates, with any jump that is in doubt.
   *
   * @param wall what most nodes' wall clocks read
   * @param logged the jump as the log has it
   */
  public EndTime adjust(EndTime time, Stamp wall, Jump logged) {
    straddles =
        jump.micros() > 0 && wall.time().latestMicros() - time.passedMicros() > jump.micros() / 2;
    return time.after(observe(wall, logged), wall.time().earliestMicros());
  }

  /**
   * Returns how far the wall clocks are now ahead of where they would be without the jumps that are
   * still in doubt.
   *
   * @param loggedMicros the same, as the log has it
   */
  public long observe(Stamp now, long loggedMicros) {
    return observe(now, new Jump(loggedMicros, 0, 0)).micros();
  }

  private Jump observe(Stamp now, Jump logged) {
    long nowNanos = now.bootNanos();
    Jump told = logged.seenAtLeast(vouchedMicros);
    if (earlier != null) {
      compare(earlier, now, told);
    }
    long step = stepTo(now);
    if (!witnessed && told.micros() != jump.micros()) {
      set(told, nowNanos);
    } else if (jump.micros() != 0
        && step == 0
        && !straddles
        && nowNanos - changedNanos > DOUBT_NANOS) {
      witnessed = true;
      set(Jump.NONE, nowNanos);
    } else if (!witnessed) {
      jump = told;
    }

    if (step != 0 && !witnessed) {
      witnessed = true;
      // The log may have told of this very step, which must count once.
      boolean toldSinceLastReading = last != null && changedNanos - last.bootNanos() > 0;
      if ((toldSinceLastReading || nowNanos - changedNanos < SAME_JUMP_NANOS)
          && significant(jump.micros() - before.after(step).micros()) == 0) {
        jump = before;
      }
    }
    Jump total = jump.after(step);
    if (isNarrow(now)) {
      last = now;
      watchedSinceNanos = Objects.requireNonNullElse(watchedSinceNanos, nowNanos);
      if (step != 0) {
        inquiry = null;
        set(total, nowNanos);
      }
    }
    return total;
  }

  /** After a step, goes on as if this node had been running and the step had come just now. */
  private void compare(Seen saved, Stamp now, Jump told) {
    long step = significant(step(saved.wall(), now));
    long awayNanos = now.bootNanos() - saved.wall().bootNanos();
    // The others may have come to believe an old step, and doubting one back holds valid grants.
    if (step > 0 || (step < 0 && awayNanos <= DOUBT_NANOS)) {
      long micros = saved.wall().time().earliestMicros() + TimeUnit.NANOSECONDS.toMicros(awayNanos);
      last = new Stamp(now.bootNanos(), new Interval(micros, micros));
      // A saved jump ahead leaves out the step back beside it.
      long backMicros = saved.jumpMicros() > 0 ? told.backMicros() : 0;
      witnessed = true;
      Jump known = new Jump(saved.jumpMicros(), 0, backMicros);
      set(known.withSilence(told.silenceMicros()), now.bootNanos());
    }
    if (step != 0 || isNarrow(now)) {
      earlier = null;
    }
  }

  private long stepTo(Stamp now) {
    return last == null ? 0 : significant(step(last, now));
  }

  private static boolean isNarrow(Stamp wall) {
    return wall.time().latestMicros() - wall.time().earliestMicros() <= WIDEST_MICROS;
  }

  private void set(Jump next, long nowNanos) {
    // While the nodes disagree, a leader keeps refining the size of one jump.
    if (significant(next.micros() - jump.micros()) != 0) {
      before = jump;
    }
    jump = next;
    changedNanos = nowNanos;
    knownSinceNanos = nowNanos;
  }

  /**
   * What the readings' widths cannot explain. Drift counts too, since an allowance for it would
   * hide a step between distant readings, and a needless doubt only holds. After a day, drift may
   * explain a step back, so that clocks which never agree again do not hold valid grants for good.
   */
  private static long step(Stamp from, Stamp to) {
    long elapsedNanos = to.bootNanos() - from.bootNanos();
    long elapsed = TimeUnit.NANOSECONDS.toMicros(elapsedNanos);
    long drift = elapsedNanos > DOUBT_NANOS ? elapsed / 4 : 0;
    long ahead = to.time().earliestMicros() - (from.time().latestMicros() + elapsed);
    long behind = to.time().latestMicros() - (from.time().earliestMicros() + elapsed - drift);
    return Math.max(0, ahead) + Math.min(0, behind);
  }
}
