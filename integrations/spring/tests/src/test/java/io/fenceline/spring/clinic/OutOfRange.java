package io.fenceline.spring.clinic;

/** An application's exception that keeps a patient's values in its fields. */
public final class OutOfRange extends IllegalStateException {
  public final int glucose;
  public final boolean isPregnant;

  public OutOfRange(int glucose, boolean isPregnant) {
    this.glucose = glucose;
    this.isPregnant = isPregnant;
  }
}
