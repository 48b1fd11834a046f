package io.fenceline.harness;

/** The faults on one direction of a network link. Any thread may ask. */
public interface NetworkPath {
  /** Whether traffic must wait. */
  boolean isCut();

  /** How long something that is sent now takes to arrive. */
  long delayNanos();

  /** How long each connection takes to send a byte, before the delay begins. */
  default long nanosPerByte() {
    return 0;
  }
}
