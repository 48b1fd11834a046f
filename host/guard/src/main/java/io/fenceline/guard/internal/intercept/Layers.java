package io.fenceline.guard.internal.intercept;

/**
 * What a sink must know of the streams above it. A write that has been let into one of those cannot
 * be refused beneath it, as that would lose or garble other jobs' bytes.
 */
public final class Layers {
  private Layers() {}

  /** Whether the gate holds a permit for the call that has led to this write. */
  public static boolean isHeld(Object output) {
    Object descriptor = HeldWrite.isUnderWay() ? Descriptors.beneath(output) : null;
    return descriptor != null && HeldWrite.covers(descriptor);
  }

  /** Whether this thread's direct effect is writing through such a stream. It reads the stack. */
  public static boolean isBeneathEffectsStream() {
    return EffectIo.existing() != null && FileHooks.isBeneathBuffer();
  }
}
