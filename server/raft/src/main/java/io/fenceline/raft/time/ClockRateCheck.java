package io.fenceline.raft.time;

import static io.fenceline.base.LeaseTerms.FASTEST_RATE;
import static io.fenceline.base.LeaseTerms.SLOWEST_RATE;

import java.util.Collection;

/**
 * Compares the rate of our boot clock with one other node's, a second or so at a time.
 *
 * @param since the sample that the current comparison started from
 * @param verdict what the last finished comparison proved
 */
public record ClockRateCheck(Sample since, Verdict verdict) {
  private static final long WINDOW_NANOS = 1_000_000_000;

  /** The most that two clocks within the allowance can differ by. */
  private static final double MAX_RATIO = FASTEST_RATE / SLOWEST_RATE;

  /** Our clock against theirs. Unless it is {@code POSSIBLE}, one is outside the allowance. */
  public enum Verdict {
    POSSIBLE,
    FAST,
    SLOW
  }

  /** The other node's boot clock, at some moment between two readings of ours. */
  public record Sample(long incarnation, long askedNanos, long answeredNanos, long theirNanos) {}

  public static ClockRateCheck from(Sample first) {
    return new ClockRateCheck(first, Verdict.POSSIBLE);
  }

  /** Our clock is at fault if it is against so many others that a majority cannot all be wrong. */
  public static Verdict judge(Collection<Verdict> againstOthers, int members) {
    int mayBeWrong = members - (members / 2 + 1);
    for (Verdict verdict : new Verdict[] {Verdict.FAST, Verdict.SLOW}) {
      if (members > 2 && againstOthers.stream().filter(verdict::equals).count() > mayBeWrong) {
        return verdict;
      }
    }
    return Verdict.POSSIBLE;
  }

  public ClockRateCheck with(Sample sample) {
    if (sample.incarnation() != since.incarnation()) {
      return from(sample);
    }
    long leastOurs = sample.askedNanos() - since.answeredNanos();
    if (leastOurs < WINDOW_NANOS) {
      return this;
    }
    long mostOurs = sample.answeredNanos() - since.askedNanos();
    long theirs = sample.theirNanos() - since.theirNanos();
    if (leastOurs > theirs * MAX_RATIO) {
      return new ClockRateCheck(sample, Verdict.FAST);
    }
    return new ClockRateCheck(
        sample, theirs > mostOurs * MAX_RATIO ? Verdict.SLOW : Verdict.POSSIBLE);
  }
}
