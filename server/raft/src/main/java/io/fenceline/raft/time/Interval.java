package io.fenceline.raft.time;

import io.fenceline.protocol.pb.Moment;

/** A span of wall time, in microseconds since 1970. */
public record Interval(long earliestMicros, long latestMicros) {
  /** Says nothing of the time. */
  public static final Interval ANY = new Interval(0, Long.MAX_VALUE / 2);

  public static Interval of(Moment moment) {
    return new Interval(moment.getEarliestMicros(), moment.getLatestMicros());
  }

  public static Interval between(long oneMicros, long otherMicros) {
    return new Interval(Math.min(oneMicros, otherMicros), Math.max(oneMicros, otherMicros));
  }

  public Moment toMoment() {
    return Moment.newBuilder()
        .setEarliestMicros(earliestMicros)
        .setLatestMicros(latestMicros)
        .build();
  }

  public Interval midpoint() {
    long micros = earliestMicros + (latestMicros - earliestMicros) / 2;
    return new Interval(micros, micros);
  }

  public boolean overlaps(Interval other) {
    return gapMicros(other) <= 0;
  }

  /** The narrowest interval that holds both. */
  Interval span(Interval other) {
    return new Interval(
        Math.min(earliestMicros, other.earliestMicros), Math.max(latestMicros, other.latestMicros));
  }

  /** Only of one that overlaps. */
  Interval intersection(Interval other) {
    return new Interval(
        Math.max(earliestMicros, other.earliestMicros), Math.min(latestMicros, other.latestMicros));
  }

  long widthMicros() {
    return latestMicros - earliestMicros;
  }

  /** How far apart they are; negative if they overlap. */
  long gapMicros(Interval other) {
    return Math.max(earliestMicros, other.earliestMicros)
        - Math.min(latestMicros, other.latestMicros);
  }
}
