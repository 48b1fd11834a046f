package io.fenceline.log.time;

import java.util.concurrent.TimeUnit;

/**
 * How far the wall clocks may be from the right time, either way.
 *
 * @param micros how far they may be ahead. If it is negative, they may only be that far behind.
 * @param silenceMicros the part of a jump ahead that nobody is known to have seen, and an unheard
 *     member may have
 * @param backMicros how far they may be behind in spite of a jump ahead, since neither a guess nor
 *     one member's word undoes a step back
 */
public record Jump(long micros, long silenceMicros, long backMicros) {
  static final Jump NONE = new Jump(0, 0, 0);

  /** A smaller step is an ordinary correction. */
  private static final long LEAST_MICROS = TimeUnit.MINUTES.toMicros(1);

  static long significant(long micros) {
    return Math.abs(micros) < LEAST_MICROS ? 0 : micros;
  }

  private static Jump of(long aheadMicros, long silenceMicros, long backMicros) {
    return significant(aheadMicros) > 0
        ? new Jump(aheadMicros, Math.min(silenceMicros, aheadMicros), Math.max(0, backMicros))
        : new Jump(Math.min(0, significant(-backMicros)), 0, 0);
  }

  /** How far the clocks are ahead of the latest earlier time, with no guess. */
  long leastMicros() {
    return backMicros > 0 ? -backMicros : micros - silenceMicros;
  }

  /** What a node can vouch for. Of two jumps, it is the one ahead, since a revoke is for good. */
  long seenMicros() {
    return micros > silenceMicros ? micros - silenceMicros : leastMicros();
  }

  /** A step moves the clocks against the earliest time and the latest alike. */
  Jump after(long stepMicros) {
    return of(micros + stepMicros, silenceMicros, -(leastMicros() + stepMicros));
  }

  Jump withSilence(long moreMicros) {
    return of(Math.max(0, micros) + moreMicros, silenceMicros + moreMicros, -leastMicros());
  }

  /** Nothing says when such a step came, so it does not lessen a jump ahead that is unsure. */
  Jump withStepBack(long totalMicros) {
    return of(leastMicros() == micros ? 0 : micros, silenceMicros, totalMicros);
  }

  /** Keeps only this much of the guess, which is then a guess no more. */
  Jump confirmedUpTo(long aheadMicros) {
    return of(
        micros - silenceMicros + Math.clamp(aheadMicros, 0, silenceMicros), 0, -leastMicros());
  }

  Jump seenAtLeast(long aheadMicros) {
    long guessMicros = Math.clamp(micros - aheadMicros, 0, silenceMicros);
    return new Jump(micros, guessMicros, backMicros);
  }
}
