package io.fenceline.log.ledger;

import io.fenceline.protocol.pb.HeadRow;
import io.fenceline.protocol.pb.LogTime;
import java.util.Arrays;
import java.util.Optional;

/** The time as the log last committed it. {@code LogClock} says how it advances. */
public final class LoggedTime {
  static final int FIRST_ENTRY_VERSION = 8;

  private static final int FIRST_VERSION_OF_GAPS_DOUBT = 9;

  /** Earlier entries kept a doubt's other parts in these settings. */
  private static final String JUMP_AHEAD = "clock-jump-ahead";

  private static final String STEP_BACK = "clock-step-back";

  private final HeadRow.Builder head;
  private final Settings settings;

  LoggedTime(HeadRow.Builder head, Settings settings) {
    this.head = head;
    this.settings = settings;
  }

  public boolean isKnown() {
    return head.hasTime();
  }

  /** All zero until it {@link #isKnown}. */
  public LogTime last() {
    return head.getTime();
  }

  /** Whether clocks disagreed at that time, and no majority decided between them. */
  public static boolean isDisputed(LogTime time) {
    return time.getSplitMicros() != 0
        || time.getHostsBehindMicros() != 0
        || time.getHostsAheadMicros() != 0;
  }

  /** The last time, if it was in doubt, with bounds that take in every cause of that. */
  public Optional<LogTime> doubt() {
    LogTime time = head.getTime();
    long wall = time.getWallMicros();
    if (isKnown() && endsHeldFromMicros() < time.getLeastMicros()) {
      time = time.toBuilder().setLeastMicros(endsHeldFromMicros()).build();
    }
    if (!isDisputed(time) && time.getLeastMicros() == wall && time.getMostMicros() == wall) {
      return Optional.empty();
    }
    LogTime.Builder bounds = time.toBuilder();
    if (time.getHostsBehindMicros() != 0) {
      bounds.setLeastMicros(Math.min(time.getLeastMicros(), wall - time.getHostsBehindMicros()));
    }
    long laterMicros = Math.max(time.getSplitMicros(), time.getHostsAheadMicros());
    if (laterMicros != 0) {
      bounds.setMostMicros(Math.max(time.getMostMicros(), wall + laterMicros));
    }
    return Optional.of(bounds.build());
  }

  /**
   * No later end may be revoked until the time is confirmed. It is the largest number if any may.
   */
  public long endsHeldFromMicros() {
    return head.getEndsHeldFromMicros() == 0 ? Long.MAX_VALUE : head.getEndsHeldFromMicros();
  }

  /** A recovery has lost whatever extended an end after this time. */
  void holdEndsFrom(long micros) {
    if (RowsVersion.entries(head) >= FIRST_VERSION_OF_GAPS_DOUBT) {
      head.setEndsHeldFromMicros(Math.clamp(micros, 1, endsHeldFromMicros()));
    }
  }

  /** A time that had passed when the last request was put in order, or 0. */
  public long lastOrderedMicros() {
    return head.getLastOrderedMicros();
  }

  /** For a log that has none: that wall time, with any doubt that an earlier release had. */
  public LogTime first(long wallMicros) {
    long jump = head.getJumpMicros();
    long[] ahead =
        Arrays.stream((settings.view().getOrDefault(JUMP_AHEAD, "0 0") + " 0").split(" "))
            .mapToLong(Long::parseLong)
            .toArray();
    long silence = jump > 0 && ahead[0] == jump ? ahead[1] : 0;
    long back = jump > 0 ? ahead[2] : 0;
    return LogTime.newBuilder()
        .setWallMicros(wallMicros)
        .setLeastMicros(wallMicros - jump)
        .setMostMicros(back > 0 ? wallMicros + back : wallMicros - jump + silence)
        .setTrustedMicros(wallMicros)
        .build();
  }

  /** One that was on its way when an operator confirmed the time is dropped. */
  void apply(LogTime time) {
    if (!isKnown()) {
      settings.remove(JUMP_AHEAD);
      settings.remove(STEP_BACK);
    } else if (!time.getConfirmed() && time.getTrustedMicros() != last().getTrustedMicros()) {
      return;
    }
    if (time.getConfirmed()) {
      head.clearEndsHeldFromMicros();
    }
    head.clearJumpMicros().setTime(time.toBuilder().clearConfirmed());
  }

  /** A restore founds a new cluster with no live grant, so it starts from its own clocks. */
  void forget() {
    if (RowsVersion.entries(head) >= FIRST_ENTRY_VERSION) {
      head.clearTime().clearJumpMicros().clearEndsHeldFromMicros();
    }
  }

  /** How far the wall clocks may be ahead of the true time. */
  static long aheadMicros(HeadRow.Builder head) {
    LogTime time = head.getTime();
    return Math.max(
        0, head.hasTime() ? time.getWallMicros() - time.getLeastMicros() : head.getJumpMicros());
  }

  /** How far they may be behind it. */
  static long behindMicros(HeadRow.Builder head) {
    LogTime time = head.getTime();
    return Math.max(
        0, head.hasTime() ? time.getMostMicros() - time.getWallMicros() : -head.getJumpMicros());
  }
}
