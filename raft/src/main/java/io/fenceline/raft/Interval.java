package io.fenceline.raft;

/** A span of wall time, in microseconds since 1970. */
record Interval(long earliestMicros, long latestMicros) {
  static Interval between(long oneMicros, long otherMicros) {
    return new Interval(Math.min(oneMicros, otherMicros), Math.max(oneMicros, otherMicros));
  }
}
