package io.fenceline.raft.transport;

/** How long another node takes to answer: a running mean and deviation, as TCP keeps them. */
public record RoundTrip(double meanMillis, double deviationMillis) {
  public static final RoundTrip UNKNOWN = new RoundTrip(0, 0);

  /** Samples are capped, so that one pause of a process does not distort the estimate. */
  private static final double LONGEST_SAMPLE_MILLIS = 1_000;

  public RoundTrip with(long sampleNanos) {
    double millis = Math.min(sampleNanos / 1e6, LONGEST_SAMPLE_MILLIS);
    double error = millis - meanMillis;
    return new RoundTrip(
        meanMillis + error / 8, deviationMillis + (Math.abs(error) - deviationMillis) / 4);
  }

  /** An upper estimate, as in TCP's retransmission timeout. */
  public int longMillis() {
    return (int) (meanMillis + 4 * deviationMillis);
  }
}
