package io.fenceline.checker;

/** A moment on the reference clock, give or take an error, and the machine that timed it. */
record Stamp(long micros, long errorMicros, String machine) {
  static final Stamp NEVER = new Stamp(Long.MAX_VALUE / 2, 0, "");

  /** Later even if both clocks err as far as they may. One machine's errors cancel. */
  boolean surelyAfter(Stamp other) {
    long doubt = machine.equals(other.machine) ? 0 : errorMicros + other.errorMicros;
    return micros - other.micros > doubt;
  }

  Stamp plus(long laterMicros) {
    return new Stamp(micros + laterMicros, errorMicros, machine);
  }

  /** Infinite if that moment never came. */
  double millisTo(Stamp moment) {
    return moment.happened() ? (moment.micros - micros) / 1e3 : Double.POSITIVE_INFINITY;
  }

  boolean happened() {
    return micros < NEVER.micros / 2;
  }
}
