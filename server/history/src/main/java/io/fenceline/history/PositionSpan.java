package io.fenceline.history;

import io.fenceline.receipt.Moment;

/** A run of positions, and the range of their acceptance times. */
record PositionSpan(long first, long last, long earliestMicros, long latestMicros) {
  static PositionSpan emptyAfter(long position) {
    return new PositionSpan(position + 1, position, Long.MAX_VALUE, Long.MIN_VALUE);
  }

  static PositionSpan unpack(Unpacker in) {
    return new PositionSpan(in.number(), in.number(), in.number(), in.number());
  }

  Packer pack(Packer out) {
    return out.number(first).number(last).number(earliestMicros).number(latestMicros);
  }

  PositionSpan through(long position, long acceptedMicros) {
    return new PositionSpan(
        first,
        position,
        Math.min(earliestMicros, acceptedMicros),
        Math.max(latestMicros, acceptedMicros));
  }

  long size() {
    return last - first + 1;
  }

  boolean mayMatch(Query query) {
    Moment times = Moment.ofMicros(earliestMicros, latestMicros);
    return size() > 0 && query.overlaps(times.earliest(), times.latest());
  }
}
