package io.fenceline.drill.part;

/**
 * One measurement of the driver's clock against this machine's. The driver read its clock between
 * the ping and the pong, so the error is half of the round trip however uneven the path.
 */
record ClockOffset(long atMicros, long offsetMicros, long errorMicros) {
  static ClockOffset of(long pingMicros, long driverMicros, long pongMicros) {
    long middle = (pingMicros + pongMicros) / 2;
    return new ClockOffset(middle, driverMicros - middle, Math.abs(pongMicros - middle) + 1);
  }
}
