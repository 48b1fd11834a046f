package io.fenceline.raft.time;

import java.util.Collection;

/** This node's clock rate against the others'. */
public enum ClockRate {
  POSSIBLE,
  FAST,
  SLOW;

  /** From a {@link io.fenceline.protocol.ClockRateCheck#faultyRatio}. */
  public static ClockRate of(double ratio) {
    return ratio > 1 ? FAST : ratio < 1 ? SLOW : POSSIBLE;
  }

  /** Our clock is at fault if it differs from more nodes than a minority of wrong ones explains. */
  public static ClockRate judge(Collection<ClockRate> againstOthers, int members) {
    int mayBeWrong = (members - 1) / 2;
    for (ClockRate rate : new ClockRate[] {FAST, SLOW}) {
      if (members > 2 && againstOthers.stream().filter(rate::equals).count() > mayBeWrong) {
        return rate;
      }
    }
    return POSSIBLE;
  }
}
