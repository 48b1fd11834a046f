package io.fenceline.log.feed;

import java.util.Arrays;
import java.util.List;

/**
 * The designs under comparison, which take turns by the wall clock. This is temporary.
 *
 * @param hedge whether a backup is fed only when a seal is late, and not all the time
 * @param beat how long the leader gathers single revokes, as a share of a cycle in percent
 */
public record Trial(long price, long backupPrice, boolean hedge, long beat) {
  /** Each is PRICE:BACKUP_PRICE:HEDGE:BEAT, with prices in microseconds. */
  private static final List<Trial> ALL =
      Arrays.stream(System.getProperty("fenceline.trial", "80:320:0:0").split(","))
          .map(text -> Arrays.stream(text.split(":")).mapToLong(Long::parseLong).toArray())
          .map(n -> new Trial(n[0] * 1_000, n[1] * 1_000, n[2] == 1, n[3]))
          .toList();

  private static final long TURN_MILLIS = Long.getLong("fenceline.turn", 3_000);

  public static Trial now() {
    return ALL.get((int) (System.currentTimeMillis() / TURN_MILLIS % ALL.size()));
  }
}
